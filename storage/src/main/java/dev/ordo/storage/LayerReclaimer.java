package dev.ordo.storage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Frees base snapshots that nobody reads any longer, and expires the oldest snapshots when they pin too much memory.
 * It runs on the write-behind thread, so that closing a snapshot is only a decrement.
 */
final class LayerReclaimer {
    private static final int MIN_RETAINED_GENERATION_COUNT = 4;

    private final long maxPinnedBytes;
    private final Queue<Layers> newlyRetired = new ConcurrentLinkedQueue<>();
    /** Oldest first. */
    private final List<Layers> retired = new ArrayList<>();

    private final List<BaseSnapshot> bases = new ArrayList<>();
    /** The writer never again uses a base before this seqno. */
    private volatile long currentBaseSeqno;

    LayerReclaimer(long maxPinnedBytes) {
        this.maxPinnedBytes = maxPinnedBytes;
    }

    void addBase(BaseSnapshot base) {
        bases.add(base);
    }

    /** Called by the writer after it replaced {@code layers} with ones on the base at {@code nextBaseSeqno}. */
    void retire(Layers layers, long nextBaseSeqno) {
        newlyRetired.add(layers);
        currentBaseSeqno = nextBaseSeqno;
        layers.release();
    }

    /** Called after the writer has retired its last layers. */
    void retireAllBases() {
        currentBaseSeqno = Long.MAX_VALUE;
    }

    /** Reclaims what it can, and returns whether any base snapshot remains. */
    boolean reclaim() {
        // Read before the queue: all layers on older bases were queued before this value was written.
        long minBaseSeqno = currentBaseSeqno;
        for (Layers layers; (layers = newlyRetired.poll()) != null; ) {
            retired.add(layers);
        }
        retired.removeIf(layers -> !layers.isReferenced());
        Set<BaseSnapshot> referencedBases = new HashSet<>();
        retired.forEach(layers -> referencedBases.add(layers.base));
        bases.removeIf(base -> {
            if (base.seqno >= minBaseSeqno || referencedBases.contains(base)) {
                return false;
            }
            base.release();
            return true;
        });
        expireOldest(minBaseSeqno);
        return !bases.isEmpty();
    }

    private void expireOldest(long minBaseSeqno) {
        Set<Generation> counted = new HashSet<>();
        long pinnedBytes = 0;
        for (Layers layers : retired.reversed()) {
            // The newest retired layers are exempt, so that one huge transaction does not expire all readers.
            if (pinnedBytes > maxPinnedBytes && counted.size() > MIN_RETAINED_GENERATION_COUNT) {
                layers.expire();
            }
            for (Generation generation : layers.getPinnedGenerations()) {
                if (generation.previousSeqno < minBaseSeqno && counted.add(generation)) {
                    pinnedBytes += generation.getSizeBytes();
                }
            }
        }
    }
}
