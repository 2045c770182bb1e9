package dev.ordo.recovery.transfer;

import static dev.ordo.recovery.transfer.TransferChannel.CHUNK_BYTES;

import com.google.common.base.Ticker;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.RateLimiter;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.ViewHistory;
import dev.ordo.recovery.transfer.TransferMessage.KeepAlive;
import dev.ordo.recovery.transfer.TransferMessage.Manifest;
import dev.ordo.recovery.transfer.TransferMessage.OpenCheckpoint;
import dev.ordo.recovery.transfer.TransferMessage.ReadFile;
import dev.ordo.recovery.transfer.TransferMessage.Refusal;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.storage.StorageException;
import dev.ordo.transport.BulkChannel;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves checkpoints to joiners. A checkpoint is deleted when its control channel ends, for whatever reason. */
public final class Donor implements BulkTransport.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(Donor.class);

    /** The site whose state is served. */
    public interface Source {
        /** Returns why site {@code joinerId} must not copy the state now, or null. {@code isNewTransfer} is false during a copy. */
        @Nullable
        String findRefusalReason(int joinerId, boolean isNewTransfer);

        /** Creates a checkpoint in the new {@code directory} and returns its order state. */
        OrderState createCheckpoint(Path directory) throws IOException;

        void startVerification();

        /** Returns the rate for a copy to joinerId, if it differs from the usual one. */
        default OptionalLong findMaxBytesPerSecond(int joinerId) {
            return OptionalLong.empty();
        }
    }

    /** More would divide the rate while other donors are idle; a refused joiner asks the next site. */
    private static final int MAX_JOINER_COUNT = 1;

    /** Lets each of a joiner's channels receive a chunk within its timeout. */
    private static final int MIN_BYTES_PER_SECOND = 1 << 20;

    public final RecoveryConsent recoveryConsent = new RecoveryConsent();
    public final ReplicaLogRetention replicaLogRetention = new ReplicaLogRetention(Ticker.systemTicker());

    private final Source source;
    private final Path checkpointsDirectory;
    private final TransferSettings settings;
    private final RateLimiter rateLimiter;
    private final TransferPacer pacer = new TransferPacer();
    private final AtomicLong sentBytes = new AtomicLong();
    private final Semaphore joinerPermits = new Semaphore(MAX_JOINER_COUNT);

    /** Separate, so that a site never waits for a replica's copy. */
    private final Semaphore replicaPermits = new Semaphore(MAX_JOINER_COUNT);

    private final Map<String, Manifest> manifests = new ConcurrentHashMap<>();
    private final Map<String, Long> maxRatesByCheckpoint = new ConcurrentHashMap<>();

    public Donor(Source source, Path checkpointsDirectory, TransferSettings settings) {
        this.source = source;
        this.checkpointsDirectory = checkpointsDirectory;
        this.settings = settings;
        this.rateLimiter = RateLimiter.create((double) settings.maxBytesPerSecond());
    }

    @Override
    public void serveChannel(BulkChannel bulkChannel) throws IOException {
        TransferChannel channel = new TransferChannel(bulkChannel, settings.timeout());
        switch (channel.receive(TransferMessage.class)) {
            case OpenCheckpoint _ -> serveCheckpoint(channel);
            case ReadFile request -> serveFiles(channel, request);
            case TransferMessage.RequestVerification _
            when source.findRefusalReason(channel.getPeerId(), true) == null -> {
                source.startVerification();
                channel.send(new KeepAlive());
            }
            case TransferMessage.RequestRecoveryConsent(long version)
            when !ReplicaTable.isReplicaId(channel.getPeerId()) -> {
                String refusal = recoveryConsent.tryConsent(channel.getPeerId(), version);
                channel.send(refusal == null ? new KeepAlive() : new Refusal(refusal));
            }
            case TransferMessage other -> channel.send(new Refusal("unexpected first message " + other));
        }
    }

    /** Adapts the rate to the site's recent commit latency. One thread calls it every {@link TransferPacer#INTERVAL}. */
    public void adjustRate(long latencyNanos) {
        double maxBytesPerSecond = maxRatesByCheckpoint.values().stream()
                .mapToDouble(Long::doubleValue)
                .min()
                .orElse((double) settings.maxBytesPerSecond());
        double bytesPerSecond = (double) sentBytes.getAndSet(0) * 1e3 / (double) TransferPacer.INTERVAL.toMillis();
        double share = manifests.isEmpty()
                ? pacer.recordIdleInterval(latencyNanos)
                : pacer.recordCopyInterval(latencyNanos, bytesPerSecond / maxBytesPerSecond);
        rateLimiter.setRate(Math.max(MIN_BYTES_PER_SECOND, share * maxBytesPerSecond));
    }

    private void serveCheckpoint(TransferChannel channel) throws IOException {
        String refusalReason = source.findRefusalReason(channel.getPeerId(), true);
        boolean isReplica = ReplicaTable.isReplicaId(channel.getPeerId());
        Semaphore permits = isReplica ? replicaPermits : joinerPermits;
        if (refusalReason != null || !permits.tryAcquire()) {
            channel.send(new Refusal(refusalReason != null ? refusalReason : "it is serving another site"));
            return;
        }
        String checkpointId = UUID.randomUUID().toString();
        Path directory = checkpointsDirectory.resolve(checkpointId);
        try {
            Files.createDirectories(checkpointsDirectory);
            OrderState state = source.createCheckpoint(directory);
            Manifest manifest = new Manifest(
                    checkpointId,
                    Bytes.concat(state.encode(), ViewHistory.readBytes(directory)),
                    CheckpointFile.describeDirectory(directory));
            if (isReplica) {
                replicaLogRetention.beginCopy(
                        manifest.files().stream()
                                .mapToLong(CheckpointFile::sizeBytes)
                                .sum(),
                        Files.getFileStore(directory).getUsableSpace());
            }
            maxRatesByCheckpoint.put(
                    checkpointId,
                    source.findMaxBytesPerSecond(channel.getPeerId()).orElse(settings.maxBytesPerSecond()));
            manifests.put(checkpointId, manifest);
            LOG.info("Serving the checkpoint at seqno={} to site {}", state.getSeqno(), channel.getPeerId());
            channel.send(manifest);
            while (refusalReason == null) {
                channel.receive(KeepAlive.class);
                refusalReason = source.findRefusalReason(channel.getPeerId(), false);
                channel.send(refusalReason == null ? new KeepAlive() : new Refusal(refusalReason));
            }
        } catch (StorageException e) {
            channel.send(new Refusal(String.valueOf(e.getMessage())));
        } finally {
            if (manifests.remove(checkpointId) != null && isReplica) {
                replicaLogRetention.endCopy();
            }
            maxRatesByCheckpoint.remove(checkpointId);
            permits.release();
            StoreDirectories.deleteRecursively(directory);
            LOG.info("Released the checkpoint for site {}", channel.getPeerId());
        }
    }

    private void serveFiles(TransferChannel channel, ReadFile firstRequest) throws IOException {
        for (ReadFile request = firstRequest; sendFile(channel, request); ) {
            request = channel.receive(ReadFile.class);
        }
        channel.send(new Refusal("the checkpoint was released, or has no such file"));
    }

    private boolean sendFile(TransferChannel channel, ReadFile request) throws IOException {
        Manifest manifest = manifests.get(request.checkpointId());
        if (manifest == null
                || request.firstChunk() < 0
                || manifest.files().stream().noneMatch(file -> file.name().equals(request.fileName()))) {
            return false;
        }
        try (FileChannel file = FileChannel.open(
                checkpointsDirectory.resolve(request.checkpointId()).resolve(request.fileName()))) {
            long sizeBytes = file.size();
            long endOffset = Math.min(sizeBytes, (long) request.endChunk() * CHUNK_BYTES);
            for (long offset = (long) request.firstChunk() * CHUNK_BYTES; offset < endOffset; offset += CHUNK_BYTES) {
                if (!manifests.containsKey(request.checkpointId())) {
                    return false;
                }
                int length = (int) Math.min(CHUNK_BYTES, sizeBytes - offset);
                rateLimiter.acquire(length);
                sentBytes.addAndGet(length);
                channel.sendChunk(file, offset, length);
            }
        }
        return true;
    }
}
