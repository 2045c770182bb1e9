package dev.ordo.coordinator.commit;

import dev.ordo.statemachine.message.Message;

/** Decides when a message leaves its site. Messages of one class keep their order, apart from the commits of lock holders. */
public enum TrafficClass {
    /** What reads depend on. It overtakes the other classes and ignores the congestion window. */
    CONTROL,
    /** Waits only for the window's use by this class, so that bulk data never holds it back. */
    TRANSACTION,
    /** Large transactions, which get the rest of the window, and at least one message at a time. */
    BULK;

    private static final int MIN_BULK_BYTES = 64 << 10;

    public static TrafficClass classifyMessage(Message message, int byteCount) {
        return switch (message) {
            case Message.Lease _, Message.Barrier _, Message.Attach _, Message.Detach _, Message.ChangeSlot _ ->
                CONTROL;
            case Message.Chunk _, Message.DiscardChunks _ -> BULK;
            case Message.UpdateBuild update -> update.chunk().length > 0 || update.chunkIndex() > 0 ? BULK : CONTROL;
            case Message.ReportBuild _ -> CONTROL;
            case Message.Commit commit when commit.chunkCount() > 0 || byteCount >= MIN_BULK_BYTES -> BULK;
            case Message.IdentifiedChange identified -> classifyMessage(identified.change(), byteCount);
            default -> TRANSACTION;
        };
    }
}
