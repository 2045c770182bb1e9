package dev.ordo.bench;

import dev.ordo.bench.RunSettings.Burst;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * The requests of one site that share connections.
 *
 * @param rate in requests a second; may be 0
 * @param isReadOnly if so, it shares no event loop with updates, and an arrival takes the most recently used
 *     connection, which is in the CPU's cache. Updates rotate instead, because they learn of a broken connection at the
 *     cost of an unknown outcome, and should not learn it late
 */
record RequestStream(
        double rate, Burst burst, int connectionCount, boolean isReadOnly, Function<RandomGenerator, RequestType> mix) {
    /** The first-free workload adds one sale from the train for each 20 other updates. */
    private static final double FIRST_FREE_SHARE = 0.05;
    /** By default a stream has the connections that its rate occupies at this mean latency, plus a few. */
    private static final double UPDATE_LATENCY_SECONDS = 0.25;

    private static final double READ_LATENCY_SECONDS = 0.005;
    private static final int SPARE_CONNECTION_COUNT = 8;

    /** The opening's load rises by this factor, to the rates of the settings. */
    private static final double OPENING_FACTOR = 10;
    /** Together they give 50,000 connections at 30,000 updates and 600,000 reads a second. */
    private static final double OPENING_UPDATE_SECONDS = 1.5;

    private static final double OPENING_READ_SECONDS = 1.0 / 120;
    /** The job can release this many times the holds that expire. */
    private static final double RELEASE_CAPACITY_FACTOR = 1.5;

    static RequestStream describeReads(RunSettings settings) {
        double rate = settings.readRate() / settings.siteCount();
        if (settings.workload() == Workload.OPENING) {
            return new RequestStream(
                    rate / OPENING_FACTOR,
                    createOpeningBurst(settings),
                    countConnections(settings.variation().readConnectionCount(), rate, OPENING_READ_SECONDS),
                    true,
                    Workload::drawReadType);
        }
        int connectionCount = countConnections(settings.variation().readConnectionCount(), rate, READ_LATENCY_SECONDS);
        return new RequestStream(rate, Burst.NONE, connectionCount, true, Workload::drawReadType);
    }

    static List<RequestStream> listUpdateStreams(RunSettings settings) {
        Workload workload = settings.workload();
        if (workload == Workload.OPENING) {
            return listOpeningStreams(settings);
        }
        Burst burst = settings.burst();
        double rate = settings.updateRate() / settings.siteCount();
        double peakRate = rate * Math.max(1, burst.factor());
        int connectionCount = countConnections(settings.updateConnectionCount(), peakRate, UPDATE_LATENCY_SECONDS);
        int saleConnectionCount = settings.variation().saleConnectionCount();
        // The sales of client-rmw retry until their deadline, and would occupy the connections of every other type.
        boolean separatesSales = workload == Workload.CLIENT_RMW || saleConnectionCount > 0;
        double saleRate = separatesSales ? rate * workload.getSeparableSalePercent() / 100 : 0;
        double firstFreeRate = workload == Workload.FIRST_FREE ? rate * FIRST_FREE_SHARE : 0;
        return List.of(
                new RequestStream(
                        rate - saleRate,
                        burst,
                        connectionCount,
                        false,
                        random -> workload.drawUpdateType(random, separatesSales)),
                new RequestStream(
                        saleRate,
                        burst,
                        saleConnectionCount > 0 ? saleConnectionCount : connectionCount,
                        false,
                        _ -> RequestType.SELL_INVENTORY),
                new RequestStream(
                        firstFreeRate,
                        Burst.NONE,
                        countConnections(0, firstFreeRate, 2 * UPDATE_LATENCY_SECONDS),
                        false,
                        _ -> RequestType.SELL_FIRST_FREE));
    }

    /** Each payment follows its hold on the same connections, and both count toward the update rate. */
    private static List<RequestStream> listOpeningStreams(RunSettings settings) {
        double rate = settings.updateRate() / settings.siteCount();
        double holdRate = rate / (1 + OpeningRequests.PAYMENT_PROBABILITY);
        double releaseRate = RELEASE_CAPACITY_FACTOR
                * holdRate
                * (1 - OpeningRequests.PAYMENT_PROBABILITY)
                / OpeningRequests.HOLDS_PER_RELEASE;
        return List.of(
                new RequestStream(
                        holdRate / OPENING_FACTOR,
                        createOpeningBurst(settings),
                        countConnections(settings.updateConnectionCount(), rate, OPENING_UPDATE_SECONDS),
                        false,
                        _ -> RequestType.HOLD_SEATS),
                new RequestStream(
                        releaseRate,
                        Burst.NONE,
                        countConnections(0, releaseRate, 2 * UPDATE_LATENCY_SECONDS),
                        false,
                        _ -> RequestType.RELEASE_HOLDS));
    }

    private static Burst createOpeningBurst(RunSettings settings) {
        return new Burst(settings.burst().startSecond(), settings.durationSeconds(), OPENING_FACTOR);
    }

    private static int countConnections(int requestedCount, double rate, double latencySeconds) {
        return requestedCount > 0 ? requestedCount : (int) (rate * latencySeconds) + SPARE_CONNECTION_COUNT;
    }
}
