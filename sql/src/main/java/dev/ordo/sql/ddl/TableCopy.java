package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Recognizes a CREATE TABLE AS whose query maps and filters the rows of one large table. */
final class TableCopy {
    private TableCopy() {}

    /** Returns the build that fills target with the result of query, whose names are those of catalog, or null if there is none. */
    static @Nullable TableBuild findBuild(DdlContext context, Catalog catalog, Query query, Table target) {
        if (!(query.equals(Query.of(query.body()))
                && query.body() instanceof Query.Select select
                && select.equals(new Query.Select(
                        false, List.of(), select.items(), select.from(), select.where(), List.of(), null, List.of()))
                && select.from().size() == 1
                && select.from().getFirst() instanceof FromItem.Relation from
                && (from.alias() == null || from.alias().columnNames().isEmpty())
                && catalog.findRelation(from.name(), context.searchPath) instanceof Table source
                && !source.isPartitioned()
                && source.materialization() == null
                && context.access.canReadAllRows(source)
                && context.canBuildFrom(source, DdlContext.MAX_TRANSACTIONAL_ROW_COUNT))) {
            return null;
        }
        // The change stream gets only the rows that a transaction writes.
        if (!Publication.listByTable(context.getCatalog(), target.oid()).isEmpty()
                && context.execution.mayHaveReplicationSlot()) {
            return null;
        }
        Table named = from.alias() == null
                ? source
                : source.withHeader(source.header().withName(from.alias().name()));
        try {
            Map<Integer, StoredTree> conversions = new TreeMap<>();
            for (SelectItem item : select.items()) {
                for (Expression expression : expandStar(item.expression(), source)) {
                    SqlType type = target.columns().get(conversions.size()).type();
                    conversions.put(conversions.size(), bindExpression(context, named, expression, type));
                }
            }
            StoredTree filter =
                    select.where() == null ? null : bindExpression(context, named, select.where(), Types.BOOL);
            return conversions.size() == target.columns().size()
                    ? TableBuild.ofCopy(source, target, List.of(), conversions, filter)
                    : null;
        } catch (SqlException _) {
            return null; // An aggregate, a subquery or another construct that needs more than one row.
        }
    }

    private static List<? extends Expression> expandStar(Expression expression, Table source) {
        return expression instanceof Expression.Star
                ? source.columns().stream()
                        .map(column -> Expression.ColumnReference.of(column.name()))
                        .toList()
                : List.of(expression);
    }

    private static StoredTree bindExpression(DdlContext context, Table source, Expression expression, SqlType type) {
        return StoredTree.of(context.analyze(source, expression, ExpressionKind.CHECK, type));
    }
}
