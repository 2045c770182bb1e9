package dev.ordo.coordinator;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Passes a client's cancel request to the site of its session. A proxy can send that new connection to any site. Thread-safe. */
public final class CancelForwarder {
    // The other peer messages use lower values of the first byte. Earlier releases ignore these.
    private static final int REQUEST_TYPE = 32;
    private static final int CONFIRMATION_TYPE = 33;
    private static final int MESSAGE_BYTES = 1 + 2 * Integer.BYTES;

    private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A request needs no login, and shares the connection between the sites with their heartbeats. */
    private static final int MAX_PENDING_COUNT = 256;

    private record Request(int processId, int secretKey) {
        byte[] encode(int type) {
            return new ByteWriter(MESSAGE_BYTES)
                    .writeByte(type)
                    .writeInt(processId)
                    .writeInt(secretKey)
                    .toByteArray();
        }
    }

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final Map<Request, CompletableFuture<Boolean>> pendingRequests = new ConcurrentHashMap<>();
    private volatile BiConsumer<Integer, Integer> localHandler = (_, _) -> {};

    public CancelForwarder(Cluster cluster, Scheduler scheduler) {
        this.cluster = cluster;
        this.scheduler = scheduler;
    }

    /** Sets what gets the process id and the secret key of each request that another site has forwarded. */
    public void setLocalHandler(BiConsumer<Integer, Integer> handler) {
        localHandler = handler;
    }

    /** Returns whether the site with siteId has handled the request in time. That tells nothing about the key. The future never fails. */
    public CompletableFuture<Boolean> forwardRequest(int siteId, int processId, int secretKey) {
        if (pendingRequests.size() >= MAX_PENDING_COUNT
                || cluster.getSites().stream().noneMatch(site -> site.id() == siteId)) {
            return CompletableFuture.completedFuture(false);
        }
        Request request = new Request(processId, secretKey);
        CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
        CompletableFuture<Boolean> earlier = pendingRequests.putIfAbsent(request, confirmation);
        if (earlier != null) {
            return earlier;
        }
        scheduler.schedule(
                () -> {
                    pendingRequests.remove(request, confirmation);
                    confirmation.complete(false);
                },
                CONFIRMATION_TIMEOUT_NANOS);
        cluster.sendToPeer(siteId, request.encode(REQUEST_TYPE));
        return confirmation;
    }

    /** Ignores a message of another type. */
    public void handlePeerMessage(int sourceSiteId, byte[] message) {
        if (message.length != MESSAGE_BYTES) {
            return;
        }
        ByteReader in = new ByteReader(message, 1, MESSAGE_BYTES - 1);
        Request request = new Request(in.readInt(), in.readInt());
        if (message[0] == REQUEST_TYPE) {
            localHandler.accept(request.processId, request.secretKey);
            cluster.sendToPeer(sourceSiteId, request.encode(CONFIRMATION_TYPE));
        } else if (message[0] == CONFIRMATION_TYPE) {
            CompletableFuture<Boolean> confirmation = pendingRequests.remove(request);
            if (confirmation != null) {
                confirmation.complete(true);
            }
        }
    }
}
