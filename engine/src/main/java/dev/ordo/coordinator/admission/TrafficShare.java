package dev.ordo.coordinator.admission;

import dev.ordo.statemachine.ReplicaTable;

/** Compares this site's part of the recent order with that of the other busy sites. Runs on the scheduler. */
final class TrafficShare {
    private static final double DECAY = 0.9;

    private final int siteId;
    private final double[] messageCountBySite = new double[ReplicaTable.MAX_REPLICA_ID + 1];

    TrafficShare(int siteId) {
        this.siteId = siteId;
    }

    void recordMessages(int originSiteId, int messageCount) {
        messageCountBySite[originSiteId] += messageCount;
    }

    /** Ends an interval. Returns this site's rate over the mean rate weighted by rate, in which idle sites do not count. */
    double takeRatio() {
        double sum = 0;
        double squareSum = 0;
        for (int index = 0; index < messageCountBySite.length; index++) {
            messageCountBySite[index] *= DECAY;
            sum += messageCountBySite[index];
            squareSum += messageCountBySite[index] * messageCountBySite[index];
        }
        return sum < 1 ? 1 : messageCountBySite[siteId] * sum / squareSum;
    }
}
