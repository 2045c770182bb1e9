package dev.ordo.statemachine.evaluation;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The expected state at a commit's position: a snapshot, plus the writes of some commits in between. It records each answer, so that the
 * apply thread can compare them with the true state. Of a seqno, replay uses only whether it exceeds that of the commit's snapshot.
 */
final class RecordingReader implements StoreReader {
    /** Beyond this size of its rows, it throws {@link WouldBlockException}, which passes through a replay. */
    private static final int MAX_BYTE_COUNT = 4 << 20;

    private static final int ROW_OVERHEAD_BYTES = 64;

    private final Snapshot base;
    private final BufferedTransaction expectedWrites;
    private long snapshotSeqno;
    private List<Predicate<StoreWriter>> conditions = new ArrayList<>();
    private long readByteCount;

    RecordingReader(Snapshot base, BufferedTransaction expectedWrites) {
        this.base = base;
        this.expectedWrites = expectedWrites;
    }

    /** Forgets the earlier answers, and starts recording those for a commit with newSnapshotSeqno. */
    void beginRecording(long newSnapshotSeqno) {
        snapshotSeqno = newSnapshotSeqno;
        conditions.clear();
    }

    /** Records an input that is not in the store. */
    void addCondition(Predicate<StoreWriter> condition) {
        conditions.add(condition);
    }

    private void countRow(byte[] key, byte @Nullable [] value) {
        readByteCount += (long) ROW_OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
        if (readByteCount + expectedWrites.getWriteByteCount() > MAX_BYTE_COUNT) {
            throw WouldBlockException.INSTANCE;
        }
    }

    /** Returns a test of whether a state gives all the answers so far. It does not use the snapshot. */
    Predicate<StoreWriter> endRecording() {
        List<Predicate<StoreWriter>> recorded = conditions;
        conditions = new ArrayList<>();
        return state -> {
            for (int i = 0; i < recorded.size(); i++) {
                if (!recorded.get(i).test(state)) {
                    return false;
                }
            }
            return true;
        };
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        boolean isWritten = expectedWrites.isWritten(key);
        byte[] written = isWritten ? expectedWrites.getUnrecorded(key) : null;
        VersionedValue row =
                !isWritten ? base.get(key, mode) : written == null ? null : new VersionedValue(written, Long.MAX_VALUE);
        countRow(key, row == null ? null : row.value());
        conditions.add(new PointRead(key, row, snapshotSeqno, isWritten ? -1 : base.getSeqno()));
        return row;
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        KeyValueCursor rows = expectedWrites.scanUnrecorded(from, requireNonNull(to), reverse);
        Scan scan = new Scan(from, to, reverse);
        conditions.add(scan);
        return new Cursor() {
            @Override
            public boolean next() {
                scan.isExhausted = !rows.next();
                if (!scan.isExhausted) {
                    countRow(rows.getKey(), rows.getValue());
                    scan.keysAndValues.add(rows.getKey());
                    scan.keysAndValues.add(rows.getValue());
                }
                return !scan.isExhausted;
            }

            @Override
            public byte[] getKey() {
                return rows.getKey();
            }

            @Override
            public byte[] getValue() {
                return rows.getValue();
            }

            @Override
            public long getSeqno() {
                return requireNonNull(get(rows.getKey(), mode)).seqno();
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    /** baseSeqno is that of the snapshot which has given row, or -1 for an expected write. */
    @SuppressWarnings("ArrayRecordComponent")
    private record PointRead(byte[] key, @Nullable VersionedValue row, long snapshotSeqno, long baseSeqno)
            implements Predicate<StoreWriter> {
        @Override
        public boolean test(StoreWriter state) {
            if (baseSeqno >= 0 && !state.mayHaveChanged(key, baseSeqno)) {
                return true;
            }
            VersionedValue actual = state.get(key, BlockingMode.BLOCKING);
            if (actual == null || row == null) {
                return actual == null && row == null;
            }
            return (actual.seqno() > snapshotSeqno) == (row.seqno() > snapshotSeqno)
                    && Arrays.equals(actual.value(), row.value());
        }
    }

    private static final class Scan implements Predicate<StoreWriter> {
        final List<byte[]> keysAndValues = new ArrayList<>();
        boolean isExhausted;
        private final byte[] from;
        private final byte[] to;
        private final boolean reverse;

        Scan(byte[] from, byte[] to, boolean reverse) {
            this.from = from;
            this.to = to;
            this.reverse = reverse;
        }

        @Override
        public boolean test(StoreWriter state) {
            try (Cursor rows = state.scan(from, to, reverse, BlockingMode.BLOCKING)) {
                for (int index = 0; index < keysAndValues.size(); index += 2) {
                    if (!rows.next()
                            || !Arrays.equals(rows.getKey(), keysAndValues.get(index))
                            || !Arrays.equals(rows.getValue(), keysAndValues.get(index + 1))) {
                        return false;
                    }
                }
                return !isExhausted || !rows.next();
            }
        }
    }
}
