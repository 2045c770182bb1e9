package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.cluster.AttachmentTable;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a client's own commits visible at every site where it reads.
 *
 * <p>A client reads at a site only after its attach message is applied there, which covers all earlier commits. A later
 * commit is acknowledged only when each other site of the client has reported that it applied it, or when every lease
 * that the site got before the commit has expired. A replica counts as a site here.
 * Methods run on the scheduler unless they say otherwise.
 */
public final class Attachments {
    /** Every site keeps a record of each client of each site. */
    private static final long MAX_LOCAL_CLIENT_COUNT = Runtime.getRuntime().maxMemory() / (32 << 10);

    /** A client is detached after one to two such periods without a transaction at this site. */
    private static final long IDLE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A client identity at this site. Thread-safe. */
    public static final class LocalClient {
        private final String identity;
        private volatile boolean isAttached;
        private volatile boolean isUsed = true;

        /** Set before the detach message is sent. The client then needs a new instance, and a new attach. */
        private volatile boolean isRetired;

        private @Nullable CompletableFuture<Void> pendingAttach;

        private LocalClient(String identity) {
            this.identity = identity;
        }

        public String getIdentity() {
            return identity;
        }

        public boolean isRetired() {
            return isRetired;
        }

        /** Returns whether the client may read here, and postpones its detach. */
        public boolean touchIfAttached() {
            if (!isUsed) {
                isUsed = true;
            }
            return isAttached && !isRetired;
        }
    }

    /** A commit that waits for one site. */
    private record Waiter(long seqno, long deadlineNanos, Runnable release) {}

    /** A commit that waits for all other sites of its client. */
    private final class VisibilityWait {
        final long startNanos = scheduler.getNanoTime();
        final Consumer<Boolean> listener;
        int remainingSiteCount;
        boolean isFinished;

        VisibilityWait(int siteCount, Consumer<Boolean> listener) {
            this.remainingSiteCount = siteCount;
            this.listener = listener;
        }

        void releaseSite() {
            if (--remainingSiteCount == 0) {
                finish(true);
            }
        }

        void finish(boolean isVisible) {
            if (!isFinished) {
                isFinished = true;
                counters.attachmentWaits.increment();
                counters.attachmentWaitNanos.add(scheduler.getNanoTime() - startNanos);
                listener.accept(isVisible);
            }
        }
    }

    private final int siteId;
    private final ClientSites clientSites;
    private final PeerProgress progress;
    private final Scheduler scheduler;
    private final Submitter submitter;
    private final Counters counters;
    private final ConcurrentHashMap<String, LocalClient> localClients = new ConcurrentHashMap<>();

    private final List<PeerLease> leasesBySite = new ArrayList<>();

    /** By site, in seqno order. */
    private final List<ArrayDeque<Waiter>> waitersBySite = new ArrayList<>();

    private long nextIdleCheckNanos;

    public Attachments(
            ClientSites clientSites,
            Store store,
            PeerProgress progress,
            Scheduler scheduler,
            Submitter submitter,
            Counters counters) {
        this.siteId = clientSites.getLocalSiteId();
        this.clientSites = clientSites;
        this.progress = progress;
        this.scheduler = scheduler;
        this.submitter = submitter;
        this.counters = counters;
        long nowNanos = scheduler.getNanoTime();
        nextIdleCheckNanos = nowNanos + IDLE_PERIOD_NANOS;
        for (int id = 0; id <= ReplicaTable.MAX_REPLICA_ID; id++) {
            waitersBySite.add(new ArrayDeque<>());
            leasesBySite.add(new PeerLease(nowNanos));
        }
        try (Snapshot snapshot = store.acquireSnapshot()) {
            for (AttachmentTable.Attachment row : AttachmentTable.readAll(snapshot)) {
                handleAttach(row.clientIdentity(), row.siteId(), row.attachSeqno());
            }
        }
    }

    /** Thread-safe. */
    public LocalClient getLocalClient(String identity) {
        if (localClients.size() >= MAX_LOCAL_CLIENT_COUNT && !localClients.containsKey(identity)) {
            throw new SqlException(
                            SqlState.TOO_MANY_CONNECTIONS,
                            "this site serves maxClientCount=%d distinct clients".formatted(MAX_LOCAL_CLIENT_COUNT))
                    .withHint(
                            "Use fewer values of application_name or ordo.client_id. An unused one expires within a minute.");
        }
        return localClients.compute(
                identity, (_, client) -> client == null || client.isRetired ? new LocalClient(identity) : client);
    }

    /**
     * Attaches client unless it is attached. The future completes when that has succeeded or failed. The site must have held
     * a lease, so that the message follows all lease messages that remove its attachments. Thread-safe.
     */
    public CompletableFuture<Void> attach(LocalClient client) {
        synchronized (client) {
            if (client.isAttached) {
                return Futures.DONE;
            }
            if (client.pendingAttach == null || client.pendingAttach.isDone()) {
                client.pendingAttach = submitter
                        .submit(new Message.Attach(client.identity))
                        .thenAccept(delivery -> client.isAttached = delivery instanceof Submitter.Applied);
            }
            return client.pendingAttach;
        }
    }

    public void handleAttach(String identity, int originSiteId, long seqno) {
        clientSites.addAttachment(identity, originSiteId, seqno);
    }

    public void handleDetach(String identity, int originSiteId) {
        clientSites.removeAttachment(identity, originSiteId);
    }

    /** Notes that a replica's run ended at seqno. It reads again only on a later lease, and after new attaches. */
    public void handleRunEnd(int replicaId, long seqno) {
        detachAllAt(replicaId);
        progress.resetAppliedSeqno(replicaId, seqno);
        leasesBySite.get(replicaId).forgetRenewals();
        if (replicaId == siteId) {
            for (LocalClient client : localClients.values()) {
                client.isRetired = true;
                localClients.remove(client.identity, client);
            }
        }
    }

    private void detachAllAt(int originSiteId) {
        clientSites.listAttachments(originSiteId).keySet().forEach(identity -> handleDetach(identity, originSiteId));
    }

    /** Returns a time after which none of the peer's leases that were applied so far is valid. */
    long getLeaseEndNanos(int peerSiteId) {
        return leasesBySite.get(peerSiteId).getEndNanos();
    }

    /** Notes a lease message. It also shows its origin's progress, for the case that no direct link carries reports. */
    public void handleLease(int originSiteId, Message.Lease lease, long nowNanos) {
        if (lease.isStarting()) {
            releaseWaiters(originSiteId, nowNanos);
            progress.resetAppliedSeqno(originSiteId, 0);
            detachAllAt(originSiteId);
        }
        leasesBySite.get(originSiteId).handleRenewal(lease, nowNanos);
        progress.recordAppliedSeqno(originSiteId, lease.digestSeqno());
        releaseWaiters(originSiteId, nowNanos);
    }

    /**
     * Calls listener once: with true when the client's commit at seqno is visible at every site that may answer the
     * client, or with false if that is still uncertain at deadlineNanos. Thread-safe, since a callback that is registered after its
     * delivery runs on the submitting thread.
     */
    public void awaitVisibility(LocalClient client, long seqno, long deadlineNanos, Consumer<Boolean> listener) {
        Set<Integer> otherSites = clientSites.getOtherSites(client.identity);
        if (otherSites.isEmpty()) {
            listener.accept(true);
            return;
        }
        long startNanos = scheduler.getNanoTime();
        awaitVisibilityAt(otherSites, seqno, deadlineNanos, isVisible -> {
            clientSites.recordWait(client.identity, scheduler.getNanoTime() - startNanos);
            listener.accept(isVisible);
        });
    }

    /** As {@link #awaitVisibility}, at the given sites and replicas. */
    void awaitVisibilityAt(Set<Integer> otherSites, long seqno, long deadlineNanos, Consumer<Boolean> listener) {
        if (otherSites.isEmpty()) {
            listener.accept(true);
            return;
        }
        if (!scheduler.isInTask()) {
            scheduler.schedule(() -> awaitVisibilityAt(otherSites, seqno, deadlineNanos, listener), 0);
            return;
        }
        VisibilityWait wait = new VisibilityWait(otherSites.size(), listener);
        boolean mayPassDeadline = false;
        for (int peerSiteId : otherSites) {
            long leaseEndNanos = leasesBySite.get(peerSiteId).getEndNanos();
            mayPassDeadline |= leaseEndNanos - deadlineNanos > 0;
            waitersBySite.get(peerSiteId).add(new Waiter(seqno, leaseEndNanos, wait::releaseSite));
            releaseWaiters(peerSiteId, wait.startNanos);
        }
        if (mayPassDeadline) {
            scheduler.schedule(() -> wait.finish(false), Math.max(0, deadlineNanos - wait.startNanos));
        }
    }

    /** Returns whether the client's commits wait for another site. Thread-safe. */
    public boolean isAttachedElsewhere(LocalClient client) {
        return !clientSites.getOtherSites(client.identity).isEmpty();
    }

    /** Reports this site's progress at once to those of originSites whose commits may wait for this site. */
    public void reportProgress(BitSet originSites) {
        for (int peerSiteId = originSites.nextSetBit(0);
                peerSiteId >= 0;
                peerSiteId = originSites.nextSetBit(peerSiteId + 1)) {
            if (clientSites.sharesClientWith(peerSiteId)) {
                progress.sendReport(peerSiteId);
            }
        }
    }

    public void tick(long nowNanos) {
        for (int peerSiteId = 1; peerSiteId <= ReplicaTable.MAX_REPLICA_ID; peerSiteId++) {
            releaseWaiters(peerSiteId, nowNanos);
        }
        if (nowNanos - nextIdleCheckNanos >= 0) {
            nextIdleCheckNanos = nowNanos + IDLE_PERIOD_NANOS;
            detachIdleClients();
        }
    }

    /** Detaches every client, so that its commits at other sites do not wait for the end of this site's lease. */
    public void detachAllClients() {
        localClients.values().forEach(client -> client.isUsed = false);
        detachIdleClients();
    }

    private void detachIdleClients() {
        for (LocalClient client : localClients.values()) {
            if (client.isUsed) {
                client.isUsed = false;
            } else {
                client.isRetired = true;
                localClients.remove(client.identity, client);
            }
        }
        // This also covers detach messages that were lost. If the client attaches
        // again meanwhile, its row gets a new seqno and the detach has no effect.
        clientSites.listAttachments(siteId).forEach((identity, attachSeqno) -> {
            if (!localClients.containsKey(identity)) {
                submitter.send(new Message.Detach(identity, attachSeqno));
            }
        });
    }

    /** Releases the commits that the site has applied, or for which its lease has expired. */
    public void releaseWaiters(int peerSiteId, long nowNanos) {
        ArrayDeque<Waiter> waiters = waitersBySite.get(peerSiteId);
        for (Waiter waiter = waiters.peek(); waiter != null; waiter = waiters.peek()) {
            if (progress.getAppliedSeqno(peerSiteId) < waiter.seqno() && nowNanos - waiter.deadlineNanos() < 0) {
                return;
            }
            waiters.remove().release().run();
        }
    }
}
