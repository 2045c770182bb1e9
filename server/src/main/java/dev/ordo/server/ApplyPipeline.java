package dev.ordo.server;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterables;
import com.google.common.collect.Queues;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.log.DeliveryListener;
import dev.ordo.engine.Engine;
import dev.ordo.statemachine.build.BuildMemoryException;
import dev.ordo.statemachine.evaluation.UndecidableEntryException;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries delivered entries from the protocol thread to the engine. One thread decodes optimistically delivered
 * entries, a pool prefetches their rows, and one thread applies and publishes the uniformly delivered ones. The
 * broadcast bounds the entries in here, by {@code maxUnappliedBytes}.
 */
final class ApplyPipeline implements DeliveryListener, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ApplyPipeline.class);
    private static final Duration VOTE_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(1);
    private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PUBLISH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    /** An entry usually waits tens of milliseconds for its acks, so decoding in groups saves wake-ups for free. */
    private static final long DECODE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Decoded entries are many objects, so a site that lags would spend its CPU on collecting a decoded backlog. */
    private static final int MAX_DECODED_BYTES = 4 << 20;

    /** The decode thread compares the rows of this much of a group itself, which saves a wake-up of a prefetch thread. */
    private static final int MAX_INLINE_VERIFICATION_BYTES = 16 << 10;

    private static final String HEAP_ADVICE = "; a larger memory.budget avoids the copy";
    private static final int PREFETCH_TASK_BYTES = 64 << 10;
    private static final int MAX_PREFETCH_TASKS = 4096;
    private static final int MAX_REPLAY_THREAD_COUNT = 4;

    /** Parallel replay takes more CPU time in all, so it starts only once entries wait this long for the apply thread. */
    private static final long PARALLEL_REPLAY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** Is told of each publication, on the apply thread. */
    interface PublicationListener {
        /** Reports that {@code entries}, which is reused after the call, are visible to readers. */
        void handlePublished(List<Entry> entries);
    }

    private record Slot(Entry entry, CompletableFuture<DecodedEntry> decoded) {}

    private record Progress(Entry entry, long startNanos) {}

    private record UniformBatch(Deque<Slot> slots, long deliveryNanos) {}

    @VisibleForTesting
    volatile long heapBytes = Runtime.getRuntime().maxMemory();

    private final Engine engine;
    private final Store store;
    private final DurablePrefix durablePrefix;
    private final EntrySkip skip;
    private final PublicationListener publicationListener;
    private final BiConsumer<String, Boolean> stateTransferStarter;

    /** Supplies the highest seqno that a possible donor has applied. */
    private final LongSupplier donorSeqno;

    private final ExecutorService decodeThread;
    private final ExecutorService prefetchThreads;
    private final ExecutorService replayThreads;
    private final int replayThreadCount;
    private final ExecutorService applyThread;
    private final SystemScheduler stallMonitor;
    private final BlockingQueue<UniformBatch> applyQueue = new LinkedBlockingQueue<>();
    // The next six belong to the protocol thread.
    private final Deque<Slot> optimisticSlots = new ArrayDeque<>();
    private final Deque<Slot> undecodedSlots = new ArrayDeque<>();

    /** The entries that were given to the decode thread and not seen as published, and their uncompressed size. */
    private final Deque<Entry> decodedEntries = new ArrayDeque<>();

    private long decodedBytes;
    private Deque<Slot> uniformSlots = new ArrayDeque<>();
    private long decodeDeadlineNanos;
    private volatile boolean isClosed;

    /** The last entry that the engine has applied. The file writes that follow are slow on a slow disk, and no hang of that entry. */
    private volatile long appliedSeqno;

    /** Null while the apply thread has nothing to do. */
    private volatile @Nullable Progress progress;

    ApplyPipeline(
            Engine engine,
            Store store,
            DurablePrefix durablePrefix,
            EntrySkip skip,
            PublicationListener publicationListener,
            BiConsumer<String, Boolean> stateTransferStarter,
            LongSupplier donorSeqno,
            int cpuCount,
            SiteThreads threads) {
        this.engine = engine;
        this.store = store;
        this.durablePrefix = durablePrefix;
        this.skip = skip;
        this.publicationListener = publicationListener;
        this.stateTransferStarter = stateTransferStarter;
        this.donorSeqno = donorSeqno;
        decodeThread = threads.createCommitPathThread("decode");
        replayThreadCount = Math.min(MAX_REPLAY_THREAD_COUNT, (cpuCount - 1) / 2);
        replayThreads =
                Executors.newFixedThreadPool(Math.max(1, replayThreadCount), threads.createCommitPathFactory("replay"));
        int prefetchThreadCount = Math.max(4, cpuCount);
        prefetchThreads = new ThreadPoolExecutor(
                prefetchThreadCount,
                prefetchThreadCount,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_PREFETCH_TASKS),
                threads.createFactory("prefetch"),
                new ThreadPoolExecutor.DiscardPolicy());
        applyThread = threads.createApplyThread();
        applyThread.execute(this::applyEntries);
        stallMonitor = new SystemScheduler("apply-monitor", threads);
        recordStalls();
    }

    @Override
    public void deliverOptimistic(Entry entry) {
        if (undecodedSlots.isEmpty()) {
            decodeDeadlineNanos = System.nanoTime() + DECODE_INTERVAL_NANOS;
        }
        Slot slot = new Slot(skip.filterEntry(entry), new CompletableFuture<>());
        optimisticSlots.addLast(slot);
        undecodedSlots.add(slot);
    }

    @Override
    public void discardOptimistic(long firstSeqno) {
        List<Slot> discardedSlots = new ArrayList<>();
        while (!optimisticSlots.isEmpty() && optimisticSlots.getLast().entry().seqno() >= firstSeqno) {
            Slot slot = optimisticSlots.removeLast();
            if (undecodedSlots.pollLast() == null) {
                discardedSlots.add(slot);
                decodedBytes -= DecodedEntry.estimateUncompressedBytes(decodedEntries.removeLast());
            }
        }
        decodeThread.execute(() -> {
            for (Slot slot : discardedSlots.reversed()) {
                engine.discardEntry(slot.decoded().join());
            }
        });
    }

    @Override
    public void deliverUniform(long lastSeqno) {
        while (!optimisticSlots.isEmpty() && optimisticSlots.getFirst().entry().seqno() <= lastSeqno) {
            uniformSlots.add(optimisticSlots.removeFirst());
        }
    }

    @Override
    public void reportDurable(long lastSeqno) {
        durablePrefix.advanceTo(lastSeqno);
    }

    @Override
    public void requireStateTransfer(String reason, boolean hasLostEntries) {
        stateTransferStarter.accept(reason, hasLostEntries);
    }

    /** Hands entries to the other threads, with one wake-up each. Protocol thread only. */
    void flush() {
        boolean isApplyWaiting = undecodedSlots.size() > optimisticSlots.size();
        if (isApplyWaiting || System.nanoTime() - decodeDeadlineNanos >= 0) {
            dispatchUndecodedSlots();
        }
        if (!uniformSlots.isEmpty()) {
            applyQueue.add(new UniformBatch(uniformSlots, System.nanoTime()));
            uniformSlots = new ArrayDeque<>();
        }
    }

    private void dispatchUndecodedSlots() {
        List<Slot> slots = new ArrayList<>();
        long publishedSeqno = store.getPublishedSeqno();
        while (!decodedEntries.isEmpty() && decodedEntries.getFirst().seqno() <= publishedSeqno) {
            decodedBytes -= DecodedEntry.estimateUncompressedBytes(decodedEntries.removeFirst());
        }
        while (!undecodedSlots.isEmpty() && decodedBytes < MAX_DECODED_BYTES) {
            Slot slot = undecodedSlots.removeFirst();
            slots.add(slot);
            decodedEntries.addLast(slot.entry());
            decodedBytes += DecodedEntry.estimateUncompressedBytes(slot.entry());
        }
        if (!slots.isEmpty()) {
            decodeThread.execute(() -> decodeEntries(slots));
        }
    }

    private void decodeEntries(List<Slot> slots) {
        List<DecodedEntry> prefetchedEntries = new ArrayList<>();
        long groupBytes = 0;
        int byteCount = 0;
        for (Slot slot : slots) {
            DecodedEntry decoded;
            try {
                decoded = engine.decodeEntry(slot.entry());
            } catch (RuntimeException | Error failure) {
                slot.decoded().completeExceptionally(failure); // The site fails when it applies or discards the entry.
                continue;
            }
            groupBytes += slot.entry().estimateBytes();
            try {
                if (groupBytes <= MAX_INLINE_VERIFICATION_BYTES) {
                    engine.verifyCachedRows(decoded);
                }
            } finally {
                slot.decoded().complete(decoded);
            }
            if (engine.needsPrefetch(decoded)) {
                prefetchedEntries.add(decoded);
                byteCount += slot.entry().estimateBytes();
            }
            if (byteCount >= PREFETCH_TASK_BYTES) {
                startPrefetch(prefetchedEntries);
                byteCount = 0;
            }
        }
        startPrefetch(prefetchedEntries);
    }

    /** Moves entries to a task. */
    private void startPrefetch(List<DecodedEntry> entries) {
        if (!entries.isEmpty()) {
            List<DecodedEntry> task = List.copyOf(entries);
            entries.clear();
            prefetchThreads.execute(() -> prefetchRows(task));
        }
    }

    private void prefetchRows(List<DecodedEntry> entries) {
        for (DecodedEntry entry : entries) {
            if (!isClosed && entry.getSeqno() > store.getPublishedSeqno()) {
                engine.prefetch(entry);
            }
        }
    }

    private void applyEntries() {
        List<Entry> unpublishedEntries = new ArrayList<>();
        long publishDeadlineNanos = 0;
        while (!isClosed) {
            progress = null;
            UniformBatch batch = takeBatch();
            while (!batch.slots().isEmpty() && !isClosed) {
                Slot slot = batch.slots().removeFirst(); // A backlog is one batch, and must not retain what is decoded.
                if (durablePrefix.blocksEntry(slot.entry()) && !awaitLog(slot.entry(), unpublishedEntries, batch)) {
                    return;
                }
                progress = new Progress(slot.entry(), System.nanoTime());
                if (skip.needsVotes(slot.entry()) && !awaitSkipVotes(slot.entry())) {
                    return;
                }
                if (!unpublishedEntries.isEmpty() && !slot.decoded().isDone()) {
                    // Its decoding may wait for this publication.
                    publishEntries(unpublishedEntries, System.nanoTime() - batch.deliveryNanos());
                }
                DecodedEntry decoded = slot.decoded().exceptionally(_ -> null).join();
                if (decoded != null && !engine.tryAdmitEntry(decoded)) {
                    if (!unpublishedEntries.isEmpty()) {
                        publishEntries(unpublishedEntries, System.nanoTime() - batch.deliveryNanos());
                    }
                    progress = null; // The entry does not cause this wait.
                    engine.awaitAdmission(decoded);
                    progress = new Progress(slot.entry(), System.nanoTime());
                }
                if (decoded != null && replayThreadCount > 0) {
                    startParallelReplay(slot, batch, unpublishedEntries);
                }
                if (unpublishedEntries.isEmpty()) {
                    publishDeadlineNanos = System.nanoTime() + PUBLISH_INTERVAL_NANOS;
                }
                String obstacle;
                try {
                    obstacle = tryApplyEntry(slot);
                } catch (CancellationException cancellation) {
                    if (!engine.isClosed()) {
                        throw cancellation;
                    }
                    // Nothing may be published from here on. The store discards the open entry when it closes.
                    progress = null;
                    LOGGER.info(
                            "The shutdown has canceled the entry with seqno={}",
                            slot.entry().seqno());
                    return;
                }
                if (obstacle != null) {
                    progress = null;
                    LOGGER.warn("This site must copy another's rows: {}", obstacle);
                    stateTransferStarter.accept(obstacle, false);
                    return;
                }
                unpublishedEntries.add(slot.entry());
                long nowNanos = System.nanoTime();
                boolean isIdle = batch.slots().isEmpty() && applyQueue.isEmpty();
                if (isIdle || nowNanos - publishDeadlineNanos >= 0) {
                    publishEntries(unpublishedEntries, nowNanos - batch.deliveryNanos());
                }
            }
        }
    }

    /** Lets workers replay the decoded entries from slot on, if the apply thread lags because of full replays. */
    private void startParallelReplay(Slot slot, UniformBatch batch, List<Entry> unpublishedEntries) {
        if (!engine.getParallelReplay().isWindowDue(slot.entry().seqno())
                || System.nanoTime() - batch.deliveryNanos() < PARALLEL_REPLAY_DELAY_NANOS) {
            return;
        }
        if (!unpublishedEntries.isEmpty()) {
            publishEntries(unpublishedEntries, System.nanoTime() - batch.deliveryNanos());
        }
        Iterable<Slot> laterSlots = Iterables.concat(Iterables.transform(applyQueue, UniformBatch::slots));
        engine.getParallelReplay()
                .startWindow(
                        Streams.stream(Iterables.concat(List.of(slot), batch.slots(), laterSlots)
                                        .iterator())
                                .map(Slot::decoded)
                                .takeWhile(decoded -> decoded.state() == Future.State.SUCCESS)
                                .map(CompletableFuture::resultNow)
                                .iterator(),
                        replayThreads,
                        replayThreadCount);
    }

    /** The store hands rows to the disk only when it publishes, so a stalled order must not end the publications. */
    private UniformBatch takeBatch() {
        List<UniformBatch> batches = new ArrayList<>(1);
        while (Queues.drainUninterruptibly(applyQueue, batches, 1, 1, TimeUnit.SECONDS) == 0) {
            store.getWriter().publish();
        }
        return batches.getFirst();
    }

    /** Publishes unpublishedEntries, and waits until entry may be applied. Returns false if the pipeline is closed first. */
    private boolean awaitLog(Entry entry, List<Entry> unpublishedEntries, UniformBatch batch) {
        if (!unpublishedEntries.isEmpty()) {
            publishEntries(unpublishedEntries, System.nanoTime() - batch.deliveryNanos());
        }
        progress = null; // The entry does not cause this wait.
        while (!isClosed && durablePrefix.blocksEntry(entry)) {
            Uninterruptibles.sleepUninterruptibly(LOG_POLL_INTERVAL);
            store.getWriter().publish(); // It throws if the store has failed, which can have stopped the log.
        }
        return !isClosed;
    }

    /** Returns false if the pipeline is closed first. */
    private boolean awaitSkipVotes(Entry entry) {
        skip.castVote(entry);
        while (!isClosed && !skip.listAwaitedSiteIds().isEmpty()) {
            Uninterruptibles.sleepUninterruptibly(VOTE_POLL_INTERVAL);
        }
        if (isClosed) {
            return false;
        }
        skip.skippedEntries.addEntry(entry);
        return true;
    }

    /** Applies the entry and returns null, or returns why this site needs a state transfer to pass it. */
    private @Nullable String tryApplyEntry(Slot slot) {
        try {
            String shortage = engine.findHeapShortage(slot.decoded().join(), heapBytes);
            if (shortage != null) {
                return shortage + HEAP_ADVICE;
            }
            engine.applyEntry(slot.decoded().join());
        } catch (BuildMemoryException shortage) {
            return shortage.getMessage() + HEAP_ADVICE;
        } catch (RuntimeException | Error failure) {
            if (failure instanceof CancellationException && engine.isClosed()) {
                throw failure;
            }
            if (failure instanceof UndecidableEntryException
                    && donorSeqno.getAsLong() >= slot.entry().seqno()) {
                return "only an earlier release can decide the entry with seqno="
                        + slot.entry().seqno();
            }
            LOGGER.error("Cannot apply the entry with seqno={}", slot.entry().seqno());
            skip.recordFailure(slot.entry().seqno());
            throw failure;
        }
        appliedSeqno = slot.entry().seqno();
        skip.recordApplied(slot.entry());
        return null;
    }

    private void recordStalls() {
        Progress current = progress;
        if (current != null
                && current.entry().seqno() > appliedSeqno
                && !skip.isSkipped(current.entry())
                && System.nanoTime() - current.startNanos() > STALL_CHECK_INTERVAL_NANOS) {
            skip.recordFailure(current.entry().seqno());
        }
        stallMonitor.schedule(this::recordStalls, STALL_CHECK_INTERVAL_NANOS);
    }

    /** Describes the entry on which the apply thread has spent over timeout, or returns null. Thread-safe. */
    @Nullable
    String findStall(Duration timeout) {
        Progress current = progress;
        if (current == null || System.nanoTime() - current.startNanos() <= timeout.toNanos()) {
            return null;
        }
        return "the apply thread is stuck at seqno=" + current.entry().seqno()
                + (skip.isSkipped(current.entry())
                        ? ", and needs the votes of the sites " + skip.listAwaitedSiteIds() + " to skip it"
                        : "");
    }

    private void publishEntries(List<Entry> entries, long queueDelayNanos) {
        engine.publish(queueDelayNanos);
        if (engine.getClusterVersion() >= ClusterVersion.VALUE_COMPRESSION) {
            store.enableValueCompression();
        }
        if (engine.getClusterVersion() >= ClusterVersion.DIRECT_FLUSH) {
            store.enableDirectFlush();
        }
        publicationListener.handlePublished(entries);
        entries.clear();
    }

    /** Stops the threads. The protocol thread must have stopped. */
    @Override
    public void close() {
        isClosed = true;
        // The apply thread may be waiting for the first undecoded entry.
        List<Slot> awaitedSlots = undecodedSlots.stream().limit(1).toList();
        decodeThread.execute(() -> decodeEntries(awaitedSlots));
        applyQueue.add(new UniformBatch(new ArrayDeque<>(), 0));
        SiteThreads.stopExecutors(applyThread, decodeThread, prefetchThreads);
        SiteThreads.stopExecutors(replayThreads);
        stallMonitor.close();
        skip.appliedEntry.sealFile();
    }
}
