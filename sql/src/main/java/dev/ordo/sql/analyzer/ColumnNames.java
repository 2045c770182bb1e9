package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import org.jspecify.annotations.Nullable;

/** Names the result columns that have no alias, as PostgreSQL does. */
public final class ColumnNames {
    private ColumnNames() {}

    public static String deriveName(Expression expression) {
        String name = findStrongName(expression);
        if (name != null) {
            return name;
        }
        return switch (expression) {
            case Expression.Cast cast -> cast.type().name().name();
            case Expression.Case _ -> "case";
            case Expression.Subscript subscript -> deriveName(subscript.operand());
            case Expression.Slice slice -> deriveName(slice.operand());
            default -> "?column?";
        };
    }

    /** Returns the name that survives a cast of expression, or null. */
    private static @Nullable String findStrongName(Expression expression) {
        return switch (expression) {
            case Expression.ColumnReference reference -> reference.name();
            case Expression.Star star -> star.table();
            case Expression.FunctionCall call -> call.name().name();
            case Expression.FieldSelection selection -> selection.field();
            case Expression.Cast cast -> findStrongName(cast.operand());
            case Expression.Subscript subscript -> findStrongName(subscript.operand());
            case Expression.Slice slice -> findStrongName(slice.operand());
            case Expression.Case choice -> choice.elseResult() == null ? null : findStrongName(choice.elseResult());
            case Expression.ScalarSubquery subquery -> findFirstName(subquery.query());
            case Expression.Exists _ -> "exists";
            case Expression.ArrayConstructor _, Expression.ArraySubquery _ -> "array";
            case Expression.Row _ -> "row";
            default -> null;
        };
    }

    private static String findFirstName(Query query) {
        return switch (query.body()) {
            case Query.Select select -> {
                SelectItem item = select.items().getFirst();
                yield item.alias() != null ? item.alias() : deriveName(item.expression());
            }
            case Query.SetOperation operation -> findFirstName(operation.left());
            case Query.Values _ -> "column1";
        };
    }
}
