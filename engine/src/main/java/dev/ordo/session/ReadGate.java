package dev.ordo.session;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Decides whether the site may answer a transaction's next statement, and waits until it may. */
final class ReadGate {
    private final Connection connection;
    private final SiteServices site;

    /** Whether a strict transaction's barrier has been applied. */
    private volatile boolean hasPassedBarrier;

    private boolean hasWaited;
    private long waitStartNanos;

    ReadGate(Connection connection) {
        this.connection = connection;
        this.site = connection.site;
    }

    /** Returns a future that completes when {@link #checkOpen} passes, or when waiting for that is in vain. */
    CompletableFuture<Void> awaitOpen(TransactionOptions options, boolean hasSnapshot) {
        boolean isCurrent = site.lease.isCurrent();
        if (isCurrent ? hasSnapshot || isFreshEnough(options) : mayAnswerStale(options)) {
            return Futures.DONE;
        }
        CompletableFuture<Void> leaseWait = site.lease.awaitCurrent();
        if (leaseWait.isDone() && !site.lease.isCurrent()) {
            return Futures.DONE;
        }
        hasWaited = true;
        waitStartNanos = site.scheduler.getNanoTime();
        if (hasSnapshot) {
            return leaseWait;
        }
        List<CompletableFuture<?>> waits = new ArrayList<>();
        Attachments.LocalClient client = connection.getLocalClient();
        long deadlineNanos = waitStartNanos + Submitter.DEFAULT_TIMEOUT_NANOS;
        waits.add(leaseWait.thenCompose(_ -> site.lease.hasHeldLease()
                ? site.attachments.attach(client, deadlineNanos - site.scheduler.getNanoTime())
                : Futures.DONE));
        if (options.consistency() == ReadConsistency.STRICT && !hasPassedBarrier) {
            waits.add(site.submitter
                    .submit(new Message.Barrier())
                    .thenAccept(delivery -> hasPassedBarrier = delivery instanceof Submitter.Applied));
        }
        if (site.store.getPublishedSeqno() < options.minSeqno()) {
            waits.add(site.seqnoWaiters.awaitSeqno(options.minSeqno(), deadlineNanos));
        }

        return CompletableFuture.allOf(waits.toArray(new CompletableFuture<?>[0]));
    }

    /** Throws unless the site may answer now. Returns whether the answer must be marked stale. */
    boolean checkOpen(TransactionOptions options, boolean hasSnapshot, boolean isUpdate) {
        if (site.lease.isCurrent() && (hasSnapshot || isFreshEnough(options))) {
            return false;
        }
        long seqno = site.store.getPublishedSeqno();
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

    /** Counts and returns the error of a site that is cut off or recovering. */
    SqlException createRefusal(boolean isUpdate) {
        site.counters.cutOffRefusals.increment();
        String reason = "site %d is not in contact with a majority, or is catching up".formatted(site.config.siteId());
        return isUpdate
                ? new SqlException(SqlState.READ_ONLY_SQL_TRANSACTION, "update not submitted: " + reason)
                        .withHint("Use another site.")
                : new SqlException(SqlState.CANNOT_CONNECT_NOW, "read refused: " + reason)
                        .withHint("Use another site, or SET ordo.read_mode = 'stale'.");
    }

    /**
     * Returns when the wait for the commit's outcome starts to count: at an earlier wait of this transaction if its
     * client has had no answer since, so that both together keep the bound.
     */
    long getCommitStartNanos(long nowNanos) {
        return hasWaited ? waitStartNanos : nowNanos;
    }

    /** Notes that the client has had an answer. */
    void resetWait() {
        hasWaited = false;
    }

    private boolean mayAnswerStale(TransactionOptions options) {
        return options.consistency() == ReadConsistency.STALE && !site.lease.isRevoked();
    }

    private boolean isFreshEnough(TransactionOptions options) {
        return connection.getLocalClient().touchIfAttached()
                && (options.consistency() != ReadConsistency.STRICT || hasPassedBarrier)
                && (options.minSeqno() == 0 || site.store.getPublishedSeqno() >= options.minSeqno());
    }
}
