package dev.ordo.simulation;

import dev.ordo.broadcast.site.BroadcastSettings;

/**
 * What is fixed for one simulated cluster.
 *
 * @param retainedEntryCount how many entries below its flushed state a site's log keeps
 */
record ClusterOptions(int siteCount, BroadcastSettings settings, long maxDiskDelayNanos, long retainedEntryCount) {
    /** Returns the production settings, with disks that sync within a millisecond and logs that are never trimmed. */
    static ClusterOptions createDefault(int siteCount) {
        return new ClusterOptions(siteCount, BroadcastSettings.DEFAULT, EventLoop.MILLISECOND, Integer.MAX_VALUE);
    }

    ClusterOptions withSettings(BroadcastSettings nextSettings) {
        return new ClusterOptions(siteCount, nextSettings, maxDiskDelayNanos, retainedEntryCount);
    }

    ClusterOptions withRetainedEntryCount(long entryCount) {
        return new ClusterOptions(siteCount, settings, maxDiskDelayNanos, entryCount);
    }
}
