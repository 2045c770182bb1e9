package dev.ordo.transaction.client;

import dev.ordo.memory.MemoryOwner;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.transaction.activity.SessionActivity;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client's session state, as its statements see it. It is called on the thread that runs the statement. */
public interface ClientContext extends MemoryOwner {
    /** Returns the authenticated user, who owns the session's request ids. */
    String getUserName();

    /** Returns the role whose privileges apply. */
    String getRoleName();

    /** As {@link #getRoleName}, outside {@link #runAsOwner}. */
    default String getSessionRoleName() {
        return getRoleName();
    }

    /** Returns the user, and each role that {@link #getSessionRoleName} has been. */
    default Set<String> listRoleNames() {
        return Set.copyOf(List.of(getUserName(), getSessionRoleName()));
    }

    /** Runs action on behalf of a SECURITY DEFINER function or a table's definition: {@link #getRoleName} is ownerName meanwhile. */
    default <T extends @Nullable Object> T runAsOwner(String ownerName, Supplier<T> action) {
        return action.get();
    }

    /** Runs action, a repetition of the last statement, under what remains of its {@code statement_timeout}. */
    default <T extends @Nullable Object> T runWithStatementTimeout(Supplier<T> action) {
        return action.get();
    }

    /** Returns the user whose sessions the current role may see and interrupt: the owner during {@link #runAsOwner}. */
    default String getEffectiveUserName() {
        return getUserName();
    }

    /** Throws if, in catalog, the session's user or role has been dropped or renamed, even if its name is in use again. */
    default void checkRole(Catalog catalog) {}

    /**
     * Returns the name under which the client sees its own commits at every site: {@code ordo.client_id}, or else the
     * user and {@code application_name}. Return the same instance while it is unchanged.
     */
    String getClientIdentity();

    /** Returns the schema names of {@code search_path}. Return the same instance while it is unchanged. */
    List<String> getSearchPath();

    SqlTimeZone getTimeZone();

    IntervalStyle getIntervalStyle();

    default DateOrder getDateOrder() {
        return DateOrder.MDY;
    }

    /** Returns the rows of {@code pg_prepared_statements}. */
    default List<@Nullable Object[]> listPreparedStatements() {
        return List.of();
    }

    /** Returns the result of {@code pg_backend_pid()}. */
    int getProcessId();

    /** Returns the value of a setting, or null if there is no such setting. */
    @Nullable
    String findSetting(String name);

    /** Returns the settings that the application has defined, unless their values are empty. */
    default SortedMap<String, String> listCustomSettings() {
        return Collections.emptySortedMap();
    }

    /** Implements {@code set_config}, and returns the new value. A null value resets the setting. */
    String changeSetting(String name, @Nullable String value, boolean isLocal);

    /** Throws unless the current role may make value the default of a role's sessions. */
    default void checkRoleSetting(String name, String value) {}

    /** Returns null unless the running statement is a CALL or DO that may end its transaction. */
    default @Nullable ProcedureProgress findProcedureProgress() {
        return null;
    }

    /** Returns whether the running statement is a transaction of its own. */
    default boolean isStatementAlone() {
        return false;
    }

    /** Returns null unless this client copies tables. */
    default ExportView.@Nullable Client findExportClient() {
        return null;
    }

    /** Returns the action that restores the settings to their present values. */
    default Runnable saveSettings() {
        return () -> {};
    }

    /** As {@link #saveSettings}, for an execution that may be discarded: the settings that it has defined become undefined. */
    default Runnable saveSettingsForRetry() {
        return saveSettings();
    }

    /** Sends a notice. severity is DEBUG, LOG, INFO, NOTICE or WARNING. */
    void sendNotice(String severity, SqlException notice);

    /** Sends the warning that marks a result as stale, which no setting suppresses. */
    default void sendStaleWarning(SqlException warning) {
        sendNotice("WARNING", warning);
    }

    /** As {@link dev.ordo.sql.ExecutionContext#reportRoutineDdl}. */
    default void reportRoutineDdl(String text) {}

    /** Reports what the running statement waits for, or null at the end of the wait. */
    default void reportWait(SessionActivity.@Nullable WaitEvent event) {}

    /** Returns {@code lock_timeout}, or 0 for the default. */
    default long getLockTimeoutNanos() {
        return 0;
    }

    /** Returns {@code ordo.row_locks}. */
    default RowLockPolicy getRowLockPolicy() {
        return RowLockPolicy.FAIL;
    }

    /** Returns {@code ordo.row_lock_idle_timeout}, or 0 if there is none. */
    default long getRowLockIdleTimeoutNanos() {
        return 0;
    }

    /** Returns whether the client has already sent the commit of the running statement's transaction, so that it cannot act on its row locks. */
    default boolean hasSentTransactionEnd() {
        return false;
    }

    /** Returns a number that changes whenever the session works, and is odd while it does. Any thread may call it. */
    default long getActivityCount() {
        return 0;
    }

    /** If a cursor that reserves its rows for each fetch is just starting, returns, once, what tells how many rows a fetch still needs. */
    default @Nullable LongSupplier takeFetchDemand() {
        return null;
    }
}
