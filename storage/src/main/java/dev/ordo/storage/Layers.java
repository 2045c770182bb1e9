package dev.ordo.storage;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A base snapshot and the generations above it. All snapshots published between two changes of these share one
 * instance and its reference count. A snapshot thus pins a few generations, however old it becomes.
 */
final class Layers {
    final BaseSnapshot base;
    /** Newest first; null once expired. */
    private volatile Generation @Nullable [] generations;
    /** Starts with the store's own reference, which it holds while these layers are current. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    Layers(Generation[] generations, BaseSnapshot base) {
        this.generations = generations;
        this.base = base;
    }

    /** Adds a reference unless the last one is already gone. */
    boolean tryRetain() {
        int count = referenceCount.get();
        while (count > 0) {
            int witness = referenceCount.compareAndExchange(count, count + 1);
            if (witness == count) {
                return true;
            }
            count = witness;
        }
        return false;
    }

    void retain() {
        if (!tryRetain()) {
            throw new AssertionError("use of a closed snapshot: baseSeqno=" + base.seqno);
        }
    }

    void release() {
        if (referenceCount.decrementAndGet() < 0) {
            throw new AssertionError("snapshot closed twice: baseSeqno=" + base.seqno);
        }
    }

    boolean isReferenced() {
        return referenceCount.get() > 0;
    }

    /** Drops the generations. Open cursors continue; new reads fail. */
    void expire() {
        generations = null;
    }

    /** Returns the generations that these layers keep in memory. */
    Generation[] getPinnedGenerations() {
        Generation[] current = generations;
        return current == null ? new Generation[0] : current;
    }

    @Nullable
    VersionedValue get(byte[] key, long seqno, ReadMode mode, boolean alwaysCache) {
        long hash = Keys.computeHash(key);
        for (Generation generation : getGenerations(seqno)) {
            Generation.Node node = generation.findNode(key, hash);
            Generation.Version version = node == null ? null : node.findVersion(seqno);
            if (version != null) {
                return version.row();
            }
            if (generation.hidesOlderRow(key, seqno)) {
                return null;
            }
        }
        return base.get(key, hash, seqno, mode, alwaysCache);
    }

    Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, long seqno, ReadMode mode) {
        Generation[] overlay = getGenerations(seqno);
        retain();
        return new MergingCursor(this, overlay, from, to, reverse, seqno, mode);
    }

    private Generation[] getGenerations(long seqno) {
        Generation[] current = generations;
        if (current == null) {
            throw new SnapshotExpiredException(seqno);
        }
        if (!isReferenced()) {
            throw new AssertionError("read from a closed snapshot: seqno=" + seqno);
        }
        return current;
    }
}
