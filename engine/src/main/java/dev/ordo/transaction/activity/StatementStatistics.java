package dev.ordo.transaction.activity;

import dev.ordo.sql.PreparedSql;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** The counters of {@code pg_stat_statements}, by user and normalized text. Thread-safe. */
public final class StatementStatistics {
    private static final int MAX_ENTRY_COUNT = 5000;

    public record Key(int userOid, String query) {}

    /** The counters of one statement. */
    public static final class Entry {
        public final Key key;
        public final LongAdder callCount = new LongAdder();
        public final LongAdder rowCount = new LongAdder();
        public final LongAdder executionNanos = new LongAdder();
        public final LongAccumulator maxExecutionNanos = new LongAccumulator(Math::max, 0);
        public final LongAdder errorCount = new LongAdder();

        // These count each transaction that ran the statement.
        public final LongAdder commitNanos = new LongAdder();
        public final LongAdder abortCount = new LongAdder();
        public final LongAdder replayCount = new LongAdder();

        private volatile boolean isRemoved;

        private Entry(Key key) {
            this.key = key;
        }
    }

    private final Map<Key, Entry> entries = new ConcurrentHashMap<>();

    public Entry getEntry(int userOid, PreparedSql sql) {
        return getEntry(new Key(userOid, StatementTexts.getNormalizedText(sql)));
    }

    /** Returns entry, or its successor if it has been reset or evicted. */
    public Entry refreshEntry(Entry entry) {
        return entry.isRemoved ? getEntry(entry.key) : entry;
    }

    public List<Entry> listEntries() {
        return List.copyOf(entries.values());
    }

    public void reset() {
        entries.values().forEach(this::removeEntry);
    }

    private Entry getEntry(Key key) {
        Entry entry = entries.get(key);
        if (entry != null) {
            return entry;
        }
        evictLeastCalled();
        return entries.computeIfAbsent(key, Entry::new);
    }

    private synchronized void evictLeastCalled() {
        if (entries.size() >= MAX_ENTRY_COUNT) {
            entries.values().stream()
                    .map(entry -> Map.entry(entry, entry.callCount.sum()))
                    .sorted(Map.Entry.comparingByValue())
                    .limit(MAX_ENTRY_COUNT / 10)
                    .forEach(counted -> removeEntry(counted.getKey()));
        }
    }

    private void removeEntry(Entry entry) {
        entries.remove(entry.key, entry);
        entry.isRemoved = true;
    }
}
