package dev.ordo.sql.bound;

import dev.ordo.sql.ast.FromItem.JoinType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One source of rows in a FROM or USING clause. Aliases and column names serve only to print it. */
public sealed interface BoundFromItem {
    /** An item whose columns expressions refer to by its id. */
    sealed interface Range extends BoundFromItem {
        int id();

        @Nullable
        String alias();
    }

    /** A table, view, sequence or system relation. */
    record RelationRange(int id, @Nullable String alias, int relationOid) implements Range {}

    /** A view in pg_catalog that the site implements, and that has no oid. Its columns are identified by position. */
    record SiteRange(int id, @Nullable String alias, String relationName, List<String> columnNames) implements Range {}

    /** A reference to the common table with tableId. Inside that table's own query, it reads the working table. */
    record CommonTableRange(int id, @Nullable String alias, int tableId, List<String> columnNames) implements Range {}

    /** {@code [LATERAL] (query)}. */
    record SubqueryRange(int id, @Nullable String alias, BoundQuery query, boolean isLateral, List<String> columnNames)
            implements Range {}

    /**
     * A function, or one call of unnest for each of its several arguments. Each field of a record becomes a column.
     *
     * @param hasColumnDefinitions whether a column definition list has given the call its record type
     */
    record FunctionRange(
            int id,
            @Nullable String alias,
            List<BoundExpression> calls,
            boolean withOrdinality,
            boolean hasColumnDefinitions,
            List<String> columnNames)
            implements Range {}

    /** A view with its query, which runs with the privileges of the view's owner. Only the rewriter creates it. */
    record ExpandedView(int id, @Nullable String alias, int relationOid, BoundQuery query) implements Range {}

    /**
     * A join. A reference to a column that USING merges is the expression that computes it from the two sides.
     *
     * @param condition null for a cross join. With usingNames, an equality for each, in a conjunction if there are several
     * @param usingNames the columns of USING or NATURAL, as they were called in the analysis
     */
    record Join(
            JoinType type,
            BoundFromItem left,
            BoundFromItem right,
            @Nullable BoundExpression condition,
            List<String> usingNames)
            implements BoundFromItem {}
}
