package dev.ordo.replica;

import dev.ordo.statemachine.cluster.ReplicaTable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The connection on which a replica currently submits, and its payloads that the order does not hold yet. Thread-safe. */
public final class UpstreamLink {
    /** For how many failure timeouts a forwarded payload is kept. Its origin has given it up by then. */
    private static final int FORWARDING_TIMEOUTS = 10;

    /** A raised {@link #messageTimeoutNanos} ends this many failure timeouts after the last slow message. */
    private static final int SLOW_MESSAGE_TIMEOUTS = 25;

    /** An upstream is slow once an own payload has not returned from it within this many failure timeouts, which is less than the lease. */
    private static final double SLOW_UPSTREAM_TIMEOUTS = 2.5;

    /** For this many failure timeouts, a slow upstream is chosen only if no other one works. */
    private static final int AVOIDANCE_TIMEOUTS = 150;

    private record PendingPayload(byte[] payload, long submitNanos) {}

    private record UnsentPayload(byte[] frame, long queuedNanos) {}

    private final int preferredId;
    private final LongSupplier nanoClock;
    private final long failureTimeoutNanos;

    /** A new upstream gets them again. The state machine ignores the duplicates. */
    private final Deque<PendingPayload> pendingPayloads = new ArrayDeque<>();

    /** The same for the replicas that follow this one, oldest first, each with the time of its arrival. */
    private final SequencedMap<ByteBuffer, Long> forwardedPayloads = new LinkedHashMap<>();

    /** The payloads of both kinds that wait for {@link #hasSameHistory} or for room in the buffer of {@link #channel}, in their order. */
    private final Deque<UnsentPayload> unsentPayloads = new ArrayDeque<>();

    private volatile @Nullable FeedChannel channel;
    private volatile long lastHealthyNanos;

    /** Whether {@link #channel} has delivered this replica's last entry, and so has every commit that a payload can have read. */
    private boolean hasSameHistory;

    /** What the upstream said in its last complete message. */
    private volatile boolean isUpstreamCurrent;

    /** How long a message may take while its bytes arrive. A new upstream sends it from its start, so each such change doubles this. */
    private volatile long messageTimeoutNanos;

    private long slowMessageNanos;

    /** Since when this replica has read from its upstream without a pause of its own. */
    private volatile long readingSinceNanos;

    /** By upstream id: when it was last found to be slow. */
    private final Map<Integer, Long> slowNanosByUpstream = new ConcurrentHashMap<>();

    /** The replica that an upstream has last sent this one to, or 0. */
    private volatile int redirectId;

    private volatile FeedMessage.Sites sites = new FeedMessage.Sites(List.of(), null);

    public UpstreamLink(int preferredId, Duration failureTimeout) {
        this(preferredId, failureTimeout, System::nanoTime);
    }

    UpstreamLink(int preferredId, Duration failureTimeout, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.messageTimeoutNanos = failureTimeout.toNanos();
        this.preferredId = preferredId;
        this.failureTimeoutNanos = failureTimeout.toNanos();
    }

    /** Returns the id of the upstream, or 0 if none has lately been heard to be current. */
    public int getUpstreamId() {
        FeedChannel current = channel;
        return current != null && isHealthy(current) ? current.getPeerId() : 0;
    }

    private boolean isHealthy(FeedChannel upstream) {
        long timeoutNanos = isReceiving(upstream, failureTimeoutNanos) ? messageTimeoutNanos : failureTimeoutNanos;
        return nanoClock.getAsLong() - lastHealthyNanos < timeoutNanos;
    }

    private boolean isReceiving(FeedChannel upstream, long maxIdleNanos) {
        return isUpstreamCurrent && upstream.channel().getReadIdleTime().toNanos() < maxIdleNanos;
    }

    /** Returns whether candidateId would be better than the present upstream. */
    boolean needsCandidate(int candidateId) {
        int upstreamId = getUpstreamId();
        boolean isNearer = (candidateId == redirectId && upstreamId != redirectId)
                || (candidateId == preferredId && !isNearby(upstreamId));
        return upstreamId == 0
                || ((isNearer || isSlow(upstreamId))
                        && !isSlow(candidateId)
                        && messageTimeoutNanos == failureTimeoutNanos);
    }

    private boolean isSlow(int upstreamId) {
        Long slowNanos = slowNanosByUpstream.get(upstreamId);
        return slowNanos != null && nanoClock.getAsLong() - slowNanos < AVOIDANCE_TIMEOUTS * failureTimeoutNanos;
    }

    /** Notes that the replica has stopped reading because it applies too slowly, which another upstream would not change. */
    void recordFullPipeline() {
        readingSinceNanos = nanoClock.getAsLong();
    }

    /** Returns whether candidateId is the configured upstream, or a replica below it. */
    boolean isNearby(int candidateId) {
        return candidateId == preferredId || ReplicaTable.isReplicaId(candidateId);
    }

    void setRedirectId(int redirectId) {
        this.redirectId = redirectId;
    }

    /** Makes candidate the upstream if it is still needed, and returns whether it was. */
    @SuppressWarnings("ByteBufferBackingArray")
    synchronized boolean offerChannel(FeedChannel candidate) {
        if (!needsCandidate(candidate.getPeerId())) {
            return false;
        }
        FeedChannel previous = channel;
        if (previous != null && !isHealthy(previous) && isReceiving(previous, failureTimeoutNanos / 2)) {
            messageTimeoutNanos *= 2;
        }
        readingSinceNanos = nanoClock.getAsLong();
        recordUpstreamState(true);
        channel = candidate;
        hasSameHistory = false;
        if (previous != null) {
            previous.close();
        }
        unsentPayloads.clear();
        pendingPayloads.forEach(pending -> sendPayload(pending.payload()));
        expireForwardedPayloads();
        forwardedPayloads.keySet().forEach(payload -> sendPayload(payload.array()));
        return true;
    }

    /** Notes that source has sent entries which continue this replica's order. Call it before they are applied. */
    synchronized void recordDelivery(FeedChannel source) {
        hasSameHistory = isUpstream(source);
        sendUnsentPayloads();
    }

    synchronized void removeChannel(FeedChannel failed) {
        if (isUpstream(failed)) {
            channel = null;
            unsentPayloads.clear();
        }
    }

    boolean isUpstream(FeedChannel candidate) {
        return candidate.equals(channel);
    }

    synchronized void recordUpstreamState(boolean isCurrent) {
        isUpstreamCurrent = isCurrent;
        if (!isCurrent) {
            return;
        }
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - lastHealthyNanos >= failureTimeoutNanos) {
            slowMessageNanos = nowNanos;
            readingSinceNanos = nowNanos;
        } else if (nowNanos - slowMessageNanos >= SLOW_MESSAGE_TIMEOUTS * failureTimeoutNanos) {
            messageTimeoutNanos = failureTimeoutNanos;
        }
        lastHealthyNanos = nowNanos;
        PendingPayload oldest = pendingPayloads.peek();
        FeedChannel current = channel;
        if (oldest != null
                && current != null
                && (double) Math.min(nowNanos - oldest.submitNanos(), nowNanos - readingSinceNanos)
                        > SLOW_UPSTREAM_TIMEOUTS * (double) failureTimeoutNanos) {
            slowNanosByUpstream.put(current.getPeerId(), nowNanos);
        }
    }

    FeedMessage.Sites getSites() {
        return sites;
    }

    void setSites(FeedMessage.Sites sites) {
        this.sites = sites;
    }

    synchronized void submitOwnPayload(byte[] payload) {
        pendingPayloads.add(new PendingPayload(payload, nanoClock.getAsLong()));
        sendPayload(payload);
    }

    synchronized void forwardPayload(byte[] payload) {
        expireForwardedPayloads();
        forwardedPayloads.putIfAbsent(ByteBuffer.wrap(payload), nanoClock.getAsLong());
        sendPayload(payload);
    }

    synchronized void confirmForwardedPayload(byte[] payload) {
        if (!forwardedPayloads.isEmpty()) {
            forwardedPayloads.remove(ByteBuffer.wrap(payload));
        }
    }

    private void expireForwardedPayloads() {
        while (!forwardedPayloads.isEmpty()
                && hasExpired(forwardedPayloads.firstEntry().getValue())) {
            forwardedPayloads.pollFirstEntry();
        }
    }

    private void sendPayload(byte[] payload) {
        if (channel != null) {
            unsentPayloads.add(
                    new UnsentPayload(FeedCodec.encodeMessage(new FeedMessage.Submit(payload)), nanoClock.getAsLong()));
            sendUnsentPayloads();
        }
    }

    /** Sends the waiting payloads as far as the connection's buffer has room, and drops those that are given up. */
    synchronized void sendUnsentPayloads() {
        FeedChannel current = channel;
        while (current != null && !unsentPayloads.isEmpty()) {
            UnsentPayload first = unsentPayloads.element();
            if (!hasExpired(first.queuedNanos()) && !(hasSameHistory && current.offerFrame(first.frame()))) {
                return;
            }
            unsentPayloads.remove();
        }
    }

    private boolean hasExpired(long arrivalNanos) {
        return nanoClock.getAsLong() - arrivalNanos > FORWARDING_TIMEOUTS * failureTimeoutNanos;
    }

    /** Sends an encoded message, or drops it if there is no upstream. */
    public void sendFrame(byte[] frame) {
        FeedChannel current = channel;
        if (current != null) {
            current.offerFrame(frame);
        }
    }

    /** Forgets an ordered payload, and the earlier ones, which can no longer take effect. */
    synchronized void confirmPayload(byte[] payload) {
        if (pendingPayloads.stream().anyMatch(pending -> Arrays.equals(pending.payload(), payload))) {
            while (!Arrays.equals(pendingPayloads.remove().payload(), payload)) {}
        }
    }

    synchronized void clearPendingPayloads() {
        pendingPayloads.clear();
    }
}
