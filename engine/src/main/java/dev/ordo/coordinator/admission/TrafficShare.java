package dev.ordo.coordinator.admission;

import dev.ordo.statemachine.cluster.ReplicaTable;

/** Compares this site's part of the recent order with that of the other busy sites. Runs on the scheduler. */
final class TrafficShare {
    /**
     * A site's part of the order.
     *
     * @param fraction its messages over those of all sites
     * @param relativeRate its rate over the sites' mean rate weighted by rate, in which idle sites do not count
     */
    record Share(double fraction, double relativeRate) {
        /** Scales its target delay. The order passes one site's queue on to all, and a site that sends less than others is probably not the cause. */
        double getTargetFactor() {
            return Math.clamp(1 + SHARE_GAIN * (1 - relativeRate), 0.4, 2);
        }
    }

    private static final double DECAY = 0.9;

    /** How strongly a site's target delay depends on its share. */
    private static final double SHARE_GAIN = 3;

    private final int siteId;
    private final double[] messageCountBySite = new double[ReplicaTable.MAX_REPLICA_ID + 1];

    TrafficShare(int siteId) {
        this.siteId = siteId;
    }

    void recordMessages(int originSiteId, int messageCount) {
        messageCountBySite[originSiteId] += messageCount;
    }

    /** Ends an interval. */
    Share takeShare() {
        double sum = 0;
        double squareSum = 0;
        for (int index = 0; index < messageCountBySite.length; index++) {
            messageCountBySite[index] *= DECAY;
            sum += messageCountBySite[index];
            squareSum += messageCountBySite[index] * messageCountBySite[index];
        }
        if (sum < 1) {
            return new Share(0, 1);
        }
        return new Share(messageCountBySite[siteId] / sum, messageCountBySite[siteId] * sum / squareSum);
    }
}
