package dev.ordo.engine.system;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.engine.SiteServices;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.statemachine.ReplicaTable;
import dev.ordo.storage.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions {@code ordo_add_replica} and {@code ordo_remove_replica}, and the view {@code ordo_replicas}. */
final class ReplicaAdministration {
    static final String RELATION_NAME = "ordo_replicas";
    static final SiteObjects.Relation RELATION = new SiteObjects.Relation(
            RELATION_NAME,
            List.of(
                    new ResultColumn("replica_id", Types.INT4),
                    new ResultColumn("is_running", Types.BOOL),
                    new ResultColumn("is_local", Types.BOOL),
                    new ResultColumn("site_id", Types.INT4),
                    new ResultColumn("applied_seqno", Types.INT8)));

    private ReplicaAdministration() {}

    /** Returns a confirmation for the operator. Blocks for a round of the order. */
    static String setMembership(SiteServices site, int replicaId, boolean isMember) {
        if (!ReplicaTable.isReplicaId(replicaId)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "replica id %d is not between %d and %d"
                            .formatted(replicaId, ReplicaTable.MIN_REPLICA_ID, ReplicaTable.MAX_REPLICA_ID));
        }
        if (site.stateMachine.getClusterVersion() < ReplicaTable.MIN_CLUSTER_VERSION) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "replicas need clusterVersion=%d; upgrade all sites".formatted(ReplicaTable.MIN_CLUSTER_VERSION));
        }
        Outcome outcome = Futures.getChangeOutcome(site.submitter
                .submit(new Message.SetReplicaMembership(replicaId, isMember))
                .join());
        if (!((Outcome.Answer) outcome).value()) {
            throw isMember
                    ? new SqlException(
                            SqlState.DUPLICATE_OBJECT,
                            "replica %d already exists; choose another id, or remove it first".formatted(replicaId))
                    : new SqlException(SqlState.UNDEFINED_OBJECT, "replica %d does not exist".formatted(replicaId));
        }
        return "replica %d is %s".formatted(replicaId, isMember ? "added" : "removed");
    }

    static List<@Nullable Object[]> readRows(SiteServices site) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        try (Snapshot snapshot = site.store.acquireSnapshot()) {
            for (ReplicaTable.Row row : ReplicaTable.readAll(snapshot)) {
                long siteId = site.replicas.getSiteId(row.id());
                if (row.isMember()) {
                    rows.add(new @Nullable Object[] {
                        (long) row.id(),
                        row.isRunning(),
                        row.id() == site.config.siteId(),
                        siteId == 0 ? null : siteId,
                        siteId == 0 ? null : site.progress.getAppliedSeqno(row.id())
                    });
                }
            }
        }
        return rows;
    }
}
