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

    /** START_REPLICATION. */
    record StartReplication(String slotName, long position, List<String> publicationNames, boolean isBinary)
            implements ReplicationCommand {}
}
