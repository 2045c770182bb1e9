package dev.ordo.replica;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.engine.Engine;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.ReplicaHeader;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.transport.BulkChannel;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the replicas that follow this site or replica. Each has its own threads and its own position in the
 * {@link AppliedLog}, so a slow one delays nothing and retains nothing.
 */
public final class Feed implements BulkTransport.Handler, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Feed.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Polling spares the apply thread a wake-up for each replica, and puts several entries in each packet. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MEMBERSHIP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int HEARTBEATS_PER_FAILURE_TIMEOUT = 8;

    private final Engine engine;
    private final Store store;
    private final Cluster cluster;
    private final AppliedLog log;
    private final ReportRouter router;
    private final BulkTransport.Handler donor;
    private final FanOut fanOut;
    private final long heartbeatIntervalNanos;
    private final Duration readIdleTimeout;
    private boolean isClosed;

    public Feed(
            Engine engine,
            Store store,
            Cluster cluster,
            AppliedLog log,
            ReportRouter router,
            BulkTransport.Handler donor,
            Duration failureTimeout) {
        this.engine = engine;
        this.store = store;
        this.cluster = cluster;
        this.log = log;
        this.router = router;
        this.donor = donor;
        this.fanOut = new FanOut(engine.getSiteId());
        this.heartbeatIntervalNanos = failureTimeout.toNanos() / HEARTBEATS_PER_FAILURE_TIMEOUT;
        this.readIdleTimeout = failureTimeout.multipliedBy(2).plusNanos(Timeouts.LEASE_RENEWAL_NANOS);
    }

    @Override
    public void serveChannel(BulkChannel bulkChannel) throws IOException {
        FeedChannel channel = new FeedChannel(bulkChannel);
        FeedMessage request = channel.receive(TIMEOUT);
        if (!isCurrent()) {
            throw sendRefusal(channel, false, "it is not in contact with a majority, or is catching up");
        }
        if (request instanceof FeedMessage.Subscribe subscribe) {
            readEntries(channel, subscribe.firstSeqno());
            confirmMembership(channel);
            Thread.ofPlatform().daemon().name("ordo-feed").start(() -> sendEntries(channel, subscribe));
            receiveMessages(channel);
        } else if (request instanceof FeedMessage.StartTransfer) {
            confirmMembership(channel);
            serveTransfer(bulkChannel);
        }
    }

    void serveTransfer(BulkChannel channel) throws IOException {
        donor.serveChannel(new MemberChannel(channel, this::isMember));
    }

    private boolean isCurrent() {
        return engine.isCurrent() && cluster.hasMajority();
    }

    /** A certificate stays valid after its replica's removal, so the replicated table decides. */
    private void confirmMembership(FeedChannel channel) throws IOException {
        if (!isMember(channel.getPeerId())) {
            throw sendRefusal(
                    channel, false, "replica %d is not a member of the cluster".formatted(channel.getPeerId()));
        }
        channel.send(new FeedMessage.Sites(cluster.getSites(), cluster.findMajorityDiskShortage()), TIMEOUT);
    }

    private synchronized boolean isMember(int replicaId) throws IOException {
        if (isClosed) {
            throw new IOException("the feed is closed");
        }
        try (Snapshot snapshot = store.acquireSnapshot()) {
            return ReplicaTable.readRow(snapshot, replicaId).isMember();
        }
    }

    private List<Entry> readEntries(FeedChannel channel, long firstSeqno) throws IOException {
        List<Entry> entries = log.readEntries(firstSeqno);
        if (entries == null) {
            throw sendRefusal(channel, true, "it does not retain seqno=" + firstSeqno);
        }
        return entries;
    }

    void sendEntries(FeedChannel channel, FeedMessage.Subscribe request) {
        Optional<SiteAddress> address = Optional.ofNullable(request.address());
        address.ifPresent(fanOut::addFollower);
        // A replica that is ahead gets entries that it has, and recognizes a forked order by their views.
        long nextSeqno = Math.min(request.firstSeqno(), log.getLastSeqno() + 1);
        long lastSendNanos = System.nanoTime();
        long lastConfirmationNanos = lastSendNanos;
        try (channel) {
            while (true) {
                long nowNanos = System.nanoTime();
                // A replica cannot detect a one-way failure while entries arrive. The end of the feed makes it dial all
                // sites.
                if (channel.channel().getReadIdleTime().compareTo(readIdleTimeout) > 0) {
                    throw sendRefusal(
                            channel, false, "it has received nothing from this replica in " + readIdleTimeout);
                }
                if (nowNanos - lastConfirmationNanos >= MEMBERSHIP_INTERVAL_NANOS) {
                    confirmMembership(channel);
                    lastConfirmationNanos = nowNanos;
                    SiteAddress redirect = address.isEmpty() ? null : fanOut.findRedirect(channel.getPeerId());
                    if (redirect != null) {
                        channel.send(new FeedMessage.Redirect(redirect), TIMEOUT);
                    }
                }
                List<Entry> entries = readEntries(channel, nextSeqno);
                if (!entries.isEmpty() || nowNanos - lastSendNanos >= heartbeatIntervalNanos) {
                    channel.send(new FeedMessage.Entries(isCurrent(), entries), TIMEOUT);
                    nextSeqno += entries.size();
                    lastSendNanos = nowNanos;
                }
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        } catch (IOException exception) {
            LOGGER.debug("The feed of replica {} ended: {}", channel.getPeerId(), exception.getMessage());
        } finally {
            address.ifPresent(fanOut::removeFollower);
        }
    }

    void receiveMessages(FeedChannel channel) throws IOException {
        long lastConfirmationNanos = System.nanoTime();
        while (true) {
            FeedMessage message = channel.receive(TIMEOUT);
            // The sending thread checks too, but a replica that does not read can block it.
            if (System.nanoTime() - lastConfirmationNanos >= MEMBERSHIP_INTERVAL_NANOS) {
                if (!isMember(channel.getPeerId())) {
                    throw new IOException("replica %d has been removed".formatted(channel.getPeerId()));
                }
                lastConfirmationNanos = System.nanoTime();
            }
            if (message instanceof FeedMessage.Report report) {
                router.routeReport(report, true);
            } else if (message instanceof FeedMessage.Submit submit) {
                ReplicaHeader header = ReplicaHeader.findIn(submit.payload());
                if (header == null) {
                    throw new IOException("a payload has no replica header");
                }
                if (submit.payload().length > Payload.MAX_DATA_BYTES) {
                    throw new IOException("a payload is too large: length=" + submit.payload().length);
                }
                router.refreshRoute(header.replicaId(), channel);
                cluster.submit(submit.payload());
            } else {
                throw new IOException("unexpected " + message.getClass().getSimpleName());
            }
        }
    }

    /** Returns the exception that ends the channel. */
    private static IOException sendRefusal(FeedChannel channel, boolean lacksEntries, String reason)
            throws IOException {
        channel.send(new FeedMessage.Refusal(lacksEntries, reason), TIMEOUT);
        return new IOException(reason);
    }

    /** Ends the use of the store. Closing the transport ends the threads. */
    @Override
    public synchronized void close() {
        isClosed = true;
    }
}
