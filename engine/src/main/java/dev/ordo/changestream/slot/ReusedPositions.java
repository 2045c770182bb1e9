package dev.ordo.changestream.slot;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Lsns;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import java.util.Objects;

/**
 * Protects the slots that are created after a forced view below cluster version 4, where new commits take the positions
 * of lost ones. Such a slot has a marked owner token until its first stream, so no consumer has got a position from it.
 */
final class ReusedPositions {
    /** The upper half of a marked token. The slot table of that version has no other field for it. */
    private static final long TOKEN_MARK = 0x52455553;

    private ReusedPositions() {}

    /** Returns whether positions after the end of the stream of state may have been those of lost commits. */
    static boolean arePossible(StoreReader state) {
        return ClusterRecord.read(state, BlockingMode.BLOCKING).getClusterVersion() < ClusterVersion.CORRECTIONS
                && Entry.getGeneration(Objects.requireNonNull(ClusterRecord.readOrderState(state))
                                .getView())
                        > 0;
    }

    static long markToken(long token) {
        return TOKEN_MARK << Integer.SIZE | Integer.toUnsignedLong((int) token);
    }

    static boolean isMarked(SlotTable.Slot slot) {
        return slot.ownerToken() >>> Integer.SIZE == TOKEN_MARK;
    }

    /** Throws 55000 if slot is marked, and position is neither 0 nor its own. */
    static void checkPosition(SlotTable.Slot slot, long position) {
        if (isMarked(slot) && position != 0 && position != slot.confirmedPosition()) {
            throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "replication slot \"%s\" has not sent position=%s, which may be from before the recovery from a lost majority"
                                    .formatted(slot.name(), Lsns.format(position)))
                    .withHint("Start again from a new snapshot, at the slot's position %s."
                            .formatted(Lsns.format(slot.confirmedPosition())));
        }
    }
}
