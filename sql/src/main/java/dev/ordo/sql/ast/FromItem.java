package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One source of rows in a FROM or USING clause. */
public sealed interface FromItem {
    /** A table, view or common table expression. */
    record Relation(QualifiedName name, @Nullable Alias alias) implements FromItem {}

    /** {@code [LATERAL] (query) [alias]}. */
    record Subquery(Query query, @Nullable Alias alias, boolean isLateral) implements FromItem {}

    /** {@code call [WITH ORDINALITY] [alias]}, which is always lateral. */
    record Function(
            Expression.FunctionCall call,
            boolean withOrdinality,
            @Nullable Alias alias) implements FromItem {}

    /** A join. It has at most one of {@code condition}, {@code usingColumns} and {@code isNatural}.
     *
     * @param usingAlias the name of the merged columns, from {@code USING (...) AS name}
     */
    record Join(
            JoinType type,
            FromItem left,
            FromItem right,
            @Nullable Expression condition,
            List<String> usingColumns,
            @Nullable String usingAlias,
            boolean isNatural)
            implements FromItem {}

    /** The join types. A cross join is an inner join without a condition. */
    enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    /**
     * {@code AS name [(columnNames)]}.
     *
     * @param columnTypes empty, except in the column definition list of a function
     */
    record Alias(String name, List<String> columnNames, List<TypeName> columnTypes) {}
}
