package dev.ordo.coordinator.admission;

import static dev.ordo.coordinator.Timeouts.TARGET_DELAY_NANOS;

import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.SendQueue;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.commit.TrafficClass;
import dev.ordo.coordinator.consistency.PeerProgress;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.Store;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the {@link CongestionController}, passes its window to the {@link Submitter}, and refuses updates before broadcast
 * while it reports an overload. Other sites' delays count only if a majority has them, so a slow minority throttles only
 * its own clients.
 */
public final class AdmissionControl {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionControl.class);

    private static final long MAX_PENDING_BYTES = 64 << 20;

    /** The excess over {@link #MAX_PENDING_BYTES} is left to the transactions that hold locks. */
    private static final long MAX_HOLDER_PENDING_BYTES = 80 << 20;

    /** The store's write pressure at which it counts as the target delay. */
    private static final double TARGET_WRITE_PRESSURE = 0.5;

    /** Fewer pending commits are no overload: a few clients, such as a parallel import, are slowed by the wait itself. */
    private static final int MIN_BACKLOG_COUNT = 32;

    /** Under overload, a commit waits at most this long for the window. With the timer's resolution, it is the target. */
    private static final long MAX_WAIT_NANOS = TARGET_DELAY_NANOS * 3 / 4;

    /** Pacing allows bursts of this duration, since congested links space batches by up to half of it. */
    private static final long MAX_BURST_NANOS = TARGET_DELAY_NANOS / 2;

    /** With a longer wait for the apply thread throughout an interval, it has worked at its capacity. */
    private static final long MIN_APPLY_QUEUE_NANOS = TARGET_DELAY_NANOS / 4;

    public final CostlyUpdateLimiter costlyUpdates =
            new CostlyUpdateLimiter(Runtime.getRuntime().availableProcessors(), MIN_BACKLOG_COUNT, System::nanoTime);

    private final int siteId;
    private final Store store;
    private final PeerProgress progress;
    private final BooleanSupplier isLeaseCurrent;
    private final BooleanSupplier hasSaturatedLinks;
    private final Submitter submitter;
    private final SendQueue transactions;
    private final Counters counters;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final AtomicInteger arrivalCount = new AtomicInteger();

    /** The size of pending transactions from which further ones are refused. */
    private volatile long limitBytes = Long.MAX_VALUE;

    // The rest is used on the scheduler only.
    private final CongestionController controller;
    private final TrafficShare share;
    private final ApplyCapacity capacity = new ApplyCapacity();
    private final ClientPools pools;
    private long tickNanos;
    private long intervalStartNanos;
    private long minApplyDelayNanos = Long.MAX_VALUE;
    private long applyDelayNanos;

    public AdmissionControl(
            int siteId,
            Store store,
            PeerProgress progress,
            BooleanSupplier isLeaseCurrent,
            BooleanSupplier hasSaturatedLinks,
            Scheduler scheduler,
            Submitter submitter,
            Counters counters,
            long initialWindowBytes) {
        this.siteId = siteId;
        this.store = store;
        this.progress = progress;
        this.isLeaseCurrent = isLeaseCurrent;
        this.hasSaturatedLinks = hasSaturatedLinks;
        this.submitter = submitter;
        this.transactions = submitter.getQueue(TrafficClass.TRANSACTION);
        this.counters = counters;
        this.intervalStartNanos = scheduler.getNanoTime();
        this.tickNanos = intervalStartNanos;
        this.pools = new ClientPools(MIN_BACKLOG_COUNT, intervalStartNanos);
        this.share = new TrafficShare(siteId);
        this.controller = new CongestionController(initialWindowBytes, intervalStartNanos);
        submitter.setWindowBytes(initialWindowBytes);
    }

    public int getInFlightCount() {
        return inFlightCount.get();
    }

    /** Throws 53000 if a transaction should not start to write. Thread-safe. */
    public void checkFirstWrite() {
        checkLoad(transactions.getPendingBytes());
    }

    /** Counts a session's first request for locks as in flight, or throws 53000. Thread-safe. */
    public void admitFirstLockRequest() {
        checkFirstWrite();
        beginSubmission();
    }

    /** Counts a commit as in flight, or throws 53000. It allows some excess: the work is done. Thread-safe. */
    public void admitCommit(boolean mayRefuse, boolean holdsLocks) {
        if (mayRefuse && holdsLocks) {
            // It was admitted with its first lock, and its client may have acted on that.
            checkPendingBytes(transactions.getPendingBytes(), MAX_HOLDER_PENDING_BYTES);
        } else if (mayRefuse) {
            checkLoad(transactions.getPendingBytes() * 7 / 8);
        }
        beginSubmission();
    }

    private void beginSubmission() {
        inFlightCount.incrementAndGet();
        arrivalCount.incrementAndGet();
    }

    /** Ends what {@link #admitFirstLockRequest} or {@link #admitCommit} has counted. Thread-safe. */
    public void endSubmission() {
        inFlightCount.decrementAndGet();
    }

    /** Counts a refusal, and returns its error. Thread-safe. */
    public SqlException createRefusal(String reason) {
        counters.overloadRefusals.increment();
        return new SqlException(
                        SqlState.INSUFFICIENT_RESOURCES, "update not submitted: this site is overloaded; " + reason)
                .withHint("Retry after a pause.");
    }

    /** Notes an applied entry of any site. */
    public void handlePublished(int originSiteId, int messageCount) {
        share.recordMessages(originSiteId, messageCount);
        capacity.recordMessages(originSiteId == siteId, messageCount);
    }

    /** Notes how long a uniformly delivered entry waited for the apply thread. */
    public void handleApplyDelay(long delayNanos) {
        minApplyDelayNanos = Math.min(minApplyDelayNanos, delayNanos);
    }

    public void tick(long nowNanos) {
        pools.recordPendingCount(inFlightCount.get(), nowNanos - tickNanos, nowNanos);
        if (nowNanos - intervalStartNanos >= CongestionController.SAMPLE_INTERVAL_NANOS) {
            boolean isSaturated = minApplyDelayNanos != Long.MAX_VALUE && minApplyDelayNanos > MIN_APPLY_QUEUE_NANOS;
            capacity.endInterval(arrivalCount.getAndSet(0), isSaturated, nowNanos - intervalStartNanos);
            controller.setApplyQueueDraining(isSaturated && capacity.exceedsLoad());
            intervalStartNanos = nowNanos;
            takeSample(nowNanos);
        }
        submitter.grantCredit(
                controller.getPacingBytes(Math.min(nowNanos - tickNanos, TARGET_DELAY_NANOS)),
                controller.getPacingBytes(MAX_BURST_NANOS));
        tickNanos = nowNanos;
        if (controller.isOverloaded()) {
            limitBytes = Math.min(
                    controller.getWindowBytes() * 9 / 8,
                    pools.computeLimitBytes(
                            transactions.getPendingBytes(),
                            counters.overloadRefusals.sum(),
                            controller.isSaturated(),
                            nowNanos));
            submitter.shedNewUpdates(MAX_WAIT_NANOS, nowNanos);
        } else {
            limitBytes = Long.MAX_VALUE;
        }
    }

    private void takeSample(long nowNanos) {
        if (minApplyDelayNanos != Long.MAX_VALUE) {
            long pressureDelayNanos = (long) (store.getBacklogPressure() / TARGET_WRITE_PRESSURE * TARGET_DELAY_NANOS);
            applyDelayNanos = Math.max(minApplyDelayNanos, pressureDelayNanos);
            progress.setLocalDelay(Math.max(applyDelayNanos, controller.getDelayNanos()), nowNanos);
            minApplyDelayNanos = Long.MAX_VALUE;
        }
        TrafficShare.Share currentShare = share.takeShare();
        Submitter.LatencySample latency = submitter.takeLatencySample();
        if (!isLeaseCurrent.getAsBoolean()) {
            controller.handleOutage(progress.getMajorityDelayNanos(nowNanos), nowNanos);
            return;
        }
        if (latency == null) {
            return;
        }
        CongestionController.Sample sample = new CongestionController.Sample(
                latency,
                applyDelayNanos,
                progress.getMajorityDelayNanos(nowNanos),
                transactions.getWaitNanos(nowNanos),
                inFlightCount.get() >= MIN_BACKLOG_COUNT,
                progress.isPeerLagging(nowNanos),
                currentShare);
        controller.setLinksLimitClients(pools.areExhausted() && hasSaturatedLinks.getAsBoolean());
        controller.handleSample(sample, nowNanos);
        submitter.setCongestionState(controller.getBaseLatencyNanos() + applyDelayNanos, controller.isOverloaded());
        submitter.setWindowBytes(controller.getWindowBytes());
        LOGGER.debug(
                "siteId={}, {}: windowBytes={}, effectiveWindowBytes={}, isOverloaded={}",
                siteId,
                sample,
                controller.getWindowBytes(),
                submitter.getEffectiveWindowBytes(),
                controller.isOverloaded());
    }

    private void checkLoad(long pendingBytes) {
        long currentLimitBytes = limitBytes;
        if (pendingBytes >= currentLimitBytes) {
            throw createRefusal("pendingBytes=" + pendingBytes + " has reached limitBytes=" + currentLimitBytes);
        }
        checkPendingBytes(pendingBytes, MAX_PENDING_BYTES);
        if (store.getBacklogPressure() >= 1) {
            throw createRefusal("its disk is behind");
        }
    }

    private void checkPendingBytes(long transactionBytes, long maxPendingBytes) {
        if (transactionBytes + submitter.getQueue(TrafficClass.BULK).getPendingBytes() > maxPendingBytes) {
            throw createRefusal("its pending updates exceed maxPendingBytes=" + maxPendingBytes);
        }
    }
}
