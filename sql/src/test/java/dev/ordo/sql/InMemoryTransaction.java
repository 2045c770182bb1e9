package dev.ordo.sql;

import com.google.common.collect.Iterables;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A keyspace in memory with one transaction on it, which records its reads and writes. */
public final class InMemoryTransaction implements KeyValueTransaction {
    /** A read of a key if end is null, otherwise of the range [start, end). */
    public record Read(byte[] start, byte[] end, boolean isExistenceOnly) {
        /** Returns whether a write of key conflicts with this read. */
        public boolean covers(byte[] key) {
            return end == null
                    ? Arrays.equals(start, key)
                    : Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
        }
    }

    private record Undo(byte[] key, byte[] oldValue) {}

    private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    private final List<Undo> undoLog = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();

    /** The positions of each written key in undoLog. */
    private final NavigableMap<byte[], List<Integer>> undoIndexesByKey = new TreeMap<>(Arrays::compareUnsigned);

    private int visibleWriteCount = Integer.MAX_VALUE;
    private int openCursorCount;

    /** Makes the writes permanent and forgets the reads. */
    public void commit() {
        undoLog.clear();
        undoIndexesByKey.clear();
        reads.clear();
    }

    public List<Read> getReads() {
        return reads;
    }

    public List<byte[]> getWrittenKeys() {
        return undoLog.stream().map(Undo::key).toList();
    }

    public NavigableMap<byte[], byte[]> getEntries() {
        return entries;
    }

    public int getOpenCursorCount() {
        return openCursorCount;
    }

    @Override
    public byte[] get(byte[] key) {
        reads.add(new Read(key, null, false));
        return findValue(key);
    }

    @Override
    public boolean exists(byte[] key) {
        reads.add(new Read(key, null, true));
        return findValue(key) != null;
    }

    @Override
    public byte[] getUnrecorded(byte[] key) {
        return findValue(key);
    }

    @Override
    public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
        reads.add(new Read(start, start, false));
        return new RangeCursor(start, end, reverse, reads.size() - 1);
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        return new RangeCursor(start, end, reverse, -1);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        logUndo(key, entries.put(key, value));
    }

    @Override
    public void delete(byte[] key) {
        logUndo(key, entries.remove(key));
    }

    private void logUndo(byte[] key, byte[] oldValue) {
        undoIndexesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(undoLog.size());
        undoLog.add(new Undo(key, oldValue));
    }

    private byte[] findValue(byte[] key) {
        if (visibleWriteCount < undoLog.size()) {
            for (int undoIndex : undoIndexesByKey.getOrDefault(key, List.of())) {
                if (undoIndex >= visibleWriteCount) {
                    return undoLog.get(undoIndex).oldValue;
                }
            }
        }
        return entries.get(key);
    }

    @Override
    public <T> T readAtSavepoint(int savepoint, Supplier<T> read) {
        int outerCount = visibleWriteCount;
        visibleWriteCount = Math.min(outerCount, savepoint);
        try {
            return read.get();
        } finally {
            visibleWriteCount = outerCount;
        }
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        List.copyOf(entries.subMap(start, end).keySet()).forEach(this::delete);
    }

    @Override
    public int createSavepoint() {
        return undoLog.size();
    }

    @Override
    public void rollbackToSavepoint(int savepoint) {
        while (undoLog.size() > savepoint) {
            Undo undo = undoLog.removeLast();
            undoIndexesByKey.get(undo.key).removeLast();
            entries.compute(undo.key, (_, _) -> undo.oldValue);
        }
    }

    /** Sees later writes, which is the harder case for the executor. */
    private final class RangeCursor implements KeyValueCursor {
        private final byte[] start;
        private final byte[] end;
        private final boolean isReverse;
        private final int readIndex;
        private final NavigableMap<byte[], byte[]> range;
        private Map.Entry<byte[], byte[]> current;
        private boolean isClosed;

        RangeCursor(byte[] start, byte[] end, boolean isReverse, int readIndex) {
            this.start = start;
            this.end = end;
            this.isReverse = isReverse;
            this.readIndex = readIndex;
            NavigableMap<byte[], byte[]> ascending = entries.subMap(start, true, end, false);
            this.range = isReverse ? ascending.descendingMap() : ascending;
            openCursorCount++;
        }

        @Override
        public boolean next() {
            current = visibleWriteCount < undoLog.size()
                    ? findEarlierEntry()
                    : current == null ? range.firstEntry() : range.higherEntry(current.getKey());
            if (readIndex >= 0) {
                reads.set(
                        readIndex,
                        current == null
                                ? new Read(start, end, false)
                                : isReverse
                                        ? new Read(getKey(), end, false)
                                        : new Read(start, Arrays.copyOf(getKey(), getKey().length + 1), false));
            }
            return current != null;
        }

        /** Returns the next entry of the state at the savepoint, whose key may have been deleted since. */
        private Map.Entry<byte[], byte[]> findEarlierEntry() {
            NavigableSet<byte[]> ascending = undoIndexesByKey.navigableKeySet().subSet(start, true, end, false);
            List<NavigableSet<byte[]>> keySets =
                    List.of(range.navigableKeySet(), isReverse ? ascending.descendingSet() : ascending);
            byte[] key = current == null ? null : current.getKey();
            do {
                byte[] previousKey = key;
                key = keySets.stream()
                        .map(keys -> previousKey == null ? Iterables.getFirst(keys, null) : keys.higher(previousKey))
                        .filter(Objects::nonNull)
                        .min(range.comparator())
                        .orElse(null);
            } while (key != null && findValue(key) == null);
            return key == null ? null : Map.entry(key, findValue(key));
        }

        @Override
        public byte[] getKey() {
            return current.getKey();
        }

        @Override
        public byte[] getValue() {
            return current.getValue();
        }

        @Override
        public void close() {
            openCursorCount -= isClosed ? 0 : 1;
            isClosed = true;
        }
    }
}
