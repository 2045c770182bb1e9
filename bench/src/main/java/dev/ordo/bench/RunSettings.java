package dev.ordo.bench;

import java.util.List;
import java.util.OptionalLong;

/**
 * The parameters of one generator process. Rates are requests a second over all {@code siteCount} sites.
 *
 * @param endpoints one for each site that this process loads, numbered from {@code firstSite}
 * @param updateConnectionCount for each site; 0 derives it from the rate
 * @param startEpochMillis when the warm-up starts; 0 means as soon as all connections are open
 * @param train the train that the first-free workload sells, from 1
 * @param usesRequestIds whether updates carry {@code ordo.request_id}, which resolves unknown outcomes
 * @param isSingleClient whether all sites' connections share one {@code application_name}
 */
public record RunSettings(
        List<Endpoint> endpoints,
        int firstSite,
        int siteCount,
        Workload workload,
        double updateRate,
        double readRate,
        Burst burst,
        int warmUpSeconds,
        int durationSeconds,
        int updateConnectionCount,
        long startEpochMillis,
        int hotRowCount,
        int train,
        boolean usesRequestIds,
        boolean isSingleClient,
        Variation variation) {
    public static final int DEFAULT_HOT_ROW_COUNT = DataSet.HOT_ROW_COUNT;

    /** Multiplies the update rate by {@code factor} for a time. {@code startSecond} counts from the warm-up's end. */
    public record Burst(int startSecond, int durationSeconds, double factor) {
        public static final Burst NONE = new Burst(0, 0, 1);
    }

    /** How the checkout workload sends an order. */
    public enum CheckoutStyle {
        /** One function call in autocommit. */
        FUNCTION,
        /** A transaction block with one round trip for each statement. */
        STATEMENTS
    }

    /**
     * Departures from the defined workload.
     *
     * @param readEndpoints where each site's reads go, such as a local standby; empty if they go with the updates
     * @param readConnectionCount for each site; 0 derives it from the rate
     * @param saleConnectionCount for each site; if positive, {@code sell_inventory} has connections of its own
     * @param readPipelineDepth if positive, reads bypass the JDBC driver, and this many may share a round trip
     * @param seatsPerSale the seats and bookings of one {@code sell_seat} transaction
     * @param firstSeatIndex if present, {@code sell_seat} follows a fixed permutation of the seats from this index
     */
    public record Variation(
            List<Endpoint> readEndpoints,
            int readConnectionCount,
            int saleConnectionCount,
            int readPipelineDepth,
            int seatsPerSale,
            OptionalLong firstSeatIndex,
            CheckoutStyle checkoutStyle) {
        public static final Variation NONE =
                new Variation(List.of(), 0, 0, 0, 1, OptionalLong.empty(), CheckoutStyle.FUNCTION);

        public Variation {
            if (readPipelineDepth < 0 || readPipelineDepth > QueryPipeline.MAX_DEPTH) {
                throw new IllegalArgumentException("readPipelineDepth=%d must be between 0 and %d"
                        .formatted(readPipelineDepth, QueryPipeline.MAX_DEPTH));
            }
            if (Math.min(readConnectionCount, saleConnectionCount) < 0
                    || seatsPerSale < 1
                    || firstSeatIndex.orElse(0) < 0) {
                throw new IllegalArgumentException(
                        "seatsPerSale=%d must be positive, and readConnectionCount=%d, saleConnectionCount=%d and firstSeatIndex=%d not negative"
                                .formatted(
                                        seatsPerSale,
                                        readConnectionCount,
                                        saleConnectionCount,
                                        firstSeatIndex.orElse(0)));
            }
        }
    }

    /** The workload as it is defined. */
    public RunSettings(
            List<Endpoint> endpoints,
            int firstSite,
            int siteCount,
            Workload workload,
            double updateRate,
            double readRate,
            Burst burst,
            int warmUpSeconds,
            int durationSeconds,
            int updateConnectionCount,
            long startEpochMillis,
            int hotRowCount,
            int train,
            boolean usesRequestIds,
            boolean isSingleClient) {
        this(
                endpoints,
                firstSite,
                siteCount,
                workload,
                updateRate,
                readRate,
                burst,
                warmUpSeconds,
                durationSeconds,
                updateConnectionCount,
                startEpochMillis,
                hotRowCount,
                train,
                usesRequestIds,
                isSingleClient,
                Variation.NONE);
    }

    public RunSettings {
        if (durationSeconds < 1 || warmUpSeconds < 0 || updateRate < 0 || readRate < 0 || burst.factor() <= 0) {
            throw new IllegalArgumentException(
                    "the duration and the burst factor must be positive, and the warm-up and the rates not negative");
        }
        if (!variation.readEndpoints().isEmpty() && variation.readEndpoints().size() != endpoints.size()) {
            throw new IllegalArgumentException("%d read URLs are given for %d sites; expected one for each site"
                    .formatted(variation.readEndpoints().size(), endpoints.size()));
        }
        if (variation.readPipelineDepth() > 0
                && !(variation.readEndpoints().isEmpty() ? endpoints : variation.readEndpoints())
                        .stream().allMatch(Endpoint::isPlainPostgresProtocol)) {
            throw new IllegalArgumentException("readPipelineDepth=%d needs PostgreSQL URLs with sslmode=disable"
                    .formatted(variation.readPipelineDepth()));
        }
        if (hotRowCount < (workload == Workload.REBOOK ? 2 : 1) || hotRowCount > DataSet.HOT_ROW_COUNT) {
            throw new IllegalArgumentException(
                    "hotRowCount=%d is out of range for workload=%s".formatted(hotRowCount, workload));
        }
    }
}
