package dev.ordo.statemachine.lock;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The lock queues by key. Keys that differ only in their last four bits share a page, so that a scan of adjacent rows touches one entry of the hash
 * table for 16 of them. Only {@link #findQueue} is thread-safe.
 */
final class LockQueueIndex {
    private static final int PAGE_SIZE = 16;

    /** Any key of a page. It is comparable, so that colliding hashes cost logarithmic time. */
    @SuppressWarnings("ArrayRecordComponent")
    private record PageKey(byte[] bytes) implements Comparable<PageKey> {
        private int getHighBits() {
            return bytes[bytes.length - 1] & -PAGE_SIZE;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof PageKey key && compareTo(key) == 0;
        }

        /** With the usual factor of 31, keys of small integers collide often. */
        @Override
        public int hashCode() {
            int hash = getHighBits();
            for (int index = 0; index < bytes.length - 1; index++) {
                hash = hash * 0x9E3779B1 + bytes[index];
            }
            return hash;
        }

        @Override
        public int compareTo(PageKey other) {
            int order = Arrays.compare(bytes, 0, bytes.length - 1, other.bytes, 0, other.bytes.length - 1);
            return order != 0 ? order : getHighBits() - other.getHighBits();
        }
    }

    private final Map<PageKey, AtomicReferenceArray<@Nullable LockQueue>> pages = new ConcurrentHashMap<>();

    private static int getSlot(byte[] key) {
        return key[key.length - 1] & (PAGE_SIZE - 1);
    }

    @Nullable
    LockQueue findQueue(byte[] key) {
        AtomicReferenceArray<@Nullable LockQueue> page = pages.get(new PageKey(key));
        return page == null ? null : page.getAcquire(getSlot(key));
    }

    LockQueue openQueue(byte[] key) {
        AtomicReferenceArray<@Nullable LockQueue> page =
                pages.computeIfAbsent(new PageKey(key), _ -> new AtomicReferenceArray<>(PAGE_SIZE));
        LockQueue queue = page.getPlain(getSlot(key));
        if (queue == null) {
            queue = new LockQueue();
            page.setRelease(getSlot(key), queue);
        }
        return queue;
    }

    /** key must have a queue. */
    void removeQueue(byte[] key) {
        AtomicReferenceArray<@Nullable LockQueue> page = requireNonNull(pages.get(new PageKey(key)));
        page.setRelease(getSlot(key), null);

        for (int slot = 0; slot < PAGE_SIZE; slot++) {
            if (page.getPlain(slot) != null) {
                return;
            }
        }
        pages.remove(new PageKey(key));
    }
}
