package dev.ordo.transaction.escrow;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.SyntaxTrees;
import java.util.List;

/** Tells from the syntax of statement how its result rows may relate to the rows of a table. */
record ResultShape(Statement statement) {
    /** Returns whether one row of a table may appear in several result rows, as through a set-returning function. */
    boolean mayRepeatRows() {
        return containsJoin()
                || SyntaxTrees.findAll(statement, Query.class).stream()
                        .anyMatch(query -> containsCall(query.orderBy())
                                || (query.body() instanceof Query.Select select
                                        && (containsCall(select.items())
                                                || !select.groupBy().isEmpty()
                                                || !select.distinctOn().isEmpty())));
    }

    private static boolean containsCall(List<?> nodes) {
        return nodes.stream()
                .anyMatch(node -> !SyntaxTrees.findAll(node, Expression.FunctionCall.class)
                        .isEmpty());
    }

    /** A subquery in a condition is no join: it neither adds columns nor repeats rows. */
    private boolean containsJoin() {
        return !SyntaxTrees.findAll(statement, FromItem.Join.class).isEmpty()
                || SyntaxTrees.findAll(statement, Query.Select.class).stream()
                        .anyMatch(select -> select.from().size() > 1)
                || SyntaxTrees.findAll(statement, DmlStatement.Update.class).stream()
                        .anyMatch(update -> !update.from().isEmpty())
                || SyntaxTrees.findAll(statement, DmlStatement.Delete.class).stream()
                        .anyMatch(deletion -> !deletion.using().isEmpty());
    }
}
