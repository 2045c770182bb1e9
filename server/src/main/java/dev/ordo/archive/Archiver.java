package dev.ordo.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.Entry;
import dev.ordo.log.StateFile;
import dev.ordo.replica.AppliedLog;
import dev.ordo.server.config.PrivateFiles;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongConsumer;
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
    private static final long SEGMENT_BYTES = 64 << 20;
    private static final long MAX_UNSYNCED_BYTES = 4 << 20;

    private final Path directory;
    private final UUID clusterId;
    private final AppliedLog log;
    private final LongConsumer progressListener;
    private final CountDownLatch closeRequest = new CountDownLatch(1);
    private final Thread thread;
    private long nextSeqno;

    /** Starts to archive. progressListener gets the last durable seqno. */
    public Archiver(
            Path archive,
            UUID clusterId,
            int siteId,
            AppliedLog log,
            LongConsumer progressListener,
            ThreadFactory threadFactory) {
        this.directory = archive.resolve(clusterId.toString()).resolve("site-" + siteId);
        this.clusterId = clusterId;
        this.log = log;
        this.progressListener = progressListener;
        this.nextSeqno = log.getLastSeqno() + 1;
        progressListener.accept(0);
        thread = threadFactory.newThread(this::runArchiver);
        thread.start();
    }

    private void runArchiver() {
        do {
            try {
                PrivateFiles.createDirectories(directory);
                StateFile.syncPath(directory.resolve(".."));
                StateFile.syncPath(directory.resolve("../.."));
                seekArchiveEnd();
                do {
                    writeSegment();
                } while (!awaitClose(SYNC_INTERVAL));
                writeSegment();
            } catch (IOException exception) {
                LOGGER.error("Cannot archive seqno={} in directory={}: {}", nextSeqno, directory, exception.toString());
            }
        } while (!awaitClose(RETRY_DELAY));
    }

    private void seekArchiveEnd() throws IOException {
        List<ArchiveSegment> segments = ArchiveSegment.listSegments(directory);
        if (!segments.isEmpty()) {
            rewriteDurably(segments.getLast().file());
            nextSeqno = segments.getLast().firstSeqno();
            try (var reader = new ArchiveSegment.EntryReader(segments.getLast())) {
                while (reader.readEntry() != null) {
                    nextSeqno++;
                }
            }
        }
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
        List<Entry> entries = log.readEntries(nextSeqno);
        if (entries == null) {
            long lastSeqno = log.getLastSeqno();
            LOGGER.error(
                    "This site's archive lacks seqno={} through {}, which its log does not retain. Take a new backup, unless another site has archived them",
                    nextSeqno,
                    lastSeqno);
            nextSeqno = lastSeqno + 1;
        }
        if (entries == null || entries.isEmpty()) {
            return;
        }
        try (var out = new FileOutputStream(
                ArchiveSegment.resolveIn(directory, nextSeqno).file().toFile())) {
            out.write(ArchiveSegment.encodeHeader(clusterId));
            StateFile.syncPath(directory);
            long syncedBytes = 0;
            for (; entries != null && syncedBytes < SEGMENT_BYTES; entries = log.readEntries(nextSeqno)) {
                out.write(ArchiveSegment.encodeEntries(entries));
                nextSeqno += entries.size();
                if (entries.isEmpty() || out.getChannel().position() - syncedBytes >= MAX_UNSYNCED_BYTES) {
                    syncSegment(out);
                    syncedBytes = out.getChannel().position();
                    if (awaitClose(entries.isEmpty() ? SYNC_INTERVAL : Duration.ZERO)) {
                        return;
                    }
                }
            }
            syncSegment(out);
        }
    }

    private void syncSegment(FileOutputStream out) throws IOException {
        out.getChannel().force(false);
        progressListener.accept(nextSeqno - 1);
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
