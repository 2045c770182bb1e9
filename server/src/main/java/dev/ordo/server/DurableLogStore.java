package dev.ordo.server;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.archive.DroppedEntries;
import dev.ordo.broadcast.Broadcast;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.log.LogStore;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.recovery.evidence.VolatileWatermark;
import dev.ordo.recovery.startup.QuarantinedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the broadcast's disk requests off the protocol thread. One thread writes everything that is queued with one
 * fsync, and repeats failed writes until they succeed. Another reads old entries, and a third prepares segment files.
 */
final class DurableLogStore implements LogStore, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DurableLogStore.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration TRIM_INTERVAL = Duration.ofSeconds(1);

    /** After a slower write, the log is trimmed only together with a new segment, which costs no further fsync. */
    private static final Duration SLOW_WRITE_DURATION = Duration.ofMillis(250);

    private sealed interface Write {
        long id();
    }

    private record Append(long id, List<Entry> entries) implements Write {}

    private record ReplaceVote(long id, Vote vote) implements Write {}

    private record Reset(long id, long firstSeqno, byte[] base) implements Write {}

    private final SegmentedLog log;
    private final Path voteFile;
    private final LogWatermark watermark;
    private final VolatileWatermark volatileWatermark;
    private final DroppedEntries droppedEntries;
    private final QuarantinedLog quarantinedLog;
    private final long retentionBytes;
    private final LongSupplier extraRetentionBytes;
    private final DiskSpaceMonitor diskSpace;
    private final LongSupplier removableSeqno;
    private final Supplier<Optional<String>> storeFailure;
    private final Consumer<Consumer<Broadcast>> broadcast;
    private final LongConsumer syncLatencyRecorder;
    private final ExecutorService writerThread;
    private final ExecutorService readerThread;
    private final ExecutorService spareFileThread;
    private final BlockingQueue<List<Write>> queue = new LinkedBlockingQueue<>();
    /** The highest seqno whose read found damage, which trimming then removes regardless of the retention. */
    private final AtomicLong damagedSeqno = new AtomicLong();

    /** The highest seqno whose read failed. Peers are told that the log starts after it, so that they copy a checkpoint. */
    private final AtomicLong unreadableSeqno = new AtomicLong();
    /** The writes since the last {@link #flush}. Protocol thread only. */
    private List<Write> unqueuedWrites = new ArrayList<>();

    private volatile @Nullable String writeFailure;
    private volatile boolean isClosed;

    /**
     * Creates the store, which writes nothing before {@link #start}.
     *
     * @param extraRetentionBytes returns what is kept beyond retentionBytes, unless the disk is nearly full
     * @param removableSeqno returns the last seqno that a restart would not need
     * @param storeFailure returns why the store cannot write. The log then pauses too, so that the broadcast and the
     *     peers treat the disk as failed
     * @param broadcast passes an event to the protocol thread
     */
    DurableLogStore(
            SegmentedLog log,
            Path voteFile,
            LogWatermark watermark,
            VolatileWatermark volatileWatermark,
            DroppedEntries droppedEntries,
            QuarantinedLog quarantinedLog,
            long retentionBytes,
            LongSupplier extraRetentionBytes,
            DiskSpaceMonitor diskSpace,
            LongSupplier removableSeqno,
            Supplier<Optional<String>> storeFailure,
            Consumer<Consumer<Broadcast>> broadcast,
            LongConsumer syncLatencyRecorder,
            SiteThreads threads) {
        this.log = log;
        this.voteFile = voteFile;
        this.watermark = watermark;
        this.volatileWatermark = volatileWatermark;
        this.droppedEntries = droppedEntries;
        this.quarantinedLog = quarantinedLog;
        this.retentionBytes = retentionBytes;
        this.extraRetentionBytes = extraRetentionBytes;
        this.diskSpace = diskSpace;
        this.removableSeqno = removableSeqno;
        this.storeFailure = storeFailure;
        this.broadcast = broadcast;
        this.syncLatencyRecorder = syncLatencyRecorder;
        writerThread = threads.createCommitPathThread("log-writer");
        readerThread = threads.createThread("log-reader");
        spareFileThread = threads.createThread("log-spare");
    }

    void start() {
        writerThread.execute(this::runWriter);
    }

    @Override
    public void writeVote(long writeId, Vote vote) {
        unqueuedWrites.add(new ReplaceVote(writeId, vote));
    }

    @Override
    public void appendEntries(long writeId, List<Entry> entries) {
        unqueuedWrites.add(new Append(writeId, List.copyOf(entries)));
    }

    @Override
    public void resetLog(long writeId, OrderState base) {
        unqueuedWrites.add(new Reset(writeId, base.getSeqno() + 1, base.encode()));
    }

    /** Hands the writes since the last call to the writer, with one wake-up. */
    void flush() {
        if (!unqueuedWrites.isEmpty()) {
            queue.add(unqueuedWrites);
            unqueuedWrites = new ArrayList<>();
        }
    }

    @Override
    public void readEntries(long readId, long firstSeqno, long lastSeqno, int maxBytes) {
        readerThread.execute(() -> {
            List<Entry> entries = readAvailableEntries(firstSeqno, lastSeqno, maxBytes);
            broadcast.accept(core -> core.handleEntriesRead(readId, entries));
        });
    }

    /** Returns a prefix of the entries from firstSeqno through lastSeqno, or none if they cannot be read. Thread-safe. */
    List<Entry> readAvailableEntries(long firstSeqno, long lastSeqno, int maxBytes) {
        try {
            return log.readRecords(firstSeqno, lastSeqno, maxBytes).stream()
                    .map(Entry::decode)
                    .toList();
        } catch (IOException exception) {
            unreadableSeqno.accumulateAndGet(firstSeqno, Math::max);
            if (!(exception instanceof CorruptionException)
                    || damagedSeqno.getAndAccumulate(firstSeqno, Math::max) < firstSeqno) {
                LOGGER.error("Cannot read the log from seqno={}: {}", firstSeqno, exception.toString());
            }
            return List.of();
        }
    }

    @Override
    public boolean hasWriteFailure() {
        return getWriteFailure().isPresent();
    }

    /** Returns why writes do not complete. */
    Optional<String> getWriteFailure() {
        return storeFailure.get().or(() -> Optional.ofNullable(writeFailure));
    }

    long getSizeBytes() {
        return log.getSizeBytes();
    }

    private void runWriter() {
        Deque<Write> pendingWrites = new ArrayDeque<>();
        long nextTrimNanos = System.nanoTime();
        long preparedSizeBytes = -1;
        try (log) {
            while (!isClosed) {
                if (storeFailure.get().isPresent()) {
                    Thread.sleep(RETRY_DELAY);
                    continue;
                }
                long timeoutNanos = pendingWrites.isEmpty() ? TRIM_INTERVAL.toNanos() : 0;
                for (List<Write> writes = queue.poll(timeoutNanos, TimeUnit.NANOSECONDS);
                        writes != null;
                        writes = queue.poll()) {
                    pendingWrites.addAll(writes);
                }
                try {
                    long startNanos = System.nanoTime();
                    executeWrites(pendingWrites);
                    boolean isDiskSlow = System.nanoTime() - startNanos > SLOW_WRITE_DURATION.toNanos();
                    if (log.getSizeBytes() != preparedSizeBytes) {
                        preparedSizeBytes = log.getSizeBytes();
                        spareFileThread.execute(this::adjustSpareFiles);
                    }
                    if (System.nanoTime() - nextTrimNanos >= 0 && (!isDiskSlow || diskSpace.isLow())) {
                        nextTrimNanos = System.nanoTime() + TRIM_INTERVAL.toNanos();
                        trimLog();
                        if (diskSpace.releasesLogSpace()) {
                            preparedSizeBytes = -1;
                        }
                    }
                } catch (IOException exception) {
                    recordWriteFailure(exception);
                    Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
                }
            }
            // The site may have acknowledged commits in these writes, and a backup of a stopped site must have them.
            if (!hasWriteFailure()) {
                queue.forEach(pendingWrites::addAll);
                executeWrites(pendingWrites);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (IOException exception) {
            LOGGER.warn("Cannot close the log: {}", exception.toString());
        }
    }

    /** Removes writes once they are durable. The others can be repeated, since an append replaces what it overlaps. */
    private void executeWrites(Deque<Write> writes) throws IOException {
        while (!writes.isEmpty()) {
            long startNanos = System.nanoTime();
            long lastId = switch (writes.getFirst()) {
                case Append _ -> appendConsecutiveEntries(writes);
                case ReplaceVote(long id, Vote vote) -> {
                    StateFile.write(voteFile, vote.encode());
                    volatileWatermark.recordVote(vote);
                    if (vote.isSuspect()) {
                        LOGGER.warn(
                                "This site's disk is suspect, so it does not vote in view={} before a majority has readmitted it",
                                vote.view());
                    }
                    yield id;
                }
                case Reset(long id, long firstSeqno, byte[] base) -> {
                    droppedEntries.keepEntries(removableSeqno.getAsLong() + 1);
                    quarantinedLog.saveLogBeforeReset();
                    log.reset(firstSeqno, base);
                    unreadableSeqno.set(0);
                    yield id;
                }
            };
            broadcast.accept(core -> core.handleWritesSynced(lastId));
            syncLatencyRecorder.accept(System.nanoTime() - startNanos);
            while (!writes.isEmpty() && writes.getFirst().id() <= lastId) {
                writes.removeFirst();
            }
            if (writeFailure != null) {
                writeFailure = null;
                LOGGER.info("The log accepts writes again");
            }
        }
    }

    /** Writes the leading appends that continue one another with one fsync, and returns the id of the last. */
    private long appendConsecutiveEntries(Deque<Write> writes) throws IOException {
        long lastId = 0;
        List<Entry> group = new ArrayList<>();
        for (Write write : writes) {
            if (!(write instanceof Append(long id, List<Entry> entries))
                    || (!group.isEmpty()
                            && !entries.isEmpty()
                            && entries.getFirst().seqno() <= group.getLast().seqno())) {
                break;
            }
            group.addAll(entries);
            lastId = id;
        }
        if (!group.isEmpty()) {
            droppedEntries.keepEntries(group.getFirst().seqno());
            Entry lastEntry = group.removeLast();
            for (Entry entry : group) {
                log.append(entry.seqno(), entry.encode());
            }
            log.appendPadded(lastEntry.seqno(), lastEntry.encode());
            if (log.hasManifestChange()) {
                trimLog();
            }
            log.sync();
            watermark.recordDurable(lastEntry);
            volatileWatermark.recordPosition(LogWatermark.Position.of(lastEntry));
        }
        return lastId;
    }

    private void trimLog() throws IOException {
        boolean holdsDamage = damagedSeqno.get() >= log.getFirstSeqno();
        long maxBytes = retentionBytes + (diskSpace.isLow() ? 0 : extraRetentionBytes.getAsLong());
        if (log.trimPrefix(removableSeqno.getAsLong(), holdsDamage || diskSpace.releasesLogSpace() ? 0 : maxBytes)
                || unreadableSeqno.get() >= Math.max(1, log.getFirstSeqno())) {
            long firstSeqno = Math.max(log.getFirstSeqno(), unreadableSeqno.get() + 1);
            broadcast.accept(core -> core.handleLogTrimmed(firstSeqno));
        }
    }

    private void recordWriteFailure(IOException exception) {
        if (writeFailure == null) {
            LOGGER.error("Cannot write the log; this site is out of the quorum until it can: {}", exception.toString());
        }
        writeFailure = String.valueOf(exception.getMessage());
    }

    private void adjustSpareFiles() {
        try {
            if (!isClosed) {
                log.adjustSpareFiles(diskSpace.releasesLogSpace());
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot preallocate a log segment: {}", exception.toString());
        }
    }

    /** Finishes the queued writes, unless writes are failing, and stops the threads. */
    @Override
    public void close() {
        isClosed = true;
        queue.add(List.of());
        SiteThreads.stopExecutors(writerThread, readerThread, spareFileThread);
    }
}
