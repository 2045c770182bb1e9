package dev.ordo.coordinator.consistency;

import com.google.common.hash.Hashing;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.cluster.AttachmentTable;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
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
 * commit is acknowledged only when each other site of the client has reported that it applied it, has confirmed that it holds the
 * client's reads until then, or has lost every lease that it got before the commit. A site that knows of the client's other attachments
 * serves it under a short lease. A replica counts as a site here.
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
        /** The identity without an address, and its hash. */
        private final String name;

        private final long key;

        /** The last batch for which holds were requested in advance. */
        private volatile long lastAnnouncedBatchId;

        private volatile boolean isAttached;
        private volatile boolean isUsed = true;

        /** Set before the detach message is sent. The client then needs a new instance, and a new attach. */
        private volatile boolean isRetired;

        private @Nullable CompletableFuture<Void> pendingAttach;

        private LocalClient(String identity) {
            this.identity = identity;
            this.name = ClientIdentities.removeAddress(identity);
            this.key = Hashing.murmur3_128().hashUnencodedChars(name).asLong();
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
    private final Cluster cluster;
    private final Scheduler scheduler;
    private final Submitter submitter;
    private final Counters counters;
    private final ConcurrentHashMap<String, LocalClient> localClients = new ConcurrentHashMap<>();

    private final List<PeerWaiters> waitersBySite = new ArrayList<>();
    private final ReadHolds holds = new ReadHolds();

    private volatile boolean hasLatePeer;

    private long nextIdleCheckNanos;

    public Attachments(
            ClientSites clientSites,
            Store store,
            PeerProgress progress,
            Cluster cluster,
            Scheduler scheduler,
            Submitter submitter,
            Counters counters,
            long holdDelayNanos) {
        this.cluster = cluster;
        this.siteId = clientSites.getLocalSiteId();
        this.clientSites = clientSites;
        this.progress = progress;
        this.scheduler = scheduler;
        this.submitter = submitter;
        this.counters = counters;
        long nowNanos = scheduler.getNanoTime();
        nextIdleCheckNanos = nowNanos + IDLE_PERIOD_NANOS;
        for (int id = 0; id <= ReplicaTable.MAX_REPLICA_ID; id++) {
            waitersBySite.add(new PeerWaiters(id, progress, cluster, scheduler, holdDelayNanos));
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
        waitersBySite.get(replicaId).lease.forgetRenewals();
        waitersBySite.get(replicaId).handlePeerStart(scheduler.getNanoTime());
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
        return waitersBySite.get(peerSiteId).lease.getEndNanos();
    }

    /** Notes a lease message. It also shows its origin's progress, for the case that no direct link carries reports. */
    public void handleLease(int originSiteId, Message.Lease lease, long nowNanos) {
        if (lease.isStarting()) {
            releaseWaiters(originSiteId, nowNanos);
            progress.resetAppliedSeqno(originSiteId, 0);
            waitersBySite.get(originSiteId).handlePeerStart(nowNanos);
            detachAllAt(originSiteId);
        }
        waitersBySite.get(originSiteId).lease.handleRenewal(lease, nowNanos);
        progress.recordAppliedSeqno(originSiteId, lease.digestSeqno());
        releaseWaiters(originSiteId, nowNanos);
    }

    /**
     * Calls listener once: with true when the client's commit at seqno is visible at every site that may answer the
     * client, or with false if that is still uncertain at deadlineNanos. Thread-safe, since a callback that is registered after its
     * delivery runs on the submitting thread.
     */
    public void awaitVisibility(LocalClient client, long seqno, long deadlineNanos, Consumer<Boolean> listener) {
        awaitClientSites(client, seqno, null, deadlineNanos, listener);
    }

    /**
     * As {@link #awaitVisibility}, but the commit need only be visible to the transactions that begin afterwards. So the short lease
     * and holds apply. It needs {@link ClusterVersion#SHORT_LEASES}.
     */
    public void awaitCommitVisibility(
            LocalClient client,
            Submitter.Applied applied,
            long submitNanos,
            long deadlineNanos,
            Consumer<Boolean> listener) {
        PeerWaiters.Commit commit = isAttachedElsewhere(client)
                ? new PeerWaiters.Commit(
                        client.key,
                        applied.batchId(),
                        submitNanos,
                        scheduler.getNanoTime(),
                        scheduler.getWallClockMicros())
                : null;
        awaitClientSites(client, applied.seqno(), commit, deadlineNanos, listener);
    }

    /** As {@link #awaitVisibility}, at the given sites and replicas. */
    void awaitVisibilityAt(Set<Integer> otherSites, long seqno, long deadlineNanos, Consumer<Boolean> listener) {
        awaitSites(otherSites, seqno, "", null, deadlineNanos, listener);
    }

    private void awaitClientSites(
            LocalClient client,
            long seqno,
            PeerWaiters.@Nullable Commit commit,
            long deadlineNanos,
            Consumer<Boolean> listener) {
        Set<Integer> otherSites = clientSites.getOtherSites(client.identity);
        if (otherSites.isEmpty()) {
            listener.accept(true);
            return;
        }
        long startNanos = scheduler.getNanoTime();
        awaitSites(otherSites, seqno, client.identity, commit, deadlineNanos, isVisible -> {
            clientSites.recordWait(client.identity, scheduler.getNanoTime() - startNanos);
            listener.accept(isVisible);
        });
    }

    private void awaitSites(
            Set<Integer> otherSites,
            long seqno,
            String identity,
            PeerWaiters.@Nullable Commit commit,
            long deadlineNanos,
            Consumer<Boolean> listener) {
        if (otherSites.isEmpty()) {
            listener.accept(true);
            return;
        }
        if (!scheduler.isInTask()) {
            scheduler.schedule(() -> awaitSites(otherSites, seqno, identity, commit, deadlineNanos, listener), 0);
            return;
        }
        VisibilityWait wait = new VisibilityWait(otherSites.size(), listener);
        long attachSeqno = clientSites.getLocalAttachSeqno(identity);
        boolean mayPassDeadline = false;
        for (int peerSiteId : otherSites) {
            PeerWaiters peer = waitersBySite.get(peerSiteId);
            // A peer that has not applied the attachment here still serves the client under its full lease.
            long leaseEndNanos =
                    commit != null && peer.lease.hasShortLease() && progress.getAppliedSeqno(peerSiteId) >= attachSeqno
                            ? peer.lease.getShortEndNanos()
                            : peer.lease.getEndNanos();
            mayPassDeadline |= leaseEndNanos - deadlineNanos > 0;
            peer.addWaiter(seqno, leaseEndNanos, commit, wait::releaseSite);
        }
        if (mayPassDeadline) {
            scheduler.schedule(() -> wait.finish(false), Math.max(0, deadlineNanos - wait.startNanos));
        }
    }

    /** Notes that a commit of client has left in the batch with batchId, and asks the sites that have been late for holds. Thread-safe. */
    public void handleCommitSent(LocalClient client, long batchId) {
        if (hasLatePeer && client.lastAnnouncedBatchId != batchId) {
            client.lastAnnouncedBatchId = batchId;
            scheduler.schedule(() -> scheduleHoldRequests(client, batchId), 0);
        }
    }

    private void scheduleHoldRequests(LocalClient client, long batchId) {
        for (int peerSiteId : clientSites.getOtherSites(client.identity)) {
            if (waitersBySite.get(peerSiteId).isLate(scheduler.getNanoTime())) {
                waitersBySite.get(peerSiteId).scheduleRequest(client.key, batchId);
            }
        }
    }

    /** Ignores a message of another type. mayConfirm tells whether no other process can serve under this one's id. */
    public void handleHoldMessage(int sourceId, byte[] message, boolean mayConfirm, long nowNanos) {
        HoldMessage hold = HoldMessage.decode(message);
        if (hold != null && hold.isConfirmation()) {
            waitersBySite.get(sourceId).handleConfirmation(hold, nowNanos);
        } else if (hold != null && mayConfirm && holds.addHold(sourceId, hold, nowNanos)) {
            cluster.sendToPeer(sourceId, hold.createConfirmation().encode());
        }
    }

    /** Notes a published batch of another site or replica. */
    public void handleBatch(int originId, long batchId) {
        holds.handlePublished(originId, batchId);
    }

    /** Returns what a transaction of client that begins now must wait for, or null if the lease and the attachment suffice. Thread-safe. */
    public @Nullable ReadFence createFence(LocalClient client, LeaseKeeper lease) {
        CompletableFuture<Void> holdsEnd = holds.getEnd(client.key);
        return holdsEnd.isDone() && !clientSites.isShared(client.name)
                ? null
                : new ReadFence(lease, scheduler, holdsEnd);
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

    public void tick(LeaseKeeper lease, long nowNanos) {
        boolean isAnyLate = false;
        for (PeerWaiters peer : waitersBySite) {
            peer.tick(nowNanos);
            isAnyLate |= peer.isLate(nowNanos);
        }
        hasLatePeer = isAnyLate;
        holds.expireHolds(lease.getRenewalNanos());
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
        waitersBySite.get(peerSiteId).releaseFirstWaiters(nowNanos);
    }
}
