package dev.ordo.sql.deparse;

import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the items of FROM, whose ranges are already declared in {@link RangeNames}. */
record FromPrinter(PrintContext context) {
    /** The text of an item, and the names of the columns that it makes visible. */
    private record PrintedItem(String text, List<String> columnNames) {}

    /** Returns whether a view or function that the site implements, and that the catalog lacks, may be called name. */
    static boolean mayBeBuiltin(String name) {
        return name.startsWith("pg_") || name.startsWith("ordo_");
    }

    /** Returns an empty text if there is no item. */
    String formatClause(String keyword, List<BoundFromItem> items) {
        return items.isEmpty()
                ? ""
                : context.layout.startClause(keyword)
                        + context.layout.joinLines(
                                items.stream().map(item -> print(item).text).toList());
    }

    /** Prints the name of a relation, with its schema if something else would take its place. */
    String formatRelation(int oid) {
        Relation relation = context.catalog.getObject(oid, Relation.class);
        return context.ranges.hasCommonTable(relation.name())
                        || (mayBeBuiltin(relation.name()) && !(relation instanceof SystemRelation))
                ? Identifiers.quote(context.catalog.getQualifiedName(relation))
                : context.names.format(relation);
    }

    /** Returns the alias of range after separator, or an empty text if it needs none. */
    String formatAlias(BoundFromItem.Range range, String separator) {
        String name = context.ranges.getRange(range.id()).name();
        return range.alias() == null && name.equals(context.ranges.getDefaultName(range))
                ? ""
                : separator + Identifiers.quote(name);
    }

    private PrintedItem print(BoundFromItem item) {
        return switch (item) {
            case BoundFromItem.Join join -> printJoin(join);
            case BoundFromItem.Range range ->
                new PrintedItem(
                        formatRange(range), context.ranges.getRange(range.id()).listColumnNames());
        };
    }

    private String formatRange(BoundFromItem.Range range) {
        RangeNames.Range names = context.ranges.getRange(range.id());
        List<String> columnNames = names.listColumnNames();
        String alias = " " + Identifiers.quote(names.name());
        String columns =
                columnNames.isEmpty() ? "" : "(" + PrintContext.joinItems(columnNames, Identifiers::quote) + ")";
        return switch (range) {
            case BoundFromItem.RelationRange relation ->
                formatRelation(relation.relationOid()) + formatAlias(range, " ");
            case BoundFromItem.ExpandedView view -> formatRelation(view.relationOid()) + formatAlias(range, " ");
            case BoundFromItem.SiteRange site -> Identifiers.quote(site.relationName()) + formatAlias(range, " ");
            case BoundFromItem.CommonTableRange table ->
                Identifiers.quote(context.ranges.getDefaultName(range))
                        + (columnNames.equals(context.ranges
                                        .getCommonTable(table.tableId())
                                        .columnNames())
                                ? formatAlias(range, " ")
                                : alias + columns);
            case BoundFromItem.SubqueryRange subquery ->
                (subquery.isLateral() ? "LATERAL (" : "(") + context.queries.formatStatement(subquery.query()) + ")"
                        + alias + (columnNames.equals(QueryPrinter.listResultNames(subquery.query())) ? "" : columns);
            case BoundFromItem.FunctionRange function ->
                formatCalls(function.calls())
                        + (function.withOrdinality() ? " WITH ORDINALITY" : "")
                        + alias
                        + (function.hasColumnDefinitions() ? formatColumnDefinitions(function, columnNames) : columns);
        };
    }

    private String formatColumnDefinitions(BoundFromItem.FunctionRange function, List<String> columnNames) {
        List<SqlType.Field> fields = function.calls().getFirst().type().fields();
        return IntStream.range(0, fields.size())
                .mapToObj(i -> Identifiers.quote(columnNames.get(i)) + " "
                        + context.constants.formatType(fields.get(i).type()))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private String formatCalls(List<BoundExpression> calls) {
        String prefix =
                BoundTrees.findAll(calls, BoundExpression.ColumnReference.class).isEmpty() ? "" : "LATERAL ";
        if (calls.size() > 1) {
            return prefix + context.calls.formatBuiltinName("unnest") + "("
                    + PrintContext.joinItems(
                            calls, call -> context.expressions.formatAll(((BoundExpression.Call) call).arguments()))
                    + ")";
        }
        BoundExpression call = calls.getFirst();
        // A cast that was written as a call needs the syntax of one here.
        return prefix
                + (call instanceof BoundExpression.Call builtin && CallPrinter.hasCallSyntax(call)
                        ? context.calls.formatPlainCall(builtin)
                        : CallPrinter.hasCallSyntax(call)
                                ? context.expressions.format(call)
                                : context.calls.formatSpecialForm("COALESCE", calls));
    }

    private PrintedItem printJoin(BoundFromItem.Join join) {
        PrintedItem left = print(join.left());
        PrintedItem right = print(join.right());
        List<String> usingNames = findUsingNames(join, left, right);
        boolean isCross = join.condition() == null && join.type() == FromItem.JoinType.INNER;
        String condition = !usingNames.isEmpty()
                ? " USING (" + PrintContext.joinItems(usingNames, Identifiers::quote) + ")"
                : join.condition() != null
                        ? " ON " + parenthesizeUnlessPretty(context.expressions.format(join.condition()))
                        : isCross ? "" : " ON TRUE";
        String text = left.text + context.layout.breakLine(Layout.ITEM_INDENT - Layout.QUERY_INDENT)
                + (isCross ? " CROSS" : join.type() == FromItem.JoinType.INNER ? "" : " " + join.type()) + " JOIN "
                + (context.isPretty && join.right() instanceof BoundFromItem.Join ? "(" + right.text + ")" : right.text)
                + condition;
        return new PrintedItem(
                parenthesizeUnlessPretty(text),
                Stream.concat(
                                left.columnNames.stream(),
                                right.columnNames.stream().filter(name -> !usingNames.contains(name)))
                        .toList());
    }

    private String parenthesizeUnlessPretty(String text) {
        return context.isPretty ? text : "(" + text + ")";
    }

    /** Returns the present names of the columns of USING, or none if they no longer denote those columns. */
    private List<String> findUsingNames(BoundFromItem.Join join, PrintedItem left, PrintedItem right) {
        if (join.usingNames().isEmpty()) {
            return List.of();
        }
        List<String> names = new ArrayList<>();
        for (BoundExpression equality : join.condition() instanceof BoundExpression.And and
                ? and.operands()
                : List.of(Objects.requireNonNull(join.condition()))) {
            Set<String> operandNames = BoundTrees.findAll(equality, BoundExpression.ColumnReference.class).stream()
                    .map(column -> context.ranges.getRange(column.rangeId()).getColumnName(column.columnId()))
                    .collect(Collectors.toSet());
            String name = operandNames.iterator().next();
            if (operandNames.size() > 1
                    || Collections.frequency(left.columnNames, name) != 1
                    || Collections.frequency(right.columnNames, name) != 1) {
                return List.of();
            }
            names.add(name);
        }
        return names;
    }
}
