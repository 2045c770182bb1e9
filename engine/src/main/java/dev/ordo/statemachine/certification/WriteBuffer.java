package dev.ordo.statemachine.certification;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.ordo.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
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

    /** Null, or the writes that are missing from the log. Each precedes all writes of its key in the log. */
    @Nullable
    SpilledWrites spilled;

    private int writeCount;
    private int visibleWriteCount = Integer.MAX_VALUE;

    /** Hides all but the first visibleCount writes from {@link #find}. */
    void setVisibleWriteCount(int visibleCount) {
        visibleWriteCount = visibleCount;
    }

    int getVisibleWriteCount() {
        return visibleWriteCount;
    }

    int getWriteCount() {
        return writeCount;
    }

    int getResidentCount() {
        return log.size();
    }

    long getByteCount() {
        return byteCount;
    }

    void append(Write write) {
        Entry entry = new Entry(write, writeCount++);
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
        Entry deletion = log.get(getLogIndex(writeCount - 2));
        if (deletion.index == writeCount - 2) {
            deletion.write = new Write(deletion.write.key(), null, null, true);
        }
    }

    /** Returns the last write of a single key that the resident write with writeIndex replaces, or null. */
    @Nullable
    Write findPrevious(int writeIndex) {
        checkResident(writeIndex, writeIndex + 1);
        Entry entry = log.get(getLogIndex(writeIndex));
        if (entry.previous != null) {
            return entry.previous.write;
        }
        SpilledWrites.Version version = spilled == null ? null : spilled.findVersion(entry.write.key(), writeIndex);
        return version == null ? null : version.write();
    }

    /** Throws if a write with an index in {@code [fromIndex, toIndex)} is spilled. */
    void checkResident(int fromIndex, int toIndex) {
        Preconditions.checkState(
                spilled == null || getLogIndex(toIndex) - getLogIndex(fromIndex) == toIndex - fromIndex,
                "some writes are spilled: fromIndex=%s, toIndex=%s",
                fromIndex,
                toIndex);
    }

    /** Returns the number of entries of the log whose index is below writeIndex. */
    private int getLogIndex(int writeIndex) {
        int found = spilled == null
                ? writeIndex
                : Collections.binarySearch(Lists.transform(log, entry -> entry.index), writeIndex);
        return found < 0 ? -found - 1 : found;
    }

    /** Moves the writes of single keys to a file of store, in each table or index whose id satisfies isSpilled. */
    void spill(Store store, IntPredicate isSpilled) {
        Predicate<Entry> isMoved = entry -> entry.write.end() == null
                && entry.write.getStorageId() >= 0
                && isSpilled.test(entry.write.getStorageId());
        spilled = spilled != null ? spilled : new SpilledWrites(store);
        spilled.addSegment(
                Iterables.transform(Iterables.filter(latestByKey.values(), isMoved::test), WriteBuffer::listVersions),
                writeCount);
        log.removeIf(isMoved);
        latestByKey.clear();
        byteCount = 0;
        for (Entry entry : log) {
            byteCount += entry.write.getByteCount();
            if (entry.write.end() == null) {
                latestByKey.put(entry.write.key(), entry);
            }
        }
    }

    private static List<SpilledWrites.Version> listVersions(Entry latest) {
        List<SpilledWrites.Version> versions = new ArrayList<>(1);
        for (Entry entry = latest; entry != null; entry = entry.previous) {
            versions.add(new SpilledWrites.Version(entry.write, entry.index));
        }
        return versions;
    }

    /** Undoes all writes but the first keptCount. */
    void truncate(int keptCount) {
        writeCount = Math.min(writeCount, keptCount);
        if (spilled != null) {
            spilled.truncate(keptCount);
        }
        if (keptCount == 0) {
            log.clear();
            log.trimToSize();
            latestByKey.clear();
            rangeDeletions.clear();
            byteCount = 0;
        }
        while (!log.isEmpty() && log.getLast().index >= keptCount) {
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
        if (writeCount == 0) {
            return null;
        }
        Entry latest = latestByKey.get(key);
        while (latest != null && latest.index >= visibleWriteCount) {
            latest = latest.previous;
        }
        SpilledWrites.Version version =
                latest == null && spilled != null ? spilled.findVersion(key, visibleWriteCount) : null;
        latest = version == null ? latest : new Entry(version.write(), version.index());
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

    /** Returns the first written key after key in the given direction, or key itself if isInclusive, for a scan of the table or index of rangeStart. */
    byte @Nullable [] findNextKey(byte[] rangeStart, byte[] key, boolean isInclusive, boolean reverse) {
        byte[] residentKey = findResidentKey(key, isInclusive, reverse);
        if (spilled == null) {
            return residentKey;
        }
        return isInclusive && spilled.findVersion(key, writeCount) != null
                ? key
                : spilled.findNextKey(rangeStart, key, reverse, residentKey);
    }

    private byte @Nullable [] findResidentKey(byte[] key, boolean isInclusive, boolean reverse) {
        if (reverse) {
            return isInclusive ? latestByKey.floorKey(key) : latestByKey.lowerKey(key);
        }
        return isInclusive ? latestByKey.ceilingKey(key) : latestByKey.higherKey(key);
    }

    List<Write> getWrites(int fromIndex, int toIndex) {
        int start = getLogIndex(fromIndex);
        Write[] writes = new Write[getLogIndex(toIndex) - start];
        for (int i = 0; i < writes.length; i++) {
            writes[i] = log.get(start + i).write;
        }
        return Arrays.asList(writes);
    }

    void visitResidentWrites(ObjIntConsumer<Write> visitor) {
        for (int logIndex = 0, logSize = log.size(); logIndex < logSize; logIndex++) {
            visitor.accept(log.get(logIndex).write, log.get(logIndex).index);
        }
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
