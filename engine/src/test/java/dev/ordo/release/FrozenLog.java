package dev.ordo.release;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.StoreWriter;
import java.util.HexFormat;
import java.util.List;

/** Applies the recorded payloads of a cluster of one site to its recorded founding state. */
public final class FrozenLog {
    private static final String CLUSTER_RECORD_KEY = "0056";
    private static final byte FIRST_CATALOG_FORMAT_VERSION = 1;

    public final MemoryStore store = new MemoryStore();
    private final StateMachine stateMachine;
    private long payloadCount;

    /** @param clusterVersion replaces the recorded one, unless it is 0 */
    public FrozenLog(String foundingRows, int clusterVersion) {
        this(foundingRows, clusterVersion, List.of(new Entry(2, 0, 0, new Rejoin(1, 1))));
    }

    FrozenLog(String foundingRows, int clusterVersion, List<Entry> firstEntries) {
        StoreWriter writer = store.getWriter();
        writer.beginEntry(1);
        for (String row : Splitter.on(' ').split(foundingRows)) {
            List<String> fields = Splitter.onPattern("[=@]").splitToList(row);
            byte[] key = HexFormat.of().parseHex(fields.getFirst());
            writer.put(key, replaceClusterVersion(key, HexFormat.of().parseHex(fields.get(1)), clusterVersion));
        }
        writer.publish();
        SqlEngine sqlEngine = new SqlEngine(SiteObjects.NONE);
        stateMachine = new StateMachine(store, sqlEngine, sqlEngine.getCatalogStore(), false);
        firstEntries.forEach(entry -> stateMachine.apply(new DecodedEntry(entry)));
    }

    /** Applies the next payload, and returns the state digest and the outcome of each message. */
    public String applyPayload(byte[] payload) {
        payloadCount++;
        return applyEntry(new Entry(2 + payloadCount, 0, 0, new Payload(1, 1, payloadCount, false, payload)));
    }

    /** As {@link #applyPayload}, for an entry of any kind and site. */
    String applyEntry(Entry nextEntry) {
        DecodedEntry entry = new DecodedEntry(nextEntry);
        stateMachine.apply(entry);
        stateMachine.publish();
        StringBuilder result = new StringBuilder(Long.toHexString(entry.getStateDigest()));
        for (int i = 0; i < entry.getMessages().size() && !entry.isIgnored(); i++) {
            result.append(
                    switch (entry.getOutcome(i)) {
                        case Outcome.Replayed _ -> ",replayed";
                        case Outcome.Failed failed -> "," + failed.error().code();
                        case Outcome.Conflict conflict -> "," + conflict.reason();
                        default -> "";
                    });
        }
        return result.toString();
    }

    /** Returns a hash of all published keys and values. Unlike the state digest, it covers locks and the outputs of builds. */
    String computeRowHash() {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        try (Cursor rows = store.getWriter().scan(new byte[0], null, false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                hasher.putBytes(rows.getKey()).putBytes(rows.getValue());
            }
        }
        return hasher.hash().toString();
    }

    /** Returns value, as a cluster that is founded at clusterVersion stores it under key. 0 keeps the version of value. */
    public static byte[] replaceClusterVersion(byte[] key, byte[] value, int clusterVersion) {
        byte[] result = value.clone();
        if (clusterVersion != 0 && HexFormat.of().formatHex(key).equals(CLUSTER_RECORD_KEY)) {
            result[1] = (byte) clusterVersion;
        }
        if (clusterVersion != 0
                && clusterVersion < ClusterVersion.SECOND_CORRECTIONS
                && CatalogKeys.isVersionKey(key)) {
            result[0] = FIRST_CATALOG_FORMAT_VERSION;
        }
        if (HexFormat.of().formatHex(key).equals(CLUSTER_RECORD_KEY) && result[1] < ClusterVersion.CURRENT_SQL) {
            assumeTrue(PreviousRelease.isBundled(), "the checkout lacks its git history");
        }
        return result;
    }
}
