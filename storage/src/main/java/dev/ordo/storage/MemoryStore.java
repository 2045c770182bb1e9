package dev.ordo.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store for tests and the simulator: deterministic, without threads or files. It keeps every version of every row,
 * and models a crash with {@link #copyAt(long)}.
 */
public final class MemoryStore implements Store {
    /** One version of a row, newest first. A null value is a deletion. */
    private record Version(
            long seqno, byte @Nullable [] value, @Nullable Version older) {}

    private final NavigableMap<byte[], Version> rows = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private final Writer writer = new Writer();
    private volatile long publishedSeqno;
    private volatile long durableLogSeqno;
    /** Deletions up to this seqno are unknown, because the store was copied there. */
    private long initialSeqno;

    private volatile Predicate<byte[]> isFalsePositive = _ -> false;

    /** Makes {@link StoreWriter#mayHaveChanged} also true for the keys, and the starts of ranges, that condition accepts. */
    public void setFalsePositives(Predicate<byte[]> condition) {
        isFalsePositive = condition;
    }

    /** Returns an independent store with the state at {@code seqno}, as after a restart or a state transfer. */
    public MemoryStore copyAt(long seqno) {
        if (seqno < initialSeqno || seqno > publishedSeqno) {
            throw new IllegalArgumentException(
                    "seqno=%d is outside [%d, %d]".formatted(seqno, initialSeqno, publishedSeqno));
        }
        MemoryStore copy = new MemoryStore();
        try (Cursor cursor = new MemorySnapshot(seqno).scan(new byte[0], null, false, BlockingMode.BLOCKING)) {
            while (cursor.next()) {
                copy.rows.put(cursor.getKey(), new Version(cursor.getSeqno(), cursor.getValue(), null));
            }
        }
        copy.initialSeqno = seqno;
        copy.writer.entrySeqno = seqno;
        copy.publishedSeqno = seqno;
        copy.durableLogSeqno = seqno;
        return copy;
    }

    @Override
    public Snapshot acquireSnapshot() {
        return new MemorySnapshot(publishedSeqno);
    }

    @Override
    public long getPublishedSeqno() {
        return publishedSeqno;
    }

    @Override
    public StoreWriter getWriter() {
        return writer;
    }

    @Override
    public void prefetch(byte[] key) {
        // Every row is already in memory.
    }

    @Override
    public synchronized void advanceDurableLogSeqno(long seqno) {
        durableLogSeqno = Math.max(durableLogSeqno, seqno);
    }

    @Override
    public long getFlushedSeqno() {
        return Math.min(publishedSeqno, durableLogSeqno);
    }

    @Override
    public double getWritePressure() {
        return 0;
    }

    @Override
    public void close() {
        // There is no resource to release.
    }

    private NavigableMap<byte[], Version> getRange(byte[] from, byte @Nullable [] to) {
        if (to == null) {
            return rows.tailMap(from, true);
        }
        return rows.subMap(from, true, Arrays.compareUnsigned(from, to) < 0 ? to : from, false);
    }

    private static @Nullable VersionedValue findVisible(@Nullable Version newest, long seqno) {
        Version version = newest;
        while (version != null && version.seqno() > seqno) {
            version = version.older();
        }
        return version == null || version.value() == null ? null : new VersionedValue(version.value(), version.seqno());
    }

    private class Reader implements StoreReader {
        final long seqno;

        Reader(long seqno) {
            this.seqno = seqno;
        }

        @Override
        public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
            return findVisible(rows.get(key), seqno);
        }

        @Override
        public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
            NavigableMap<byte[], Version> range = getRange(from, to);
            return new MemoryCursor(
                    (reverse ? range.descendingMap() : range).entrySet().iterator(), seqno);
        }
    }

    private final class MemorySnapshot extends Reader implements Snapshot {
        MemorySnapshot(long seqno) {
            super(seqno);
        }

        @Override
        public long getSeqno() {
            return seqno;
        }

        @Override
        public void close() {
            // Versions are never reclaimed.
        }
    }

    private final class Writer extends Reader implements StoreWriter {
        private long entrySeqno;

        Writer() {
            super(Long.MAX_VALUE);
        }

        @Override
        public void beginEntry(long seqno) {
            if (seqno <= entrySeqno) {
                throw new AssertionError("seqno=%d does not exceed entrySeqno=%d".formatted(seqno, entrySeqno));
            }
            entrySeqno = seqno;
        }

        @Override
        public void put(byte[] key, byte[] value) {
            addVersion(key, value);
        }

        @Override
        public void delete(byte[] key) {
            addVersion(key, null);
        }

        @Override
        public void deleteRange(byte[] from, byte[] to) {
            new ArrayList<>(getRange(from, to).keySet()).forEach(this::delete);
        }

        private void addVersion(byte[] key, byte @Nullable [] value) {
            if (entrySeqno <= publishedSeqno) {
                throw new AssertionError("write without beginEntry: publishedSeqno=" + publishedSeqno);
            }
            rows.put(key, new Version(entrySeqno, value, rows.get(key)));
        }

        @Override
        public StagedWrites createStagedWrites() {
            List<Runnable> writes = new ArrayList<>();
            return new StagedWrites() {
                @Override
                public void addWrite(byte[] key, byte @Nullable [] value) {
                    writes.add(value == null ? () -> delete(key) : () -> put(key, value));
                }

                @Override
                public void applyWrites() {
                    writes.forEach(Runnable::run);
                }
            };
        }

        @Override
        public void publish() {
            publishedSeqno = entrySeqno;
        }

        @Override
        public boolean mayHaveChanged(byte[] key, long seqno) {
            Version newest = rows.get(key);
            return seqno < initialSeqno || isFalsePositive.test(key) || (newest != null && newest.seqno() > seqno);
        }

        @Override
        public boolean mayHaveChanged(byte[] from, byte @Nullable [] to, long seqno) {
            return seqno < initialSeqno
                    || isFalsePositive.test(from)
                    || getRange(from, to).values().stream().anyMatch(newest -> newest.seqno() > seqno);
        }
    }

    private static final class MemoryCursor implements Cursor {
        private final Iterator<Map.Entry<byte[], Version>> iterator;
        private final long snapshotSeqno;
        private byte[] key = new byte[0];
        private @Nullable VersionedValue row;

        MemoryCursor(Iterator<Map.Entry<byte[], Version>> iterator, long snapshotSeqno) {
            this.iterator = iterator;
            this.snapshotSeqno = snapshotSeqno;
        }

        @Override
        public boolean next() {
            row = null;
            while (row == null && iterator.hasNext()) {
                Map.Entry<byte[], Version> entry = iterator.next();
                key = entry.getKey();
                row = findVisible(entry.getValue(), snapshotSeqno);
            }
            return row != null;
        }

        @Override
        public byte[] getKey() {
            return key;
        }

        @Override
        public byte[] getValue() {
            return Objects.requireNonNull(row).value();
        }

        @Override
        public long getSeqno() {
            return Objects.requireNonNull(row).seqno();
        }

        @Override
        public void close() {
            // There is no resource to release.
        }
    }
}
