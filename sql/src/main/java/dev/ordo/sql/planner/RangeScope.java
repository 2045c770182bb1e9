package dev.ordo.sql.planner;

import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps the ids that one query level of a bound tree defines to their slots and sources. */
final class RangeScope {
    static final RangeScope EMPTY = new RangeScope(null, List.of());

    private final @Nullable RangeScope parent;
    private final List<CompiledRange> ranges;

    /** Each supplier creates the rows of one reference. */
    final Map<Integer, Supplier<CompiledQuery>> commonTables = new HashMap<>();

    /** The SELECT that collects the aggregate, window and set-returning calls of this level. */
    @Nullable
    SelectBlock block;

    RangeScope(@Nullable RangeScope parent, List<CompiledRange> ranges) {
        this.parent = parent;
        this.ranges = ranges;
    }

    static RangeScope ofTable(int rangeId, LogicalPlan.TableRows rows) {
        return new RangeScope(null, List.of(CompiledRange.ofTable(rangeId, rows)));
    }

    /** Returns whether this level or an outer one has a range. */
    boolean hasRanges() {
        return !ranges.isEmpty() || (parent != null && parent.hasRanges());
    }

    CompiledRange getRange(int rangeId) {
        for (CompiledRange range : ranges) {
            if (range.id() == rangeId) {
                return range;
            }
        }
        return getParent("rangeId", rangeId).getRange(rangeId);
    }

    NamedValue getColumn(int rangeId, int columnId) {
        for (CompiledRange range : ranges) {
            NamedValue column = range.id() == rangeId ? range.findColumn(columnId) : null;
            if (column != null) {
                return column;
            }
        }
        return getParent("columnId", columnId).getColumn(rangeId, columnId);
    }

    SelectBlock getBlock(int queryId) {
        return block != null && block.queryId == queryId
                ? block
                : getParent("queryId", queryId).getBlock(queryId);
    }

    CompiledQuery readCommonTable(int tableId) {
        Supplier<CompiledQuery> table = commonTables.get(tableId);
        return table != null ? table.get() : getParent("tableId", tableId).readCommonTable(tableId);
    }

    private RangeScope getParent(String idName, int id) {
        if (parent == null) {
            throw new IllegalArgumentException("the bound tree refers to an undefined " + idName + "=" + id);
        }
        return parent;
    }
}
