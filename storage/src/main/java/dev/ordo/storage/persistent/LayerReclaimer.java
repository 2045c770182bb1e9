package dev.ordo.storage.persistent;

import dev.ordo.storage.lsm.BaseSnapshot;
import dev.ordo.storage.lsm.SpilledGeneration;
import dev.ordo.storage.overlay.Generation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees base snapshots that nobody reads any longer, and moves the generations of the oldest snapshots to files when
 * they pin too much heap. A snapshot expires only if that fails. It runs on the write-behind thread, so that closing a snapshot is only a decrement.
 */
final class LayerReclaimer {
    private static final int MIN_RETAINED_GENERATION_COUNT = 4;

    private static final int MAX_SPILLED_BYTES_RATIO = 8;
    private static final Logger LOG = LoggerFactory.getLogger(LayerReclaimer.class);

    private final long maxPinnedBytes;
    private final Path spillDirectory;
    private final Map<Long, SpilledGeneration> spilledById = new HashMap<>();
    private final Queue<Layers> newlyRetired = new ConcurrentLinkedQueue<>();
    /** Oldest first. */
    private final List<Layers> retired = new ArrayList<>();

    private final List<BaseSnapshot> bases = new ArrayList<>();
    /** The writer never again uses a base before this seqno. */
    private volatile long currentBaseSeqno;

    /** The sizes of the written generations that the current layers may still have, by their last seqnos. */
    private final NavigableMap<Long, Long> writtenBytesBySeqno = new ConcurrentSkipListMap<>();

    /** The heap that only old snapshots need. */
    private record PinnedHeap(long byteCount, boolean isSpillPending) {}

    private volatile PinnedHeap pinnedHeap = new PinnedHeap(0, false);

    LayerReclaimer(long maxPinnedBytes, Path spillDirectory) {
        this.spillDirectory = spillDirectory;
        this.maxPinnedBytes = maxPinnedBytes;
    }

    void addBase(BaseSnapshot base) {
        bases.add(base);
    }

    void recordWritten(Generation generation) {
        writtenBytesBySeqno.put(generation.getLastSeqno(), generation.getSizeBytes());
    }

    /** Returns the heap of the written generations. With isReclaimableOnly, it omits those that stay pinned. Thread-safe. */
    long getWrittenBytes(boolean isReclaimableOnly) {
        long currentBytes =
                writtenBytesBySeqno.values().stream().mapToLong(Long::longValue).sum();
        PinnedHeap pinned = pinnedHeap;
        return currentBytes + (isReclaimableOnly && !pinned.isSpillPending() ? 0 : pinned.byteCount());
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
        retired.removeIf(layers -> {
            if (layers.isReferenced()) {
                return false;
            }
            layers.expire(); // A closed snapshot may stay reachable, as that of a commit does.
            return true;
        });
        Set<BaseSnapshot> referencedBases = new HashSet<>();
        retired.forEach(layers -> referencedBases.add(layers.base));
        bases.removeIf(base -> {
            if (base.seqno >= minBaseSeqno || referencedBases.contains(base)) {
                return false;
            }
            base.release();
            return true;
        });
        closeUnusedSpills();
        limitPinnedBytes(minBaseSeqno);
        writtenBytesBySeqno.headMap(minBaseSeqno, true).clear();
        return !bases.isEmpty();
    }

    private void closeUnusedSpills() {
        Set<SpilledGeneration> unused = new HashSet<>(spilledById.values());
        retired.forEach(layers -> layers.getSpilledGenerations().forEach(unused::remove));
        unused.forEach(SpilledGeneration::close);
        spilledById.values().removeAll(unused);
    }

    /** Frees the heap that {@code layers} pin, unless the current layers share it. Returns true in that case, which is temporary. */
    private boolean unpinGenerations(Layers layers, long minBaseSeqno, boolean mayExpire) {
        List<Generation> generations = Arrays.stream(layers.getPinnedGenerations())
                .filter(generation -> generation.previousSeqno < layers.lastSeqno)
                .toList();
        if (generations.isEmpty() || generations.getFirst().previousSeqno >= minBaseSeqno) {
            return !generations.isEmpty();
        }
        List<SpilledGeneration> copies = new ArrayList<>();
        for (Generation generation : generations) {
            SpilledGeneration copy = spilledById.get(generation.id);
            copy = copy == null ? trySpill(generation) : copy;
            if (copy == null) {
                if (mayExpire) {
                    layers.expire();
                }
                return false;
            }
            spilledById.put(generation.id, copy);
            copies.add(copy);
        }
        layers.spill(copies);
        return false;
    }

    private @Nullable SpilledGeneration trySpill(Generation generation) {
        long spilledBytes = generation.getSizeBytes()
                + spilledById.values().stream()
                        .mapToLong(spilled -> spilled.sizeBytes)
                        .sum();
        if (!generation.getRangeDeletions().isEmpty()
                || !generation.getIngestions().isEmpty()
                || spilledBytes
                        > Math.min(
                                MAX_SPILLED_BYTES_RATIO * maxPinnedBytes,
                                spillDirectory.toFile().getUsableSpace() / 2)) {
            return null;
        }
        try {
            return new SpilledGeneration(generation, spillDirectory);
        } catch (IOException e) {
            LOG.warn(
                    "An old snapshot may expire, because its rows cannot be written to directory={}: {}",
                    spillDirectory,
                    e.toString());
            return null;
        }
    }

    private void limitPinnedBytes(long minBaseSeqno) {
        Set<Generation> counted = new HashSet<>();
        long pinnedBytes = 0;
        boolean isSpillPending = false;
        for (Layers layers : retired.reversed()) {
            long addedBytes = Arrays.stream(layers.getPinnedGenerations())
                    .filter(generation -> generation.previousSeqno < minBaseSeqno && !counted.contains(generation))
                    .mapToLong(Generation::getSizeBytes)
                    .sum();
            long minLargeBytes = maxPinnedBytes / MIN_RETAINED_GENERATION_COUNT;
            boolean addsLargeEntry = addedBytes > minLargeBytes && pinnedBytes + addedBytes > maxPinnedBytes;
            // The newest retired layers never expire, so that one huge transaction does not fail all readers.
            boolean mayExpire = (addsLargeEntry && pinnedBytes > minLargeBytes)
                    || (pinnedBytes > maxPinnedBytes && counted.size() > MIN_RETAINED_GENERATION_COUNT);
            if (mayExpire || addsLargeEntry) {
                isSpillPending |= unpinGenerations(layers, minBaseSeqno, mayExpire);
            }
            for (Generation generation : layers.getPinnedGenerations()) {
                if (generation.previousSeqno < minBaseSeqno && counted.add(generation)) {
                    pinnedBytes += generation.getSizeBytes();
                }
            }
        }
        pinnedHeap = new PinnedHeap(pinnedBytes, isSpillPending);
    }
}
