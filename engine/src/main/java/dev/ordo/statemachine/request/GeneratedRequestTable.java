package dev.ordo.statemachine.request;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.GeneratedRequestId;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of all messages with a {@link GeneratedRequestId}. It stores only the exceptions: a message has succeeded if its
 * batch was applied, and it has no row that says it failed. An origin numbers its batches consecutively, so the applied ones
 * form a few ranges.
 *
 * <p>One summary row has the horizon, and each origin's open range. The other rows are closed ranges, failures and bars. Their keys
 * begin with a seqno, so that all below the horizon are deleted as ranges. A message whose snapshot is below the horizon is refused.
 */
public final class GeneratedRequestTable {
    private static final int FORMAT_VERSION = 1;

    /** The horizon is the start of the previous generation. */
    private static final long GENERATION_MILLIS = TimeUnit.HOURS.toMillis(24);

    /** A generation with {@link #MAX_GENERATION_ROW_COUNT} rows ends after this time, which is the maximum age of a snapshot. */
    private static final long MIN_GENERATION_MILLIS = TimeUnit.HOURS.toMillis(1);

    private static final long MAX_GENERATION_ROW_COUNT = 10_000_000;

    private static final byte[] SUMMARY_KEY =
            SystemKeys.begin(SystemKeys.GENERATED_REQUEST).toByteArray();
    private static final int CLOSED_RANGE = 1;
    private static final int OUTCOME = 2;

    /** The message was applied and has failed, or is a commit without a write. */
    private static final byte[] FAILED = {0};

    /** The message fails, unless it was applied before this row was written. */
    private static final byte[] BARRED = {1};

    /** Consecutive applied batches of one origin. The bounds are inclusive, and ids wrap around. */
    private static final class BatchRange {
        final int originId;
        final long firstId;
        long lastId;

        BatchRange(int originId, long firstId, long followerCount) {
            this.originId = originId;
            this.firstId = firstId;
            this.lastId = firstId + followerCount;
        }

        static BatchRange decode(ByteReader in) {
            return new BatchRange(in.readByte(), in.readLong(), in.readVarLong());
        }

        ByteWriter encode(ByteWriter out) {
            return out.writeByte(originId).writeLong(firstId).writeVarLong(lastId - firstId);
        }

        boolean containsBatchOf(GeneratedRequestId id) {
            return id.originId() == originId && Long.compareUnsigned(id.batchId() - firstId, lastId - firstId) <= 0;
        }
    }

    private final Map<Integer, BatchRange> openRangesByOrigin = new TreeMap<>();
    private long horizonSeqno;

    /** The highest snapshot seqno of a barred id. Later messages need no lookup. */
    private long lastBarredSeqno;

    private long generationStartSeqno;
    private long generationStartMillis;
    private long generationRowCount;

    /** Reads the summary of state. The methods that take a state or a writer must get that same one. */
    public GeneratedRequestTable(StoreReader state) {
        VersionedValue summary = state.get(SUMMARY_KEY, BlockingMode.BLOCKING);
        if (summary == null) {
            return;
        }
        ByteReader in = new ByteReader(summary.value());
        FormatVersions.checkVersion("generated request table", in.readByte(), FORMAT_VERSION);
        horizonSeqno = in.readVarLong();
        lastBarredSeqno = in.readVarLong();
        generationStartSeqno = in.readVarLong();
        generationStartMillis = in.readVarLong();
        generationRowCount = in.readVarLong();
        while (in.hasRemaining()) {
            BatchRange range = BatchRange.decode(in);
            openRangesByOrigin.put(range.originId, range);
        }
    }

    /** Must precede each publication. */
    public void writeSummary(StoreWriter writer) {
        ByteWriter out = new ByteWriter(160)
                .writeByte(FORMAT_VERSION)
                .writeVarLong(horizonSeqno)
                .writeVarLong(lastBarredSeqno);
        out.writeVarLong(generationStartSeqno)
                .writeVarLong(generationStartMillis)
                .writeVarLong(generationRowCount);
        openRangesByOrigin.values().forEach(range -> range.encode(out));
        writer.put(SUMMARY_KEY, out.toByteArray());
    }

    /** Records that the entry at seqno applies the batch. */
    public void recordBatch(StoreWriter writer, long seqno, int originId, long batchId) {
        BatchRange range = openRangesByOrigin.get(originId);
        if (range != null && range.lastId + 1 == batchId) {
            range.lastId = batchId;
            return;
        }
        if (range != null) {
            writeClosedRange(writer, seqno, range);
        }
        openRangesByOrigin.put(originId, new BatchRange(originId, batchId, 0));
    }

    /** Returns the error with which the message must fail, or null. */
    public @Nullable SqlException findRefusal(StoreWriter writer, GeneratedRequestId id) {
        if (id.snapshotSeqno() < horizonSeqno) {
            return createRefusal("its snapshot is older than the retention time of its outcome");
        }
        return id.snapshotSeqno() <= lastBarredSeqno && writer.get(encodeOutcomeKey(id), BlockingMode.BLOCKING) != null
                ? createRefusal("its request id was resolved as aborted")
                : null;
    }

    public void recordFailure(StoreWriter writer, GeneratedRequestId id) {
        writer.put(encodeOutcomeKey(id), FAILED);
        generationRowCount++;
    }

    /** Makes the outcome of id final at seqno. */
    public void barRequest(StoreWriter writer, long seqno, GeneratedRequestId id) {
        byte[] key = encodeOutcomeKey(id);
        // A later snapshot belongs to a history that a restore has given up.
        if (id.snapshotSeqno() >= horizonSeqno
                && id.snapshotSeqno() < seqno
                && writer.get(key, BlockingMode.BLOCKING) == null) {
            writer.put(key, BARRED);
            generationRowCount++;
            lastBarredSeqno = Math.max(lastBarredSeqno, id.snapshotSeqno());
        }
    }

    /** Returns whether the message has succeeded in state. It throws OD003 if id has expired. */
    public boolean isCommitted(StoreReader state, GeneratedRequestId id) {
        if (id.snapshotSeqno() < horizonSeqno) {
            throw new SqlException(SqlState.REQUEST_EXPIRED, "the outcome of this request id is no longer known")
                    .withHint("The request cannot commit any more. Check its effect.");
        }
        VersionedValue outcome = state.get(encodeOutcomeKey(id), BlockingMode.BLOCKING);
        return (outcome == null || !Arrays.equals(outcome.value(), FAILED)) && isBatchApplied(state, id);
    }

    /** Starts a new generation at seqno if the current one has ended. */
    public void expireOutcomes(StoreWriter writer, long seqno, long nowMillis) {
        if (generationStartMillis == 0) {
            generationStartMillis = nowMillis;
        }
        if (nowMillis - generationStartMillis
                < (generationRowCount < MAX_GENERATION_ROW_COUNT ? GENERATION_MILLIS : MIN_GENERATION_MILLIS)) {
            return;
        }
        horizonSeqno = generationStartSeqno;
        if (horizonSeqno > 0) {
            for (int kind : new int[] {CLOSED_RANGE, OUTCOME}) {
                writer.deleteRange(
                        beginKey(kind, 0).toByteArray(),
                        beginKey(kind, horizonSeqno).toByteArray());
            }
        }
        // This takes the origins that have been removed out of the summary.
        openRangesByOrigin.values().forEach(range -> writeClosedRange(writer, seqno, range));
        openRangesByOrigin.clear();
        generationStartSeqno = seqno;
        generationStartMillis = nowMillis;
        generationRowCount = 0;
    }

    private boolean isBatchApplied(StoreReader state, GeneratedRequestId id) {
        BatchRange openRange = openRangesByOrigin.get(id.originId());
        if (openRange != null && openRange.containsBatchOf(id)) {
            return true;
        }
        byte[] start = beginKey(CLOSED_RANGE, id.snapshotSeqno()).toByteArray();
        try (Cursor rows = state.scan(start, beginKey(OUTCOME, 0).toByteArray(), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                if (BatchRange.decode(new ByteReader(rows.getValue())).containsBatchOf(id)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static void writeClosedRange(StoreWriter writer, long seqno, BatchRange range) {
        writer.put(
                beginKey(CLOSED_RANGE, seqno)
                        .writeByte(range.originId)
                        .writeLong(range.firstId)
                        .toByteArray(),
                range.encode(new ByteWriter()).toByteArray());
    }

    private static SqlException createRefusal(String reason) {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "transaction aborted: " + reason);
    }

    private static byte[] encodeOutcomeKey(GeneratedRequestId id) {
        return beginKey(OUTCOME, id.snapshotSeqno()).writeLong(id.computeHash()).toByteArray();
    }

    private static ByteWriter beginKey(int kind, long seqno) {
        return SystemKeys.begin(SystemKeys.GENERATED_REQUEST).writeByte(kind).writeLong(seqno);
    }
}
