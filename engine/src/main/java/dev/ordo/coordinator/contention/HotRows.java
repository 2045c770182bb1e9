package dev.ordo.coordinator.contention;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Counts replays and aborts by key, for {@code ordo_hot_rows}. When full, it keeps the highest counts. Thread-safe. */
public final class HotRows {
    private static final int MAX_KEY_COUNT = 4096;
    private static final int REPORTED_KEY_COUNT = 1024;

    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The counts of one key. earlyAbortCount covers this site's clients only. */
    public record Row(byte[] key, long replayCount, long abortCount, long earlyAbortCount) {
        long getTotalCount() {
            return replayCount + abortCount + earlyAbortCount;
        }
    }

    private static final class Counts {
        long replayCount;
        long abortCount;
        long earlyAbortCount;
    }

    private final Map<ByteBuffer, Counts> totalCounts = new HashMap<>();
    private Map<ByteBuffer, Counts> windowCounts = new HashMap<>();
    private Map<ByteBuffer, Counts> previousWindowCounts = Map.of();
    private long windowIndex;

    public void countReplay(byte[] key) {
        count(key, counts -> counts.replayCount++);
    }

    public void countAbort(byte[] key) {
        count(key, counts -> counts.abortCount++);
    }

    public void countEarlyAbort(byte[] key) {
        count(key, counts -> counts.earlyAbortCount++);
    }

    private synchronized void count(byte[] key, Consumer<Counts> increment) {
        increment.accept(getCounts(totalCounts, key));
        increment.accept(getCounts(windowCounts, key));
    }

    public synchronized void tick(long nowNanos) {
        if (nowNanos / WINDOW_NANOS != windowIndex) {
            windowIndex = nowNanos / WINDOW_NANOS;
            previousWindowCounts = windowCounts;
            windowCounts = new HashMap<>();
        }
    }

    /** Returns the keys with the highest counts since the site started, highest first. */
    public synchronized List<Row> getTopRows() {
        return selectTopRows(totalCounts);
    }

    /** As {@link #getTopRows()}, for the last complete window of two seconds. */
    public synchronized List<Row> getRecentRows() {
        return selectTopRows(previousWindowCounts);
    }

    private static List<Row> selectTopRows(Map<ByteBuffer, Counts> countsByKey) {
        return countsByKey.entrySet().stream()
                .map(entry -> createRow(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingLong(Row::getTotalCount).reversed())
                .limit(REPORTED_KEY_COUNT)
                .toList();
    }

    @SuppressWarnings("ByteBufferBackingArray") // Every buffer wraps a whole key.
    private static Row createRow(ByteBuffer key, Counts counts) {
        return new Row(key.array(), counts.replayCount, counts.abortCount, counts.earlyAbortCount);
    }

    private static Counts getCounts(Map<ByteBuffer, Counts> countsByKey, byte[] key) {
        if (countsByKey.size() >= MAX_KEY_COUNT) {
            Map<ByteBuffer, Counts> kept = new HashMap<>();
            for (Row row : selectTopRows(countsByKey)) {
                ByteBuffer keptKey = ByteBuffer.wrap(row.key());
                kept.put(keptKey, countsByKey.getOrDefault(keptKey, new Counts()));
            }
            countsByKey.clear();
            countsByKey.putAll(kept);
        }
        return countsByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new Counts());
    }
}
