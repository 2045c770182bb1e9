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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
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

    /** In ascending order: the ranges of which each row has a read of its own, so that only their row counts need certification. */
    private final int[] rangeReadIndexes;

    private final byte[] program;

    /** The rows that this site has found equal. It only saves the apply thread the comparison. */
    private volatile @Nullable BitSet verifiedRows;

    private StepTrace(
            int[] readIndexes, int[] checksums, int[] keyReadIndexes, int[] rangeReadIndexes, byte[] program) {
        this.rangeReadIndexes = rangeReadIndexes;
        this.keyReadIndexes = keyReadIndexes;
        this.readIndexes = readIndexes;
        this.checksums = checksums;
        this.program = program;
    }

    /**
     * Returns step with trace, unless that is useless or too large.
     *
     * @param earlierSteps those that precede it in its transaction
     * @param resultTypes null if the result must stay as it is
     */
    public static Step attachTrace(
            Step step, StatementTrace trace, List<Step> earlierSteps, @Nullable List<SqlType> resultTypes) {
        List<Read> reads = new ArrayList<>(step.reads().size());
        List<Integer> rangeReadIndexes = new ArrayList<>(0);
        for (Read read : step.reads()) {
            List<byte[]> rowKeys = read.kind() == Read.Kind.RANGE
                    ? trace.listScannedKeys(read.key(), Objects.requireNonNull(read.end()))
                    : List.of();
            // Without earlier writes, the rows that the statement has found are stored ones.
            if (!rowKeys.isEmpty() && rowKeys.size() == read.rowCount() && !hasWriteIn(earlierSteps, read)) {
                rowKeys.forEach(key -> reads.add(Read.ofKey(Read.Kind.VALUE, key)));
                rangeReadIndexes.add(reads.size());
            }
            reads.add(read);
        }
        TraceEncoder.EncodedTrace encoded =
                TraceEncoder.encodeTrace(trace, new Elements(reads, step.writes()), resultTypes);
        if (encoded == null || encoded.program().length > MAX_PROGRAM_BYTES) {
            return step;
        }
        int[] readIndexes = new int[encoded.rows().size()];
        int[] checksums = new int[readIndexes.length];
        for (int row = 0; row < readIndexes.length; row++) {
            readIndexes[row] = encoded.rows().get(row).readIndex();
            checksums[row] = computeChecksum(encoded.rows().get(row).value());
        }
        return new Step(
                step.invocation(),
                reads,
                step.writes(),
                step.usesRequestId(),
                null,
                new StepTrace(
                        readIndexes,
                        checksums,
                        Ints.toArray(encoded.keyReadIndexes()),
                        Ints.toArray(rangeReadIndexes),
                        encoded.program()),
                step.deltas());
    }

    private static boolean hasWriteIn(List<Step> steps, Read range) {
        return steps.stream().anyMatch(step -> step.hasWriteIn(range));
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

    /** Returns whether only the row count of the range at readIndex needs certification. */
    public boolean isCountedRange(int readIndex) {
        return Arrays.binarySearch(rangeReadIndexes, readIndex) >= 0;
    }

    /** Returns whether the rows of the read at readIndex may change in a partial replay, so that the checksum of step must omit them. */
    boolean mayChange(Step step, int readIndex) {
        return isCountedRange(readIndex) || findInput(step, step.reads().get(readIndex)) >= 0;
    }

    /** Returns whether state holds row as the origin's snapshot did, or whether that was the transaction's own write. */
    public boolean isRowEqual(Step step, int row, StoreReader state, long snapshotSeqno, BlockingMode mode) {
        BitSet verified = verifiedRows;
        Read read = getRead(step, row);
        if ((verified != null && verified.get(row)) || read.kind() != Read.Kind.VALUE) {
            return true;
        }
        VersionedValue stored = state.get(read.key(), mode);
        return stored != null && stored.seqno() <= snapshotSeqno && computeChecksum(stored.value()) == checksums[row];
    }

    /** Remembers the rows that are equal in state, which must include snapshotSeqno. Thread-safe. */
    public void verifyRows(Step step, StoreReader state, long snapshotSeqno, BlockingMode mode) {
        BitSet verified = new BitSet();
        for (int row = 0; row < readIndexes.length; row++) {
            verified.set(row, isRowEqual(step, row, state, snapshotSeqno, mode));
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
        encodeIndexes(out, keyReadIndexes);
        encodeIndexes(out, rangeReadIndexes);
        out.writeSizedBytes(program);
    }

    static StepTrace decode(ByteReader in) {
        int[] readIndexes = new int[in.readVarInt()];
        int[] checksums = new int[readIndexes.length];
        for (int row = 0; row < readIndexes.length; row++) {
            readIndexes[row] = in.readVarInt();
            checksums[row] = in.readInt();
        }
        return new StepTrace(readIndexes, checksums, decodeIndexes(in), decodeIndexes(in), in.readSizedBytes());
    }

    static void encodeIndexes(ByteWriter out, int[] indexes) {
        out.writeVarInt(indexes.length);
        for (int index : indexes) {
            out.writeVarInt(index);
        }
    }

    static int[] decodeIndexes(ByteReader in) {
        int[] indexes = new int[in.readVarInt()];
        for (int i = 0; i < indexes.length; i++) {
            indexes[i] = in.readVarInt();
        }
        return indexes;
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
