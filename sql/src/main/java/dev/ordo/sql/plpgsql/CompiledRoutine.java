package dev.ordo.sql.plpgsql;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A parsed routine. */
@SuppressWarnings("DoNotCallSuggester")
public final class CompiledRoutine {
    public CompiledRoutine(Routine routine, Catalog catalog, PlanFactory planFactory) {}

    public static void runBlock(String body, PlanFactory planFactory, Execution execution) {
        throw SqlException.unsupported("DO");
    }

    public void validate(Execution execution) {}

    public @Nullable Object call(SqlType resultType, @Nullable Object[] arguments, Execution execution) {
        throw SqlException.unsupported("a user-defined function");
    }
}
