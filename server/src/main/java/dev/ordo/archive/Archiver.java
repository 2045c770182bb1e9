package dev.ordo.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.log.StateFile;
import dev.ordo.replica.AppliedLog;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the entries that a site applies to {@code CLUSTER_ID/site-N} in an archive, on a thread of its own. A slow or
 * failed archive delays no commit: the archiver continues from the site's log.
 */
public final class Archiver implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration SYNC_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

    /** After so many failed reads of a retained entry, one after each {@link #RETRY_DELAY}, the archive leaves a gap. */
    private static final int MAX_READ_ATTEMPT_COUNT = 24;

    private static final long SEGMENT_BYTES = 64 << 20;
    private static final long MAX_UNSYNCED_BYTES = 4 << 20;

    private final Path directory;
    private final ArchiveContinuity continuity;
    private final UUID clusterId;
    private final AppliedLog log;
    private final LongSupplier firstRetainedSeqno;

    private final CountDownLatch closeRequest = new CountDownLatch(1);
    private final Thread thread;
    private long nextSeqno;
    private int failedReadCount;
    private volatile long firstSeqno;
    private volatile long archivedSeqno;

    private volatile @Nullable String failure;

    /** When the archive last held all entries of the log. A hung or slow volume reports no error. */
    private volatile long caughtUpNanos = System.nanoTime();

    /** Identifies the directory in which the end of the archive was found. */
    private @Nullable Object directoryKey;

    /** The position of the site's store when it started. */
    private final long startSeqno;

    private final long startView;

    /** The generation of the archive's last entry, until the log is known to continue that entry. */
    private @Nullable Long unverifiedGeneration;

    /** Starts to archive. startView is that of log's last entry.  */
    public Archiver(
            Path archive,
            Path dataDirectory,
            UUID clusterId,
            int siteId,
            AppliedLog log,
            LongSupplier firstRetainedSeqno,
            long startView,
            ThreadFactory threadFactory) {
        this.directory = archive.toAbsolutePath().resolve(clusterId.toString()).resolve("site-" + siteId);
        this.continuity = new ArchiveContinuity(directory, dataDirectory);
        this.clusterId = clusterId;
        this.log = log;
        this.firstRetainedSeqno = firstRetainedSeqno;

        this.startSeqno = log.getLastSeqno();
        this.startView = startView;
        this.nextSeqno = startSeqno + 1;

        thread = threadFactory.newThread(this::runArchiver);
        thread.start();
    }

    /** Does not block. */
    public ArchiveStatus getStatus() {
        Duration lag = Duration.ofNanos(System.nanoTime() - caughtUpNanos);
        String reason = failure;
        if (reason == null && lag.compareTo(STALL_TIMEOUT) > 0) {
            reason = "it has been behind the log for %d s".formatted(lag.toSeconds());
        }
        return new ArchiveStatus(archivedSeqno, firstSeqno, continuity.getLastMissingSeqno(), reason);
    }

    private void runArchiver() {
        do {
            try {
                continuity.createDirectory();
                StateFile.syncPath(directory.resolve(".."));
                StateFile.syncPath(directory.resolve("../.."));
                seekArchiveEnd();
                do {
                    writeSegment();
                } while (!awaitClose(SYNC_INTERVAL));
                writeSegment();
            } catch (IOException exception) {
                failure = exception.toString();
                LOGGER.error("Cannot archive seqno={} in directory={}: {}", nextSeqno, directory, exception.toString());
            }
        } while (!awaitClose(RETRY_DELAY));
    }

    private void seekArchiveEnd() throws IOException {
        directoryKey = readDirectoryKey();
        unverifiedGeneration = null;
        List<SegmentHead> heads = SegmentHead.listHeads(
                directory, error -> LOGGER.error("Cannot read an archive file: {}", error.toString()));
        ArchiveSegment lostSegment = continuity.getLastSegment();
        if (!heads.isEmpty()) {
            seekSegmentEnd(Collections.max(heads, SegmentHead.WRITE_ORDER));
        } else if (lostSegment != null) {
            nextSeqno = lostSegment.firstSeqno();
        }
        firstSeqno =
                heads.stream().mapToLong(head -> head.segment().firstSeqno()).reduce(nextSeqno, Math::min);
    }

    /** Continues after the last intact entry, or at the first damaged one if the log retains that. */
    private void seekSegmentEnd(SegmentHead head) throws IOException {
        rewriteDurably(head.segment().file());
        nextSeqno = head.segment().firstSeqno();
        long generation = head.generation();
        try (var reader = new ArchiveSegment.EntryReader(head.segment())) {
            for (Entry entry = reader.readEntry();
                    entry != null && (entry.seqno() == nextSeqno || log.readEntries(nextSeqno) == null);
                    entry = reader.readEntry()) {
                nextSeqno = entry.seqno() + 1;
                generation = Entry.getGeneration(entry.view());
            }
        }
        if (generation < Entry.getGeneration(startView)) {
            // The site has copied its rows after a forced view, which has discarded the archive's last entries.
            nextSeqno = Math.min(nextSeqno, startSeqno + 1);
        }
        unverifiedGeneration = generation;
    }

    /**
     * Returns whether {@link #nextSeqno} is final. The archive can be ahead of a site that has lost entries, and a forced view
     * then uses their seqnos again.
     */
    private boolean verifyNextSeqno() {
        Long generation = unverifiedGeneration;
        if (generation == null) {
            return true;
        }
        long seqno = Math.min(nextSeqno, log.getLastSeqno());
        if (seqno > 0 && hasLaterGeneration(seqno, generation)) {
            nextSeqno = findLaterGeneration(seqno, generation);
        } else if (seqno < nextSeqno) {
            return false;
        }
        unverifiedGeneration = null;
        return true;
    }

    /** Returns the first retained seqno of a generation after generation. The entry at lastSeqno has one. */
    private long findLaterGeneration(long lastSeqno, long generation) {
        long lowSeqno = 1;
        long highSeqno = lastSeqno;
        while (lowSeqno < highSeqno) {
            long middleSeqno = (lowSeqno + highSeqno) >>> 1;
            if (hasLaterGeneration(middleSeqno, generation)) {
                highSeqno = middleSeqno;
            } else {
                lowSeqno = middleSeqno + 1;
            }
        }
        return highSeqno;
    }

    private boolean hasLaterGeneration(long seqno, long generation) {
        List<Entry> entries = log.readEntries(seqno);
        return entries != null && Entry.getGeneration(entries.getFirst().view()) > generation;
    }

    /** After a failed fsync, Linux keeps the pages readable but marks them clean, so only a new write reaches the disk. */
    private static void rewriteDurably(Path file) throws IOException {
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.WRITE))) {
            Files.copy(file, out);
        }
        StateFile.syncPath(file);
    }

    /** Writes a segment until it is full, entries are missing or the archiver is closed. Creates none without an entry. */
    private void writeSegment() throws IOException {
        if (!verifyNextSeqno()) {
            caughtUpNanos = System.nanoTime();
            return;
        }
        List<Entry> entries = log.readEntries(nextSeqno);
        if (entries == null && isRetained(nextSeqno) && ++failedReadCount < MAX_READ_ATTEMPT_COUNT) {
            throw new IOException("the site's log is unreadable at that seqno");
        }
        failedReadCount = 0;
        if (entries == null) {
            long lastSeqno = log.getLastSeqno();
            LOGGER.error(
                    "This site's archive lacks seqno={} through {}, which its log does not retain. Take a new backup, unless another site has archived them",
                    nextSeqno,
                    lastSeqno);
            continuity.recordGap(lastSeqno);
            nextSeqno = lastSeqno + 1;
        }
        if (entries == null || entries.isEmpty()) {
            caughtUpNanos = System.nanoTime();
            return;
        }
        checkSameDirectory();
        ArchiveSegment segment = ArchiveSegment.resolveIn(directory, nextSeqno);
        try (var out = new FileOutputStream(segment.file().toFile())) {
            continuity.recordSegment(segment);
            out.write(ArchiveSegment.encodeHeader(clusterId));
            StateFile.syncPath(directory);
            long syncedBytes = 0;
            for (; entries != null && syncedBytes < SEGMENT_BYTES; entries = log.readEntries(nextSeqno)) {
                out.write(ArchiveSegment.encodeEntries(entries));
                nextSeqno += entries.size();
                if (entries.isEmpty() || out.getChannel().position() - syncedBytes >= MAX_UNSYNCED_BYTES) {
                    syncSegment(segment, out);
                    if (entries.isEmpty()) {
                        caughtUpNanos = System.nanoTime();
                    }
                    syncedBytes = out.getChannel().position();
                    if (awaitClose(entries.isEmpty() ? SYNC_INTERVAL : Duration.ZERO)) {
                        return;
                    }
                }
            }
            syncSegment(segment, out);
        }
    }

    private boolean isRetained(long seqno) {
        long retainedSeqno = firstRetainedSeqno.getAsLong();
        return retainedSeqno > 0 && retainedSeqno <= seqno;
    }

    private void syncSegment(ArchiveSegment segment, FileOutputStream out) throws IOException {
        out.getChannel().force(false);
        boolean isIncomplete = continuity.isIncomplete();
        checkSameDirectory();
        if (Files.size(segment.file()) < out.getChannel().position()) {
            throw new IOException("file=%s has been replaced".formatted(segment.file()));
        }
        archivedSeqno = isIncomplete ? 0 : nextSeqno - 1;
        failure = isIncomplete ? "directory=%s lacks this site's earlier files".formatted(directory) : null;
    }

    /** A volume that is mounted or unmounted hides the files that were written so far. */
    private void checkSameDirectory() throws IOException {
        if (!Objects.equals(readDirectoryKey(), directoryKey)) {
            throw new IOException("the directory has been replaced");
        }
    }

    private @Nullable Object readDirectoryKey() throws IOException {
        return Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
    }

    private boolean awaitClose(Duration timeout) {
        return Uninterruptibles.awaitUninterruptibly(closeRequest, timeout);
    }

    @Override
    public void close() {
        closeRequest.countDown();
        Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
    }
}
