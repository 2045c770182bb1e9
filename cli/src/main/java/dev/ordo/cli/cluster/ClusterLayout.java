package dev.ordo.cli.cluster;

import dev.ordo.statemachine.cluster.ReplicaTable;
import java.util.List;
import java.util.stream.IntStream;

/** The ports and delays of a local cluster, stored as {@code cluster.json}. Its last standbyCount sites are founded as standbys of its first ones. */
public record ClusterLayout(int formatVersion, int basePort, DelayMatrix matrix, int standbyCount) {
    public static final int DEFAULT_BASE_PORT = 5440;
    public static final int DEFAULT_SITE_COUNT = 9;
    /** All ports lie between the base port and this many above it. */
    public static final int PORT_RANGE = 79;

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_SITE_COUNT = 19;

    public ClusterLayout {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "cluster.json has formatVersion=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
        if (matrix.names().isEmpty() || matrix.names().size() > MAX_SITE_COUNT) {
            throw new IllegalArgumentException("a local cluster has 1 to %d sites, not %d"
                    .formatted(MAX_SITE_COUNT, matrix.names().size()));
        }
        if (basePort < 1 || basePort > 65_535 - PORT_RANGE) {
            throw new IllegalArgumentException(
                    "basePort=%d must be between 1 and %d".formatted(basePort, 65_535 - PORT_RANGE));
        }
    }

    public static ClusterLayout of(int basePort, DelayMatrix matrix) {
        return new ClusterLayout(FORMAT_VERSION, basePort, matrix, 0);
    }

    /** Returns this layout with a standby beside each of its first count sites. */
    public ClusterLayout withStandbys(int count) {
        if (count < 0 || count > countSites()) {
            throw new IllegalArgumentException("a local cluster of %d sites has 0 to %d standbys, not %d"
                    .formatted(countSites(), countSites(), count));
        }
        return new ClusterLayout(formatVersion, basePort, matrix.addStandbys(count), count);
    }

    public int countRegions() {
        return countSites() - standbyCount;
    }

    /** Returns the founding voter of the site's region. */
    public int getRegionSiteId(int site) {
        return site > countRegions() && site <= countSites() ? site - countRegions() : site;
    }

    public int countSites() {
        return matrix.names().size();
    }

    void checkSite(int site) {
        if (site < 1 || site > countSites()) {
            throw new IllegalArgumentException(
                    "site %d does not exist: the cluster has sites 1 to %d".formatted(site, countSites()));
        }
    }

    void checkReplicaCount(int count) {
        if (count < 0 || count > countMaxReplicas()) {
            throw new IllegalArgumentException("a local cluster of %d sites has 0 to %d replicas, not %d"
                    .formatted(countSites(), countMaxReplicas(), count));
        }
    }

    /** Returns the ids of the first {@code count} replicas. */
    List<Integer> listReplicaIds(int count) {
        checkReplicaCount(count);
        return IntStream.range(0, count)
                .mapToObj(index -> ReplicaTable.MIN_REPLICA_ID + index)
                .toList();
    }

    int countMaxReplicas() {
        return MAX_SITE_COUNT - countSites();
    }

    /** Returns the site that the replica follows. The replicas are spread evenly. */
    public int getUpstreamId(int replicaId) {
        return (replicaId - ReplicaTable.MIN_REPLICA_ID) % countRegions() + 1;
    }

    String getName(int site) {
        return ReplicaTable.isReplicaId(site)
                ? getName(getUpstreamId(site)) + "-" + site
                : matrix.names().get(site - 1);
    }

    /** The ports of the replicas follow those of the sites. */
    private int getPortOffset(int site) {
        return ReplicaTable.isReplicaId(site) ? countSites() + 1 + site - ReplicaTable.MIN_REPLICA_ID : site;
    }

    public int getClientPort(int site) {
        return basePort + getPortOffset(site);
    }

    public int getPeerPort(int site) {
        return basePort + 20 + getPortOffset(site);
    }

    public int getAdminPort(int site) {
        return basePort + 40 + getPortOffset(site);
    }

    int getEmulatorPort() {
        return basePort + 60;
    }

    /** Receives the datagrams for {@code site}, as the setting {@code peer.proxy} defines. */
    int getEmulatorDatagramPort(int site) {
        return getEmulatorPort() + site;
    }
}
