package dev.ordo.coordinator.contention;

import com.google.common.collect.Sets;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts replays and aborts by key, for {@code ordo_hot_rows}. When full, it keeps the highest counts. Thread-safe. */
public final class HotRows {
    private static final int MAX_KEY_COUNT = 4096;
    private static final int REPORTED_KEY_COUNT = 1024;

    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The counts of one key. earlyAbortCount covers this site's clients only. */
    public record Row(
            byte[] key,
            long replayCount,
            long abortCount,
            long earlyAbortCount,
            @Nullable Contender contender) {
        long getTotalCount() {
            return replayCount + abortCount + earlyAbortCount;
        }
    }

    /** The counts of one key since the site started, and in the last complete window. */
    public record Activity(Row total, Row recent) {}

    /** The last local transaction that conflicted on a key. statementText is null if it was not kept. */
    public record Contender(@Nullable String statementText, String clientIdentity) {
        private static final int MAX_TEXT_LENGTH = 4096;

        public Contender {
            statementText = statementText != null && statementText.length() <= MAX_TEXT_LENGTH ? statementText : null;
        }
    }

    private static final class Counts {
        @Nullable
        Contender contender;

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

    public synchronized void recordContender(byte[] key, Contender contender) {
        getCounts(totalCounts, key).contender = contender;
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

    /** Returns the keys that are hot now, and then those with the highest counts since the site started. */
    public synchronized List<Activity> listActivities() {
        return Sets.union(totalCounts.keySet(), previousWindowCounts.keySet()).stream()
                .map(key -> {
                    Counts recent = previousWindowCounts.getOrDefault(key, new Counts());
                    return new Activity(createRow(key, totalCounts.getOrDefault(key, recent)), createRow(key, recent));
                })
                .sorted(Comparator.<Activity>comparingLong(
                                activity -> activity.recent().getTotalCount())
                        .thenComparingLong(activity -> activity.total().getTotalCount())
                        .reversed())
                .limit(REPORTED_KEY_COUNT)
                .toList();
    }

    /** Returns the keys with the highest counts in the last complete window of two seconds. */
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
        return new Row(key.array(), counts.replayCount, counts.abortCount, counts.earlyAbortCount, counts.contender);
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
