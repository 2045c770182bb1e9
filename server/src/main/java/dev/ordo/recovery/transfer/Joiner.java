package dev.ordo.recovery.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.api.RecoveryHost;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.ViewHistory;
import dev.ordo.recovery.transfer.TransferMessage.KeepAlive;
import dev.ordo.recovery.transfer.TransferMessage.Manifest;
import dev.ordo.recovery.transfer.TransferMessage.OpenCheckpoint;
import dev.ordo.recovery.transfer.TransferProgress.Phase;
import dev.ordo.storage.persistent.StoreFiles;
import dev.ordo.storage.rocksdb.RocksFiles;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains a checkpoint for this site, trying donor after donor until one copy succeeds. It then restarts the site,
 * which installs the copy and applies the log that the broadcast collected meanwhile.
 */
public final class Joiner implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);
    static final Duration DONOR_POLL_INTERVAL = Duration.ofMillis(100);
    private static final long PROGRESS_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** Kept free beside the copy, with a tenth of its size: for the log and for compactions. */
    private static final long MIN_SPARE_BYTES = 256 << 20;

    /** Reports the bytes that a directory's file system can still take. */
    public interface DiskSpace {
        long getUsableBytes(Path directory) throws IOException;
    }

    /** The attempt failed through no fault of the donor. */
    private static final class LocalFailureException extends IOException {
        LocalFailureException(String message) {
            super(message);
        }
    }

    private final JoinerHost host;
    private final BulkTransport transport;
    private final StoreDirectories directories;
    private final TransferSettings settings;
    private final DiskSpace diskSpace;

    private final Thread thread =
            Thread.ofPlatform().name("ordo-state-transfer").daemon().unstarted(this::runTransfer);

    private volatile @Nullable TransferProgress progress;
    private volatile boolean isCheckpointTooOld;
    private volatile boolean isClosed;
    private String lastError = "";

    public Joiner(
            RecoveryHost host,
            BulkTransport transport,
            StoreDirectories directories,
            TransferSettings settings,
            DiskSpace diskSpace) {
        this(new SiteJoinerHost(host, settings), transport, directories, settings, diskSpace);
    }

    Joiner(
            JoinerHost host,
            BulkTransport transport,
            StoreDirectories directories,
            TransferSettings settings,
            DiskSpace diskSpace) {
        this.host = host;
        this.transport = transport;
        this.directories = directories;
        this.settings = settings;
        this.diskSpace = diskSpace;
    }

    /** Starts the transfer, or makes a running one switch to a newer checkpoint. */
    public synchronized void requireTransfer(String reason) {
        LOG.info("A state transfer is required: {}", reason);
        isCheckpointTooOld = true;
        if (progress == null && !isClosed) {
            reportPhase(Phase.SELECTING_DONOR);
            thread.start();
        }
    }

    public @Nullable TransferProgress getProgress() {
        return progress;
    }

    private void runTransfer() {
        try {
            host.awaitDonors();
            while (!isClosed && !attemptTransfer()) {
                reportPhase(Phase.SELECTING_DONOR);
                Thread.sleep(DONOR_POLL_INTERVAL);
            }
        } catch (InterruptedException _) {
            LOG.info("The state transfer is suspended until the site starts again");
        }
    }

    private boolean attemptTransfer() throws InterruptedException {
        if (Files.exists(directories.getReceived())) { // Only the sync after its rename has failed.
            host.requestRestart("a checkpoint was copied");
            return true;
        }
        Optional<Integer> donor = host.selectDonor();
        if (donor.isEmpty()) {
            return false;
        }
        try (TransferChannel control =
                new TransferChannel(transport.openChannel(donor.get(), settings.timeout()), settings.timeout())) {
            control.send(new OpenCheckpoint());
            copyCheckpoint(control, control.receive(Manifest.class));
            host.requestRestart("a checkpoint was copied from site " + donor.get());
            return true;
        } catch (LocalFailureException e) {
            lastError = String.valueOf(e.getMessage());
            LOG.error("The state transfer cannot continue: {}", lastError);
            reportPhase(Phase.SELECTING_DONOR);
            Thread.sleep(settings.retryDelay());
        } catch (IOException | RuntimeException e) {
            lastError = CheckpointDownload.describeFailure(e);
            LOG.warn("The state transfer from site {} failed: {}", donor.get(), lastError);
            host.recordFailure(donor.get());
        }
        return false;
    }

    private void copyCheckpoint(TransferChannel control, Manifest manifest) throws IOException, InterruptedException {
        OrderState state = OrderState.decode(manifest.orderState());
        byte[] views = Arrays.copyOfRange(manifest.orderState(), state.encode().length, manifest.orderState().length);
        host.protectLostCommits(state, ViewHistory.decode(views));
        Path incoming = directories.getIncoming();
        long totalBytes = CheckpointFile.sumSizes(manifest.files());
        try (CheckpointDownload download =
                new CheckpointDownload(transport, control.getPeerId(), manifest, incoming, settings)) {
            checkDiskSpace(download.getMissingBytes(), totalBytes);
            isCheckpointTooOld = false;
            host.beginStateTransfer(state.copy());
            download.start();
            superviseDownload(download, control, state.getSeqno(), totalBytes);
        }
        reportPhase(Phase.INSTALLING);
        long copiedSeqno = StoreFiles.readSeqno(incoming);
        if (copiedSeqno != state.getSeqno()) {
            throw new IOException(
                    "the copy has seqno=%d, but the manifest has seqno=%d".formatted(copiedSeqno, state.getSeqno()));
        }
        Lineage.writeOrigin(incoming, Lineage.readOrigin(incoming, control.getPeerId()));
        StateFile.syncPath(incoming);
        StoreDirectories.moveDurably(incoming, directories.getReceived());
    }

    private void superviseDownload(CheckpointDownload download, TransferChannel control, long seqno, long totalBytes)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long lastLogNanos = startNanos - PROGRESS_LOG_INTERVAL_NANOS;
        boolean isComplete = false;
        while (true) {
            long nowNanos = System.nanoTime();
            long receivedBytes = download.getReceivedBytes();
            long remainingBytes = download.getMissingBytes() - receivedBytes;
            long bytesPerSecond = (long) (receivedBytes * 1e9 / (double) Math.max(1, nowNanos - startNanos));
            TransferProgress current = new TransferProgress(
                    Phase.COPYING,
                    control.getPeerId(),
                    seqno,
                    totalBytes - remainingBytes,
                    totalBytes,
                    bytesPerSecond,
                    bytesPerSecond == 0 ? -1 : remainingBytes / bytesPerSecond,
                    lastError);
            progress = current;
            if (isComplete || nowNanos - lastLogNanos >= PROGRESS_LOG_INTERVAL_NANOS) {
                LOG.info("State transfer: {}", current.format());
                lastLogNanos = nowNanos;
            }
            // Also after the last byte: a donor that has found its state to be wrong refuses here.
            control.send(new KeepAlive());
            control.receive(KeepAlive.class);
            if (isCheckpointTooOld) {
                throw new LocalFailureException(
                        "the other sites' logs have moved past seqno=%d; requesting a newer checkpoint"
                                .formatted(seqno));
            }
            if (isComplete) {
                return;
            }
            isComplete = download.awaitCompletion(settings.getKeepAliveInterval());
        }
    }

    /** Fails if the copy does not fit. If it fits without the outdated store, the site restarts to delete that. */
    private void checkDiskSpace(long missingBytes, long totalBytes) throws IOException {
        long requiredBytes = missingBytes + totalBytes / 10 + MIN_SPARE_BYTES;
        long usableBytes = diskSpace.getUsableBytes(directories.dataDirectory());
        if (usableBytes >= requiredBytes) {
            return;
        }

        if (usableBytes + sumReclaimableBytes(directories.getStore()) >= requiredBytes
                && !directories.isQuarantined()
                && host.isStoreDispensable()) {
            directories.markStoreForDeletion();
            host.requestRestart("the outdated rows must make room for a checkpoint");
        }
        throw new LocalFailureException(
                "the disk of directory=%s is too small: requiredBytes=%d, usableBytes=%d; free space or enlarge it"
                        .formatted(directories.dataDirectory(), requiredBytes, usableBytes));
    }

    /** Leaves out the files that a backup links to. */
    private static long sumReclaimableBytes(Path directory) throws IOException {
        long sizeBytes = 0;
        for (Path file : Files.exists(directory) ? CheckpointFile.listDirectory(directory) : List.<Path>of()) {
            sizeBytes += RocksFiles.isTableFile(file.toString())
                            && Files.getAttribute(file, "unix:nlink").equals(1)
                    ? file.toFile().length()
                    : 0;
        }
        return sizeBytes;
    }

    private void reportPhase(Phase phase) {
        progress = new TransferProgress(phase, 0, 0, 0, 0, 0, -1, lastError);
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
