package dev.ordo.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.ReplicaHeader;
import dev.ordo.storage.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the order for a replica. Each possible upstream has a thread, which connects whenever the replica needs that
 * upstream. After a failure all do so at once, so the nearest working site wins.
 */
public final class Follower implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int FAILURE_TIMEOUTS_PER_CONNECTION_TIMEOUT = 8;
    private static final long MAX_UNAPPLIED_BYTES = 2 << 20;

    /** A current upstream has applied all that was stable a lease ago, so it has what a replica received this long ago. */
    private static final long MAX_UPSTREAM_LAG_NANOS = 3 * Timeouts.LEASE_NANOS;

    /** Is told why the follower has stopped for good. */
    public interface Listener {
        /** No reachable site retains the next entry. */
        void handleMissingEntries(String reason);

        /** The replica has applied entries that the sites' order does not hold. */
        void handleForkedOrder(String reason);
    }

    private final int replicaId;
    private final Upstreams upstreams;
    private final UpstreamLink link;
    private final ReportRouter router;
    private final Store store;
    private final Consumer<List<Entry>> pipeline;
    private final Listener listener;
    private final Duration connectionTimeout;
    private final ThreadFactory threadFactory;

    // Guarded by this object.
    private final Map<Integer, Thread> threadsByCandidate = new HashMap<>();
    private final Deque<Entry> unappliedEntries = new ArrayDeque<>();
    private long unappliedBytes;
    private final OrderState lastState;

    /** When a site first lacked the next entry; null if an upstream has accepted the replica since. */
    private @Nullable Long missingSinceNanos;

    private volatile long lastSeqno;

    /** When {@link #lastSeqno} was received, or later. It is written before that, and read after it. */
    private volatile long lastEntryNanos = System.nanoTime();

    private volatile boolean isClosed;

    /**
     * Creates a follower that continues after state.
     *
     * @param pipeline gets the next entries, from one thread at a time. It is polled with none while it is behind
     */
    public Follower(
            int replicaId,
            OrderState state,
            Upstreams upstreams,
            UpstreamLink link,
            ReportRouter router,
            Store store,
            Consumer<List<Entry>> pipeline,
            Listener listener,
            Duration failureTimeout,
            ThreadFactory threadFactory) {
        this.replicaId = replicaId;
        this.lastSeqno = state.getSeqno();
        this.lastState = state.copy();
        this.upstreams = upstreams;
        this.link = link;
        this.router = router;
        this.store = store;
        this.pipeline = pipeline;
        this.listener = listener;
        this.connectionTimeout = failureTimeout.multipliedBy(FAILURE_TIMEOUTS_PER_CONNECTION_TIMEOUT);
        this.threadFactory = threadFactory;
    }

    /** Starts the thread of each candidate that has none. */
    public synchronized void startThreads() {
        upstreams.getCandidateIds().forEach(this::startThread);
    }

    private synchronized void startThread(int candidateId) {
        if (!threadsByCandidate.containsKey(candidateId)) {
            Thread thread = threadFactory.newThread(() -> runCandidate(candidateId));
            threadsByCandidate.put(candidateId, thread);
            thread.start();
        }
    }

    private void runCandidate(int candidateId) {
        String lastFailure = "";
        while (!isClosed) {
            if (link.needsCandidate(candidateId)) {
                long firstSeqno = lastSeqno + 1;
                boolean mustHaveEarlierEntries = isLastEntryOld();
                try (FeedChannel channel = upstreams.subscribe(candidateId, firstSeqno, connectionTimeout)) {
                    lastFailure = "";
                    followUpstream(channel, firstSeqno, mustHaveEarlierEntries);
                } catch (IOException exception) {
                    if (!isClosed
                            && link.needsCandidate(candidateId)
                            && !exception.toString().equals(lastFailure)) {
                        lastFailure = exception.toString();
                        LOGGER.warn("Cannot follow upstream {}: {}", candidateId, exception.getMessage());
                    }
                    if (exception instanceof Upstreams.RefusedException refusal
                            && refusal.lacksEntries
                            && !ReplicaTable.isReplicaId(candidateId)) {
                        handleMissingEntry();
                    }
                    Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
                } catch (RejectedExecutionException exception) {
                    if (!isClosed) { // Otherwise the transport has stopped during the attempt.
                        throw exception;
                    }
                }
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private boolean isLastEntryOld() {
        return System.nanoTime() - lastEntryNanos > MAX_UPSTREAM_LAG_NANOS;
    }

    /** An upstream is current when it accepts a subscription, and sends entries before firstSeqno only if it lacked them then. */
    private void followUpstream(FeedChannel channel, long firstSeqno, boolean mustHaveEarlierEntries)
            throws IOException {
        if (!link.offerChannel(channel)) {
            return;
        }
        LOGGER.info("Following upstream {} from seqno={}", channel.getPeerId(), lastSeqno + 1);
        synchronized (this) {
            missingSinceNanos = null;
        }
        try {
            while (!isClosed && link.isUpstream(channel)) {
                switch (channel.receive(connectionTimeout)) {
                    case FeedMessage.Entries entries -> {
                        receiveEntries(channel, entries);
                        if (!entries.entries().isEmpty()
                                && entries.entries().getFirst().seqno() < firstSeqno) {
                            handleLaggingUpstream(channel.getPeerId(), firstSeqno, mustHaveEarlierEntries);
                        }
                    }
                    case FeedMessage.Report report -> router.routeReport(report, false);
                    case FeedMessage.Redirect redirect -> {
                        upstreams.handleControlMessage(redirect);
                        startThread(redirect.address().id());
                    }
                    case FeedMessage other -> upstreams.handleControlMessage(other);
                }
            }
        } finally {
            link.removeChannel(channel);
        }
    }

    /** Two histories can have the same views, so the entries that the replica skips do not show a fork. A new subscription does. */
    private synchronized void handleLaggingUpstream(int upstreamId, long firstSeqno, boolean mustHaveEarlierEntries)
            throws IOException {
        if (isClosed) {
            return;
        }
        String reason = "upstream %d is current, but lacks this replica's entry with seqno=%d"
                .formatted(upstreamId, firstSeqno - 1);
        if (mustHaveEarlierEntries) {
            isClosed = true;
            listener.handleForkedOrder(reason);
        } else if (isLastEntryOld()) {
            throw new IOException(reason);
        }
    }

    /** Waits while the pipeline is full. That time does not count as the upstream's silence. */
    private void receiveEntries(FeedChannel channel, FeedMessage.Entries message) {
        for (List<Entry> entries = message.entries(); !isClosed; entries = List.of()) {
            link.sendUnsentPayloads();
            link.recordUpstreamState(message.isCurrent());
            if (deliverEntries(channel, entries) < MAX_UNAPPLIED_BYTES) {
                return;
            }
            link.recordFullPipeline();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
    }

    /** Delivers those of entries that no earlier upstream has sent, and returns the size of the unapplied entries. */
    private synchronized long deliverEntries(FeedChannel channel, List<Entry> entries) {
        if (isClosed) {
            return 0;
        }
        List<Entry> newEntries = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.seqno() <= lastSeqno && entry.view() <= lastState.getView()) {
                continue;
            }
            if (!lastState.isContinuedBy(entry)) {
                isClosed = true;
                listener.handleForkedOrder(
                        "the sites' entry with seqno=%d, view=%d and previousView=%d does not continue this replica's %s"
                                .formatted(entry.seqno(), entry.view(), entry.getPreviousView(), lastState));
                return 0;
            }
            recordEntry(entry);
            newEntries.add(entry);
        }
        if (!newEntries.isEmpty()) {
            link.recordDelivery(channel);
        }
        pipeline.accept(newEntries);
        long publishedSeqno = store.getPublishedSeqno();
        while (!unappliedEntries.isEmpty() && unappliedEntries.element().seqno() <= publishedSeqno) {
            unappliedBytes -= unappliedEntries.remove().estimateBytes();
        }
        return unappliedBytes;
    }

    private void recordEntry(Entry entry) {
        lastEntryNanos = System.nanoTime();
        lastSeqno = entry.seqno();
        lastState.apply(entry);
        unappliedEntries.add(entry);
        unappliedBytes += entry.estimateBytes();
        if (entry.body() instanceof Configuration members) {
            upstreams.updateMembers(members);
            startThreads();
        } else if (entry.body() instanceof Payload payload) {
            ReplicaHeader header = ReplicaHeader.findIn(payload.data());
            if (header != null && header.replicaId() == replicaId) {
                link.confirmPayload(payload.data());
            } else if (header != null) {
                link.confirmForwardedPayload(payload.data());
            }
        }
    }

    /** Gives up once every other site has had the time to answer. */
    private synchronized void handleMissingEntry() {
        if (isClosed || link.getUpstreamId() != 0) {
            return;
        }
        if (missingSinceNanos == null) {
            missingSinceNanos = System.nanoTime();
        } else if (System.nanoTime() - missingSinceNanos > connectionTimeout.toNanos()) {
            isClosed = true;
            listener.handleMissingEntries("no reachable site retains seqno=" + (lastSeqno + 1));
        }
    }

    /** Returns once nothing more is delivered. The threads end after their current attempt. */
    @Override
    public synchronized void close() {
        isClosed = true;
    }
}
