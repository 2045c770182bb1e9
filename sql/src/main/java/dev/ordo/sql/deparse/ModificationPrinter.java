package dev.ordo.sql.deparse;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.parser.Identifiers;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints INSERT, UPDATE, DELETE and MERGE. */
record ModificationPrinter(PrintContext context) {
    String format(BoundStatement.Modification statement) {
        QueryPrinter queries = context.queries;
        String text = switch (statement) {
            case BoundStatement.Insert insert -> formatInsert(insert);
            case BoundStatement.Merge merge ->
                " MERGE INTO " + declareTable(merge, List.of(merge.source()), " ")
                        + context.sources.formatClause("USING", List.of(merge.source()))
                        + queries.formatClause("ON", merge.condition())
                        + merge.clauses().stream().map(this::formatMergeClause).collect(Collectors.joining());
            case BoundStatement.Update update ->
                " UPDATE " + declareTable(update, update.from(), " ") + " SET "
                        + formatAssignments(update.assignments()) + context.sources.formatClause("FROM", update.from())
                        + queries.formatClause("WHERE", update.where());
            case BoundStatement.Delete delete ->
                " DELETE FROM " + declareTable(delete, delete.using(), " ")
                        + context.sources.formatClause("USING", delete.using())
                        + queries.formatClause("WHERE", delete.where());
        };
        return statement.returning().isEmpty()
                ? text
                : text
                        + context.layout.startClause("RETURNING")
                        + queries.formatColumns(statement.returning(), QueryPrinter.listResultNames(statement));
    }

    /** Declares the table of statement and otherItems, and prints that table. */
    private String declareTable(
            BoundStatement.Modification statement, List<BoundFromItem> otherItems, String aliasSeparator) {
        context.ranges.declareItem(statement.table(), statement);
        otherItems.forEach(item -> context.ranges.declareItem(item, statement));
        return context.sources.formatRelation(statement.table().relationOid())
                + context.sources.formatAlias(
                        statement.table(), "set".equals(statement.table().alias()) ? " AS " : aliasSeparator);
    }

    private String formatInsert(BoundStatement.Insert insert) {

        BoundStatement.OnConflict conflict = insert.onConflict();
        if (conflict != null && !conflict.assignments().isEmpty()) {
            context.ranges.declareRelation(
                    conflict.excludedRangeId(),
                    "excluded",
                    context.catalog.getObject(insert.table().relationOid(), Relation.class));
        }
        return " INSERT INTO " + declareTable(insert, List.of(), " AS ") + formatInsertedRows(insert)
                + (conflict == null ? "" : formatOnConflict(insert, conflict));
    }

    private String formatMergeClause(BoundStatement.MergeClause clause) {
        String action = switch (clause.action()) {
            case null -> "DO NOTHING";
            case BoundStatement.Insert insert -> "INSERT" + formatInsertedRows(insert);
            case BoundStatement.Update update -> "UPDATE SET " + formatAssignments(update.assignments());
            default -> "DELETE";
        };
        return (clause.isMatched() ? " WHEN MATCHED" : " WHEN NOT MATCHED")
                + (clause.condition() == null ? "" : " AND " + context.expressions.format(clause.condition()))
                + " THEN " + action;
    }

    private String formatInsertedRows(BoundStatement.Insert insert) {
        return (insert.source() == null || insert.targets().isEmpty()
                        ? ""
                        : " (" + PrintContext.joinItems(insert.targets(), this::formatTarget) + ")")
                + (insert.overriding() == DmlStatement.Overriding.NONE
                        ? ""
                        : " OVERRIDING " + PrintContext.formatKeywords(insert.overriding()))
                + " " + formatSource(insert.source());
    }

    private String formatSource(@Nullable BoundQuery source) {
        if (source == null) {
            return "DEFAULT VALUES";
        }
        return source.body() instanceof BoundQuery.Values values && !QueryPrinter.hasOwnClauses(source)
                ? context.layout.startClause("VALUES")
                        + context.queries.formatRows(values, ExpressionPrinter::removeImplicitCast)
                : context.queries.formatStatement(source);
    }

    private String formatOnConflict(BoundStatement.Insert insert, BoundStatement.OnConflict conflict) {
        String target = "";
        if (conflict.constraintOid() != 0) {
            target = " ON CONSTRAINT "
                    + Identifiers.quote(context.catalog
                            .getTable(insert.table().relationOid())
                            .getIndex(conflict.constraintOid())
                            .name());
        } else if (!conflict.keys().isEmpty()) {
            target = context.ranges.printInScope(() -> {
                context.ranges.omitQualifier(insert.table().id());
                return "(" + PrintContext.joinItems(conflict.keys(), this::formatConflictKey) + ")"
                        + context.queries.formatClause("WHERE", conflict.keyPredicate());
            });
        }
        return " ON CONFLICT" + target
                + (conflict.assignments().isEmpty()
                        ? " DO NOTHING"
                        : " DO UPDATE SET " + formatAssignments(conflict.assignments())
                                + context.queries.formatClause("WHERE", conflict.where()));
    }

    private String formatConflictKey(BoundExpression key) {
        String text = context.expressions.format(key);
        return key instanceof BoundExpression.ColumnReference || CallPrinter.hasCallSyntax(key)
                ? text
                : "(" + text + ")";
    }

    private String formatAssignments(List<BoundStatement.Assignment> assignments) {
        return PrintContext.joinItems(assignments, assignment -> {
            String targets = PrintContext.joinItems(assignment.targets(), this::formatTarget);
            boolean isRow = assignment.value() instanceof BoundExpression.Subquery subquery
                    && subquery.kind() == BoundExpression.SubqueryKind.ROW;
            return (isRow ? "(" + targets + ")" : targets) + " = "
                    + context.expressions.formatAssigned(assignment.value());
        });
    }

    private String formatTarget(BoundStatement.Target target) {
        return Identifiers.quote(context.catalog
                        .getObject(target.relationOid(), Relation.class)
                        .getColumn(target.columnId())
                        .name())
                + target.subscripts().stream()
                        .map(index -> "[" + context.expressions.formatAssigned(index) + "]")
                        .collect(Collectors.joining());
    }
}
