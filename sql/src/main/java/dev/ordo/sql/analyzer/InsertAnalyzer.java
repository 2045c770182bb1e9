package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Analyzes one INSERT. */
final class InsertAnalyzer {
    private final ModificationAnalyzer modification;
    private final Analyzer analyzer;
    private final DmlStatement.Insert insert;
    private final Scope outerScope;

    /** The table without the expressions of the generated columns whose values are being restored. */
    private final Table table;

    InsertAnalyzer(ModificationAnalyzer modification, DmlStatement.Insert insert) {
        this(modification, insert, modification.with.getScope());
    }

    /** The values of insert may read the columns of outerScope. */
    InsertAnalyzer(ModificationAnalyzer modification, DmlStatement.Insert insert, Scope outerScope) {
        this.modification = modification;
        this.analyzer = modification.analyzer;
        this.insert = insert;
        this.outerScope = outerScope;
        AccessControl access = analyzer.context.access();
        this.table = access != null
                        && modification.relation instanceof Table
                        && TargetTables.isRestoring(modification.table, access, analyzer.context.searchPath())
                ? TargetTables.omitGenerations(modification.table, listDumpedColumnNames())
                : modification.table;
    }

    /** Returns the columns that get values, if the statement is an INSERT as pg_dump writes it. */
    private List<String> listDumpedColumnNames() {
        if (!(analyzer.variables == null
                && insert.source() != null
                && insert.source().body() instanceof Query.Values values
                && insert.returning().isEmpty()
                && (insert.onConflict() == null
                        || insert.onConflict().assignments().isEmpty()))) {
            return List.of();
        }
        List<String> names = insert.columns().isEmpty()
                ? modification.table.columns().stream().map(Column::name).toList()
                : insert.columns().stream()
                        .map(DmlStatement.InsertTarget::column)
                        .toList();
        return IntStream.range(0, names.size())
                .filter(i -> values.rows().stream()
                        .allMatch(row -> i < row.size() && !(row.get(i) instanceof Expression.Default)))
                .mapToObj(names::get)
                .toList();
    }

    BoundStatement analyze() {
        return analyze(modification.with.getClause());
    }

    /** @param with null in MERGE, which holds the clause itself */
    BoundStatement.Insert analyze(BoundStatement.@Nullable With with) {
        List<BoundStatement.Target> targets = analyzeTargets();
        BoundQuery source = insert.source() == null ? null : analyzeSource(insert.source(), targets);
        BoundStatement.OnConflict onConflict =
                insert.onConflict() == null ? null : analyzeOnConflict(insert.onConflict());
        // Applications test xmax = 0 to tell an insert from the update of ON CONFLICT.
        BoundExpression xmax = new BoundExpression.ColumnReference(
                modification.getRange().id(), 0, BoundExpression.ColumnReference.XMAX_COLUMN_ID, Types.INT8);
        Scope systemScope = new Scope(outerScope, List.of(), List.of(new OutputColumn("xmax", xmax)));
        return new BoundStatement.Insert(
                with,
                modification.getRange(),
                targets.subList(
                        0, source == null ? 0 : source.listResultFields().size()),
                insert.overriding(),
                source,
                onConflict,
                modification.analyzeReturning(insert.returning(), modification.target.createScope(systemScope)));
    }

    private List<BoundStatement.Target> analyzeTargets() {
        if (insert.columns().isEmpty()) {
            return table.columns().stream()
                    .map(column -> new BoundStatement.Target(table.oid(), column.id(), List.of(), column.type()))
                    .toList();
        }
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(analyzer, outerScope, "INSERT");
        List<BoundStatement.Target> targets = insert.columns().stream()
                .map(target -> modification.analyzeTarget(expressions, target.column(), target.subscripts()))
                .toList();
        Column repeated = modification.findRepeatedColumn(targets);
        if (repeated != null) {
            throw TargetTables.createRepeatedColumnError(repeated);
        }
        return targets;
    }

    /** Returns the rows to insert, which have values for the leading targets. */
    private BoundQuery analyzeSource(Query source, List<BoundStatement.Target> targets) {
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(analyzer, outerScope.createChild(), "VALUES");
        if (!(source.body() instanceof Query.Values values && source.equals(Query.of(values)))) {
            BoundQuery query = analyzer.queries.analyzeUntyped(source, outerScope);
            checkValueCount(query.listResultFields().size(), targets);
            return new AssignedValues(expressions, table, insert.overriding()).assignColumns(query, targets);
        }
        int queryId = analyzer.allocateId();
        if (values.rows().stream().flatMap(List::stream).noneMatch(ExpressionAnalyzer::isExpanded)) {
            QueryAnalyzer.checkRowLengths(values.rows());
        }
        List<List<BoundExpression>> rows = values.rows().stream()
                .map(row -> analyzeRow(expressions, row, targets))
                .toList();
        QueryAnalyzer.checkRowLengths(rows);
        return new BoundQuery(queryId, null, new BoundQuery.Values(rows), List.of(), null, null, List.of());
    }

    private List<BoundExpression> analyzeRow(
            ExpressionAnalyzer expressions, List<Expression> row, List<BoundStatement.Target> targets) {
        AssignedValues assigned = new AssignedValues(expressions, table, insert.overriding());
        if (row.stream().anyMatch(ExpressionAnalyzer::isExpanded)) {
            List<BoundExpression> values = expressions.analyzeExpanded(row);
            checkValueCount(values.size(), targets);
            return IntStream.range(0, values.size())
                    .mapToObj(i -> assigned.assignValue(values.get(i), targets.get(i)))
                    .toList();
        }
        checkValueCount(row.size(), targets);
        return IntStream.range(0, row.size())
                .mapToObj(i -> assigned.analyzeValue(row.get(i), targets.get(i)))
                .toList();
    }

    private void checkValueCount(int valueCount, List<BoundStatement.Target> targets) {
        if (valueCount > targets.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
        }
        if (valueCount < insert.columns().size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
    }

    private BoundStatement.OnConflict analyzeOnConflict(DmlStatement.OnConflict clause) {
        RangeVariable target = modification.target.variables().getFirst();
        int constraintOid = clause.constraintName() == null
                ? 0
                : getConstraint(clause.constraintName()).oid();
        // The keys repeat the definition of an index, so no variable is visible in them.
        Variables variables = analyzer.variables;
        analyzer.variables = null;
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(analyzer, Scope.of(target), "ON CONFLICT");
        List<BoundExpression> keys = expressions.analyzeAll(clause.targets());
        BoundExpression keyPredicate = expressions.analyzeClause(clause.targetPredicate());
        analyzer.variables = variables;
        if (!clause.assignments().isEmpty() && keys.isEmpty() && constraintOid == 0) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "ON CONFLICT DO UPDATE requires inference specification or constraint name");
        }
        if (target.name().equals("excluded")
                && SyntaxTrees.findAll(clause.assignments(), Expression.ColumnReference.class).stream()
                        .anyMatch(reference -> target.name().equals(reference.table()))) {
            throw new SqlException(SqlState.AMBIGUOUS_ALIAS, "table reference \"excluded\" is ambiguous");
        }
        RangeVariable excluded =
                RangeVariable.ofRelation(analyzer.allocateId(), "excluded", null, modification.relation);
        Scope scope = new Scope(
                outerScope, List.of(target, excluded), FromAnalyzer.concatenate(target.columns(), excluded.columns()));
        return new BoundStatement.OnConflict(
                keys,
                keyPredicate,
                constraintOid,
                excluded.rangeId(),
                modification.analyzeAssignments(clause.assignments(), scope),
                new ExpressionAnalyzer(analyzer, scope, "WHERE").analyzeClause(clause.where()));
    }

    private Index getConstraint(String name) {
        return table.indexes().stream()
                .filter(index ->
                        index.isConstraint() && index.isValid() && index.name().equals(name))
                .findFirst()
                .orElseThrow(() -> SqlException.format(
                        SqlState.UNDEFINED_OBJECT,
                        "constraint \"%s\" for table \"%s\" does not exist",
                        name,
                        table.name()));
    }
}
