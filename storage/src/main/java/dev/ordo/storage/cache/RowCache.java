package dev.ordo.storage.cache;

import dev.ordo.storage.Parity;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.overlay.RecentWrites;
import dev.ordo.storage.versionmap.WriteGroup;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A lock-free, direct-mapped cache of rows and of absent keys. An entry states a fact that stays true: the key had
 * this row throughout a seqno interval. {@link RecentWrites} extends the interval at read time, so nothing is ever
 * invalidated and a slow reader cannot insert a wrong entry.
 */
public final class RowCache {
    private static final int BYTES_PER_SLOT = 256;
    private static final int ENTRY_OVERHEAD_BYTES = 112;
    private static final int MAX_ENTRY_BYTES = 64 << 10;

    /** The row of {@code key}, null if absent, at every seqno in {@code [firstSeqno, lastSeqno]}. */
    public record Entry(
            byte[] key, long hash, @Nullable VersionedValue row, long firstSeqno, long lastSeqno, int parity) {
        Entry(byte[] key, long hash, @Nullable VersionedValue row, long firstSeqno, long lastSeqno) {
            this(key, hash, row, firstSeqno, lastSeqno, computeParity(row, firstSeqno, lastSeqno));
        }

        private static int computeParity(@Nullable VersionedValue row, long firstSeqno, long lastSeqno) {
            return Parity.foldWord(firstSeqno
                    ^ lastSeqno
                    ^ (row == null ? 0 : row.seqno() ^ Parity.combineWords(row.value(), row.value().length)));
        }

        /** Returns false if the entry has changed in memory. */
        public boolean isIntact() {
            return parity == computeParity(row, firstSeqno, lastSeqno);
        }

        private int getSizeBytes() {
            return ENTRY_OVERHEAD_BYTES + key.length + (row == null ? 0 : row.value().length);
        }
    }

    private final AtomicReferenceArray<@Nullable Entry> slots;
    /** A tag of the key that last missed in each slot. Races only change what is admitted. */
    private final byte[] missTags;

    /** A tag of each slot's entry, which spares most misses the entry's cache lines. Races only hide an entry. */
    private final byte[] entryTags;

    private final RecentWrites recentWrites;
    private final long maxBytes;
    private final AtomicLong sizeBytes = new AtomicLong();

    public RowCache(long maxBytes, RecentWrites recentWrites) {
        int slotCount = Integer.highestOneBit(Math.clamp(maxBytes / BYTES_PER_SLOT, 1, 1 << 26));
        this.slots = new AtomicReferenceArray<>(slotCount);
        this.missTags = new byte[slotCount];
        this.entryTags = new byte[slotCount];
        this.recentWrites = recentWrites;
        this.maxBytes = maxBytes;
    }

    /** Returns an entry that is valid in the base snapshot at {@code seqno}, or null. */
    public @Nullable Entry find(byte[] key, long hash, long seqno) {
        Entry entry = findAnyVersion(key, hash);
        if (entry == null || entry.firstSeqno() > seqno || !entry.isIntact()) {
            return null;
        }
        return seqno <= entry.lastSeqno() || !recentWrites.mayHaveChanged(key, hash, entry.lastSeqno()) ? entry : null;
    }

    /** Records writes in the base snapshot at {@code seqno}, before that snapshot is published, and updates their entries. */
    public void applyWrites(WriteGroup group, long seqno) {
        int sum = 0;
        for (int index = 0; index < group.getCount(); index++) {
            sum += entryTags[getSlot(group.getHash(index))] + recentWrites.prefetchBucket(group.getHash(index));
        }
        group.consumePrefetched(sum);
        for (int index = 0; index < group.getCount(); index++) {
            long hash = group.getHash(index);
            recentWrites.recordWrite(hash, seqno);
            if (findAnyVersion(group.getKey(index), hash) != null) {
                put(group.getKey(index), hash, group.getRow(index), seqno);
            }
        }
    }

    /** Records a miss, and returns whether the key also caused the slot's previous one and so deserves the slot. */
    public boolean recordMiss(long hash) {
        int slot = getSlot(hash);
        byte tag = getTag(hash);
        boolean repeated = missTags[slot] == tag;
        missTags[slot] = tag;
        return repeated;
    }

    /** Caches that {@code key} has {@code row} at {@code seqno}, if the memory budget permits. */
    public void put(byte[] key, long hash, @Nullable VersionedValue row, long seqno) {
        int slot = getSlot(hash);
        Entry previous = slots.getAcquire(slot);
        if (previous != null && previous.hash() == hash && previous.lastSeqno() > seqno) {
            return;
        }
        Entry entry = new Entry(
                key,
                hash,
                row,
                row == null ? seqno : Math.max(row.seqno(), Math.min(seqno, recentWrites.getLastLoadSeqno())),
                seqno);
        int growthBytes = entry.getSizeBytes() - (previous == null ? 0 : previous.getSizeBytes());
        boolean fits = growthBytes <= 0 || sizeBytes.get() + growthBytes <= maxBytes;
        if (fits && entry.getSizeBytes() <= MAX_ENTRY_BYTES && slots.compareAndSet(slot, previous, entry)) {
            entryTags[slot] = getTag(hash);
            sizeBytes.addAndGet(growthBytes);
        }
    }

    public int getSlotCount() {
        return slots.length();
    }

    public @Nullable Entry getEntry(int slot) {
        return slots.getAcquire(slot);
    }

    public long getSizeBytes() {
        return sizeBytes.get();
    }

    private @Nullable Entry findAnyVersion(byte[] key, long hash) {
        int slot = getSlot(hash);
        Entry entry = entryTags[slot] == getTag(hash) ? slots.getAcquire(slot) : null;
        return entry != null && entry.hash() == hash && Arrays.equals(entry.key(), key) ? entry : null;
    }

    private int getSlot(long hash) {
        return (int) (hash >>> 24) & (missTags.length - 1);
    }

    private static byte getTag(long hash) {
        return (byte) (hash | 1);
    }
}
