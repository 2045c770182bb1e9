package dev.ordo.bench;

import java.util.concurrent.ThreadLocalRandom;

/**
 * The train that one site offers for each route and range of legs. A route has consecutive train ids, in proportion to
 * its demand. Thread-safe.
 */
final class Timetable {
    /** What a customer asks for. Bit i of {@code legMask} stands for leg i. */
    record Journey(int route, int legMask) {
        private long toKey() {
            return (long) route << ShopDataSet.LEGS_PER_TRAIN | legMask;
        }
    }

    private static final ZipfDistribution DEMAND = new ZipfDistribution(ShopDataSet.ROUTE_COUNT);

    private final SparseIntArray lastSoldOutTrainIds = new SparseIntArray();

    /** Draws the route by its demand, and the range of legs uniformly. */
    static Journey drawJourney() {
        int stopCount = ShopDataSet.LEGS_PER_TRAIN + 1;
        int stop = ThreadLocalRandom.current().nextInt(stopCount);
        int otherStop = (stop + KeyChooser.drawBetween(1, stopCount - 1)) % stopCount;
        return new Journey(DEMAND.drawRank(), Math.abs((1 << stop) - (1 << otherStop)));
    }

    static int getLastTrainId(ShopDataSet shop, int route) {
        return route + (int) (DEMAND.getCumulativeProbability(route) * (shop.trainCount() - ShopDataSet.ROUTE_COUNT));
    }

    /** The result exceeds {@link #getLastTrainId} once all trains of the route are sold out. */
    int getOfferedTrainId(ShopDataSet shop, Journey journey) {
        return 1 + Math.max(getLastTrainId(shop, journey.route() - 1), lastSoldOutTrainIds.get(journey.toKey()));
    }

    void markSoldOut(Journey journey, int trainId) {
        lastSoldOutTrainIds.getAndAccumulate(journey.toKey(), trainId, Math::max);
    }
}
