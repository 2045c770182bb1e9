package dev.ordo.engine.system;

import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.admission.AdmissionControl;
import dev.ordo.coordinator.consistency.ClientSites;
import dev.ordo.coordinator.consistency.PeerProgress;
import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.coordinator.contention.HotRows;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.engine.KeyDescription;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.activity.StatementTexts;
import dev.ordo.transaction.commit.ContendedKeys;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.statement.OriginContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views {@code ordo_sites}, {@code ordo_hot_rows} and {@code ordo_statistics}: what the local site knows. */
public record SiteRelations(
        int localSiteId,
        LocalDatabase database,
        Cluster cluster,
        PeerProgress progress,
        HotRows hotRows,
        Counters counters,
        AdmissionControl admission,
        ClientSites clientSites) {
    private static final String SITES = "ordo_sites";
    private static final String PREPARED_STATEMENTS = "pg_prepared_statements";
    private static final String HOT_ROWS = "ordo_hot_rows";
    private static final String STATISTICS = "ordo_statistics";

    static final List<SiteObjects.Relation> SIGNATURES = List.of(
            ActivityRelations.ACTIVITY_SIGNATURE,
            ActivityRelations.STATEMENTS_SIGNATURE,
            new SiteObjects.Relation(
                    PREPARED_STATEMENTS,
                    List.of(
                            new ResultColumn("name", Types.TEXT),
                            new ResultColumn("statement", Types.TEXT),
                            new ResultColumn("parameter_types", Types.REGTYPE.arrayType()))),
            new SiteObjects.Relation(
                    SITES,
                    List.of(
                            new ResultColumn("site_id", Types.INT4),
                            new ResultColumn("name", Types.TEXT),
                            new ResultColumn("state", Types.TEXT),
                            new ResultColumn("is_sequencer", Types.BOOL),
                            new ResultColumn("is_local", Types.BOOL),
                            new ResultColumn("applied_seqno", Types.INT8),
                            new ResultColumn("lag", Types.INT8))),
            new SiteObjects.Relation(
                    HOT_ROWS,
                    List.of(
                            new ResultColumn("table_name", Types.TEXT),
                            new ResultColumn("key", Types.TEXT),
                            new ResultColumn("replays", Types.INT8),
                            new ResultColumn("aborts", Types.INT8),
                            new ResultColumn("early_aborts", Types.INT8),
                            new ResultColumn("recent_replays", Types.INT8),
                            new ResultColumn("recent_aborts", Types.INT8),
                            new ResultColumn("statement", Types.TEXT),
                            new ResultColumn("client", Types.TEXT))),
            new SiteObjects.Relation(
                    STATISTICS, List.of(new ResultColumn("name", Types.TEXT), new ResultColumn("value", Types.INT8))),
            SlotAdministration.RELATION,
            ReplicaAdministration.RELATION,
            ClientRelation.SIGNATURE,
            BuildRelation.SIGNATURE);

    List<@Nullable Object[]> readRows(String name, SiteCall call) {
        call.context().getAttempt().hasReadSlots |= name.equals(SlotAdministration.RELATION_NAME);
        return switch (name) {
            case PREPARED_STATEMENTS -> call.getClient().listPreparedStatements();
            case ActivityRelations.ACTIVITY -> call.handlers().activity().readSessions(call.getClient());
            case ActivityRelations.STATEMENTS -> call.handlers().activity().readStatements(call.getClient());
            case ReplicaAdministration.RELATION_NAME ->
                call.handlers().replicas().readRows();
            case SlotAdministration.RELATION_NAME -> call.handlers().slots().readRows();
            case ClientRelation.NAME ->
                ClientRelation.readRows(
                        clientSites,
                        database.loadLatestCatalog(BlockingMode.BLOCKING)
                                .getRole(call.context().getRoleName()));
            case BuildRelation.NAME -> BuildRelation.readRows(database.stateMachine.getBuilds());
            case SITES -> readSites();
            case HOT_ROWS -> readHotRows(call.context());
            case STATISTICS -> readStatistics();
            default -> throw new IllegalArgumentException("unknown site relation: name=" + name);
        };
    }

    private List<@Nullable Object[]> readSites() {
        List<Cluster.Site> members = cluster.getSites();
        long[] appliedSeqnos = members.stream()
                .mapToLong(member -> progress.getAppliedSeqno(member.id()))
                .toArray();
        long highestSeqno = Arrays.stream(appliedSeqnos).max().orElse(0);
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (int index = 0; index < members.size(); index++) {
            Cluster.Site member = members.get(index);
            boolean isKnown = appliedSeqnos[index] > 0;
            rows.add(new @Nullable Object[] {
                (long) member.id(),
                member.name(),
                member.state(),
                member.isSequencer(),
                member.id() == localSiteId,
                isKnown ? appliedSeqnos[index] : null,
                isKnown ? highestSeqno - appliedSeqnos[index] : null
            });
        }
        return rows;
    }

    /** Keys are table data, so only an administrator sees them. */
    private List<@Nullable Object[]> readHotRows(OriginContext context) {
        ContendedKeys keys = new ContendedKeys(database, context);
        Role role = database.loadLatestCatalog(BlockingMode.BLOCKING).findRole(context.getRoleName());
        boolean showsKeys = role != null && role.isSuperuser();
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (HotRows.Activity activity : hotRows.listActivities()) {
            HotRows.Row row = activity.total();
            KeyDescription key = keys.describeKey(row.key());
            HotRows.Contender contender = showsKeys ? row.contender() : null;
            rows.add(new @Nullable Object[] {
                key.tableName(),
                showsKeys ? key.keyText() : null,
                row.replayCount(),
                row.abortCount(),
                row.earlyAbortCount(),
                activity.recent().replayCount(),
                activity.recent().abortCount() + activity.recent().earlyAbortCount(),
                contender == null || contender.statementText() == null
                        ? null
                        : StatementTexts.normalize(contender.statementText()),
                contender == null ? null : contender.clientIdentity().replace('\0', ' ')
            });
        }
        return rows;
    }

    public static List<HotRow> describeHotRows(ContendedKeys keys, Stream<HotRows.Row> rows) {
        return rows.map(row -> {
                    KeyDescription key = keys.describeKey(row.key());
                    return new HotRow(
                            key.tableName(), key.keyText(), row.replayCount(), row.abortCount(), row.earlyAbortCount());
                })
                .toList();
    }

    private List<@Nullable Object[]> readStatistics() {
        ClusterRecord record;
        try (Snapshot snapshot = database.store.acquireSnapshot()) {
            record = ClusterRecord.read(snapshot, BlockingMode.BLOCKING);
        }

        return List.<@Nullable Object[]>of(
                createRow("certified", counters.certified.sum()),
                createRow("replayed", counters.replayed.sum()),
                createRow("partially_replayed", counters.partiallyReplayed.sum()),
                createRow("aborted", counters.aborted.sum()),
                createRow("early_aborts", counters.earlyAborts.sum()),
                createRow("overload_refusals", counters.overloadRefusals.sum()),
                createRow("cut_off_refusals", counters.cutOffRefusals.sum()),
                createRow("unknown_outcomes", counters.unknownOutcomes.sum()),
                createRow("attachment_waits", counters.attachmentWaits.sum()),
                createRow("in_flight", admission.getInFlightCount()),
                createRow("lock_waiters", database.stateMachine.getLocks().countWaiters()),
                createRow("row_lock_bytes", database.stateMachine.getLocks().getRowLockBytes()),
                createRow("cluster_version", record.getClusterVersion()),
                createRow("replay_enabled", record.isReplayEnabled() ? 1 : 0),
                createRow("request_retention_seconds", record.getRequestRetentionSeconds()));
    }

    private static @Nullable Object[] createRow(String name, long value) {
        return new Object[] {name, value};
    }
}
