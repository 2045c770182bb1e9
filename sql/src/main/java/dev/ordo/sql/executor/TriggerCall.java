package dev.ordo.sql.executor;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import org.jspecify.annotations.Nullable;

/**
 * One call of a trigger function. Each row is a record, which may be traced and is not modified.
 *
 * @param oldRow null for INSERT and for a statement trigger
 * @param newRow null for DELETE and for a statement trigger
 */
public record TriggerCall(
        Routine function,
        Table table,
        String schemaName,
        Trigger trigger,
        TriggerEvent event,
        @Nullable Object oldRow,
        @Nullable Object newRow) {}
