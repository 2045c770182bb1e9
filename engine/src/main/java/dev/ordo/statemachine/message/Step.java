package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes of one statement, or of a whole transaction that cannot be replayed.
 *
 * @param invocation null if the step cannot be executed again, so that a change of its reads aborts the transaction
 * @param usesRequestId whether it ran DML, even of no row, under a request id. Always false below cluster version 4
 * @param checksum that of the rows that it has read, or null
 * @param trace null unless it allows partial replay
 * @param deltas the writes whose rows are incomplete
 */
public record Step(
        @Nullable Invocation invocation,
        List<Read> reads,
        List<Write> writes,
        boolean usesRequestId,
        @Nullable RowChecksum checksum,
        @Nullable StepTrace trace,
        List<RowDelta> deltas) {
    private static final int HAS_INVOCATION = 1;
    private static final int USES_REQUEST_ID = 2;
    private static final int HAS_CHECKSUM = 4;
    private static final int HAS_TRACE = 8;
    private static final int HAS_DELTAS = 16;

    public Step(@Nullable Invocation invocation, List<Read> reads, List<Write> writes, boolean usesRequestId) {
        this(invocation, reads, writes, usesRequestId, null, null, List.of());
    }

    public Step(@Nullable Invocation invocation, List<Read> reads, List<Write> writes) {
        this(invocation, reads, writes, false);
    }

    public Step withChecksum(@Nullable RowChecksum newChecksum) {
        return new Step(invocation, reads, writes, usesRequestId, newChecksum, trace, deltas);
    }

    Step withWrites(List<Write> newWrites, List<RowDelta> newDeltas) {
        return new Step(invocation, reads, newWrites, usesRequestId, checksum, trace, newDeltas);
    }

    /** Returns whether the encoded step has a checksum. */
    public static boolean hasChecksum(byte[] encoding) {
        return (encoding[0] & HAS_CHECKSUM) != 0;
    }

    /** Returns a watched range of which replay need read only the candidates and the changed rows, or null. */
    public @Nullable Read findFilteredRange() {
        return findFilteredRange(_ -> true);
    }

    /** As the other overload, among the ranges that satisfy condition. A scan of partitions has one for each. */
    public @Nullable Read findFilteredRange(Predicate<Read> condition) {
        for (int i = 0; i < reads.size(); i++) {
            Read read = reads.get(i);
            if (read.kind() == Read.Kind.WATCHED_RANGE && read.candidateKeys() != null && condition.test(read)) {
                return read;
            }
        }
        return null;
    }

    public boolean hasWriteIn(Read read) {
        for (int i = 0; i < writes.size(); i++) {
            if (read.coversKey(writes.get(i).key())) {
                return true;
            }
        }
        return false;
    }

    void encode(ByteWriter out) {
        out.writeByte((invocation != null ? HAS_INVOCATION : 0)
                | (usesRequestId ? USES_REQUEST_ID : 0)
                | (checksum != null ? HAS_CHECKSUM : 0)
                | (trace != null ? HAS_TRACE : 0)
                | (deltas.isEmpty() ? 0 : HAS_DELTAS));
        if (checksum != null) {
            checksum.encode(out);
        }
        if (invocation != null) {
            invocation.encode(out);
        }
        out.writeVarInt(reads.size());
        for (Read read : reads) {
            read.encode(out);
        }
        out.writeVarInt(writes.size());
        for (Write write : writes) {
            write.encode(out);
        }
        if (trace != null) {
            trace.encode(out);
        }
        if (!deltas.isEmpty()) {
            RowDelta.encodeDeltas(out, deltas);
        }
    }

    /** Returns the encoding of this step alone, as a {@link Message.Chunk} carries it. */
    public byte[] encode() {
        ByteWriter out = new ByteWriter(4096);
        encode(out);
        return out.toByteArray();
    }

    /** Returns the number of writes in chunk, the encoding of a step with either reads or writes and no invocation. */
    public static int countChunkWrites(byte[] chunk) {
        ByteReader in = new ByteReader(chunk);
        int flags = in.readByte();
        var _ = decodeChecksum(flags, in);
        return (flags & HAS_INVOCATION) != 0 || in.readVarInt() > 0 ? 0 : in.readVarInt();
    }

    public static Step decode(ByteReader in) {
        int flags = in.readByte();
        RowChecksum checksum = decodeChecksum(flags, in);
        Invocation invocation = (flags & HAS_INVOCATION) != 0 ? Invocation.decode(in) : null;
        Read[] reads = new Read[in.readVarInt()];
        for (int i = 0; i < reads.length; i++) {
            reads[i] = Read.decode(in);
        }
        Write[] writes = new Write[in.readVarInt()];
        for (int i = 0; i < writes.length; i++) {
            writes[i] = Write.decode(in);
        }
        return new Step(
                invocation,
                Arrays.asList(reads),
                Arrays.asList(writes),
                (flags & USES_REQUEST_ID) != 0,
                checksum,
                (flags & HAS_TRACE) != 0 ? StepTrace.decode(in) : null,
                (flags & HAS_DELTAS) != 0 ? RowDelta.decodeDeltas(in) : List.of());
    }

    private static @Nullable RowChecksum decodeChecksum(int flags, ByteReader in) {
        return (flags & HAS_CHECKSUM) != 0 ? RowChecksum.decode(in) : null;
    }
}
