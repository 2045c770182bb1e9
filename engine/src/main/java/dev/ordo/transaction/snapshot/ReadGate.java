package dev.ordo.transaction.snapshot;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.coordinator.consistency.ReadFence;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.Message;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Decides whether the site may answer a transaction's next statement, and waits until it may. */
public final class ReadGate {
    private final ClientVisibility visibility;
    private final ReadAuthority authority;

    /** A strict transaction's barrier counts only if it was submitted in the current epoch. */
    private final AtomicInteger barrierEpoch = new AtomicInteger();

    private final AtomicInteger passedBarrierEpoch = new AtomicInteger(-1);

    /** How long the transaction has waited here since its client's last answer. */
    private volatile long waitedNanos;

    /** The part of {@link #waitedNanos} that {@link #countLatency} has added. */
    private volatile long countedLatencyNanos;

    /** The client as of the transaction's first statement, and its identity as of the last. Null before the first. */
    private Attachments.@Nullable LocalClient firstClient;

    private @Nullable String lastIdentity;

    /** The fence of the request that takes the snapshot, with the client and the barrier epoch for which it was created. */
    private @Nullable ReadFence fence;

    private Attachments.@Nullable LocalClient fenceClient;
    private int fenceEpoch;

    public ReadGate(ClientVisibility visibility) {
        this.visibility = visibility;
        this.authority = visibility.authority;
    }

    /** Returns a future that completes when {@link #checkOpen} passes, or when waiting for that is in vain. The lease can end before the caller resumes, so it calls again until the future is complete at once. */
    public CompletableFuture<Void> awaitOpen(TransactionOptions options, boolean hasSnapshot) {
        if (!authority.lease.hasHeldLease()) {
            // Its first statements run on code that is neither loaded nor compiled, and that time is not counted.
            waitedNanos = Math.max(waitedNanos, authority.timeouts.getReserveNanos());
        }
        if (!isStateConfirmed() && waitedNanos < authority.timeouts.submissionNanos()) {
            return countWait(authority.confirmation.awaitConfirmation(
                    Long.MAX_VALUE, getAnswerStartNanos() + authority.timeouts.submissionNanos()));
        }
        if (isUsable(options, hasSnapshot) || waitedNanos >= authority.timeouts.submissionNanos()) {
            return Futures.DONE;
        }
        long startNanos = getAnswerStartNanos();
        long deadlineNanos = startNanos + authority.timeouts.submissionNanos();
        CompletableFuture<Void> leaseWait = authority.lease.awaitUsable(mayAnswerStale(options), deadlineNanos);
        if (leaseWait.isDone() && !authority.lease.isCurrent()) {
            return Futures.DONE;
        }
        return (hasSnapshot ? leaseWait : new FreshnessWait(options, deadlineNanos).start(leaseWait))
                .thenRun(() -> waitedNanos = authority.scheduler.getNanoTime() - startNanos);
    }

    /** Returns whether a first statement needs no wait, and passes {@link #checkOpen} with an answer that is not stale. */
    public boolean isOpenWithoutWait(TransactionOptions options) {
        fenceClient = null; // The gate outlives the statement.
        return isStateConfirmed() && isUsable(options, false);
    }

    private boolean isUsable(TransactionOptions options, boolean hasSnapshot) {
        return authority.lease.isUsable() && (hasSnapshot || isFreshEnough(options));
    }

    /** Returns whether the site may answer now, without marking the answer stale. */
    public boolean isOpen(TransactionOptions options, boolean hasSnapshot) {
        return authority.lease.isCurrent() && (hasSnapshot || isFreshEnough(options));
    }

    private boolean isStateConfirmed() {
        return authority.confirmation.isConfirmed(Long.MAX_VALUE);
    }

    /** Throws unless the site may answer now. Returns whether the answer must be marked stale. */
    public boolean checkOpen(TransactionOptions options, boolean hasSnapshot, boolean isUpdate) {
        if (!isStateConfirmed() && waitedNanos >= authority.timeouts.submissionNanos()) {
            throw createRefusal(isUpdate);
        }
        if (isOpen(options, hasSnapshot)) {
            return false;
        }
        long seqno = authority.store.getPublishedSeqno();
        if (!hasSnapshot && seqno < options.minSeqno()) {
            throw new SqlException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "this site has applied seqno=%d, which is below ordo.min_seqno=%d"
                                    .formatted(seqno, options.minSeqno()))
                    .withHint("Use another site, or check the setting.");
        }
        if (!isUpdate && mayAnswerStale(options)) {
            return true;
        }
        throw createRefusal(isUpdate);
    }

    /** Notes that the snapshot has the commits of the client's current identity. */
    public void recordIdentity() {
        firstClient = firstClient != null ? firstClient : visibility.getLocalClient();
        lastIdentity = visibility.client.getClientIdentity();
    }

    /** Returns whether the client has changed its identity since {@link #recordIdentity}, so that the snapshot may lack its commits. */
    public boolean hasNewIdentity() {
        return lastIdentity != null && !lastIdentity.equals(visibility.client.getClientIdentity());
    }

    public Attachments.LocalClient getFirstClient() {
        return firstClient != null ? firstClient : visibility.getLocalClient();
    }

    /** Throws if the new identity, whose commits the snapshot may lack, is an explicit one. */
    public void refuseLateClientId(boolean hasReadRows) {
        String clientId = visibility.client.findSetting("ordo.client_id");
        if (clientId != null && !clientId.isEmpty()) {
            throw new SqlException(
                            hasReadRows ? SqlState.ACTIVE_SQL_TRANSACTION : SqlState.SERIALIZATION_FAILURE,
                            "the transaction's snapshot may lack commits of ordo.client_id=" + clientId)
                    .withHint("Set ordo.client_id before the transaction's first query.");
        }
    }

    /** Counts and returns the error of a site that is cut off or recovering. */
    public SqlException createRefusal(boolean isUpdate) {
        return authority.createRefusal(isUpdate);
    }

    public Attachments.LocalClient getCurrentClient() {
        return visibility.getLocalClient();
    }

    /**
     * Returns when the next wait starts to count: now, less the transaction's waits since its client's last answer. All of
     * them together thus keep the bound, and the time that statements run is not part of it.
     */
    public long getAnswerStartNanos() {
        return authority.scheduler.getNanoTime() - waitedNanos;
    }

    /** Counts wait towards the bound on the next answer. */
    public CompletableFuture<Void> countWait(CompletableFuture<Void> wait) {
        long startNanos = getAnswerStartNanos();
        return wait.thenRun(() -> waitedNanos = authority.scheduler.getNanoTime() - startNanos);
    }

    /** Counts a wait of waitNanos for a thread towards the bound on the next answer. It leaves time for a commit. */
    public void countQueueWait(long waitNanos) {
        long maxNanos = authority.timeouts.submissionNanos() - authority.timeouts.getReserveNanos();
        waitedNanos = Math.max(waitedNanos, Math.min(waitedNanos + waitNanos, maxNanos));
    }

    /** Returns how long a message may still take through the order, within the bound on the next answer. */
    public long getRemainingNanos() {
        return authority.timeouts.submissionNanos() - waitedNanos;
    }

    /** Stops counting the previous message's latency, because a statement may send any number of messages. */
    public void forgetLatency() {
        waitedNanos = Math.max(0, waitedNanos - countedLatencyNanos);
        countedLatencyNanos = 0;
    }

    /** Counts a message's latencyNanos towards that bound if the order has stalled. */
    public void countLatency(long latencyNanos) {
        if (latencyNanos > authority.timeouts.getReserveNanos()) {
            waitedNanos = Math.addExact(waitedNanos, latencyNanos);
            countedLatencyNanos = latencyNanos;
        }
    }

    /** Continues the request of aborted, which has taken durationNanos so far. */
    public void continueRequest(ReadGate aborted, long durationNanos) {
        waitedNanos = durationNanos;
        if (aborted.fenceEpoch == aborted.barrierEpoch.get()) {
            fence = aborted.fence;
            fenceClient = aborted.fenceClient;
            fenceEpoch = barrierEpoch.get();
        }
        if (aborted.hasPassedBarrier()) {
            passedBarrierEpoch.set(barrierEpoch.get());
        }
    }

    /** Makes the snapshot wait for a new barrier, because a later request of the client will take it. */
    public void expireBarrier() {
        barrierEpoch.incrementAndGet();
    }

    private boolean hasPassedBarrier() {
        return passedBarrierEpoch.get() == barrierEpoch.get();
    }

    /** Notes that the client has had an answer. */
    public void resetWait() {
        if (waitedNanos != 0) {
            waitedNanos = 0;
            countedLatencyNanos = 0;
        }
    }

    private boolean mayAnswerStale(TransactionOptions options) {
        return options.consistency() == ReadConsistency.STALE && !authority.lease.isRevoked();
    }

    private boolean isFreshEnough(TransactionOptions options) {
        Attachments.LocalClient client = visibility.getLocalClient();
        return client.touchIfAttached() && hasPassed(getFence(client)) && hasReachedSeqnos(options);
    }

    /** Returns the fence as of the request's first call. The client must be attached. */
    private @Nullable ReadFence getFence(Attachments.LocalClient client) {
        if (!client.equals(fenceClient) || fenceEpoch != barrierEpoch.get()) {
            fence = authority.attachments.createFence(client, authority.lease);
            fenceClient = client;
            fenceEpoch = barrierEpoch.get();
        }
        return fence;
    }

    private static boolean hasPassed(@Nullable ReadFence fence) {
        return fence == null || fence.isPassed();
    }

    private boolean hasReachedSeqnos(TransactionOptions options) {
        return (options.consistency() != ReadConsistency.STRICT || hasPassedBarrier())
                && (options.minSeqno() == 0 || authority.store.getPublishedSeqno() >= options.minSeqno());
    }

    /**
     * The wait of a transaction's first statement. A view change may drop its messages, or deliver them when the lease has
     * expired, so it repeats until all conditions hold at once.
     */
    private final class FreshnessWait {
        private final TransactionOptions options;
        private final long deadlineNanos;
        private final Attachments.LocalClient client = visibility.getLocalClient();
        private final CompletableFuture<Void> result;
        private CompletableFuture<Void> barrier = Futures.DONE;

        FreshnessWait(TransactionOptions options, long deadlineNanos) {
            this.options = options;
            this.deadlineNanos = deadlineNanos;
            this.result = Futures.createTimed(authority.scheduler, deadlineNanos);
        }

        CompletableFuture<Void> start(CompletableFuture<Void> leaseWait) {
            submitBarrier(); // It travels together with the renewal.
            Futures.whenDone(leaseWait, _ -> handleLeaseWaitEnd());
            return result;
        }

        private void handleLeaseWaitEnd() {
            if (result.isDone()) {
                return;
            }
            boolean isAttached = client.touchIfAttached();
            ReadFence pendingFence = isAttached ? getFence(client) : null;
            boolean isFenced = !hasPassed(pendingFence);
            if (!authority.lease.isCurrent()
                    || authority.scheduler.getNanoTime() - deadlineNanos >= 0
                    || client.isRetired()
                    || (isFenced && mayAnswerStale(options) && !authority.lease.isConnected())
                    || (isAttached && !isFenced && hasReachedSeqnos(options))) {
                Futures.complete(result);
                return;
            }
            submitBarrier();
            CompletableFuture<Void> seqnoWait = authority.store.getPublishedSeqno() < options.minSeqno()
                    ? authority.seqnoWaiters.awaitSeqno(options.minSeqno(), deadlineNanos)
                    : Futures.DONE;
            Futures.whenDone(
                    CompletableFuture.allOf(
                            authority.attachments.attach(client),
                            barrier,
                            seqnoWait,
                            pendingFence == null ? Futures.DONE : pendingFence.awaitChange()),
                    _ -> Futures.whenDone(
                            authority.lease.awaitUsable(mayAnswerStale(options), deadlineNanos),
                            _ -> handleLeaseWaitEnd()));
        }

        private void submitBarrier() {
            if (options.consistency() == ReadConsistency.STRICT && barrier.isDone() && !hasPassedBarrier()) {
                int epoch = barrierEpoch.get();
                barrier = authority.submitter.submit(new Message.Barrier()).thenAccept(delivery -> {
                    if (delivery instanceof Submitter.Applied) {
                        passedBarrierEpoch.accumulateAndGet(epoch, Math::max);
                    }
                });
            }
        }
    }
}
