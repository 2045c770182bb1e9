package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a commit besides its reads and its user's request id.
 *
 * @param roleRequestKey the key of the request id under the role of SET ROLE, or null
 * @param lockTickets the session's advisory locks, which it must still hold at the commit's seqno
 * @param releasedLockTickets the locks that end with the transaction, whatever its outcome
 * @param rowLocks {@link CommitRowLocks#NONE} before the cluster version that has row locks
 */
public record CommitGuards(
        byte @Nullable [] roleRequestKey,
        List<Long> lockTickets,
        List<Long> releasedLockTickets,
        CommitRowLocks rowLocks) {
    public static final CommitGuards NONE = new CommitGuards(null, List.of(), List.of());

    private static final int HAS_ROLE_REQUEST_KEY = 1;
    private static final int HAS_ROW_LOCKS = 2;

    public CommitGuards(byte @Nullable [] roleRequestKey, List<Long> lockTickets, List<Long> releasedLockTickets) {
        this(roleRequestKey, lockTickets, releasedLockTickets, CommitRowLocks.NONE);
    }

    /** Returns these guards for a commit that leaves the release of its locks to the session. */
    public CommitGuards withoutReleases() {
        return new CommitGuards(roleRequestKey, lockTickets, List.of());
    }

    public CommitGuards withoutYielding() {
        return new CommitGuards(
                roleRequestKey, lockTickets, releasedLockTickets, rowLocks.withYielding(CommitRowLocks.Yielding.NEVER));
    }

    /** Returns whether the session holds advisory locks or row locks, on which its client may have acted. */
    public boolean holdsLocks() {
        return !lockTickets.isEmpty() || rowLocks.holdsLocks();
    }

    boolean isEmpty() {
        return roleRequestKey == null && lockTickets.isEmpty() && !hasRowLocks();
    }

    private boolean hasRowLocks() {
        return !rowLocks.equals(CommitRowLocks.NONE);
    }

    void encode(ByteWriter out) {
        out.writeByte((roleRequestKey != null ? HAS_ROLE_REQUEST_KEY : 0) | (hasRowLocks() ? HAS_ROW_LOCKS : 0));
        if (roleRequestKey != null) {
            out.writeSizedBytes(roleRequestKey);
        }
        encodeTickets(releasedLockTickets, encodeTickets(lockTickets, out));
        if (hasRowLocks()) {
            rowLocks.encode(out);
        }
    }

    static CommitGuards decode(ByteReader in) {
        int flags = in.readByte();
        return new CommitGuards(
                (flags & HAS_ROLE_REQUEST_KEY) != 0 ? in.readSizedBytes() : null,
                decodeTickets(in),
                decodeTickets(in),
                (flags & HAS_ROW_LOCKS) != 0 ? CommitRowLocks.decode(in) : CommitRowLocks.NONE);
    }

    static ByteWriter encodeTickets(List<Long> tickets, ByteWriter out) {
        out.writeVarInt(tickets.size());
        tickets.forEach(out::writeLong);
        return out;
    }

    static List<Long> decodeTickets(ByteReader in) {
        int ticketCount = in.readVarInt();
        return Stream.generate(in::readLong).limit(ticketCount).toList();
    }
}
