package dev.ordo.engine.system;

import dev.ordo.coordinator.admission.WorkerWaits;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.lock.AdvisoryLocks;
import dev.ordo.transaction.statement.OriginContext;
import dev.ordo.transaction.statement.SiteCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The SQL functions that depend on the session or the site. They run on a worker, and are never replayed. */
public final class SiteFunctions {
    public static final String VOID = "";

    @FunctionalInterface
    public interface Body {
        @Nullable
        Object call(Object[] arguments, SiteCall call);
    }

    private final List<SiteObjects.Function> signatures = new ArrayList<>();
    private final Map<String, Body> bodiesByName = new HashMap<>();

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
        add(
                new SiteObjects.Function("pg_current_xact_id", List.of(), Types.XID8, false),
                (_, call) -> call.context().getTransactionId());
        for (SiteFunction function : extraFunctions) {
            add(function.signature(), (arguments, call) -> function.body().call(arguments, call.getClient()));
        }
    }

    public SiteObjects getSiteObjects() {
        return new SiteObjects(SiteRelations.SIGNATURES, List.copyOf(signatures));
    }

    /** Returns the functions and views of the site that has handlers. */
    public SiteCalls bindHandlers(SystemHandlers handlers) {
        return new SiteCalls() {
            @Override
            public @Nullable Object callFunction(String name, Object[] arguments, OriginContext context) {
                return Objects.requireNonNull(bodiesByName.get(name), name)
                        .call(arguments, new SiteCall(context, handlers));
            }

            @Override
            public List<@Nullable Object[]> readRelation(String name, OriginContext context) {
                return handlers.relations().readRows(name, new SiteCall(context, handlers));
            }
        };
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
                (arguments, call) -> call.handlers().sizes().estimateDatabase((String) arguments[0]));
    }

    private void addSizeFunction(String name, boolean includesRelation, boolean includesIndexes) {
        add(
                name,
                List.of(Types.REGCLASS),
                Types.INT8,
                (arguments, call) -> call.handlers()
                        .sizes()
                        .estimateRelation(((Long) arguments[0]).intValue(), includesRelation, includesIndexes));
    }

    private void addSessionFunctions() {
        bodiesByName.put(SiteObjects.CHECK_ROLE_SETTING, (arguments, call) -> {
            call.getClient().checkRoleSetting((String) arguments[0], (String) arguments[1]);
            return VOID;
        });
        add("current_setting", List.of(Types.TEXT), Types.TEXT, SiteFunctions::getSetting);
        add("current_setting", List.of(Types.TEXT, Types.BOOL), Types.TEXT, SiteFunctions::getSetting);
        bodiesByName.put(
                SiteObjects.RESET_CONFIG,
                (arguments, call) ->
                        call.getClient().changeSetting((String) arguments[0], null, (Boolean) arguments[1]));
        add(
                SiteObjects.SET_CONFIG,
                List.of(Types.TEXT, Types.TEXT, Types.BOOL),
                Types.TEXT,
                (arguments, call) -> call.getClient()
                        .changeSetting((String) arguments[0], (String) arguments[1], (Boolean) arguments[2]));
        add(
                "version",
                List.of(),
                Types.TEXT,
                (_, call) -> "PostgreSQL " + call.getClient().findSetting("server_version"));
        add("session_user", List.of(), Types.NAME, (_, call) -> call.getClient().getUserName());
        add("pg_backend_pid", List.of(), Types.INT4, (_, call) ->
                (long) call.getClient().getProcessId());
        add(
                "pg_is_in_recovery",
                List.of(),
                Types.BOOL,
                (_, call) -> !call.handlers().cluster().isSiteCurrent());
        add("pg_sleep", List.of(Types.FLOAT8), Types.VOID, (arguments, call) -> {
            double seconds = (Double) arguments[0];
            WorkerWaits.runSleep(seconds, () -> call.handlers().cluster().sleep(seconds, call.getClient()));
            return VOID;
        });
        add("pg_advisory_unlock_all", List.of(), Types.VOID, (_, call) -> {
            call.context().session.getLocks().releaseSessionLocks();
            return VOID;
        });
    }

    private void addLockFunctions(List<SqlType> keyTypes, boolean isShared) {
        String suffix = isShared ? "_shared" : "";
        add(new SiteObjects.Function("pg_advisory_lock" + suffix, keyTypes, Types.VOID, false), (key, call) -> {
            acquireSessionLock(key, isShared, true, call.context());
            return VOID;
        });
        add(
                new SiteObjects.Function("pg_try_advisory_lock" + suffix, keyTypes, Types.BOOL, false),
                (key, call) -> acquireSessionLock(key, isShared, false, call.context()));
        add(
                new SiteObjects.Function("pg_advisory_unlock" + suffix, keyTypes, Types.BOOL, false),
                (key, call) -> call.context().getLocks().releaseLock(createSessionLock(key, isShared)));
    }

    private void addActivityFunctions() {
        addInterruptFunction("pg_cancel_backend", SessionActivity.Control::cancelStatement);
        addInterruptFunction(
                "pg_terminate_backend",
                control -> control.terminate(new SqlException(
                        SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command")));
        add(new SiteObjects.Function("pg_stat_statements_reset", List.of(), Types.VOID, true), (_, call) -> {
            call.handlers().activity().statements().reset();
            return VOID;
        });
    }

    private void addInterruptFunction(String name, Consumer<SessionActivity.Control> action) {
        add(name, List.of(Types.INT4), Types.BOOL, (arguments, call) -> {
            int processId = ((Long) arguments[0]).intValue();
            SessionActivity.Control control = call.handlers().activity().findControl(processId, call.getClient());
            if (control != null) {
                action.accept(control);
            } else {
                call.getClient()
                        .sendNotice(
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
        add(new SiteObjects.Function("ordo_set_replay", List.of(Types.BOOL), Types.VOID, true), (arguments, call) -> {
            call.handlers().cluster().applyMessage(new Message.SetReplay((Boolean) arguments[0]));
            return VOID;
        });
        add(
                new SiteObjects.Function("ordo_finalize_upgrade", List.of(), Types.INT4, true),
                (_, call) -> call.handlers().cluster().finalizeUpgrade());
        add(
                new SiteObjects.Function("ordo_set_request_retention", List.of(Types.INT4), Types.VOID, true),
                (arguments, call) -> {
                    call.handlers().cluster().setRequestRetention((Long) arguments[0]);
                    return VOID;
                });
        addReplicaFunction("ordo_add_replica", true);
        addReplicaFunction("ordo_remove_replica", false);
    }

    private void addReplicaFunction(String name, boolean isMember) {
        add(
                new SiteObjects.Function(name, List.of(Types.INT4), Types.TEXT, true),
                (arguments, call) ->
                        call.handlers().replicas().setMembership(((Long) arguments[0]).intValue(), isMember));
    }

    public void add(String name, List<SqlType> argumentTypes, SqlType resultType, Body body) {
        add(new SiteObjects.Function(name, argumentTypes, resultType, false), body);
    }

    public void add(SiteObjects.Function signature, Body body) {
        signatures.add(signature);
        bodiesByName.put(signature.name(), body);
    }

    private static @Nullable Object getSetting(Object[] arguments, SiteCall call) {
        String value = call.getClient().findSetting((String) arguments[0]);
        if (value == null && (arguments.length == 1 || !(Boolean) arguments[1])) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + arguments[0] + "\"");
        }
        return value;
    }

    private static AdvisoryLocks.Lock createSessionLock(Object[] key, boolean isShared) {
        return new AdvisoryLocks.Lock(LockTable.computeLockId(key), isShared, AdvisoryLocks.Scope.SESSION);
    }

    private static boolean acquireSessionLock(Object[] key, boolean isShared, boolean waits, OriginContext context) {
        return context.getLocks().acquireLock(createSessionLock(key, isShared), waits, context.getAttempt());
    }

    private static Object resolveRequest(Object[] arguments, SiteCall call) {
        long maxAgeSeconds = arguments.length == 1 ? Long.MAX_VALUE : (Long) arguments[1];
        return call.handlers().cluster().resolveRequest((String) arguments[0], maxAgeSeconds, call.context())
                ? "committed"
                : "aborted";
    }
}
