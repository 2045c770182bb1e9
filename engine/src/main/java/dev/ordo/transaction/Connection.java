package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.engine.SiteServices;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.CommitGuards;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.RequestTable;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.lock.AdvisoryLocks;
import dev.ordo.transaction.request.RequestResolver;
import dev.ordo.transaction.sequence.RangeReservations;
import dev.ordo.transaction.statement.ParameterLabels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The engine's state for one client session. One thread at a time uses it and its transactions. */
public final class Connection implements AutoCloseable {
    public final SiteServices site;
    public final ClientContext client;
    public final RangeReservations rangeReservations;
    public final ParameterLabels parameterLabels = new ParameterLabels();

    /** The values of {@code currval}, by sequence OID. */
    public final Map<Integer, Long> currentSequenceValues = new HashMap<>();

    /** The sequence whose current value is {@code lastval}, or 0. */
    public int lastSequenceOid;

    /** The seqno of the last commit that went through replay. */
    public volatile long replayedSeqno = -1;

    public volatile boolean hasReplayLeftRequestId;

    private Attachments.@Nullable LocalClient localClient;
    private @Nullable AdvisoryLocks locks;
    private CompletableFuture<?> lastSequenceSkip = Futures.DONE;

    public Connection(SiteServices site, ClientContext client) {
        this.site = site;
        this.client = client;
        this.rangeReservations = new RangeReservations(site);
    }

    /** Begins a transaction. It takes its snapshot at its first statement. End it with a commit or a rollback. */
    public Transaction beginTransaction(TransactionOptions options) {
        return new Transaction(this, options);
    }

    /** Returns a future that completes when all sites of the client show what this site has applied. */
    public CompletableFuture<?> awaitVisibility() {
        return new RequestResolver(this).confirmCommit();
    }

    /** Makes each execution with the array parameters fail unless its enum values still have their labels of catalog. */
    public void recordParameterLabels(List<SqlType> types, @Nullable Object[] parameters, Catalog catalog) {
        parameterLabels.recordLabels(types, parameters, catalog);
    }

    /** Forgets {@code currval} and {@code lastval}. */
    public void discardSequenceValues() {
        currentSequenceValues.clear();
    }

    /** Forgets {@code currval} and releases the session's advisory locks, as DISCARD ALL does. */
    public void resetState() {
        discardSequenceValues();
        if (locks != null) {
            locks.releaseSessionLocks();
        }
    }

    /** Releases the session's advisory locks. Its transactions must have ended. */
    @Override
    public void close() {
        resetState();
        releaseTransactionLocks(0);
    }

    /** Returns the site's record of the client's current identity. */
    public Attachments.LocalClient getLocalClient() {
        String identity = client.getClientIdentity();
        Attachments.LocalClient cached = localClient;
        if (cached == null || cached.isRetired() || !cached.getIdentity().equals(identity)) {
            cached = site.attachments.getLocalClient(identity);
            localClient = cached;
        }
        return cached;
    }

    /** Returns whether the connection's last commit, at seqno, went through replay. */
    public boolean wasReplayed(long seqno) {
        return seqno == replayedSeqno;
    }

    /** Returns whether the replay of the connection's last commit, at seqno, has left its request id unused. */
    public boolean hasLeftRequestId(long seqno) {
        return wasReplayed(seqno) && hasReplayLeftRequestId;
    }

    /** Returns whether the session holds an advisory lock of either scope. */
    public boolean holdsLocks() {
        return locks != null && locks.holdsAnyLock();
    }

    /** Returns the number of transaction-level advisory locks that the session holds. */
    public int getTransactionLockCount() {
        return locks == null ? 0 : locks.getTransactionLockCount();
    }

    /** Releases all but the first keptCount of them. Call it after a transaction's outcome, and at a savepoint's rollback. */
    public void releaseTransactionLocks(int keptCount) {
        if (locks != null) {
            locks.releaseTransactionLocks(keptCount);
        }
    }

    /** Returns a future that completes when other sessions can take the released locks. It never fails. */
    public CompletableFuture<?> awaitLockRelease() {
        return locks == null ? Futures.DONE : locks.getLastRelease();
    }

    /** Submits skips once isAborted yields true. */
    void skipSequenceValues(List<Message.SkipSequenceValues> skips, CompletableFuture<Boolean> isAborted) {
        if (!skips.isEmpty()) {
            RequestResolver resolver = new RequestResolver(this);
            lastSequenceSkip = isAborted
                    .thenCompose(isNeeded -> isNeeded
                            ? CompletableFuture.allOf(skips.stream()
                                    .map(site.sequences::submitSkip)
                                    .toArray(CompletableFuture[]::new))
                            : Futures.DONE)
                    .thenCompose(_ -> resolver.confirmCommit());
        }
    }

    /** Returns a future that completes when no site of the client can repeat the values of a transaction that was rolled back. */
    public CompletableFuture<?> awaitSequenceSkips() {
        return lastSequenceSkip;
    }

    /** Throws if the session is known to have lost a lock. */
    CommitGuards createGuards(@Nullable String requestId) {
        byte[] roleRequestKey = requestId == null || client.getRoleName().equals(client.getUserName())
                ? null
                : RequestTable.createRequestKey(client.getRoleName(), requestId);
        CommitGuards guards = locks == null
                ? new CommitGuards(roleRequestKey, List.of(), List.of())
                : locks.createGuards(roleRequestKey);
        return site.stateMachine.getClusterVersion() >= CommitGuards.MIN_CLUSTER_VERSION ? guards : CommitGuards.NONE;
    }

    public AdvisoryLocks getLocks() {
        if (locks == null) {
            locks = new AdvisoryLocks(site, client);
        }
        return locks;
    }
}
