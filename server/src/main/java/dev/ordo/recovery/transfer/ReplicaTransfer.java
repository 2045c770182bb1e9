package dev.ordo.recovery.transfer;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.recovery.files.PendingMarker;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.ViewHistory;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a site's checkpoint to a replica, and then restarts the replica, which installs it. */
public final class ReplicaTransfer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaTransfer.class);

    private final StoreDirectories directories;
    private final PendingMarker pendingMarker;
    private final Consumer<String> restartRequester;
    private final Supplier<@Nullable OrderState> appliedState;
    private final Joiner joiner;
    private final Duration markerRetryDelay;
    private final AtomicBoolean isDiscarding = new AtomicBoolean();
    private final ExecutorService retryThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("ordo-repair").daemon().factory());

    /** Each round of attempts tries the sites of donorIds in order. */
    public ReplicaTransfer(
            SiteConfiguration configuration,
            BulkTransport transport,
            Supplier<List<Integer>> donorIds,
            Supplier<@Nullable OrderState> appliedState,
            PendingMarker pendingMarker,
            Consumer<String> restartRequester) {
        this.pendingMarker = pendingMarker;
        this.appliedState = appliedState;
        this.directories = new StoreDirectories(configuration.getDataDirectory());
        this.restartRequester = restartRequester;
        TransferSettings settings = TransferSettings.createDefault(configuration.get(Setting.TRANSFER_RATE));
        this.markerRetryDelay = settings.retryDelay();
        this.joiner = new Joiner(
                new Host(donorIds, settings.retryDelay()),
                transport,
                directories,
                settings,
                directory -> Files.getFileStore(directory).getUsableSpace());
    }

    /** Returns at once. */
    public void start(String reason) {
        joiner.requireTransfer(reason);
    }

    public boolean isRunning() {
        return joiner.getProgress() != null;
    }

    /**
     * Restarts the replica without its rows, which are wrong. The sites hold everything that they held. The restart waits until the
     * disk takes the marker, so the engine must have stopped serving.
     */
    public void discardStore(String reason) {
        if (!isDiscarding.getAndSet(true) && !tryDiscardAndRestart(reason)) {
            retryThread.execute(() -> repeatDiscard(reason));
        }
    }

    private void repeatDiscard(String reason) {
        try {
            do {
                Thread.sleep(markerRetryDelay);
            } while (!tryDiscardAndRestart(reason));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean tryDiscardAndRestart(String reason) {
        try {
            pendingMarker.writeMarker(directories::markStoreForDeletion);
        } catch (IOException exception) {
            LOG.error("Cannot mark the store as wrong, and will try again: {}: {}", reason, exception.toString());
            return false;
        }
        restartRequester.accept("the replica discards its rows: " + reason);
        return true;
    }

    /** Restarts the replica without its rows, and keeps them: they may hold commits that the sites have lost. */
    public void quarantineStore(String reason) {
        try {
            directories.quarantineStore(reason);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot put the store in quarantine", exception);
        }
        restartRequester.accept(reason);
    }

    @Override
    public void close() {
        joiner.close();
        retryThread.shutdownNow();
        retryThread.close();
    }

    private final class Host implements JoinerHost {
        private final Supplier<List<Integer>> donorIds;
        private final Duration retryDelay;
        private final Queue<Integer> untriedIds = new ArrayDeque<>();
        private long nextRoundNanos = System.nanoTime();

        Host(Supplier<List<Integer>> donorIds, Duration retryDelay) {
            this.donorIds = donorIds;
            this.retryDelay = retryDelay;
        }

        @Override
        public Optional<Integer> selectDonor() {
            if (untriedIds.isEmpty() && System.nanoTime() - nextRoundNanos >= 0) {
                untriedIds.addAll(donorIds.get());
            }
            return Optional.ofNullable(untriedIds.poll());
        }

        /** Without the forced view's entry, nothing shows where the two histories part. */
        @Override
        public void protectLostCommits(OrderState checkpoint, ViewHistory views) throws IOException {
            OrderState applied = appliedState.get();
            if (applied == null) {
                return;
            }
            boolean isForced = mayBeOfOtherRecovery(checkpoint, applied);
            // Unlike a site, a replica has no log in which it could notice that a view's number is used again.
            boolean isForked = checkpoint.getSeqno() >= applied.getSeqno()
                    && (checkpoint.getView() < applied.getView() || !checkpoint.mayExtend(applied));
            if (isForced || isForked || views.mayLackEntries(checkpoint, applied)) {
                String reason = "%s may have lost commits that this replica has applied, up to seqno=%d"
                        .formatted(isForced ? "a forced recovery" : "the sites", applied.getSeqno());
                LOG.error("This replica keeps its rows in {}: {}", directories.getDiscarded(), reason);
                directories.quarantineStore(reason);
            }
        }

        /** Two recoveries that know nothing of each other have the same generation, but no run of a site is a member of both. */
        private static boolean mayBeOfOtherRecovery(OrderState checkpoint, OrderState applied) {
            long generation = Entry.getGeneration(applied.getView());
            return generation != Entry.getGeneration(checkpoint.getView())
                    || (generation > 0
                            && applied.getConfiguration().sites().stream()
                                    .map(Configuration.Site::id)
                                    .noneMatch(id -> checkpoint
                                                    .getConfiguration()
                                                    .findSite(id)
                                                    .isPresent()
                                            && applied.getIncarnation(id) != 0
                                            && applied.getIncarnation(id) == checkpoint.getIncarnation(id)));
        }

        @Override
        public boolean isStoreDispensable() {
            return true;
        }

        @Override
        public void recordFailure(int donorId) {
            nextRoundNanos = System.nanoTime() + retryDelay.toNanos();
        }

        @Override
        public void requestRestart(String reason) {
            restartRequester.accept(reason);
        }
    }
}
