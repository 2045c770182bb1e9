package dev.ordo.recovery.transfer;

import static dev.ordo.recovery.transfer.TransferChannel.CHUNK_BYTES;

import com.google.common.annotations.VisibleForTesting;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.transfer.TransferChannel.RefusedException;
import dev.ordo.recovery.transfer.TransferMessage.Manifest;
import dev.ordo.recovery.transfer.TransferMessage.ReadFile;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.rocksdb.RocksFiles;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of one checkpoint into a directory, over parallel channels. A file gets its final name only when it
 * is complete, verified and durable. Table files that an earlier attempt left there are kept if the manifest has them.
 */
final class CheckpointDownload implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);
    private static final String PARTIAL_PREFIX = "partial-";
    private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 3;
    /** Bounds the dirty pages, which would otherwise delay the log's fsyncs. */
    private static final int SYNC_INTERVAL_CHUNKS = 16;

    private final BulkTransport transport;
    private final int donorSiteId;
    private final Manifest manifest;
    private final Path directory;
    private final TransferSettings settings;
    private final Queue<CheckpointFile> missingFiles = new ConcurrentLinkedQueue<>();
    private final long missingBytes;
    private final AtomicLong receivedBytes = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final ExecutorService workers = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("ordo-download-", 1).daemon().factory());

    /** Makes the chunks of a partial file durable. */
    interface ChunkSyncer {
        void syncChunks(FileChannel file) throws IOException;
    }

    @VisibleForTesting
    ChunkSyncer chunkSyncer = file -> file.force(false);

    /** Prepares {@code directory}: deletes every file that is not part of {@code manifest}. */
    CheckpointDownload(
            BulkTransport transport, int donorSiteId, Manifest manifest, Path directory, TransferSettings settings)
            throws IOException {
        this.transport = transport;
        this.donorSiteId = donorSiteId;
        this.manifest = manifest;
        this.directory = directory;
        this.settings = settings;
        Map<String, CheckpointFile> missingByName = new HashMap<>();
        manifest.files().forEach(file -> missingByName.put(file.name(), file));
        Files.createDirectories(directory);
        for (Path existing : CheckpointFile.listDirectory(directory)) {
            CheckpointFile expected = missingByName.get(existing.getFileName().toString());
            if (expected != null && RocksFiles.isTableFile(expected.name()) && expected.matchesFile(existing)) {
                missingByName.remove(expected.name());
            } else {
                Files.delete(existing);
            }
        }
        // Old files first: a later checkpoint of the same donor most likely still has them.
        List<CheckpointFile> missing = new ArrayList<>(missingByName.values());
        missing.sort(Comparator.comparing(CheckpointFile::name));
        missingFiles.addAll(missing);
        missingBytes = CheckpointFile.sumSizes(missing);
    }

    /** Returns the message of {@code failure}, or its class if it has none, as with a closed channel. */
    static String describeFailure(Throwable failure) {
        return Objects.requireNonNullElse(
                failure.getMessage(), failure.getClass().getSimpleName());
    }

    /** Returns the bytes that were missing when this download was created. */
    long getMissingBytes() {
        return missingBytes;
    }

    long getReceivedBytes() {
        return receivedBytes.get();
    }

    void start() {
        for (int count = Math.min(settings.channelCount(), missingFiles.size()); count > 0; count--) {
            workers.execute(new Worker()::copyFiles);
        }
        workers.shutdown();
    }

    /** Waits up to {@code timeout}, and returns whether all files are copied. */
    boolean awaitCompletion(Duration timeout) throws IOException, InterruptedException {
        boolean isTerminated = workers.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS);
        Throwable cause = failure.get();
        if (cause != null) {
            throw new IOException(describeFailure(cause), cause);
        }
        return isTerminated;
    }

    /** Cancels the copy, and returns when no worker touches the directory any longer. */
    @Override
    public void close() {
        failure.compareAndSet(null, new IOException("the download was cancelled"));
        workers.shutdownNow();
        workers.close();
    }

    /** Copies one file at a time over one channel, which it reopens after a failure. */
    private final class Worker {
        private @Nullable TransferChannel channel;

        void copyFiles() {
            try {
                for (CheckpointFile file; failure.get() == null && (file = missingFiles.poll()) != null; ) {
                    copyFile(file);
                }
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            } finally {
                closeChannel();
            }
        }

        private void copyFile(CheckpointFile file) throws IOException {
            Path partialFile = directory.resolve(PARTIAL_PREFIX + file.name());
            try (FileChannel output =
                    FileChannel.open(partialFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                receiveFile(file, output);
                output.force(true);
            }
            try {
                file.verifyCopy(partialFile);
            } catch (StorageException e) {
                throw new IOException("site %d sent a damaged file: %s".formatted(donorSiteId, e.getMessage()), e);
            }
            Files.move(partialFile, directory.resolve(file.name()));
        }

        private void receiveFile(CheckpointFile file, FileChannel output) throws IOException {
            BitSet missingChunks = new BitSet();
            missingChunks.set(0, Math.toIntExact(Math.ceilDiv(file.sizeBytes(), CHUNK_BYTES)));
            int stalledAttemptCount = 0;
            while (!missingChunks.isEmpty()) {
                int missingCount = missingChunks.cardinality();
                String problem = "a chunk keeps arriving corrupt";
                try {
                    receiveFirstGap(file, output, missingChunks);
                } catch (IOException e) {
                    closeChannel();
                    if (e instanceof RefusedException || failure.get() != null) {
                        throw e;
                    }
                    problem = describeFailure(e);
                    LOG.info("Resuming file={}: {}", file.name(), problem);
                }
                stalledAttemptCount = missingChunks.cardinality() < missingCount ? 0 : stalledAttemptCount + 1;
                if (stalledAttemptCount == MAX_ATTEMPTS_WITHOUT_PROGRESS) {
                    throw new IOException("cannot copy file=%s: %s".formatted(file.name(), problem));
                }
            }
        }

        /** Requests the first run of missing chunks. A corrupt one stays missing, and the stream goes on. */
        private void receiveFirstGap(CheckpointFile file, FileChannel output, BitSet missingChunks) throws IOException {
            TransferChannel current = channel;
            if (current == null) {
                current =
                        new TransferChannel(transport.openChannel(donorSiteId, settings.timeout()), settings.timeout());
                channel = current;
            }
            int firstChunk = missingChunks.nextSetBit(0);
            int endChunk = missingChunks.nextClearBit(firstChunk);
            current.send(new ReadFile(manifest.checkpointId(), file.name(), firstChunk, endChunk));
            for (int index = firstChunk; index < endChunk; index++) {
                long offset = (long) index * CHUNK_BYTES;
                ByteBuffer chunk = current.receiveChunk(offset);
                if (chunk == null) {
                    LOG.warn("Site {} sent a corrupt chunk: file={}, offset={}", donorSiteId, file.name(), offset);
                    continue;
                }
                int length = chunk.remaining();
                for (output.position(offset); chunk.hasRemaining(); ) {
                    output.write(chunk);
                }
                missingChunks.clear(index);
                receivedBytes.addAndGet(length);
                if ((index + 1) % SYNC_INTERVAL_CHUNKS == 0) {
                    syncChunks(output);
                }
            }
        }

        /** A failure ends the download: the lost pages stay readable, so neither a later fsync nor the checksums show it. */
        private void syncChunks(FileChannel output) {
            try {
                chunkSyncer.syncChunks(output);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void closeChannel() {
            if (channel != null) {
                channel.close();
                channel = null;
            }
        }
    }
}
