package dev.ordo.engine.system;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.admission.WorkerWaits;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.AdvisoryLockTable;
import dev.ordo.statemachine.ClusterRecord;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.SlotAdministration;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.lock.AdvisoryLocks;
import dev.ordo.transaction.request.RequestResolver;
import dev.ordo.transaction.statement.OriginContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The SQL functions that depend on the session or the site. They run on a worker, and are never replayed. */
public final class SiteFunctions {
    public static final String VOID = "";
    private static final long SLEEP_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long MIN_REQUEST_RETENTION_SECONDS = 10;

    @FunctionalInterface
    public interface Body {
        @Nullable
        Object call(Object[] arguments, Connection connection);
    }

    /** The body of a function that needs the calling transaction. */
    @FunctionalInterface
    public interface TransactionBody {
        @Nullable
        Object call(Object[] arguments, OriginContext context);
    }

    private final List<SiteObjects.Function> signatures = new ArrayList<>();
    private final Map<String, TransactionBody> bodiesByName = new HashMap<>();

    public SiteFunctions(List<SiteFunction> extraFunctions) {
        addSessionFunctions();
        for (List<SqlType> keyTypes : List.of(List.of(Types.INT8), List.of(Types.INT4, Types.INT4))) {
            addLockFunctions(keyTypes, false);
            addLockFunctions(keyTypes, true);
        }
        addActivityFunctions();
        addSizeFunctions();
        addClusterFunctions();
        SlotAdministration.addFunctions(this);
        register(
                new SiteObjects.Function("pg_current_xact_id", List.of(), Types.XID8, false),
                (_, context) -> context.getTransactionId());
        for (SiteFunction function : extraFunctions) {
            add(function.signature(), (arguments, connection) -> function.body().call(arguments, connection.client));
        }
    }

    public SiteObjects getSiteObjects() {
        return new SiteObjects(SiteRelations.SIGNATURES, List.copyOf(signatures));
    }

    public @Nullable Object call(String name, Object[] arguments, OriginContext context) {
        return Objects.requireNonNull(bodiesByName.get(name), name).call(arguments, context);
    }

    private void addSizeFunctions() {
        addSizeFunction("pg_relation_size", true, false);
        addSizeFunction("pg_table_size", true, false);
        addSizeFunction("pg_indexes_size", false, true);
        addSizeFunction("pg_total_relation_size", true, true);
        add(
                "pg_database_size",
                List.of(Types.NAME),
                Types.INT8,
                (arguments, connection) -> new RelationSizes(connection.site).estimateDatabase((String) arguments[0]));
    }

    private void addSizeFunction(String name, boolean includesRelation, boolean includesIndexes) {
        add(
                name,
                List.of(Types.REGCLASS),
                Types.INT8,
                (arguments, connection) -> new RelationSizes(connection.site)
                        .estimateRelation(((Long) arguments[0]).intValue(), includesRelation, includesIndexes));
    }

    private void addSessionFunctions() {
        bodiesByName.put(SiteObjects.CHECK_ROLE_SETTING, (arguments, context) -> {
            context.getConnection().client.checkRoleSetting((String) arguments[0], (String) arguments[1]);
            return VOID;
        });
        add("current_setting", List.of(Types.TEXT), Types.TEXT, SiteFunctions::getSetting);
        add("current_setting", List.of(Types.TEXT, Types.BOOL), Types.TEXT, SiteFunctions::getSetting);
        bodiesByName.put(
                SiteObjects.RESET_CONFIG,
                (arguments, context) -> context.getConnection()
                        .client
                        .changeSetting((String) arguments[0], null, (Boolean) arguments[1]));
        add(
                SiteObjects.SET_CONFIG,
                List.of(Types.TEXT, Types.TEXT, Types.BOOL),
                Types.TEXT,
                (arguments, connection) -> connection.client.changeSetting(
                        (String) arguments[0], (String) arguments[1], (Boolean) arguments[2]));
        add(
                "version",
                List.of(),
                Types.TEXT,
                (_, connection) -> "PostgreSQL " + connection.client.findSetting("server_version"));
        add("session_user", List.of(), Types.NAME, (_, connection) -> connection.client.getUserName());
        add("pg_backend_pid", List.of(), Types.INT4, (_, connection) -> (long) connection.client.getProcessId());
        add("pg_is_in_recovery", List.of(), Types.BOOL, (_, connection) -> !connection.site.lease.isCurrent());
        add("pg_sleep", List.of(Types.FLOAT8), Types.VOID, (arguments, connection) -> {
            WorkerWaits.runWait(() -> sleep((Double) arguments[0], connection));
            return VOID;
        });
        add("pg_advisory_unlock_all", List.of(), Types.VOID, (_, connection) -> {
            connection.getLocks().releaseSessionLocks();
            return VOID;
        });
    }

    private void addLockFunctions(List<SqlType> keyTypes, boolean isShared) {
        String suffix = isShared ? "_shared" : "";
        register(new SiteObjects.Function("pg_advisory_lock" + suffix, keyTypes, Types.VOID, false), (key, context) -> {
            context.acquireLock(createSessionLock(key, isShared), true);
            return VOID;
        });
        register(
                new SiteObjects.Function("pg_try_advisory_lock" + suffix, keyTypes, Types.BOOL, false),
                (key, context) -> context.acquireLock(createSessionLock(key, isShared), false));
        register(
                new SiteObjects.Function("pg_advisory_unlock" + suffix, keyTypes, Types.BOOL, false),
                (key, context) -> context.releaseLock(createSessionLock(key, isShared)));
    }

    private void addActivityFunctions() {
        addInterruptFunction("pg_cancel_backend", SessionActivity.Control::cancelStatement);
        addInterruptFunction(
                "pg_terminate_backend",
                control -> control.terminate(new SqlException(
                        SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command")));
        add(new SiteObjects.Function("pg_stat_statements_reset", List.of(), Types.VOID, true), (_, connection) -> {
            connection.site.statements.reset();
            return VOID;
        });
    }

    private void addInterruptFunction(String name, Consumer<SessionActivity.Control> action) {
        add(name, List.of(Types.INT4), Types.BOOL, (arguments, connection) -> {
            int processId = ((Long) arguments[0]).intValue();
            SessionActivity.Control control = new ActivityRelations(connection).findControl(processId);
            if (control != null) {
                action.accept(control);
            } else {
                connection.client.sendNotice(
                        "WARNING",
                        new SqlException(
                                SqlState.WARNING, "pid=%d is not a session of this site".formatted(processId)));
            }
            return control != null;
        });
    }

    private void addClusterFunctions() {
        add("ordo_resolve_request", List.of(Types.TEXT), Types.TEXT, SiteFunctions::resolveRequest);
        add("ordo_resolve_request", List.of(Types.TEXT, Types.INT4), Types.TEXT, SiteFunctions::resolveRequest);
        add(
                new SiteObjects.Function("ordo_set_replay", List.of(Types.BOOL), Types.VOID, true),
                (arguments, connection) -> {
                    apply(new Message.SetReplay((Boolean) arguments[0]), connection);
                    return VOID;
                });
        add(
                new SiteObjects.Function("ordo_finalize_upgrade", List.of(), Types.INT4, true),
                (_, connection) -> finalizeUpgrade(connection));
        add(
                new SiteObjects.Function("ordo_set_request_retention", List.of(Types.INT4), Types.VOID, true),
                SiteFunctions::setRequestRetention);
        addReplicaFunction("ordo_add_replica", true);
        addReplicaFunction("ordo_remove_replica", false);
    }

    private void addReplicaFunction(String name, boolean isMember) {
        add(
                new SiteObjects.Function(name, List.of(Types.INT4), Types.TEXT, true),
                (arguments, connection) -> ReplicaAdministration.setMembership(
                        connection.site, ((Long) arguments[0]).intValue(), isMember));
    }

    public void add(String name, List<SqlType> argumentTypes, SqlType resultType, Body body) {
        add(new SiteObjects.Function(name, argumentTypes, resultType, false), body);
    }

    public void add(SiteObjects.Function signature, Body body) {
        register(signature, (arguments, context) -> body.call(arguments, context.getConnection()));
    }

    public void register(SiteObjects.Function signature, TransactionBody body) {
        signatures.add(signature);
        bodiesByName.put(signature.name(), body);
    }

    private static @Nullable Object getSetting(Object[] arguments, Connection connection) {
        String value = connection.client.findSetting((String) arguments[0]);
        if (value == null && (arguments.length == 1 || !(Boolean) arguments[1])) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + arguments[0] + "\"");
        }
        return value;
    }

    private static long finalizeUpgrade(Connection connection) {
        int version = ClusterRecord.SUPPORTED_VERSION;
        if (connection.site.stateMachine.getClusterVersion() < Message.FinalizeUpgrade.MIN_CLUSTER_VERSION
                || !((Outcome.Answer) apply(new Message.FinalizeUpgrade(version), connection)).value()) {
            throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "not all sites support clusterVersion=" + version)
                    .withHint("Upgrade or remove the sites for which ordo status shows an earlier release.");
        }
        return version;
    }

    private static Object setRequestRetention(Object[] arguments, Connection connection) {
        long seconds = (Long) arguments[0];
        if (seconds < MIN_REQUEST_RETENTION_SECONDS) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "seconds=%d is below minSeconds=%d".formatted(seconds, MIN_REQUEST_RETENTION_SECONDS));
        }
        apply(new Message.SetRequestRetention(seconds), connection);
        return VOID;
    }

    private static AdvisoryLocks.Lock createSessionLock(Object[] key, boolean isShared) {
        return new AdvisoryLocks.Lock(AdvisoryLockTable.computeLockId(key), isShared, AdvisoryLocks.Scope.SESSION);
    }

    private static Object resolveRequest(Object[] arguments, Connection connection) {
        RequestResolver resolver = new RequestResolver(connection);
        Futures.getResult(resolver.awaitLease());
        long maxAgeSeconds = arguments.length == 1 ? Long.MAX_VALUE : (Long) arguments[1];
        if (Futures.getResult(resolver.resolve((String) arguments[0], maxAgeSeconds))) {
            return "committed";
        }
        return resolver.haveRolesChanged() ? resolveRequest(arguments, connection) : "aborted";
    }

    private static Outcome apply(Message message, Connection connection) {
        return Futures.getChangeOutcome(
                connection.site.submitter.submit(message).join());
    }

    private static void sleep(double seconds, Connection connection) {
        Scheduler scheduler = connection.site.scheduler;
        long startNanos = scheduler.getNanoTime();
        long durationNanos = (long) (seconds * 1e9);
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos = scheduler.getNanoTime() - startNanos) {
            connection.client.checkInterrupted();
            CompletableFuture<Void> slice = new CompletableFuture<>();
            scheduler.schedule(
                    () -> Futures.complete(slice), Math.min(durationNanos - elapsedNanos, SLEEP_SLICE_NANOS));
            slice.join();
        }
    }
}
