package dev.ordo.statemachine.message;

import com.google.common.primitives.Ints;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.sql.trace.TraceEncoder;
import dev.ordo.sql.trace.TraceInterpreter;
import dev.ordo.sql.trace.TracedStep;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The dataflow from some rows that a step has read to its writes and its result. Since any of those rows may change while the others
 * stand, each has a checksum of its own, and the step's {@link RowChecksum} omits them.
 */
public final class StepTrace {
    /** The size limit of a trace, which also bounds the time that replay spends on passing its unaffected parts. */
    private static final int MAX_PROGRAM_BYTES = 32 << 10;

    private static final long PROGRAM_BYTE_COST = 20;

    /** By row, in ascending order: the index of its first read. */
    private final int[] readIndexes;

    private final int[] checksums;

    /** The first reads of the keys whose existence the trace checks, since it may compute other keys in their place. */
    private final int[] keyReadIndexes;

    private final byte[] program;

    /** The rows that this site has found equal. It only saves the apply thread the comparison. */
    private volatile @Nullable BitSet verifiedRows;

    private StepTrace(int[] readIndexes, int[] checksums, int[] keyReadIndexes, byte[] program) {
        this.keyReadIndexes = keyReadIndexes;
        this.readIndexes = readIndexes;
        this.checksums = checksums;
        this.program = program;
    }

    /** Returns null if trace is useless or too large. resultTypes is null if the result must stay as it is. */
    public static @Nullable StepTrace create(
            StatementTrace trace, List<Read> reads, List<Write> writes, @Nullable List<SqlType> resultTypes) {
        TraceEncoder.EncodedTrace encoded = TraceEncoder.encodeTrace(trace, new Elements(reads, writes), resultTypes);
        if (encoded == null || encoded.program().length > MAX_PROGRAM_BYTES) {
            return null;
        }
        int[] readIndexes = new int[encoded.rows().size()];
        int[] checksums = new int[readIndexes.length];
        for (int row = 0; row < readIndexes.length; row++) {
            readIndexes[row] = encoded.rows().get(row).readIndex();
            checksums[row] = computeChecksum(encoded.rows().get(row).value());
        }
        return new StepTrace(readIndexes, checksums, Ints.toArray(encoded.keyReadIndexes()), encoded.program());
    }

    private static int computeChecksum(byte[] value) {
        CRC32C checksum = new CRC32C();
        checksum.update(value);
        return (int) checksum.getValue();
    }

    public int getRowCount() {
        return readIndexes.length;
    }

    public Read getRead(Step step, int row) {
        return step.reads().get(readIndexes[row]);
    }

    /** Returns the row whose value read, of step, has seen; the row count for a key that the trace checks; and otherwise -1. */
    public int findInput(Step step, Read read) {
        if (read.kind() == Read.Kind.ABSENT
                || read.kind() == Read.Kind.PRESENT
                || read.kind() == Read.Kind.OWN_PRESENT) {
            for (int readIndex : keyReadIndexes) {
                if (Arrays.equals(step.reads().get(readIndex).key(), read.key())) {
                    return readIndexes.length;
                }
            }
        }
        for (int row = 0; isValueRead(read) && row < readIndexes.length; row++) {
            Read first = getRead(step, row);
            if (Arrays.equals(first.key(), read.key())
                    && (read.kind() == first.kind() || read.kind() == Read.Kind.OWN_WRITE)) {
                return row;
            }
        }
        return -1;
    }

    private static boolean isValueRead(Read read) {
        return read.kind() == Read.Kind.VALUE || read.kind() == Read.Kind.OWN_WRITE;
    }

    boolean hasChecksumOf(int readIndex) {
        return Arrays.binarySearch(readIndexes, readIndex) >= 0;
    }

    /** Returns whether state holds row as the origin's snapshot did, or whether that was the transaction's own write. */
    public boolean isRowEqual(Step step, int row, StoreReader state, long snapshotSeqno) {
        BitSet verified = verifiedRows;
        Read read = getRead(step, row);
        if ((verified != null && verified.get(row)) || read.kind() != Read.Kind.VALUE) {
            return true;
        }
        VersionedValue stored = state.get(read.key(), BlockingMode.BLOCKING);
        return stored != null && stored.seqno() <= snapshotSeqno && computeChecksum(stored.value()) == checksums[row];
    }

    /** Remembers the rows that are equal in state, which must include snapshotSeqno. Thread-safe. */
    public void verifyRows(Step step, StoreReader state, long snapshotSeqno) {
        BitSet verified = new BitSet();
        for (int row = 0; row < readIndexes.length; row++) {
            verified.set(row, isRowEqual(step, row, state, snapshotSeqno));
        }
        verifiedRows = verified;
    }

    /** See {@link TraceInterpreter}. */
    public TraceInterpreter.@Nullable Patch computePatch(
            Step step, BitSet changedRows, KeyValueTransaction state, FunctionContext context) {
        context.chargeCost(program.length * PROGRAM_BYTE_COST);
        return new TraceInterpreter(
                        program, new Elements(step.reads(), step.writes()), readIndexes, changedRows, state, context)
                .computePatch();
    }

    void encode(ByteWriter out) {
        out.writeVarInt(readIndexes.length);
        for (int row = 0; row < readIndexes.length; row++) {
            out.writeVarInt(readIndexes[row]).writeInt(checksums[row]);
        }
        out.writeVarInt(keyReadIndexes.length);
        for (int readIndex : keyReadIndexes) {
            out.writeVarInt(readIndex);
        }
        out.writeSizedBytes(program);
    }

    static StepTrace decode(ByteReader in) {
        int[] readIndexes = new int[in.readVarInt()];
        int[] checksums = new int[readIndexes.length];
        for (int row = 0; row < readIndexes.length; row++) {
            readIndexes[row] = in.readVarInt();
            checksums[row] = in.readInt();
        }
        int[] keyReadIndexes = new int[in.readVarInt()];
        Arrays.setAll(keyReadIndexes, _ -> in.readVarInt());
        return new StepTrace(readIndexes, checksums, keyReadIndexes, in.readSizedBytes());
    }

    private record Elements(List<Read> reads, List<Write> writes) implements TracedStep {
        @Override
        public int getReadCount() {
            return reads.size();
        }

        @Override
        public byte @Nullable [] getReadKey(int index) {
            return reads.get(index).end() == null ? reads.get(index).key() : null;
        }

        @Override
        public boolean isValueRead(int index) {
            return StepTrace.isValueRead(reads.get(index));
        }

        @Override
        public int getWriteCount() {
            return writes.size();
        }

        @Override
        public byte[] getWriteKey(int index) {
            return writes.get(index).key();
        }

        @Override
        public byte @Nullable [] getWriteValue(int index) {
            return writes.get(index).value();
        }
    }
}
