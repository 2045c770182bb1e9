package dev.ordo.storage.persistent;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.lsm.BaseSnapshot;
import dev.ordo.storage.lsm.LoadedRun;
import dev.ordo.storage.lsm.SortedRun;
import dev.ordo.storage.lsm.SpilledGeneration;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.table.Visibility;
import dev.ordo.storage.versionmap.EntryLog;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A base snapshot and the generations above it. All snapshots published between two changes of these share one
 * instance and its reference count. A snapshot thus pins a few generations, however old it becomes.
 */
final class Layers {
    final BaseSnapshot base;
    /** The seqno of the last snapshot on these layers. It is set when they are retired. */
    long lastSeqno = Long.MAX_VALUE;

    /** Newest first; null once spilled or expired. */
    private volatile Generation @Nullable [] generations;

    private volatile @Nullable List<SpilledGeneration> spilledGenerations;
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

    /** Replaces the generations with their copies in files, also for open cursors. */
    void spill(List<SpilledGeneration> copies) {
        spilledGenerations = copies;
        generations = null;
    }

    boolean isSpilled() {
        return spilledGenerations != null;
    }

    List<SpilledGeneration> getSpilledGenerations() {
        return Objects.requireNonNullElse(spilledGenerations, List.of());
    }

    /** Returns what replaces the generations for a reader at {@code seqno}. Reading it may need the disk. */
    List<SortedRun> getSpilledRuns(long seqno, BlockingMode mode) {
        if (!isSpilled()) {
            throw new SnapshotExpiredException(seqno);
        }
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        return getSpilledGenerations().stream()
                .map(spilled -> spilled.getView(seqno))
                .toList();
    }

    /** Returns the generations that these layers keep in memory. */
    Generation[] getPinnedGenerations() {
        Generation[] current = generations;
        return current == null ? new Generation[0] : current;
    }

    @Nullable
    VersionedValue get(byte[] key, long seqno, BlockingMode mode, boolean alwaysCache) {
        long hash = Keys.computeHash(key);
        Generation[] overlay = getGenerations(seqno);
        if (overlay == null) {
            var lookup = new SortedRun.Lookup(key, hash, 0, Visibility.createAboveFiles(base.seqno), mode);
            for (SortedRun run : getSpilledRuns(seqno, mode)) {
                SortedRun.Entry entry = run.findEntry(lookup);
                if (entry != null) {
                    return entry.row();
                }
            }
            return base.get(key, hash, seqno, mode, alwaysCache);
        }
        for (Generation generation : overlay) {
            int entry = generation.versions.findVersion(key, hash, seqno);
            if (entry != EntryLog.NO_ENTRY) {
                return generation.log.readRow(entry);
            }
            if (!generation.getIngestions().isEmpty()) {
                for (LoadedRun run : LoadedRun.listRuns(generation, seqno)) {
                    SortedRun.Entry loaded = run.findEntry(key, mode);
                    if (loaded != null) {
                        return loaded.row();
                    }
                }
            }
            if (generation.hidesOlderRow(key, seqno)) {
                return null;
            }
        }
        return base.get(key, hash, seqno, mode, alwaysCache);
    }

    Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, long seqno, BlockingMode mode) {
        Generation[] overlay = getGenerations(seqno);
        if (overlay == null && !isSpilled()) {
            throw new SnapshotExpiredException(seqno);
        }
        retain();
        return new MergingCursor(this, overlay == null ? new Generation[0] : overlay, from, to, reverse, seqno, mode);
    }

    private Generation @Nullable [] getGenerations(long seqno) {
        if (!isReferenced()) {
            throw new AssertionError("read from a closed snapshot: seqno=" + seqno);
        }
        return generations;
    }
}
