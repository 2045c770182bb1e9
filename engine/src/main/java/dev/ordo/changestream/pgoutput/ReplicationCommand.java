package dev.ordo.changestream.pgoutput;

import java.util.List;

/** A command that only a replication connection accepts. */
public sealed interface ReplicationCommand {
    /** IDENTIFY_SYSTEM. */
    record IdentifySystem() implements ReplicationCommand {}

    /** CREATE_REPLICATION_SLOT. */
    record CreateSlot(String slotName, boolean isTemporary, String pluginName, SnapshotAction snapshotAction)
            implements ReplicationCommand {}

    /** What becomes of the snapshot at which a new slot starts. */
    enum SnapshotAction {
        EXPORT,
        USE,
        NOTHING
    }

    /** DROP_REPLICATION_SLOT. */
    record DropSlot(String slotName, boolean waits) implements ReplicationCommand {}

    /**
     * START_REPLICATION.
     *
     * @param sendsDdl whether each DDL statement is sent as a logical message
     * @param stopsAtDdl whether the stream ends at DDL that would leave a subscriber with wrong rows
     */
    record StartReplication(
            String slotName,
            long position,
            List<String> publicationNames,
            boolean isBinary,
            boolean sendsDdl,
            boolean stopsAtDdl)
            implements ReplicationCommand {}
}
