package dev.ordo.release;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.StoreWriter;
import java.util.HexFormat;
import java.util.List;

/** Applies the recorded payloads of a cluster of one site to its recorded founding state. */
public final class FrozenLog {
    private static final String CLUSTER_RECORD_KEY = "0056";

    public final MemoryStore store = new MemoryStore();
    private final StateMachine stateMachine;
    private long payloadCount;

    /** @param clusterVersion replaces the recorded one, unless it is 0 */
    public FrozenLog(String foundingRows, int clusterVersion) {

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
        stateMachine.apply(new DecodedEntry(new Entry(2, 0, 0, new Rejoin(1, 1))));
    }

    /** Applies the next payload, and returns the state digest and the outcome of each message. */
    public String applyPayload(byte[] payload) {
        payloadCount++;
        DecodedEntry entry =
                new DecodedEntry(new Entry(2 + payloadCount, 0, 0, new Payload(1, 1, payloadCount, false, payload)));
        stateMachine.apply(entry);
        stateMachine.publish();
        StringBuilder result = new StringBuilder(Long.toHexString(entry.getStateDigest()));
        for (int i = 0; i < entry.getMessages().size(); i++) {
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

    /** Returns value, with clusterVersion if key is that of the cluster record and clusterVersion is not 0. */
    public static byte[] replaceClusterVersion(byte[] key, byte[] value, int clusterVersion) {
        byte[] result = value.clone();
        if (clusterVersion != 0 && HexFormat.of().formatHex(key).equals(CLUSTER_RECORD_KEY)) {
            result[1] = (byte) clusterVersion;
        }
        if (HexFormat.of().formatHex(key).equals(CLUSTER_RECORD_KEY) && result[1] < ClusterVersion.CURRENT_SQL) {
            assumeTrue(PreviousRelease.isBundled(), "the checkout lacks its git history");
        }
        return result;
    }
}
