package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A trigger. It has an oid, but is stored as a part of its table.
 *
 * @param columnIds the columns of UPDATE OF; empty if every UPDATE fires it
 * @param condition that of WHEN, in which a column is qualified by {@code old} or {@code new}
 * @param authorOid the role that created it without owning the table, or 0
 */
public record Trigger(
        int oid,
        String name,
        TriggerTiming timing,
        List<TriggerEvent> events,
        List<Integer> columnIds,
        boolean isForEachRow,
        @Nullable StoredTree condition,
        int routineOid,
        List<String> arguments,
        boolean isEnabled,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int authorOid) {
    /** Returns whether UPDATE OF or the condition names {@code column} of the trigger's {@code table}. */
    public boolean usesColumn(Table table, Column column) {
        return columnIds.contains(column.id()) || (condition != null && condition.dependsOn(table, column));
    }

    public Trigger withName(String newName) {
        return copy(newName, condition, isEnabled);
    }

    public Trigger withEnabled(boolean newIsEnabled) {
        return copy(name, condition, newIsEnabled);
    }

    Trigger mapCondition(UnaryOperator<StoredTree> mapper) {
        return condition == null ? this : copy(name, mapper.apply(condition), isEnabled);
    }

    private Trigger copy(String newName, @Nullable StoredTree newCondition, boolean newIsEnabled) {
        return new Trigger(
                oid,
                newName,
                timing,
                events,
                columnIds,
                isForEachRow,
                newCondition,
                routineOid,
                arguments,
                newIsEnabled,
                authorOid);
    }
}
