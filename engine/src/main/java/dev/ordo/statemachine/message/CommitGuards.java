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
 */
public record CommitGuards(byte @Nullable [] roleRequestKey, List<Long> lockTickets, List<Long> releasedLockTickets) {
    public static final CommitGuards NONE = new CommitGuards(null, List.of(), List.of());

    /** Returns these guards for a commit that leaves the release of its locks to the session. */
    public CommitGuards withoutReleases() {
        return new CommitGuards(roleRequestKey, lockTickets, List.of());
    }

    boolean isEmpty() {
        return roleRequestKey == null && lockTickets.isEmpty();
    }

    void encode(ByteWriter out) {
        out.writeBoolean(roleRequestKey != null);
        if (roleRequestKey != null) {
            out.writeSizedBytes(roleRequestKey);
        }
        encodeTickets(releasedLockTickets, encodeTickets(lockTickets, out));
    }

    static CommitGuards decode(ByteReader in) {
        return new CommitGuards(in.readBoolean() ? in.readSizedBytes() : null, decodeTickets(in), decodeTickets(in));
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
