package dev.ordo.replica;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes the progress reports from and to replicas: up the sender's chain, across to the receiver's site, and down the
 * receiver's chain. A report never goes up again, so it cannot loop. One without a route is dropped. Thread-safe.
 */
public final class ReportRouter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReportRouter.class);

    /** A replica's leases refresh its route several times in this period. */
    private static final long ROUTE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Sends an encoded report toward a destination that is not downstream. */
    public interface Uplink {
        void sendReport(int destinationId, byte[] frame);
    }

    private record Route(FeedChannel channel, long refreshNanos) {}

    private final int localId;
    private final BiConsumer<Integer, byte[]> receiver;
    private final Uplink uplink;
    private final Map<Integer, Route> routesByReplica = new ConcurrentHashMap<>();

    /** receiver gets the source id and the content of each report for localId. */
    public ReportRouter(int localId, BiConsumer<Integer, byte[]> receiver, Uplink uplink) {
        this.localId = localId;
        this.receiver = receiver;
        this.uplink = uplink;
    }

    public void sendReport(int destinationId, byte[] message) {
        routeReport(new FeedMessage.Report(localId, destinationId, message), true);
    }

    /** Handles what the {@link Uplink} of the site peerId has sent. */
    public void handleSiteFrame(int peerId, byte[] frame) {
        try {
            if (FeedCodec.decodeMessage(frame) instanceof FeedMessage.Report report) {
                routeReport(report, false);
            }
        } catch (IOException exception) {
            LOGGER.debug("Ignored a report from site {}: {}", peerId, exception.getMessage());
        }
    }

    void refreshRoute(int replicaId, FeedChannel channel) {
        routesByReplica.put(replicaId, new Route(channel, System.nanoTime()));
    }

    void routeReport(FeedMessage.Report report, boolean mayUseUplink) {
        Route route = routesByReplica.get(report.destinationId());
        if (report.destinationId() == localId) {
            receiver.accept(report.sourceId(), report.message());
        } else if (route != null && System.nanoTime() - route.refreshNanos() < ROUTE_TIMEOUT_NANOS) {
            route.channel().offer(report);
        } else if (mayUseUplink) {
            uplink.sendReport(report.destinationId(), FeedCodec.encodeMessage(report));
        }
    }
}
