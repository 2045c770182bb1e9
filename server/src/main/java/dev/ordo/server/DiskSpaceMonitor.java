package dev.ordo.server;

import dev.ordo.broadcast.entry.Configuration;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the growth of the rows before the disks are full, so that the order keeps running for leases, deletions and backups.
 * It has no clock, thread or I/O of its own. One thread calls {@link #update}; the other methods are thread-safe.
 */
final class DiskSpaceMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceMonitor.class);
    private static final long MAX_RESERVE_BYTES = 1L << 30;
    private static final long PEER_REPORT_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

    private final int siteId;
    private final Map<Integer, Long> shortageReportNanos = new ConcurrentHashMap<>();
    private long logBytesBeforeRelease;
    private List<Integer> absentSiteIds = List.of();
    private volatile boolean isLow;
    private volatile boolean releasesLogSpace;
    private volatile @Nullable String shortage;
    private volatile @Nullable String majorityShortage;

    DiskSpaceMonitor(int siteId) {
        this.siteId = siteId;
    }

    void update(long freeBytes, long totalBytes, long logBytes, Configuration configuration, long nowNanos) {
        long reserveBytes = computeReserveBytes(totalBytes);
        // The log takes back what it has released as soon as updates resume.
        long requiredBytes = reserveBytes + (releasesLogSpace ? Math.max(0, logBytesBeforeRelease - logBytes) : 0);
        if (isLow != (freeBytes < requiredBytes)) {
            isLow = freeBytes < requiredBytes;
            LOGGER.warn(
                    "The disk {}: freeBytes={}, requiredBytes={}",
                    isLow ? "is nearly full" : "has space again",
                    freeBytes,
                    requiredBytes);
        }
        if (!isLow) {
            releasesLogSpace = false;
        } else if (!releasesLogSpace && isCritical(freeBytes, totalBytes)) {
            logBytesBeforeRelease = logBytes;
            releasesLogSpace = true;
        }
        majorityShortage = findPeerShortage(configuration, nowNanos);
        shortage = isLow
                ? "the disk of site %d is nearly full: freeBytes=%d, requiredBytes=%d"
                        .formatted(siteId, freeBytes, requiredBytes)
                : majorityShortage;
    }

    /** Returns whether so little is free that the log should give up its retained and spare segments. */
    static boolean isCritical(long freeBytes, long totalBytes) {
        return freeBytes < computeReserveBytes(totalBytes) / 2;
    }

    void handlePeerShortage(int peerId, long nowNanos) {
        shortageReportNanos.put(peerId, nowNanos);
    }

    /** Names the peers that are down, cut off or without a working disk, for the next {@link #update}. */
    void setAbsentSiteIds(List<Integer> siteIds) {
        absentSiteIds = siteIds;
    }

    boolean isLow() {
        return isLow;
    }

    /** Returns whether this site refuses updates for lack of space, and a majority does not. */
    boolean hasLocalShortage() {
        return isLow && majorityShortage == null;
    }

    boolean releasesLogSpace() {
        return releasesLogSpace;
    }

    /** Returns why the rows must not grow, or null. */
    @Nullable
    String getShortage() {
        return shortage;
    }

    /** Returns which disks leave no working majority with free space, or null. */
    @Nullable
    String getMajorityShortage() {
        return majorityShortage;
    }

    static long computeReserveBytes(long totalBytes) {
        return Math.min(MAX_RESERVE_BYTES, totalBytes / 4);
    }

    private @Nullable String findPeerShortage(Configuration configuration, long nowNanos) {
        shortageReportNanos.values().removeIf(reportNanos -> nowNanos - reportNanos > PEER_REPORT_LIFETIME_NANOS);
        List<Integer> voterIds = configuration.sites().stream()
                .filter(Configuration.Site::isVoter)
                .map(Configuration.Site::id)
                .toList();
        List<Integer> lowIds = voterIds.stream()
                .filter(id -> id == siteId ? isLow : shortageReportNanos.containsKey(id))
                .toList();
        long usableCount = voterIds.stream()
                .filter(id -> !lowIds.contains(id) && !absentSiteIds.contains(id))
                .count();
        return !lowIds.isEmpty() && 2 * usableCount <= voterIds.size()
                ? "the disks of sites %s are nearly full".formatted(lowIds)
                : null;
    }
}
