package dev.ordo.coordinator;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.cluster.ReplicaTable;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Passes a client's cancel request to the site of its session. A proxy can send that new connection to any site. Thread-safe.
 *
 * <p>The client sends its next statement once its request has ended, so a delayed message must cancel nothing. The session's
 * site therefore answers with a deadline on its own clock, and cancels when that comes back in time. The forwarding site
 * ends an unconfirmed request only after that deadline.
 */
public final class CancelForwarder {
    // The other peer messages use lower values of the first byte. Earlier releases ignore these.
    private static final int REQUEST_TYPE = 32;
    private static final int CONFIRMATION_TYPE = 33;
    private static final int DEADLINE_TYPE = 34;
    private static final int EXECUTION_TYPE = 35;
    private static final int MESSAGE_BYTES = 1 + 2 * Integer.BYTES + 2 * Long.BYTES;

    private static final long EXECUTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RESPONSE_TIMEOUT_NANOS = 2 * EXECUTION_TIMEOUT_NANOS;

    /** A request needs no login, and shares the connection between the sites with their heartbeats. */
    private static final int MAX_PENDING_COUNT = 256;

    private record Request(int processId, int secretKey) {
        byte[] encode(int type, long requestId, long deadlineNanos) {
            return new ByteWriter(MESSAGE_BYTES)
                    .writeByte(type)
                    .writeInt(processId)
                    .writeInt(secretKey)
                    .writeLong(requestId)
                    .writeLong(deadlineNanos)
                    .toByteArray();
        }
    }

    private record PendingResponse(
            long requestId, int type, BooleanSupplier isConnectionOpen, CompletableFuture<Boolean> confirmation) {}

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final Map<Request, PendingResponse> pendingResponses = new ConcurrentHashMap<>();
    private final AtomicLong lastRequestId = new AtomicLong();
    private volatile BiConsumer<Integer, Integer> localHandler = (_, _) -> {};

    public CancelForwarder(Cluster cluster, Scheduler scheduler) {
        this.cluster = cluster;
        this.scheduler = scheduler;
    }

    /** Sets what gets the process id and the secret key of each request that another site has forwarded. */
    public void setLocalHandler(BiConsumer<Integer, Integer> handler) {
        localHandler = handler;
    }

    /**
     * Returns whether the site or replica with siteId has handled the request in time. That tells nothing about the key. The future never fails.
     *
     * @param isConnectionOpen whether the request's client still waits. A proxy can close that connection, such as while this site is paused
     */
    public CompletableFuture<Boolean> forwardRequest(
            int siteId, int processId, int secretKey, BooleanSupplier isConnectionOpen) {
        if (pendingResponses.size() >= MAX_PENDING_COUNT
                || !(ReplicaTable.isReplicaId(siteId)
                        || cluster.getSites().stream().anyMatch(site -> site.id() == siteId))) {
            return CompletableFuture.completedFuture(false);
        }
        Request request = new Request(processId, secretKey);
        PendingResponse pending = new PendingResponse(
                lastRequestId.incrementAndGet(), DEADLINE_TYPE, isConnectionOpen, new CompletableFuture<>());
        PendingResponse earlier = pendingResponses.putIfAbsent(request, pending);
        if (earlier != null) {
            return earlier.confirmation;
        }
        scheduleTimeout(request, pending);
        cluster.sendToPeer(siteId, request.encode(REQUEST_TYPE, pending.requestId, 0));
        return pending.confirmation;
    }

    private void scheduleTimeout(Request request, PendingResponse pending) {
        scheduler.schedule(
                () -> {
                    if (pendingResponses.remove(request, pending)) {
                        pending.confirmation.complete(false);
                    }
                },
                RESPONSE_TIMEOUT_NANOS);
    }

    /** Ignores a message of another type. It runs as a task of the scheduler, like the timeouts. */
    public void handlePeerMessage(int sourceSiteId, byte[] message) {
        if (message.length != MESSAGE_BYTES) {
            return;
        }
        int type = message[0];
        ByteReader in = new ByteReader(message, 1, MESSAGE_BYTES - 1);
        Request request = new Request(in.readInt(), in.readInt());
        long requestId = in.readLong();
        long deadlineNanos = in.readLong();
        long nowNanos = scheduler.getNanoTime();
        PendingResponse pending = pendingResponses.get(request);
        if (type == REQUEST_TYPE) {
            cluster.sendToPeer(
                    sourceSiteId, request.encode(DEADLINE_TYPE, requestId, nowNanos + EXECUTION_TIMEOUT_NANOS));
        } else if (type == EXECUTION_TYPE && nowNanos - deadlineNanos < 0) {
            localHandler.accept(request.processId, request.secretKey);
            cluster.sendToPeer(sourceSiteId, request.encode(CONFIRMATION_TYPE, requestId, 0));
        } else if (pending != null && pending.requestId == requestId && pending.type == type) {
            if (type == DEADLINE_TYPE && pending.isConnectionOpen.getAsBoolean()) {
                PendingResponse next = new PendingResponse(
                        requestId, CONFIRMATION_TYPE, pending.isConnectionOpen, pending.confirmation);
                pendingResponses.put(request, next);
                scheduleTimeout(request, next);
                cluster.sendToPeer(sourceSiteId, request.encode(EXECUTION_TYPE, requestId, deadlineNanos));
            } else {
                pendingResponses.remove(request);
                pending.confirmation.complete(type == CONFIRMATION_TYPE);
            }
        }
    }
}
