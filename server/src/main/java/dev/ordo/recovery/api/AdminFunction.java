package dev.ordo.recovery.api;

import dev.ordo.engine.system.SiteFunction;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CancellationException;

/** The SQL functions for administrators, each named {@code ordo_} and its constant. Each blocks its caller until it is done, and returns text. */
public enum AdminFunction {
    VERIFY,
    BACKUP,
    BACKUP_STALE,
    ADD_SITE,
    REPLACE_SITE,
    REMOVE_SITE,
    PROMOTE_STANDBY,
    SET_SITE_REGION,
    RECOVER_MAJORITY,
    LIST_UNREACHABLE_SITES,
    LIST_MEMBERS;

    /** Runs the functions at a site. */
    public interface Handler {
        /** interruptionCheck throws once the statement is cancelled or has timed out. */
        String callFunction(AdminFunction function, Object[] arguments, Runnable interruptionCheck)
                throws IOException, InterruptedException;
    }

    public static List<SiteFunction> defineFunctions(Handler handler) {
        return Arrays.stream(values())
                .map(function -> function.defineFunction(handler))
                .toList();
    }

    /** Returns the functions for a replica or an offline engine, where each refuses. */
    public static List<SiteFunction> defineRefusingFunctions() {
        return defineFunctions((_, _, _) -> {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "this function does not run at a replica; connect to a site");
        });
    }

    private List<SqlType> getArgumentTypes() {
        return switch (this) {
            case VERIFY, LIST_UNREACHABLE_SITES, LIST_MEMBERS -> List.of();
            case BACKUP, BACKUP_STALE -> List.of(Types.TEXT);
            case ADD_SITE, REPLACE_SITE, SET_SITE_REGION -> List.of(Types.INT4, Types.TEXT);
            case REMOVE_SITE, PROMOTE_STANDBY -> List.of(Types.INT4);
            case RECOVER_MAJORITY -> List.of(Types.BOOL);
        };
    }

    private SiteFunction defineFunction(Handler handler) {
        String name = "ordo_" + name().toLowerCase(Locale.ROOT);
        return new SiteFunction(
                new SiteObjects.Function(name, getArgumentTypes(), Types.TEXT, true), (arguments, client) -> {
                    try {
                        // A method reference would link this package to dev.ordo.memory.
                        return handler.callFunction(this, arguments, () -> client.checkInterrupted());
                    } catch (IOException | UncheckedIOException | StorageException e) {
                        throw new SqlException(SqlState.IO_ERROR, "%s failed: %s".formatted(name, e.getMessage()));
                    } catch (InterruptedException | CancellationException _) {
                        throw new SqlException(
                                SqlState.ADMIN_SHUTDOWN, name + " was cancelled because the site is stopping");
                    }
                });
    }
}
