package dev.ordo.recovery.verification;

import dev.ordo.log.CorruptionException;
import dev.ordo.recovery.api.RecoveryHost;
import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.PendingMarker;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.transfer.DonorSelector;
import dev.ordo.recovery.transfer.TransferChannel;
import dev.ordo.recovery.transfer.TransferMessage;
import dev.ordo.recovery.transfer.TransferSettings;
import dev.ordo.storage.StorageException;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Acts on what the digests and the verifications say about this site's store. Only a verification replaces it. */
public final class StoreRepair implements VerifiedSite, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRepair.class);

    private final int siteId;
    private final RecoveryHost host;
    private final StoreDirectories directories;
    private final PendingMarker pendingMarker;
    private final BulkTransport transport;
    private final TransferSettings settings;
    private final Function<Command, CompletableFuture<Long>> submitter;
    private final Runnable serviceStopper;
    private final ExecutorService requestThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("ordo-repair").daemon().factory());
    private final AtomicBoolean isReplacing = new AtomicBoolean();
    private volatile int lineageSiteId;
    private volatile @Nullable String digestMismatch;

    public StoreRepair(
            int siteId,
            RecoveryHost host,
            StoreDirectories directories,
            PendingMarker pendingMarker,
            BulkTransport transport,
            TransferSettings settings,
            Function<Command, CompletableFuture<Long>> submitter,
            Runnable serviceStopper)
            throws IOException {
        this.siteId = siteId;
        this.host = host;
        this.directories = directories;
        this.pendingMarker = pendingMarker;
        this.transport = transport;
        this.settings = settings;
        this.submitter = submitter;
        this.serviceStopper = serviceStopper;
        try {
            this.lineageSiteId =
                    directories.isQuarantined() ? siteId : Lineage.readOrigin(directories.getStore(), siteId);
        } catch (CorruptionException e) {
            throw StorageException.createCorruption(directories.getStore(), String.valueOf(e.getMessage()));
        }
    }

    /** Returns whether the store must not be copied. */
    public boolean isStoreSuspect() {
        return digestMismatch != null || isReplacing.get();
    }

    public @Nullable String getDigestMismatch() {
        return digestMismatch;
    }

    /** Asks the other sites for a verification until one starts. This site's engine has stopped submitting. */
    public void handleDigestMismatch(long seqno, BooleanSupplier hasVerificationStarted) {
        digestMismatch = "the state digest at seqno=%d differs from that of most sites".formatted(seqno);
        LOG.error(
                "This site stops serving, and keeps its rows unless a verification outvotes them: {}", digestMismatch);
        requestThread.execute(() -> {
            DonorSelector selector = new DonorSelector(settings.retryDelay().toNanos());
            try {
                while (!hasVerificationStarted.getAsBoolean()) {
                    Optional<Integer> peerId = selector.selectDonor(host.getBroadcastStatus(), System.nanoTime());
                    peerId.ifPresent(this::requestVerification);
                    Thread.sleep(settings.timeout());
                    peerId.ifPresent(id -> selector.recordFailure(id, System.nanoTime()));
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private void requestVerification(int peerId) {
        try (TransferChannel channel =
                new TransferChannel(transport.openChannel(peerId, settings.timeout()), settings.timeout())) {
            channel.send(new TransferMessage.RequestVerification());
            channel.receive(TransferMessage.KeepAlive.class);
        } catch (IOException e) {
            LOG.info("Cannot request a verification from site {}: {}", peerId, e.toString());
        }
    }

    /** Keeps the store from being opened again or deleted. */
    public void quarantineStore(String reason) {
        LOG.error(
                "This site copies another site's rows, and keeps its own in {}: {}",
                directories.getDiscarded(),
                reason);
        try {
            pendingMarker.writeMarker(() -> directories.quarantineStore(reason));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot put the store in quarantine", e);
        }
    }

    @Override
    public CompletableFuture<Long> submitCommand(Command command) {
        return digestMismatch == null ? submitter.apply(command) : CompletableFuture.completedFuture(0L);
    }

    @Override
    public int getLineageSiteId() {
        return lineageSiteId;
    }

    @Override
    public void confirmStore() {
        if (lineageSiteId == siteId) {
            return;
        }
        try {
            Lineage.clearOrigin(directories.getStore());
            lineageSiteId = siteId;
        } catch (IOException e) {
            LOG.warn("Cannot record that the store is verified: {}", e.toString());
        }
    }

    @Override
    public void replaceStore(String reason) {
        serviceStopper.run(); // The restart waits for the marker, which a full disk does not take.
        if (!isReplacing.getAndSet(true) && !tryQuarantineAndRestart(reason)) {
            requestThread.execute(() -> repeatQuarantine(reason));
        }
    }

    private void repeatQuarantine(String reason) {
        try {
            do {
                Thread.sleep(settings.retryDelay());
            } while (!tryQuarantineAndRestart(reason));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean tryQuarantineAndRestart(String reason) {
        try {
            quarantineStore(reason);
        } catch (UncheckedIOException e) {
            LOG.error("Cannot put the store in quarantine, and will try again: {}", String.valueOf(e.getCause()));
            return false;
        }
        host.requestRestart(reason);
        return true;
    }

    @Override
    public void discardCaches(String reason) {
        host.requestRestart(reason);
    }

    @Override
    public void close() {
        requestThread.shutdownNow();
        requestThread.close();
    }
}
