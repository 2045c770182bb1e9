package dev.ordo.statemachine.cluster;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The state machine's scalar state. It is stored as one row with every published snapshot. */
public final class ClusterRecord {

    private static final int FORMAT_VERSION = 1;
    private static final long DEFAULT_REQUEST_RETENTION_SECONDS = TimeUnit.HOURS.toSeconds(24);

    /** Chained over every entry's seqno and payload, each transaction's outcome, and the writes of each replay. */
    public long digest;

    /** Returns the wall clock in the last lease of the site with siteId, or 0. */
    public long getClockMillis(int siteId) {
        return wallClockMillisBySite[siteId];
    }

    public boolean isReplayEnabled = true;
    public long requestRetentionSeconds = DEFAULT_REQUEST_RETENTION_SECONDS;

    /** New request ids are stored under this number; those of the generation before it are still looked up. */
    public int requestGeneration;

    public long requestGenerationStartMillis;
    public long rowIdBlockCount;

    private int clusterVersion = ClusterVersion.SUPPORTED;
    private long orderedTimeMillis;
    private final long[] wallClockMillisBySite = new long[Configuration.MAX_SITE_ID + 1];
    private final int[] supportedVersionBySite = new int[Configuration.MAX_SITE_ID + 1];

    public ClusterRecord() {}

    /** Returns the broadcast's state at the seqno of state, or null if state is empty. */
    public static @Nullable OrderState readOrderState(StoreReader state) {
        VersionedValue row = state.get(SystemKeys.ORDER_STATE, BlockingMode.BLOCKING);
        return row == null ? null : OrderState.decode(row.value());
    }

    /** Reads the record of state, or the initial one if state is empty. */
    public static ClusterRecord read(StoreReader state, BlockingMode mode) {
        VersionedValue row = state.get(SystemKeys.CLUSTER_RECORD, mode);
        if (row == null) {
            return new ClusterRecord();
        }
        ByteReader in = new ByteReader(row.value());
        FormatVersions.checkVersion("cluster record", in.readByte(), FORMAT_VERSION);
        ClusterRecord record = new ClusterRecord();
        record.clusterVersion = in.readVarInt();
        record.checkVersionSupported();
        record.digest = in.readLong();
        record.isReplayEnabled = in.readBoolean();
        record.requestRetentionSeconds = in.readVarLong();
        record.requestGeneration = in.readVarInt();
        record.requestGenerationStartMillis = in.readVarLong();
        record.rowIdBlockCount = in.readVarLong();
        record.orderedTimeMillis = in.readVarLong();
        while (in.hasRemaining()) {
            int siteId = in.readByte();
            record.supportedVersionBySite[siteId] = in.readVarInt();
            record.wallClockMillisBySite[siteId] = in.readVarLong();
        }
        return record;
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter(192).writeByte(FORMAT_VERSION).writeVarInt(clusterVersion);
        out.writeLong(digest).writeBoolean(isReplayEnabled).writeVarLong(requestRetentionSeconds);
        out.writeVarInt(requestGeneration).writeVarLong(requestGenerationStartMillis);
        out.writeVarLong(rowIdBlockCount).writeVarLong(orderedTimeMillis);
        for (int siteId = 1; siteId < supportedVersionBySite.length; siteId++) {
            if (supportedVersionBySite[siteId] != 0) {
                out.writeByte(siteId).writeVarInt(supportedVersionBySite[siteId]);
                out.writeVarLong(wallClockMillisBySite[siteId]);
            }
        }
        return out.toByteArray();
    }

    /** Advances the ordered time and the cluster version by a site's lease message. */
    public void recordLease(int siteId, Message.Lease lease, Configuration configuration) {
        wallClockMillisBySite[siteId] = lease.wallClockMillis();
        supportedVersionBySite[siteId] = lease.supportedVersion();
        long[] voterClocks = configuration.sites().stream()
                .filter(Configuration.Site::isVoter)
                .mapToLong(site -> wallClockMillisBySite[site.id()])
                .toArray();
        Arrays.sort(voterClocks);
        orderedTimeMillis = Math.max(orderedTimeMillis, voterClocks[(voterClocks.length - 1) / 2]);
        raiseVersion(Math.min(getCommonVersion(configuration), ClusterVersion.EXPLICIT_FINALIZATION));
    }

    /** Raises the cluster version to version, and returns true, if all sites support it. */
    public boolean finalizeUpgrade(int version, Configuration configuration) {
        if (getCommonVersion(configuration) < version) {
            return false;
        }
        raiseVersion(version);
        return true;
    }

    private int getCommonVersion(Configuration configuration) {
        return configuration.sites().stream()
                .mapToInt(site -> supportedVersionBySite[site.id()])
                .min()
                .orElseThrow();
    }

    public void raiseVersion(int version) {
        clusterVersion = Math.max(clusterVersion, version);
        checkVersionSupported();
    }

    private void checkVersionSupported() {
        if (clusterVersion > ClusterVersion.SUPPORTED) {
            throw new IllegalStateException(
                    "the data needs clusterVersion=%d, but supportedVersion=%d; upgrade this site"
                            .formatted(clusterVersion, ClusterVersion.SUPPORTED));
        }
    }

    /** Adds a write that is not in a payload to the digest. value is null for a deletion. */
    public void addToDigest(byte[] key, byte @Nullable [] value) {
        digest = Hashes.chain(digest, Hashes.hashBytes(key));
        digest = Hashes.chain(digest, value == null ? -1 : Hashes.hashBytes(value));
    }

    public int getClusterVersion() {
        return clusterVersion;
    }

    /** Returns the latest time that the clocks of a majority have reached. A minority of wrong clocks cannot move it. */
    public long getOrderedTimeMillis() {
        return orderedTimeMillis;
    }

    /** Returns the wall clock in the last lease of each voter, by its id. */
    public Map<Integer, Long> getVoterClocks(Configuration configuration) {
        return configuration.sites().stream()
                .filter(Configuration.Site::isVoter)
                .collect(Collectors.toMap(Configuration.Site::id, site -> wallClockMillisBySite[site.id()]));
    }

    public boolean isReplayEnabled() {
        return isReplayEnabled;
    }

    public long getRequestRetentionSeconds() {
        return requestRetentionSeconds;
    }
}
