package dev.ordo.changestream.log;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.storage.StoreWriter;

/** Keeps the {@link StreamLog} within the bounds that the slots of a {@link SlotTable} need. */
public final class StreamRetention {
    /** Each range deletion slows reads slightly, so the log is deleted in steps of up to this size. */
    private static final long MAX_DELETION_STEP_BYTES = 256 << 20;

    private final StoreWriter writer;
    private final SlotTable slots;

    /** Also brings the end position of slots up to date. */
    public StreamRetention(StoreWriter writer, SlotTable slots) {
        this.writer = writer;
        this.slots = slots;
        if (slots.isRetaining()) {
            slots.endPosition = StreamLog.readEndPosition(writer);
        }
    }

    /** Deletes the transactions that all slots have confirmed, if they are enough. A slot must be retaining. */
    public void deleteConfirmed() {
        long retainedPosition = slots.findRetainedPosition().orElseThrow();
        if (retainedPosition - slots.startPosition
                >= Math.min(MAX_DELETION_STEP_BYTES, slots.getRetentionBytes() / 8)) {
            long position = StreamLog.findTransactionStart(writer, retainedPosition);
            if (position > slots.startPosition) {
                slots.startPosition = position;
                StreamLog.deleteThrough(writer, position);
            }
        }
    }

    public void deleteAll() {
        slots.startPosition = slots.endPosition;
        StreamLog.deleteAll(writer);
    }

    /** Skips the positions that the commits which a forced view has given up may have had. */
    public void skipLostPositions() {
        long gapStart = slots.endPosition;
        slots.endPosition += SlotTable.FORCED_VIEW_POSITION_GAP;
        if (slots.isRetaining()) {
            StreamLog.putPart(writer, gapStart, slots.endPosition, true, 0, new ByteWriter());
        } else {
            slots.startPosition = slots.endPosition;
        }
    }
}
