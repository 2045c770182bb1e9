package dev.ordo.statemachine.certification;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The uncommitted writes of a transaction: a log that can be truncated, with an ordered index over it. */
final class WriteBuffer {
    /** A write, its position in the log, and the earlier write of the same key. */
    private static final class Entry {
        Write write;
        final int index;

        @Nullable
        Entry previous;

        Entry(Write write, int index) {
            this.write = write;
            this.index = index;
        }
    }

    private final ArrayList<Entry> log = new ArrayList<>();
    private final TreeMap<byte[], Entry> latestByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final ArrayList<Entry> rangeDeletions = new ArrayList<>();
    private long byteCount;
    private int visibleWriteCount = Integer.MAX_VALUE;

    /** Hides all but the first writeCount writes from {@link #find}. */
    void setVisibleWriteCount(int writeCount) {
        visibleWriteCount = writeCount;
    }

    int getWriteCount() {
        return log.size();
    }

    long getByteCount() {
        return byteCount;
    }

    void append(Write write) {
        Entry entry = new Entry(write, log.size());
        log.add(entry);
        byteCount += write.getByteCount();
        if (write.end() != null) {
            rangeDeletions.add(entry);
        } else {
            entry.previous = latestByKey.put(write.key(), entry);
        }
    }

    /** Marks the deletion that precedes the last write as {@link Write#isMove}. */
    void markMove() {
        Entry deletion = log.get(log.size() - 2);
        deletion.write = new Write(deletion.write.key(), null, null, true);
    }

    /** Returns the last write of a single key that the write with writeIndex replaces, or null. */
    @Nullable
    Write findPrevious(int writeIndex) {
        Entry previous = log.get(writeIndex).previous;
        return previous == null ? null : previous.write;
    }

    /** Undoes all writes but the first writeCount. */
    void truncate(int writeCount) {
        if (writeCount == 0) {
            log.clear();
            log.trimToSize();
            latestByKey.clear();
            rangeDeletions.clear();
            byteCount = 0;
        }
        while (log.size() > writeCount) {
            Entry entry = log.removeLast();
            byteCount -= entry.write.getByteCount();
            if (entry.write.end() != null) {
                rangeDeletions.removeLast();
            } else if (entry.previous != null) {
                latestByKey.put(entry.write.key(), entry.previous);
            } else {
                latestByKey.remove(entry.write.key());
            }
        }
    }

    /** Returns the last visible write that covers key, which may be a range deletion, or null. */
    @Nullable
    Write find(byte[] key) {
        if (log.isEmpty()) {
            return null;
        }
        Entry latest = latestByKey.get(key);
        while (latest != null && latest.index >= visibleWriteCount) {
            latest = latest.previous;
        }
        for (int i = rangeDeletions.size() - 1; i >= 0; i--) {
            Entry deletion = rangeDeletions.get(i);
            if (latest != null && latest.index > deletion.index) {
                break;
            }
            if (deletion.index < visibleWriteCount
                    && Arrays.compareUnsigned(deletion.write.key(), key) <= 0
                    && Arrays.compareUnsigned(key, deletion.write.end()) < 0) {
                return deletion.write;
            }
        }
        return latest == null ? null : latest.write;
    }

    /** Returns the first written key after key in the given direction, or key itself if isInclusive. */
    byte @Nullable [] findNextKey(byte[] key, boolean isInclusive, boolean reverse) {
        if (reverse) {
            return isInclusive ? latestByKey.floorKey(key) : latestByKey.lowerKey(key);
        }
        return isInclusive ? latestByKey.ceilingKey(key) : latestByKey.higherKey(key);
    }

    List<Write> getWrites(int fromIndex, int toIndex) {
        Write[] writes = new Write[toIndex - fromIndex];
        for (int i = 0; i < writes.length; i++) {
            writes[i] = log.get(fromIndex + i).write;
        }
        return Arrays.asList(writes);
    }

    /** Returns the net effect of the log: the range deletions, then the last write of each key, in key order. */
    List<Write> getNetWrites() {
        List<Write> writes = new ArrayList<>(rangeDeletions.size() + latestByKey.size());
        for (Entry deletion : rangeDeletions) {
            writes.add(deletion.write);
        }
        for (Map.Entry<byte[], Entry> latest : latestByKey.entrySet()) {
            Write write = rangeDeletions.isEmpty() ? latest.getValue().write : find(latest.getKey());
            if (write != null && write.end() == null) {
                writes.add(write);
            }
        }
        return writes;
    }
}
