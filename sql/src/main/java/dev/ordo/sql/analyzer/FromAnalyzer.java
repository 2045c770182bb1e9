package dev.ordo.sql.analyzer;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.FromItem.JoinType;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Analyzes the items of one FROM clause. */
final class FromAnalyzer {
    private static final int NAME_COMPARISONS_PER_STEP = 64;

    /** Some items of FROM, and the names that they make visible. */
    record From(List<BoundFromItem> items, List<RangeVariable> variables, List<OutputColumn> columns) {
        static final From EMPTY = new From(List.of(), List.of(), List.of());

        Scope createScope(Scope parent) {
            return new Scope(parent, variables, columns);
        }
    }

    private final Analyzer analyzer;
    private final Scope outerScope;

    FromAnalyzer(Analyzer analyzer, Scope outerScope) {
        this.analyzer = analyzer;
        this.outerScope = outerScope;
    }

    /** Returns first, followed by items. */
    From analyzeItems(From first, List<FromItem> items) {
        From result = first;
        for (FromItem item : items) {
            From next = analyzeItem(item, result.createScope(outerScope));
            result = result.variables.isEmpty() ? next : combine(result, next);
        }
        return result;
    }

    private From analyzeItem(FromItem item, Scope lateralScope) {
        return analyzer.budget.descend(1, () -> switch (item) {
            case FromItem.Relation relation -> analyzeName(relation.name(), relation.alias());
            case FromItem.Subquery subquery ->
                analyzeSubquery(subquery, subquery.isLateral() ? lateralScope : outerScope);
            case FromItem.Function function -> analyzeFunction(function, lateralScope);
            case FromItem.Join join -> analyzeJoin(join, lateralScope);
        });
    }

    private From createRange(BoundFromItem.Range range, RangeVariable variable) {
        analyzer.budget.allocateSlots(variable.columns().size());
        return new From(List.of(range), List.of(variable), variable.columns());
    }

    private From analyzeName(QualifiedName name, FromItem.@Nullable Alias alias) {
        CommonTableAnalyzer.Signature table = name.schema() == null ? outerScope.resolveCommonTable(name.name()) : null;
        if (table != null) {
            RangeVariable variable = createDerivedVariable(name.name(), table.fields(), alias);
            return createRange(
                    new BoundFromItem.CommonTableRange(
                            variable.rangeId(), getName(alias), table.id(), variable.listColumnNames()),
                    variable);
        }
        for (SiteObjects.Relation relation : analyzer.context.siteObjects().relations()) {
            if (relation.name().equals(name.name())
                    && (name.schema() == null || name.schema().equals("pg_catalog"))) {
                return analyzeSiteRelation(relation, alias);
            }
        }
        Relation relation = analyzer.resolveRelation(name);
        TargetTables.checkOnly(relation, name);
        return analyzeRelation(relation, alias);
    }

    From analyzeRelation(Relation relation, FromItem.@Nullable Alias alias) {
        int id = analyzer.allocateId();
        return createRange(
                new BoundFromItem.RelationRange(id, getName(alias), relation.oid()),
                alias == null
                        ? RangeVariable.ofRelation(
                                id,
                                relation.name(),
                                analyzer.catalog.getSchema(relation.schemaOid()).name(),
                                relation)
                        : RangeVariable.ofRelation(id, alias.name(), null, relation)
                                .renameColumns(alias.columnNames()));
    }

    private From analyzeSiteRelation(SiteObjects.Relation relation, FromItem.@Nullable Alias alias) {
        int id = analyzer.allocateId();
        List<SqlType.Field> fields = relation.columns().stream()
                .map(column -> new SqlType.Field(column.name(), column.type()))
                .toList();
        return createRange(
                new BoundFromItem.SiteRange(
                        id, getName(alias), relation.name(), ResultColumn.listNames(relation.columns())),
                alias == null
                        ? RangeVariable.ofFields(id, relation.name(), "pg_catalog", fields)
                        : RangeVariable.ofFields(id, alias.name(), null, fields).renameColumns(alias.columnNames()));
    }

    private From analyzeSubquery(FromItem.Subquery item, Scope scope) {
        BoundQuery query = analyzer.queries.analyzeQuery(item.query(), scope);
        RangeVariable variable = createDerivedVariable("", query.listResultFields(), item.alias());
        return createRange(
                new BoundFromItem.SubqueryRange(
                        variable.rangeId(), getName(item.alias()), query, item.isLateral(), variable.listColumnNames()),
                variable);
    }

    /** Creates the variable of a range without a row type, whose column aliases also name the fields of its row. */
    private RangeVariable createDerivedVariable(
            String name, List<SqlType.Field> fields, FromItem.@Nullable Alias alias) {
        return alias == null
                ? RangeVariable.ofFields(analyzer.allocateId(), name, null, fields)
                : RangeVariable.ofFields(
                        analyzer.allocateId(),
                        alias.name(),
                        null,
                        RangeVariable.renameFields(fields, alias.name(), alias.columnNames()));
    }

    private static @Nullable String getName(FromItem.@Nullable Alias alias) {
        return alias == null ? null : alias.name();
    }

    private From analyzeFunction(FromItem.Function item, Scope lateralScope) {
        Expression.FunctionCall call = item.call();
        String functionName = call.name().name();
        FromItem.Alias alias = item.alias();
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(analyzer, lateralScope, "functions in FROM");
        List<BoundExpression> calls = functionName.equals("unnest")
                        && call.arguments().size() > 1
                ? call.arguments().stream()
                        .map(argument -> analyzeCall(
                                expressions, new Expression.FunctionCall(call.name(), List.of(argument)), alias))
                        .toList()
                : List.of(analyzeCall(expressions, call, alias));
        Routine routine = calls.getFirst() instanceof BoundExpression.RoutineCall routineCall
                ? analyzer.catalog.getObject(routineCall.routineOid(), Routine.class)
                : null;
        List<SqlType.Field> fields = listFunctionFields(item, calls, routine);
        boolean hasColumnDefinitions = alias != null && !alias.columnTypes().isEmpty();
        boolean isSingleValue = calls.size() == 1 && !item.withOrdinality();
        boolean hasRowType = isSingleValue
                && !hasColumnDefinitions
                && (routine != null
                        ? routine.returnRelationOid() != 0
                        : functionName.equals("unnest") || functionName.contains("_populate_record"));
        RangeVariable variable = hasRowType && alias != null
                ? RangeVariable.ofFields(analyzer.allocateId(), alias.name(), null, fields)
                        .renameColumns(alias.columnNames())
                : createDerivedVariable(functionName, fields, alias);
        boolean isScalar = isSingleValue && calls.getFirst().type().kind() != TypeKind.RECORD;
        return createRange(
                new BoundFromItem.FunctionRange(
                        variable.rangeId(),
                        getName(alias),
                        calls,
                        item.withOrdinality(),
                        hasColumnDefinitions,
                        variable.listColumnNames()),
                isScalar ? variable.withRow(variable.columns().getFirst().value()) : variable);
    }

    private static List<SqlType.Field> listFunctionFields(
            FromItem.Function item, List<BoundExpression> calls, @Nullable Routine routine) {
        String functionName = item.call().name().name();
        String outputName = routine != null && routine.getOutputParameters().size() == 1
                ? routine.getOutputParameters().getFirst().name()
                : functionName.contains("_array_elements")
                        ? "value"
                        : functionName.equals("pg_partition_ancestors") ? "relid" : null;
        String columnName = outputName != null
                ? outputName
                : item.alias() != null && calls.size() == 1 ? item.alias().name() : functionName;
        List<SqlType.Field> fields = new ArrayList<>();
        for (BoundExpression call : calls) {
            if (call.type().kind() != TypeKind.RECORD) {
                fields.add(new SqlType.Field(columnName, call.type()));
                continue;
            }
            for (SqlType.Field field : NameResolver.getKnownFields(call.type())) {
                // Several calls can have one row type, so their columns are identified by position.
                fields.add(calls.size() == 1 ? field : new SqlType.Field(field.name(), field.type()));
            }
        }
        if (item.withOrdinality()) {
            fields.add(new SqlType.Field(
                    "ordinality", Types.INT8, 0, BoundExpression.ColumnReference.ORDINALITY_COLUMN_ID));
        }
        return fields;
    }

    private BoundExpression analyzeCall(
            ExpressionAnalyzer expressions, Expression.FunctionCall call, FromItem.@Nullable Alias alias) {
        CallResolver resolver = new CallResolver(expressions, call);
        if (alias != null && !alias.columnTypes().isEmpty()) {
            return resolver.resolveWithShape(SqlType.createRecord(IntStream.range(
                            0, alias.columnTypes().size())
                    .mapToObj(i -> new SqlType.Field(
                            alias.columnNames().get(i),
                            analyzer.resolveType(alias.columnTypes().get(i))))
                    .toList()));
        }
        return resolver.mayReturnSet() ? resolver.resolve(false).call() : new CallAnalyzer(expressions, call).analyze();
    }

    private From analyzeJoin(FromItem.Join join, Scope lateralScope) {
        From left = analyzeItem(join.left(), lateralScope);
        From right = analyzeItem(join.right(), left.createScope(lateralScope));
        JoinType type = join.type();
        boolean isLeftNullable = type == JoinType.RIGHT || type == JoinType.FULL;
        if (isLeftNullable && RangeVariable.isAnyRead(left.variables, RangeVariable.findReadIds(right.items))) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }
        From both = combine(left, right);
        BoundExpression condition = new ExpressionAnalyzer(analyzer, both.createScope(outerScope), "JOIN conditions")
                .analyzeClause(join.condition());
        analyzer.budget.chargeSteps((join.isNatural() ? left.columns : join.usingColumns()).size()
                * (both.columns.size() / NAME_COMPARISONS_PER_STEP));
        List<String> usingNames = join.isNatural()
                ? left.columns.stream()
                        .map(OutputColumn::name)
                        .filter(name -> right.columns.stream()
                                .anyMatch(column -> column.name().equals(name)))
                        .toList()
                : join.usingColumns();
        List<BoundExpression> equalities = new ArrayList<>();
        List<OutputColumn> mergedColumns = new ArrayList<>();
        for (String name : usingNames) {
            BoundExpression leftValue = getUsingColumn(left, name, "left");
            BoundExpression rightValue = getUsingColumn(right, name, "right");
            analyzer.chargeCopies(List.of(leftValue, rightValue), 1);
            mergedColumns.add(new OutputColumn(name, mergeValues(type, leftValue, rightValue)));
            equalities.add(analyzer.coercions.createOperator("=", leftValue, rightValue));
        }
        if (!equalities.isEmpty()) {
            condition =
                    equalities.size() == 1 ? equalities.getFirst() : new BoundExpression.And(List.copyOf(equalities));
        }
        if (join.usingAlias() != null) {
            RangeVariable variable = new RangeVariable(
                    analyzer.allocateId(),
                    join.usingAlias(),
                    null,
                    mergedColumns,
                    null,
                    () -> NameResolver.createRow(mergedColumns));
            both = combine(both, new From(List.of(), List.of(variable), List.of()));
        }
        return new From(
                List.of(new BoundFromItem.Join(
                        type, left.items.getFirst(), right.items.getFirst(), condition, usingNames)),
                both.variables,
                concatenate(
                        mergedColumns,
                        both.columns.stream()
                                .filter(column -> !usingNames.contains(column.name()))
                                .toList()));
    }

    private BoundExpression mergeValues(JoinType type, BoundExpression left, BoundExpression right) {
        SqlType commonType = TypeCoercions.findCommonType(List.of(left.type(), right.type()), "JOIN/USING");
        List<BoundExpression> coerced = analyzer.coercions.coerceAll(List.of(left, right), commonType);
        // Equal values can differ, as 1 and 1.00 do. PostgreSQL prefers the side that needs no cast.
        boolean usesRight = type == JoinType.RIGHT
                || (type == JoinType.INNER
                        && !KeyCodec.isLossless(commonType)
                        && !left.type().equals(commonType)
                        && right.type().equals(commonType));
        return type == JoinType.FULL
                ? new BoundExpression.Coalesce(coerced, commonType)
                : coerced.get(usesRight ? 1 : 0);
    }

    private static BoundExpression getUsingColumn(From side, String name, String sideName) {
        OutputColumn column = Scope.findColumn(side.columns, Expression.ColumnReference.of(name));
        if (column == null) {
            throw SqlException.format(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" specified in USING clause does not exist in %s table",
                    name,
                    sideName);
        }
        return column.value();
    }

    private From combine(From left, From right) {
        analyzer.budget.chargeSteps(left.variables.size() * right.variables.size() / NAME_COMPARISONS_PER_STEP);
        for (RangeVariable variable : right.variables) {
            for (RangeVariable other : left.variables) {
                boolean isInOtherSchema = variable.schemaName() != null
                        && other.schemaName() != null
                        && !variable.schemaName().equals(other.schemaName());
                if (variable.name().equals(other.name()) && !variable.name().isEmpty() && !isInOtherSchema) {
                    throw SqlException.format(
                            SqlState.DUPLICATE_ALIAS, "table name \"%s\" specified more than once", variable.name());
                }
            }
        }
        return new From(
                concatenate(left.items, right.items),
                concatenate(left.variables, right.variables),
                concatenate(left.columns, right.columns));
    }

    static <T> List<T> concatenate(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
