package dev.ordo.sql.analyzer;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.GroupingPlan;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Checks that the expressions which a grouped SELECT evaluates for each group have one value in it. */
final class GroupingCheck {

    private final int queryId;
    private final Map<Integer, RangeVariable> variablesByRangeId = new HashMap<>();
    private final List<BoundExpression> keys = new ArrayList<>();
    private final Set<Integer> usedPrimaryKeyOids = new TreeSet<>();

    GroupingCheck(int queryId, List<RangeVariable> variables, List<BoundExpression> groupKeys) {

        this.queryId = queryId;
        variables.forEach(variable -> variablesByRangeId.put(variable.rangeId(), variable));
        keys.addAll(removeIdentityCasts(groupKeys));
    }

    /** Raises 42803 unless each of trees, which may be null, is grouped. Returns the primary keys on which that depends. */
    List<Integer> checkGrouped(List<@Nullable Object> trees) {
        for (Object tree : trees) {
            if (tree != null) {
                List<?> nodes = tree instanceof List<?> list ? list : List.of(tree);
                removeIdentityCasts(nodes).forEach(node -> checkNode(node, false));
            }
        }
        return List.copyOf(usedPrimaryKeyOids);
    }

    /** A cast that keeps the value, as from varchar to text, forms the same groups as its operand. */
    private static <T> T removeIdentityCasts(T tree) {
        return BoundTrees.transform(
                tree, node -> node instanceof BoundExpression.Cast cast && isIdentity(cast) ? cast.operand() : node);
    }

    private static boolean isIdentity(BoundExpression.Cast cast) {
        SqlType source = cast.operand().type();
        Cast conversion = Casts.find(source, cast.type(), cast.context());
        return conversion != null
                && conversion.isIdentity()
                && source.kind() == cast.type().kind();
    }

    private void checkNode(Object node, boolean isInSubquery) {
        if (node instanceof BoundExpression value
                && (!isInSubquery || node instanceof BoundExpression.ColumnReference)
                && keys.contains(value)) {
            return;
        }
        switch (node) {
            case BoundExpression.Aggregate aggregate
            when aggregate.queryId() == queryId ->
                aggregate.getDirectArguments().forEach(argument -> checkNode(argument, isInSubquery));
            case BoundExpression.Grouping grouping
            when grouping.queryId() == queryId -> {
                if (!keys.containsAll(grouping.keys())) {
                    throw GroupingPlan.createNonKeyError();
                }
            }
            case BoundExpression.ColumnReference column -> checkColumn(column, isInSubquery);
            case BoundExpression.WholeRow row
            when variablesByRangeId.containsKey(row.rangeId()) ->
                requireNonNull(variablesByRangeId.get(row.rangeId()))
                        .columns()
                        .forEach(column -> checkNode(column.value(), isInSubquery));
            default ->
                BoundTrees.forEachChild(node, child -> checkNode(child, isInSubquery || node instanceof BoundQuery));
        }
    }

    /** Checks a column that is not a key. A table's primary key determines its other columns. */
    private void checkColumn(BoundExpression.ColumnReference column, boolean isInSubquery) {
        RangeVariable variable = variablesByRangeId.get(column.rangeId());
        if (variable == null) {
            return;
        }
        List<BoundExpression> values = OutputColumn.listValues(variable.columns());
        Table table = variable.table();
        Index primaryKey = table == null ? null : table.findPrimaryKey();
        if (table != null
                && primaryKey != null
                && primaryKey.isUnique()
                && primaryKey.getColumnIds().stream()
                        .allMatch(id -> keys.contains(values.get(table.getColumnIndex(id))))) {
            usedPrimaryKeyOids.add(primaryKey.oid());
        } else {
            throw isInSubquery
                    ? new SqlException(SqlState.GROUPING_ERROR, "subquery uses ungrouped column from outer query")
                    : SqlException.format(
                            SqlState.GROUPING_ERROR,
                            "column \"%s.%s\" must appear in the GROUP BY clause or be used in an aggregate function",
                            variable.name(),
                            values.contains(column)
                                    ? variable.columns()
                                            .get(values.indexOf(column))
                                            .name()
                                    : column.type().isSameAs(Types.TID) ? "ctid" : "tableoid");
        }
    }
}
