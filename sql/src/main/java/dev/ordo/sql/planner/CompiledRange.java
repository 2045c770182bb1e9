package dev.ordo.sql.planner;

import com.google.common.collect.Lists;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The slots of an item of FROM.
 *
 * @param columnIds parallel to columns; see {@link BoundExpression.ColumnReference}
 * @param table its source, if it is a table
 * @param presenceMarker on the nullable side of an outer join, a slot that is null only where the join has extended the row
 */
record CompiledRange(
        int id,
        List<NamedValue> columns,
        List<Integer> columnIds,
        LogicalPlan.@Nullable TableRows table,
        @Nullable Scalar presenceMarker) {
    static CompiledRange ofTable(int id, LogicalPlan.TableRows rows) {
        return new CompiledRange(id, rows.columns, Lists.transform(rows.columns, NamedValue::columnId), rows, null);
    }

    /** Creates a range whose columns are those of a relation. */
    static CompiledRange ofRelation(int id, List<NamedValue> columns) {
        return new CompiledRange(id, columns, Lists.transform(columns, NamedValue::columnId), null, null);
    }

    /** Creates a range whose columns are identified by position. */
    static CompiledRange ofPositions(int id, List<NamedValue> columns) {
        return new CompiledRange(
                id, columns, IntStream.rangeClosed(1, columns.size()).boxed().toList(), null, null);
    }

    @Nullable
    NamedValue findColumn(int columnId) {
        boolean isAtPosition = columnId >= 1 && columnId <= columnIds.size() && columnIds.get(columnId - 1) == columnId;
        int index = isAtPosition ? columnId - 1 : columnIds.indexOf(columnId);
        return index < 0 ? null : columns.get(index);
    }

    boolean isNullable() {
        return presenceMarker != null;
    }

    /** @param sideMarker the marker of the side of the join, for a range that has no row key */
    CompiledRange makeNullable(@Nullable Scalar sideMarker) {
        Scalar marker = table != null ? new Scalar.Slot(Types.BYTEA, table.getKeySlot(), table.alias) : sideMarker;
        return isNullable() ? this : new CompiledRange(id, columns, columnIds, table, marker);
    }
}
