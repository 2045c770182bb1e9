package dev.ordo.coordinator.contention;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts replays and aborts by key, for {@code ordo_hot_rows}. When full, it keeps the highest counts. Thread-safe. */
public final class HotRows {
    private static final int MAX_KEY_COUNT = 4096;
    private static final int REPORTED_KEY_COUNT = 1024;

    /** The counts of one key since the site started. earlyAbortCount covers this site's clients only. */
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

    private final Map<ByteBuffer, Counts> countsByKey = new HashMap<>();

    public synchronized void countReplay(byte[] key) {
        getCounts(key).replayCount++;
    }

    public synchronized void countAbort(byte[] key) {
        getCounts(key).abortCount++;
    }

    public synchronized void countEarlyAbort(byte[] key) {
        getCounts(key).earlyAbortCount++;
    }

    /** Returns the keys with the highest counts, highest first. */
    public synchronized List<Row> getTopRows() {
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

    private Counts getCounts(byte[] key) {
        if (countsByKey.size() >= MAX_KEY_COUNT) {
            Map<ByteBuffer, Counts> kept = new HashMap<>();
            for (Row row : getTopRows()) {
                ByteBuffer keptKey = ByteBuffer.wrap(row.key());
                kept.put(keptKey, countsByKey.getOrDefault(keptKey, new Counts()));
            }
            countsByKey.clear();
            countsByKey.putAll(kept);
        }
        return countsByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new Counts());
    }
}
