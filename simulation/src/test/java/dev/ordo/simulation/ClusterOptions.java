package dev.ordo.simulation;

import dev.ordo.broadcast.site.BroadcastSettings;

/**
 * What is fixed for one simulated cluster.
 *
 * @param retainedEntryCount how many entries below its flushed state a site's log keeps
 * @param standbyCount how many of the first sites have a standby
 */
record ClusterOptions(
        int siteCount,
        BroadcastSettings settings,
        long maxDiskDelayNanos,
        long retainedEntryCount,
        int standbyCount,
        long takeoverTimeoutNanos) {
    ClusterOptions(int siteCount, BroadcastSettings settings, long maxDiskDelayNanos, long retainedEntryCount) {
        this(siteCount, settings, maxDiskDelayNanos, retainedEntryCount, 0, Long.MAX_VALUE);
    }

    /** Returns the production settings, with disks that sync within a millisecond and logs that are never trimmed. */
    static ClusterOptions createDefault(int siteCount) {
        return new ClusterOptions(siteCount, BroadcastSettings.DEFAULT, EventLoop.MILLISECOND, Integer.MAX_VALUE);
    }

    ClusterOptions withSettings(BroadcastSettings nextSettings) {
        return new ClusterOptions(
                siteCount, nextSettings, maxDiskDelayNanos, retainedEntryCount, standbyCount, takeoverTimeoutNanos);
    }

    ClusterOptions withRetainedEntryCount(long entryCount) {
        return new ClusterOptions(
                siteCount, settings, maxDiskDelayNanos, entryCount, standbyCount, takeoverTimeoutNanos);
    }

    ClusterOptions withStandbys(int count, long timeoutNanos) {
        return new ClusterOptions(siteCount, settings, maxDiskDelayNanos, retainedEntryCount, count, timeoutNanos);
    }

    /** With the rail delays, this id is in the location of siteId. */
    static int getStandbyId(int siteId) {
        return siteId + 9;
    }
}
