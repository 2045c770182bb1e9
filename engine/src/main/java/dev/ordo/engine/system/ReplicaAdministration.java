package dev.ordo.engine.system;

import dev.ordo.coordinator.consistency.PeerProgress;
import dev.ordo.coordinator.consistency.ReplicaRuns;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.request.AdministrativeChanges;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions {@code ordo_add_replica} and {@code ordo_remove_replica}, and the view {@code ordo_replicas}. */
public record ReplicaAdministration(
        int localSiteId,
        LocalDatabase database,
        AdministrativeChanges changes,
        ReplicaRuns replicas,
        PeerProgress progress) {
    static final String RELATION_NAME = "ordo_replicas";
    static final SiteObjects.Relation RELATION = new SiteObjects.Relation(
            RELATION_NAME,
            List.of(
                    new ResultColumn("replica_id", Types.INT4),
                    new ResultColumn("is_running", Types.BOOL),
                    new ResultColumn("is_local", Types.BOOL),
                    new ResultColumn("site_id", Types.INT4),
                    new ResultColumn("applied_seqno", Types.INT8)));

    /** Returns a confirmation for the operator. Blocks for a round of the order. */
    String setMembership(int replicaId, boolean isMember) {
        if (!ReplicaTable.isReplicaId(replicaId)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "replica id %d is not between %d and %d"
                            .formatted(replicaId, ReplicaTable.MIN_REPLICA_ID, ReplicaTable.MAX_REPLICA_ID));
        }
        if (database.getClusterVersion() < ClusterVersion.REPLICAS) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "replicas need clusterVersion=%d; upgrade all sites".formatted(ClusterVersion.REPLICAS));
        }
        Outcome outcome = changes.applyChange(new Message.SetReplicaMembership(replicaId, isMember));
        if (!((Outcome.Answer) outcome).value()) {
            throw isMember
                    ? new SqlException(
                            SqlState.DUPLICATE_OBJECT,
                            "replica %d already exists; choose another id, or remove it first".formatted(replicaId))
                    : new SqlException(SqlState.UNDEFINED_OBJECT, "replica %d does not exist".formatted(replicaId));
        }
        return "replica %d is %s".formatted(replicaId, isMember ? "added" : "removed");
    }

    List<@Nullable Object[]> readRows() {
        List<@Nullable Object[]> rows = new ArrayList<>();
        try (Snapshot snapshot = database.store.acquireSnapshot()) {
            for (ReplicaTable.Row row : ReplicaTable.readAll(snapshot)) {
                long siteId = replicas.getSiteId(row.id());
                if (row.isMember()) {
                    rows.add(new @Nullable Object[] {
                        (long) row.id(),
                        row.isRunning(),
                        row.id() == localSiteId,
                        siteId == 0 ? null : siteId,
                        siteId == 0 ? null : progress.getAppliedSeqno(row.id())
                    });
                }
            }
        }
        return rows;
    }
}
