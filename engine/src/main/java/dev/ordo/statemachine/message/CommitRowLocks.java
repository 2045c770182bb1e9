package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.lock.RowLock;
import java.util.List;

/**
 * What the decision on a commit needs to know about its row locks.
 *
 * @param isOff whether its locking clauses ignore the locks of others, as with {@code ordo.row_locks = off}
 * @param sessionId the session whose locks do not obstruct the commit
 * @param tickets the requests that it must still hold
 * @param unreservedLocks by step: the locks that it has not reserved, and that no other session may hold at its seqno
 * @param skippedKeys the rows that its exhausted scans with SKIP LOCKED have skipped, and that replay skips too
 * @param yielding the new matches of other sessions' short batches for which the commit is postponed
 */
public record CommitRowLocks(
        boolean isOff,
        long sessionId,
        List<Long> tickets,
        List<List<RowLock>> unreservedLocks,
        List<byte[]> skippedKeys,
        Yielding yielding) {
    /** The order of the constants is part of the message format. */
    public enum Yielding {
        NEVER,
        /** Only in the tables in which it has locked rows. Only release 0.4.0 sends it. */
        FOR_UPDATED_ROWS,
        FOR_ALL_ROWS
    }

    private static final Yielding[] YIELDINGS = Yielding.values();

    public static final long NO_SESSION_ID = 0;
    public static final CommitRowLocks NONE =
            new CommitRowLocks(false, NO_SESSION_ID, List.of(), List.of(), List.of(), Yielding.NEVER);

    public boolean holdsLocks() {
        return !tickets.isEmpty();
    }

    public CommitRowLocks withYielding(Yielding newYielding) {
        return new CommitRowLocks(isOff, sessionId, tickets, unreservedLocks, skippedKeys, newYielding);
    }

    @SuppressWarnings("EnumOrdinal")
    public void encode(ByteWriter out) {
        CommitGuards.encodeTickets(tickets, out.writeBoolean(isOff).writeSignedVarLong(sessionId));
        out.writeVarInt(unreservedLocks.size());
        unreservedLocks.forEach(locks -> RowLockRequest.encodeLocks(locks, out));
        FrontCoding.writeKeys(out, skippedKeys);
        out.writeByte(yielding.ordinal());
    }

    public static CommitRowLocks decode(ByteReader in) {
        return new CommitRowLocks(
                in.readBoolean(),
                in.readSignedVarLong(),
                CommitGuards.decodeTickets(in),
                RowLockRequest.decodeList(in, () -> RowLockRequest.decodeLocks(in)),
                FrontCoding.readKeys(in),
                YIELDINGS[in.readByte()]);
    }
}
