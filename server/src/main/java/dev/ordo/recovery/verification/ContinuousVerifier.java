package dev.ordo.recovery.verification;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.persistent.CacheVerifier;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.platform.ThreadPriority;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a site's rows with the other sites', range by range, and its caches with its rows, on one background thread.
 * The sequencer names the ranges. Each site reports its checksum through the order, and so learns by itself whether it differs.
 */
public final class ContinuousVerifier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ContinuousVerifier.class);

    /** The least time between two ranges, each of the size of {@code verification.rate}. */
    private static final long STEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A site that is this far behind takes no part in further comparisons, because each retains its snapshot. */
    private static final int MAX_PENDING_COUNT = 2;

    private final int siteId;
    private final long stepBytes;
    private final long passDelayNanos;
    private final CacheVerifier caches;
    private final VerifiedSite site;
    private final BooleanSupplier isCurrent;
    private final Supplier<@Nullable BroadcastStatus> broadcastStatus;
    private final Thread thread =
            ThreadPriority.createBackgroundFactory("ordo-compare").newThread(() -> CpuPacer.runPaced(this::runSteps));

    /** The first one is running. The apply thread shares no lock with {@link #thread}, whose priority is low. */
    private final Queue<RangeComparison> pending = new ConcurrentLinkedQueue<>();

    private final Semaphore unstartedCount = new Semaphore(0);
    private volatile VerificationStatus status = new VerificationStatus(0, 0, null);
    private boolean isClosed;

    /** Belongs to the apply thread. */
    private long lastRangeSeqno;

    // The remaining fields belong to the background thread.
    private final KeyCoverage matchedKeys = new KeyCoverage();
    private final KeyCoverage confirmedKeys = new KeyCoverage();
    private byte[] nextKey = {};
    private long nextRangeNanos;
    private long nextCacheStepNanos;

    /** @param broadcastStatus gives null at a replica */
    public ContinuousVerifier(
            SiteConfiguration configuration,
            RocksStore store,
            VerifiedSite site,
            BooleanSupplier isCurrent,
            Supplier<@Nullable BroadcastStatus> broadcastStatus) {
        siteId = configuration.getSiteId();
        stepBytes = configuration.get(Setting.VERIFICATION_RATE).orElse(0L);
        passDelayNanos = configuration.get(Setting.VERIFICATION_DELAY).toNanos();
        caches = store.createCacheVerifier();
        this.site = site;
        this.isCurrent = isCurrent;
        this.broadcastStatus = broadcastStatus;
        nextRangeNanos = System.nanoTime() + passDelayNanos;
        nextCacheStepNanos = nextRangeNanos;
    }

    public void start() {
        if (stepBytes > 0) {
            thread.start();
        }
    }

    public VerificationStatus getStatus() {
        return status;
    }

    /** Handles an applied command. Called on the apply thread. */
    public synchronized void handleCommand(int originId, byte[] encoded, Snapshot snapshot) {
        switch (Command.decode(encoded)) {
            // The seqno identifies a comparison, so only the first of an entry counts.
            case Command.CompareRange range
            when snapshot.getSeqno() != lastRangeSeqno -> {
                lastRangeSeqno = snapshot.getSeqno();
                if (stepBytes > 0 && !isClosed && pending.size() < MAX_PENDING_COUNT && isCurrent.getAsBoolean()) {
                    pending.add(new RangeComparison(siteId, range, snapshot));
                    unstartedCount.release();
                }
            }
            case Command.ReportRange(Command report) ->
                pending.forEach(comparison -> comparison.addReport(originId, report));
            default -> {}
        }
    }

    private void runSteps() {
        try {
            while (true) {
                try {
                    runStep();
                } catch (RuntimeException exception) {
                    LOG.warn("A step of the continuous verification has failed", exception);
                    Thread.sleep(Command.TIMEOUT);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void runStep() throws InterruptedException {
        runNextComparison(STEP_INTERVAL_NANOS / 10);
        if (System.nanoTime() - nextRangeNanos >= 0
                && pending.isEmpty()
                && !listCoordinatedSiteIds().isEmpty()
                && isCurrent.getAsBoolean()) {
            // A lost command is repeated after that time.
            nextRangeNanos = System.nanoTime() + Command.TIMEOUT.toNanos();
            var _ = site.submitCommand(new Command.CompareRange(nextKey, stepBytes));
        }
        if (System.nanoTime() - nextCacheStepNanos >= 0) {
            byte[] wrongKey = caches.findWrongKey(stepBytes / 2);
            nextCacheStepNanos = System.nanoTime() + (caches.isPassComplete() ? passDelayNanos : STEP_INTERVAL_NANOS);
            if (wrongKey != null) {
                repairCaches(wrongKey);
            }
        }
    }

    /** Returns the connected sites, this one included, if it is the sequencer, and otherwise none. */
    private List<Integer> listCoordinatedSiteIds() {
        BroadcastStatus broadcast = broadcastStatus.get();
        if (broadcast == null || !broadcast.isSequencer()) {
            return List.of();
        }
        return Stream.concat(
                        Stream.of(siteId),
                        broadcast.peers().stream()
                                .filter(peer -> peer.isConnected()
                                        && peer.participation() == BroadcastStatus.Participation.ACTIVE)
                                .map(BroadcastStatus.PeerStatus::siteId))
                .toList();
    }

    /** Returns the comparison that it has run, or null if none was ordered within {@code timeoutNanos}. */
    private @Nullable RangeComparison runNextComparison(long timeoutNanos) throws InterruptedException {
        if (!unstartedCount.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS)) {
            return null;
        }
        long startNanos = System.nanoTime();
        RangeComparison comparison = pending.element();
        try {
            Command report = comparison.scanRange(site.getLineageSiteId());
            if (!ReplicaTable.isReplicaId(siteId)) {
                var _ = site.submitCommand(report);
            }
            // The sequencer waits for the slowest site, which would otherwise miss ranges.
            comparison.awaitReports(listCoordinatedSiteIds());
        } finally {
            pending.remove();
        }
        // Every site keeps the position, so that the next sequencer continues the pass.
        nextKey = comparison.getNextKey();
        nextRangeNanos = startNanos + (nextKey.length == 0 ? passDelayNanos : STEP_INTERVAL_NANOS);
        applyVerdict(comparison);
        return comparison;
    }

    private void applyVerdict(RangeComparison comparison) {
        VerificationRound round = comparison.round;
        VerificationReport.Verdict verdict = round.getVerdict(siteId);
        if (round.requiresReplacement(siteId)) {
            site.replaceStore("a range of its rows at seqno=%d is unreadable or differs from a majority's"
                    .formatted(comparison.seqno));
        } else if (verdict == VerificationReport.Verdict.MATCH) {
            boolean isPassComplete = matchedKeys.addRange(comparison.firstKey, nextKey);
            status = new VerificationStatus(
                    status.matchedBytes() + comparison.getByteCount(),
                    status.passCount() + (isPassComplete ? 1 : 0),
                    isPassComplete ? null : status.problem());
            if (round.isConfirmed(siteId) && confirmedKeys.addRange(comparison.firstKey, nextKey)) {
                site.confirmStore();
            }
        } else if (verdict == VerificationReport.Verdict.DAMAGED || round.hasDifferentChecksums()) {
            String problem = "Rows %s at seqno=%d, and no majority agrees on them. Run ordo verify"
                    .formatted(
                            verdict == VerificationReport.Verdict.DAMAGED ? "are unreadable" : "differ between sites",
                            comparison.seqno);
            LOG.error("{}", problem);
            status = new VerificationStatus(status.matchedBytes(), status.passCount(), problem);
        }
    }

    /** Either copy of the row may be the wrong one, so the sites compare the stored one before this site falls back on it. */
    private void repairCaches(byte[] wrongKey) throws InterruptedException {
        LOG.error("A cache differs from the stored rows, which indicates faulty memory");
        if (isCurrent.getAsBoolean()) {
            var _ = site.submitCommand(new Command.CompareRange(wrongKey, stepBytes));
            long deadlineNanos = System.nanoTime() + Command.TIMEOUT.toNanos();
            RangeComparison comparison;
            do {
                comparison = runNextComparison(deadlineNanos - System.nanoTime());
            } while (comparison != null
                    && !Arrays.equals(comparison.firstKey, wrongKey)
                    && System.nanoTime() - deadlineNanos < 0);
        }
        site.discardCaches("a cache differs from the stored rows");
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        pending.forEach(RangeComparison::cancel);
        pending.clear();
    }
}
