package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.DmlStatement.Overriding;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.SubscriptAssignments;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Analyzes UPDATE and DELETE, and the clauses that INSERT has in common with them. */
final class ModificationAnalyzer {
    final Analyzer analyzer;
    final CommonTableAnalyzer with;
    final Relation relation;

    /** relation itself, or the result of {@link TargetTables#describeAsTable}. */
    final Table table;

    /** The table as the only item of FROM. */
    final FromAnalyzer.From target;

    ModificationAnalyzer(Analyzer analyzer, CommonTableAnalyzer with, QualifiedName tableName, @Nullable String alias) {
        this.analyzer = analyzer;
        this.with = with;
        this.relation = analyzer.resolveRelation(tableName);
        this.table = relation instanceof View view
                ? TargetTables.describeAsTable(
                        analyzer.catalog,
                        TargetTables.getUpdatableView(analyzer.catalog, view, analyzer.context.functions()))
                : TargetTables.getTable(relation, tableName);
        this.target = new FromAnalyzer(analyzer, with.getScope())
                .analyzeRelation(relation, alias == null ? null : new FromItem.Alias(alias, List.of(), List.of()));
    }

    BoundFromItem.RelationRange getRange() {
        return (BoundFromItem.RelationRange) target.items().getFirst();
    }

    BoundStatement analyzeUpdate(DmlStatement.Update update) {
        FromAnalyzer.From from = joinTarget(update.from());
        Scope scope = from.createScope(with.getScope());
        BoundExpression where = new ExpressionAnalyzer(analyzer, scope, "WHERE").analyzeClause(update.where());
        return new BoundStatement.Update(
                with.getClause(),
                getRange(),
                analyzeAssignments(update.assignments(), scope),
                from.items(),
                where,
                analyzeReturning(update.returning(), scope));
    }

    BoundStatement analyzeDelete(DmlStatement.Delete delete) {
        FromAnalyzer.From from = joinTarget(delete.using());
        Scope scope = from.createScope(with.getScope());
        BoundExpression where = new ExpressionAnalyzer(analyzer, scope, "WHERE").analyzeClause(delete.where());
        return new BoundStatement.Delete(
                with.getClause(), getRange(), from.items(), where, analyzeReturning(delete.returning(), scope));
    }

    /** Returns items, with their names after those of the table. */
    FromAnalyzer.From joinTarget(List<FromItem> items) {
        FromAnalyzer.From from = new FromAnalyzer(analyzer, with.getScope())
                .analyzeItems(new FromAnalyzer.From(List.of(), target.variables(), target.columns()), items);
        if (RangeVariable.isAnyRead(target.variables(), RangeVariable.findReadIds(from.items()))) {
            throw SqlException.format(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "invalid reference to FROM-clause entry for table \"%s\"",
                    target.variables().getFirst().name());
        }
        return from;
    }

    List<OutputColumn> analyzeReturning(List<SelectItem> items, Scope scope) {
        return new ExpressionAnalyzer(analyzer, scope, "RETURNING")
                .analyzeItems(items).stream()
                        .map(column -> column.withValue(analyzer.coercions.resolveUnknown(column.value())))
                        .toList();
    }

    List<BoundStatement.Assignment> analyzeAssignments(List<DmlStatement.Assignment> assignments, Scope scope) {
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(analyzer, scope, "UPDATE");
        AssignedValues values = new AssignedValues(expressions, table, Overriding.NONE);
        List<BoundStatement.Assignment> result = new ArrayList<>();
        for (DmlStatement.Assignment assignment : assignments) {
            List<BoundStatement.Target> targets = assignment.columns().stream()
                    .map(name -> analyzeTarget(expressions, name, assignment.subscripts()))
                    .toList();
            result.add(new BoundStatement.Assignment(
                    targets,
                    targets.size() > 1 && assignment.value() instanceof Expression.ScalarSubquery subquery
                            ? assignRow(expressions.analyzeSubquery(subquery.query()), targets, values)
                            : values.analyzeValue(resolveDefault(assignment.value()), targets.getFirst())));
        }
        Column repeated = findRepeatedColumn(result.stream()
                .flatMap(assignment -> assignment.targets().stream())
                .toList());
        if (repeated != null) {
            throw SqlException.format(
                    SqlState.SYNTAX_ERROR, "multiple assignments to same column \"%s\"", repeated.name());
        }
        return List.copyOf(result);
    }

    /** As in PostgreSQL, an update of a view does not use the defaults of its table. */
    private Expression resolveDefault(Expression value) {
        return value instanceof Expression.Default && relation instanceof View ? new Expression.NullLiteral() : value;
    }

    private static BoundExpression assignRow(
            BoundQuery query, List<BoundStatement.Target> targets, AssignedValues values) {
        List<SqlType.Field> fields = query.listResultFields();
        if (fields.size() != targets.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
        }
        return new BoundExpression.Subquery(
                BoundExpression.SubqueryKind.ROW, values.assignColumns(query, targets), SqlType.createRecord(fields));
    }

    BoundStatement.Target analyzeTarget(
            ExpressionAnalyzer expressions, String columnName, List<Expression> subscripts) {
        Column column = table.getColumn(columnName);
        SqlType type = subscripts.isEmpty() ? column.type() : ArrayAnalyzer.getMemberType(column.type());
        if (!subscripts.isEmpty()) {
            SubscriptAssignments.checkSubscriptCount(column.type(), subscripts.size());
        }
        return new BoundStatement.Target(
                table.oid(),
                column.id(),
                subscripts.stream()
                        .map(subscript -> new ArrayAnalyzer(expressions).analyzeIndex(column.type(), subscript))
                        .toList(),
                type);
    }

    /** Returns a column that two of targets assign, unless both assign only a member of it, or null. */
    @Nullable
    Column findRepeatedColumn(List<BoundStatement.Target> targets) {
        Map<Integer, BoundStatement.Target> targetsByColumnId = new HashMap<>();
        for (BoundStatement.Target next : targets) {
            BoundStatement.Target previous = targetsByColumnId.put(next.columnId(), next);
            if (previous != null
                    && (previous.subscripts().isEmpty() || next.subscripts().isEmpty())) {
                return table.getColumn(next.columnId());
            }
        }
        return null;
    }
}
