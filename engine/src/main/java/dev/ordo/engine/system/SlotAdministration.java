package dev.ordo.engine.system;

import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.slot.ReplicationSlots;
import dev.ordo.changestream.slot.SlotLease;
import dev.ordo.changestream.slot.SlotServices;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.record.StatementAttempt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The SQL functions on replication slots, and the view {@code pg_replication_slots}. */
public final class SlotAdministration {
    public static final String RELATION_NAME = "pg_replication_slots";

    public static final SiteObjects.Relation RELATION = new SiteObjects.Relation(
            RELATION_NAME,
            List.of(
                    new ResultColumn("slot_name", Types.NAME),
                    new ResultColumn("plugin", Types.NAME),
                    new ResultColumn("slot_type", Types.TEXT),
                    new ResultColumn("database", Types.NAME),
                    new ResultColumn("temporary", Types.BOOL),
                    new ResultColumn("active", Types.BOOL),
                    new ResultColumn("active_pid", Types.INT4),
                    new ResultColumn("xmin", Types.XID),
                    new ResultColumn("catalog_xmin", Types.XID),
                    new ResultColumn("restart_lsn", Types.PG_LSN),
                    new ResultColumn("confirmed_flush_lsn", Types.PG_LSN),
                    new ResultColumn("wal_status", Types.TEXT),
                    new ResultColumn("safe_wal_size", Types.INT8),
                    new ResultColumn("two_phase", Types.BOOL)));

    private static final long MIN_RETENTION_BYTES = 1 << 20;

    private final SlotServices site;

    public SlotAdministration(SlotServices site) {
        this.site = site;
    }

    public static void addFunctions(SiteFunctions functions) {
        for (List<SqlType> types :
                List.of(List.of(Types.NAME, Types.NAME), List.of(Types.NAME, Types.NAME, Types.BOOL))) {
            functions.add(
                    "pg_create_logical_replication_slot",
                    types,
                    createResultType("lsn"),
                    SlotAdministration::createSlot);
        }
        functions.add("pg_drop_replication_slot", List.of(Types.NAME), Types.VOID, (arguments, call) -> {
            openSlots(call).dropSlot((String) arguments[0], false);
            return SiteFunctions.VOID;
        });
        functions.add(
                "pg_replication_slot_advance",
                List.of(Types.NAME, Types.PG_LSN),
                createResultType("end_lsn"),
                (arguments, call) ->
                        List.of(arguments[0], openSlots(call).advanceSlot((String) arguments[0], (Long) arguments[1])));
        functions.add("ordo_resume_slot", List.of(Types.NAME, Types.PG_LSN), Types.VOID, (arguments, call) -> {
            openSlots(call).resumeSlot((String) arguments[0], (Long) arguments[1]);
            return SiteFunctions.VOID;
        });
        for (String name : List.of("pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_last_wal_receive_lsn")) {
            functions.add(
                    new SiteObjects.Function(name, List.of(), Types.PG_LSN, false),
                    (_, call) -> readStreamPosition(call));
        }
        functions.add(
                new SiteObjects.Function("ordo_set_stream_retention", List.of(Types.INT8), Types.VOID, true),
                SlotAdministration::setRetention);
    }

    private static SqlType createResultType(String positionName) {
        return SqlType.createRecord(
                List.of(new SqlType.Field("slot_name", Types.NAME), new SqlType.Field(positionName, Types.PG_LSN)));
    }

    private static ReplicationSlots openSlots(SiteCall call) {
        return new ReplicationSlots(call.handlers().slots().site, call.getClient());
    }

    private static Object createSlot(Object[] arguments, SiteCall call) {
        if (arguments.length > 2 && (Boolean) arguments[2]) {
            throw SqlException.unsupported("a temporary slot outside a replication connection");
        }
        SlotLease lease = openSlots(call).createSlot((String) arguments[0], (String) arguments[1], false);
        try (Snapshot snapshot = call.handlers().slots().site.database().store.acquireSnapshot()) {
            return List.of(arguments[0], lease.readSlot(snapshot).confirmedPosition());
        } finally {
            lease.releaseSlot().join();
        }
    }

    private static Object setRetention(Object[] arguments, SiteCall call) {
        long byteCount = (Long) arguments[0];
        if (byteCount < MIN_RETENTION_BYTES) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "bytes=%d is below minBytes=%d".formatted(byteCount, MIN_RETENTION_BYTES));
        }
        openSlots(call).setRetention(byteCount);
        return SiteFunctions.VOID;
    }

    public List<@Nullable Object[]> readRows() {
        List<@Nullable Object[]> rows = new ArrayList<>();
        try (Snapshot snapshot = site.database().store.acquireSnapshot()) {
            SlotTable table = SlotTable.read(snapshot);
            long endPosition = StreamLog.readEndPosition(snapshot);
            long nowMillis = ClusterRecord.read(snapshot, BlockingMode.BLOCKING).getOrderedTimeMillis();
            for (SlotTable.Slot slot : table.getSlots()) {
                rows.add(new @Nullable Object[] {
                    slot.name(),
                    ReplicationSlots.PLUGIN_NAME,
                    "logical",
                    Catalog.DATABASE_NAME,
                    slot.isTemporary(),
                    slot.isActive(nowMillis),
                    null,
                    null,
                    null,
                    slot.isLost() ? null : slot.confirmedPosition(),
                    slot.confirmedPosition(),
                    slot.isLost() ? "lost" : "reserved",
                    slot.isLost() ? null : table.getRetentionBytes() - slot.countRetainedBytes(endPosition),
                    false
                });
            }
        }
        return rows;
    }

    /** Returns the latest position before which the transaction sees every commit, so that a consumer can stream the rest. */
    private static long readStreamPosition(SiteCall call) {
        StatementAttempt attempt = call.context().getAttempt();
        if (attempt.findRecording() != null) {
            attempt.getRecording().tryMoveSnapshot(BlockingMode.BLOCKING);
            if (!attempt.hasReadSlots) {
                attempt.getRecording().pinSnapshot(); // No read set covers the position.
            }
        }
        Snapshot snapshot = attempt.findSnapshot();
        // The slots' positions, with which a monitor compares this one, are those of the latest state.
        return snapshot != null && !attempt.hasReadSlots
                ? StreamLog.readEndPosition(snapshot)
                : openSlots(call).readEndPosition();
    }
}
