package dev.ordo.engine.system;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.activity.SessionRegistry;
import dev.ordo.transaction.activity.StatementStatistics;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The site's sessions and statements, as each caller may see and interrupt them. */
public record ActivityRelations(
        LocalDatabase database, Scheduler scheduler, SessionRegistry sessions, StatementStatistics statements) {
    static final String ACTIVITY = "pg_stat_activity";
    static final String STATEMENTS = "pg_stat_statements";

    static final SiteObjects.Relation ACTIVITY_SIGNATURE = new SiteObjects.Relation(
            ACTIVITY,
            List.of(
                    new ResultColumn("datname", Types.NAME),
                    new ResultColumn("pid", Types.INT4),
                    new ResultColumn("usesysid", Types.OID),
                    new ResultColumn("usename", Types.NAME),
                    new ResultColumn("application_name", Types.TEXT),
                    new ResultColumn("client_addr", Types.TEXT),
                    new ResultColumn("client_port", Types.INT4),
                    new ResultColumn("backend_start", Types.TIMESTAMPTZ),
                    new ResultColumn("xact_start", Types.TIMESTAMPTZ),
                    new ResultColumn("query_start", Types.TIMESTAMPTZ),
                    new ResultColumn("state_change", Types.TIMESTAMPTZ),
                    new ResultColumn("wait_event_type", Types.TEXT),
                    new ResultColumn("wait_event", Types.TEXT),
                    new ResultColumn("state", Types.TEXT),
                    new ResultColumn("memory_bytes", Types.INT8),
                    new ResultColumn("query", Types.TEXT),
                    new ResultColumn("backend_type", Types.TEXT)));

    static final SiteObjects.Relation STATEMENTS_SIGNATURE = new SiteObjects.Relation(
            STATEMENTS,
            List.of(
                    new ResultColumn("userid", Types.OID),
                    new ResultColumn("queryid", Types.INT8),
                    new ResultColumn("query", Types.TEXT),
                    new ResultColumn("calls", Types.INT8),
                    new ResultColumn("total_exec_time", Types.FLOAT8),
                    new ResultColumn("max_exec_time", Types.FLOAT8),
                    new ResultColumn("mean_exec_time", Types.FLOAT8),
                    new ResultColumn("rows", Types.INT8),
                    new ResultColumn("errors", Types.INT8),
                    new ResultColumn("total_commit_time", Types.FLOAT8),
                    new ResultColumn("aborts", Types.INT8),
                    new ResultColumn("replays", Types.INT8)));

    private static final String HIDDEN_QUERY = "<insufficient privilege>";
    private static final double NANOS_PER_MILLISECOND = 1e6;

    /** Returns a test of whether caller may access the sessions and statements of the user with an oid. */
    private IntPredicate createAccessTest(ClientContext caller) {
        Catalog catalog = database.loadLatestCatalog(BlockingMode.BLOCKING);
        caller.checkRole(catalog);
        boolean isAdministrator = catalog.getRole(caller.getRoleName()).isSuperuser();
        int userOid = catalog.getRole(caller.getEffectiveUserName()).oid();
        return ownerOid -> isAdministrator || ownerOid == userOid;
    }

    List<@Nullable Object[]> readSessions(ClientContext caller) {
        IntPredicate mayAccess = createAccessTest(caller);
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (SessionActivity session : sessions.listSessions()) {
            SessionActivity.Identity identity = session.identity;
            boolean isVisible = mayAccess.test(identity.userOid());
            SessionActivity.WaitEvent wait =
                    session.isActive ? session.waitEvent : SessionActivity.WaitEvent.CLIENT_READ;
            rows.add(new @Nullable Object[] {
                Catalog.DATABASE_NAME,
                (long) identity.processId(),
                (long) identity.userOid(),
                identity.userName(),
                session.applicationName,
                isVisible ? identity.clientAddress() : null,
                isVisible ? (long) identity.clientPort() : null,
                isVisible ? toTimestamp(session.startNanos) : null,
                isVisible ? toTimestamp(session.transactionStartNanos) : null,
                isVisible ? toTimestamp(session.queryStartNanos) : null,
                isVisible ? toTimestamp(session.stateChangeNanos) : null,
                isVisible && wait != null ? wait.type() : null,
                isVisible && wait != null ? wait.name() : null,
                isVisible ? session.describeState() : null,
                isVisible ? sessions.getHeldBytes(session) : null,
                isVisible ? session.query : HIDDEN_QUERY,
                "client backend"
            });
        }
        return rows;
    }

    List<@Nullable Object[]> readStatements(ClientContext caller) {
        IntPredicate mayAccess = createAccessTest(caller);
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (StatementStatistics.Entry entry : statements.listEntries()) {
            long callCount = entry.callCount.sum();
            if (callCount == 0) {
                continue;
            }
            boolean isVisible = mayAccess.test(entry.key.userOid());
            double executionMillis = entry.executionNanos.sum() / NANOS_PER_MILLISECOND;
            rows.add(new @Nullable Object[] {
                (long) entry.key.userOid(),
                isVisible ? Hashes.hashBytes(entry.key.query().getBytes(StandardCharsets.UTF_8)) : null,
                isVisible ? entry.key.query() : HIDDEN_QUERY,
                callCount,
                executionMillis,
                entry.maxExecutionNanos.get() / NANOS_PER_MILLISECOND,
                executionMillis / callCount,
                entry.rowCount.sum(),
                entry.errorCount.sum(),
                entry.commitNanos.sum() / NANOS_PER_MILLISECOND,
                entry.abortCount.sum(),
                entry.replayCount.sum()
            });
        }
        return rows;
    }

    /** Returns the control of a session at this site, or null. Throws if the caller may not interrupt it. */
    SessionActivity.@Nullable Control findControl(int processId, ClientContext caller) {
        IntPredicate mayAccess = createAccessTest(caller);
        SessionActivity session = sessions.findSession(processId);
        if (session != null && !mayAccess.test(session.identity.userOid())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "only an administrator can interrupt another user's session: pid=" + processId);
        }
        return session == null ? null : session.control;
    }

    private @Nullable Long toTimestamp(long nanos) {
        return nanos == 0
                ? null
                : DateTimes.fromUnixMicros(scheduler.getWallClockMicros() - (System.nanoTime() - nanos) / 1000);
    }
}
