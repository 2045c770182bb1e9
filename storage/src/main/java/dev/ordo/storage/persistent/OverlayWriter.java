package dev.ordo.storage.persistent;

import com.google.common.collect.Lists;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.StagedWrites;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.lsm.BaseSnapshot;
import dev.ordo.storage.lsm.TableLoad;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.overlay.RecentWrites;
import dev.ordo.storage.table.TableFile;
import dev.ordo.storage.versionmap.EntryLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes into the newest generation and publishes snapshots. {@link #publish()} changes the layers: it seals a
 * generation that is old or large enough, and drops those that a memtable has taken over.
 */
final class OverlayWriter implements StoreWriter {
    /** Generations kept for certification: about as long as the slowest commit takes. */
    private static final int HISTORY_GENERATION_COUNT = 8;
    /** Each read consults every generation, so with this many unwritten ones only their size ends further ones. */
    private static final int MAX_TIMED_GENERATION_COUNT = 16;
    /** A range check gives up after this many older writes. */
    private static final int MAX_RANGE_CHECK_NODE_COUNT = 256;

    private static final long BACKPRESSURE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final StoreOptions options;
    private final long generationIntervalNanos;
    private final long maxGenerationBytes;
    private final RecentWrites recentWrites;
    private final WriteBehind writeBehind;
    private final LayerReclaimer reclaimer;
    /** One thread, which ends when it is idle. */
    private final Executor sortExecutor;

    /** The latest generations, newest first. */
    private final Deque<Generation> history = new ArrayDeque<>();

    private Generation active;
    private long activeStartNanos = System.nanoTime();
    private Layers layers;
    private long entrySeqno;
    private boolean entryOpen;
    private volatile LayeredSnapshot published;

    OverlayWriter(StoreOptions options, RecentWrites recentWrites, WriteBehind writeBehind, LayerReclaimer reclaimer) {
        this.options = options;
        this.generationIntervalNanos = options.generationInterval().toNanos();
        this.maxGenerationBytes = options.overlayBytes() / 16;
        this.recentWrites = recentWrites;
        this.writeBehind = writeBehind;
        this.reclaimer = reclaimer;
        this.sortExecutor = new ThreadPoolExecutor(
                0,
                1,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                writeBehind.priority.createFactory("ordo-overlay-sort", 0));
        BaseSnapshot base = writeBehind.getLatestBase();
        this.entrySeqno = base.seqno;
        this.active = new Generation(entrySeqno, 0, sortExecutor);
        history.addFirst(active);
        this.layers = new Layers(new Generation[] {active}, base);
        this.published = new LayeredSnapshot(layers, entrySeqno);
    }

    LayeredSnapshot getPublished() {
        return published;
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        active.applyPendingWrites();
        return layers.get(key, Long.MAX_VALUE, mode, true);
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        active.applyPendingWrites();
        return layers.scan(from, to, reverse, Long.MAX_VALUE, mode);
    }

    @Override
    public void beginEntry(long seqno) {
        if (seqno <= entrySeqno) {
            throw new AssertionError("seqno=%d does not exceed entrySeqno=%d".formatted(seqno, entrySeqno));
        }
        entrySeqno = seqno;
        entryOpen = true;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        write(key, value);
    }

    @Override
    public void delete(byte[] key) {
        write(key, null);
    }

    private void write(byte[] key, byte @Nullable [] value) {
        checkEntryOpen();
        active.put(key, entrySeqno, value);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
        checkEntryOpen();
        if (Keys.isBelow(from, to)) {
            RangeDeletion deletion = new RangeDeletion(from, to, entrySeqno);
            recentWrites.recordRangeDeletion(deletion);
            active.deleteRange(deletion);
        }
    }

    @Override
    public StagedWrites createStagedWrites() {
        Generation staged = new Generation(0, 0, sortExecutor);
        return new StagedWrites() {
            @Override
            public void addWrite(byte[] key, byte @Nullable [] value) {
                staged.stageWrite(key, value);
            }

            @Override
            public void applyWrites() {
                checkEntryOpen();
                staged.takeOver(active, entrySeqno);
                replaceActive(staged);
            }
        };
    }

    @Override
    public void ingest(BulkLoad bulkLoad) {
        checkEntryOpen();
        TableLoad load = (TableLoad) bulkLoad;
        List<TableFile> files = load.listFiles();
        if (files.isEmpty()) {
            return;
        }
        Generation replacement = new Generation(0, active.getKeyCount(), sortExecutor);
        replacement.takeOver(active, load, load::containsKey);
        load.markIngested(entrySeqno);
        byte[] largestKey = Collections.max(Lists.transform(files, file -> file.largestKey), Arrays::compareUnsigned);
        recentWrites.recordLoad(new RangeDeletion(
                Collections.min(files, TableFile.KEY_ORDER).smallestKey, Keys.getSuccessor(largestKey), entrySeqno));
        replaceActive(replacement);
    }

    /** Published snapshots keep the replaced generation, which no longer changes. */
    private void replaceActive(Generation replacement) {
        active = replacement;
        history.removeFirst();
        history.addFirst(replacement);
        Generation[] generations = layers.getPinnedGenerations().clone();
        generations[0] = replacement;
        layers = new Layers(generations, layers.base);
    }

    private void checkEntryOpen() {
        if (!entryOpen) {
            throw new AssertionError("write without beginEntry: publishedSeqno=" + entrySeqno);
        }
    }

    @Override
    public void publish() {
        writeBehind.checkHealthy();
        active.applyPendingWrites();
        entryOpen = false;
        Layers previous = layers;
        long nowNanos = System.nanoTime();
        boolean sealing = entrySeqno > active.previousSeqno
                && ((nowNanos - activeStartNanos >= generationIntervalNanos
                                && previous.getPinnedGenerations().length < MAX_TIMED_GENERATION_COUNT)
                        || active.getSizeBytes() >= maxGenerationBytes);
        if (sealing) {
            sealActive();
            activeStartNanos = nowNanos;
        }
        BaseSnapshot base = writeBehind.getLatestBase();
        if (sealing || base.seqno != previous.base.seqno) {
            layers = new Layers(selectGenerations(previous, sealing, base), base);
        }
        Layers replaced = published.layers();
        long replacedSeqno = published.getSeqno();
        published = new LayeredSnapshot(layers, entrySeqno);
        if (!replaced.equals(layers)) {
            replaced.lastSeqno = replacedSeqno;
            reclaimer.retire(replaced, base.seqno);
        }
        awaitWriteBehind(writeBehind::getBacklogBytes);
    }

    @Override
    public void awaitCapacity(long byteCount) {
        if (byteCount > maxGenerationBytes) {
            awaitWriteBehind(writeBehind::getSealedBytes);
        }
    }

    private void awaitWriteBehind(LongSupplier unwrittenBytes) {
        while (unwrittenBytes.getAsLong() > 2 * options.overlayBytes() && writeBehind.isWriting()) {
            writeBehind.checkHealthy();
            LockSupport.parkNanos(BACKPRESSURE_POLL_NANOS);
        }
    }

    private void sealActive() {
        active.seal(entrySeqno);
        writeBehind.submit(active);
        active = new Generation(entrySeqno, active.getKeyCount(), sortExecutor);
        history.addFirst(active);
        long historyBytes = history.stream().mapToLong(Generation::getSizeBytes).sum();
        while (history.size() > HISTORY_GENERATION_COUNT || historyBytes > options.overlayBytes() / 2) {
            historyBytes -= history.removeLast().getSizeBytes();
        }
    }

    private Generation[] selectGenerations(Layers previous, boolean addActive, BaseSnapshot base) {
        Generation[] existing = previous.getPinnedGenerations();
        Generation[] selected = new Generation[existing.length + 1];
        int count = 0;
        if (addActive) {
            selected[count++] = active;
        }
        for (Generation generation : existing) {
            if (generation.getLastSeqno() > base.seqno) {
                selected[count++] = generation;
            }
        }
        return Arrays.copyOf(selected, count);
    }

    @Override
    public boolean mayHaveChanged(byte[] key, long seqno) {
        active.applyPendingWrites();
        long hash = Keys.computeHash(key);
        for (Generation generation : history) {
            int entry = generation.versions.findVersion(key, hash, Long.MAX_VALUE);
            if (entry != EntryLog.NO_ENTRY && generation.log.readSeqno(entry) > seqno) {
                return true;
            }
            if (generation.previousSeqno <= seqno) {
                return recentWrites.mayHaveDeletedRange(key, seqno);
            }
        }
        return history.getLast().previousSeqno > layers.base.seqno || recentWrites.mayHaveChanged(key, hash, seqno);
    }

    @Override
    public boolean mayHaveChanged(byte[] from, byte @Nullable [] to, long seqno) {
        if (recentWrites.mayHaveDeletedRange(from, to, seqno)) {
            return true;
        }
        active.applyPendingWrites();
        int remainingNodeCount = MAX_RANGE_CHECK_NODE_COUNT;
        for (Generation generation : history) {
            IntSupplier nodes = generation.versions.openCursor(from, to, false);
            for (int node; (node = nodes.getAsInt()) != EntryLog.NO_ENTRY; ) {
                if (generation.log.readSeqno(generation.log.findNewest(node)) > seqno || --remainingNodeCount == 0) {
                    return true;
                }
            }
            if (generation.previousSeqno <= seqno) {
                return false;
            }
        }
        return true;
    }

    /** Hands the published writes over and gives up the layers. An entry that was not published is dropped. */
    void close() {
        if (!entryOpen && entrySeqno > active.previousSeqno) {
            sealActive();
        }
        reclaimer.retire(published.layers(), layers.base.seqno);
    }
}
