package dev.ordo.sql.legacy;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.analyzer.AnalysisContext;
import dev.ordo.sql.analyzer.Analyzer;
import dev.ordo.sql.analyzer.Dialect;
import dev.ordo.sql.analyzer.RoutineParameters;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.InvalidDefinition;
import dev.ordo.sql.bound.ReturnedLabels;
import dev.ordo.sql.bound.StandardBody;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.DefinitionText;
import dev.ordo.sql.catalog.FunctionRevisions;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.replay.PlanningBudget;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the definitions that a catalog stores as text, with the meaning that release 0.3.0 gives them. */
public record TextDefinitionReader(FunctionRegistry functions, SiteObjects siteObjects) {
    private static final Dialect DEFINITION_DIALECT = new Dialect(true, false, true, true);
    private static final Dialect FUNCTION_DIALECT = new Dialect(true, true, false, true);
    private static final Dialect PROCEDURE_DIALECT = new Dialect(false, false, false, true);

    /** Returns a copy of catalog in which each text is bound at its first use. As in release 0.3.0, an index that may use MSK is not read. */
    public Catalog attachTrees(Catalog catalog) {
        Catalog result = catalog;
        for (SchemaObject object : catalog.listUnmigratedObjects()) {
            result = result.withUnstoredObject(
                    switch (object) {
                        case Table table -> readTable(catalog, table);
                        case View view ->
                            new View(
                                    view.header(),
                                    view.columns(),
                                    readText(view.query(), source -> bindView(catalog, view, source)),
                                    view.options());
                        case Routine routine -> readRoutine(catalog, routine);
                        default -> object;
                    });
        }
        for (SchemaObject object : result.listUnmigratedObjects()) {
            for (Index index : object instanceof Table table ? table.indexes() : List.<Index>of()) {
                if (FunctionRevisions.mayLackZoneHistory(index, result)) {
                    result = result.withUnstoredObject(result.getTable(object.oid())
                            .withMember(index.mapExpressions(
                                    StoredTree::withOutdatedResults, StoredTree::withOutdatedResults)));
                }
            }
        }
        return result;
    }

    private Table readTable(Catalog catalog, Table table) {
        return table.withColumns(table.columns().stream()
                        .map(column -> readColumn(catalog, table, column))
                        .toList())
                .withChecks(table.checks().stream()
                        .map(check -> check.withCondition(
                                readExpression(catalog, table, check.condition(), ExpressionKind.CHECK, Types.BOOL)))
                        .toList())
                .withIndexes(table.indexes().stream()
                        .map(index -> index.mapExpressions(
                                key -> readExpression(catalog, table, key, ExpressionKind.CHECK, null),
                                predicate ->
                                        readExpression(catalog, table, predicate, ExpressionKind.CHECK, Types.BOOL)))
                        .toList())
                .mapTriggerConditions(condition ->
                        readExpression(catalog, table, condition, ExpressionKind.TRIGGER_CONDITION, Types.BOOL));
    }

    private Column readColumn(Catalog catalog, Table table, Column column) {
        if (column.generation() != null) {
            return column.withGeneration(
                    readExpression(catalog, table, column.generation(), ExpressionKind.CHECK, column.type()));
        }
        return column.defaultValue() == null
                ? column
                : column.withDefault(
                        readExpression(catalog, table, column.defaultValue(), ExpressionKind.DEFAULT, column.type()),
                        column.identity());
    }

    private Routine readRoutine(Catalog catalog, Routine routine) {
        return routine.withParameters(routine.parameters().stream()
                        .map(parameter -> parameter.defaultValue() == null
                                ? parameter
                                : parameter.withDefault(readExpression(
                                        catalog,
                                        routine,
                                        parameter.defaultValue(),
                                        ExpressionKind.DEFAULT,
                                        RowTypes.getParameterType(catalog, parameter))))
                        .toList())
                .withBody(
                        routine.body(),
                        routine.standardBody() == null
                                ? null
                                : readText(routine.standardBody(), _ -> bindBody(catalog, routine)));
    }

    private StoredTree readExpression(
            Catalog catalog,
            SchemaObject owner,
            StoredTree expression,
            ExpressionKind kind,
            @Nullable SqlType targetType) {
        return readText(
                expression,
                source -> createAnalyzer(catalog, catalog.getDefinitionSearchPath(owner.schemaOid()))
                        .analyzeExpression(
                                owner instanceof Table table ? table : null,
                                kind,
                                Parser.parseExpression(source.text()).expression(),
                                targetType));
    }

    private static StoredTree readText(StoredTree stored, Function<DefinitionText, Object> binder) {
        DefinitionText source = stored.findSource();
        return source == null
                ? stored
                : StoredTree.ofText(source, () -> {
                    try {
                        return binder.apply(source);
                    } catch (SqlException e) {
                        return new InvalidDefinition(source.text(), e.state(), e.getMessage(), source.dependencies());
                    } catch (RuntimeException e) {
                        // The migration is an ordered entry, so an error here would stop every site. A message may
                        // differ between JVMs.
                        return new InvalidDefinition(
                                source.text(),
                                SqlState.INTERNAL_ERROR,
                                "the analysis has raised " + e.getClass().getName(),
                                source.dependencies());
                    }
                });
    }

    private BoundQuery bindView(Catalog catalog, View view, DefinitionText source) {
        BoundQuery query = createAnalyzer(catalog, source.searchPath()).analyzeQuery(Parser.parseQuery(source.text()));
        if (!query.listResultFields().stream()
                .map(field -> field.type().scalarType().kind())
                .toList()
                .equals(view.columns().stream()
                        .map(column -> column.type().scalarType().kind())
                        .toList())) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "the query of view \"%s\" no longer has the types of its columns".formatted(view.name()));
        }
        return query;
    }

    /** Any role could mark a quoted body as a standard one, so its owner needs USAGE on the schemas that it names. */
    private StandardBody bindBody(Catalog catalog, Routine routine) {
        List<BoundStatement> statements = bindStatements(
                routine,
                new AnalysisContext(
                        catalog,
                        functions,
                        siteObjects,
                        new AccessControl(
                                catalog, catalog.getRole(routine.header().ownerOid())),
                        catalog.getDefinitionSearchPath(routine.schemaOid()),
                        routine.isProcedure() ? PROCEDURE_DIALECT : FUNCTION_DIALECT,
                        null));
        return new StandardBody(
                ReturnedLabels.bindResult(statements, routine.returnType()), hasReturnForm(routine, statements));
    }

    /** Binds the text of routine, a SQL function or procedure. */
    static List<BoundStatement> bindStatements(Routine routine, AnalysisContext context) {
        return Parser.parseScript(routine.body()).stream()
                .map(parsed -> bindStatement(parsed.statement(), routine, context))
                .toList();
    }

    static BoundStatement bindStatement(Statement statement, Routine routine, AnalysisContext context) {
        if (!(statement instanceof DmlStatement dml)) {
            throw SqlException.unsupported("a utility statement in an unquoted SQL function body");
        }
        RoutineParameters parameters = new RoutineParameters(context.catalog(), routine);
        return new Analyzer(context, parameters.getTypes(), parameters, new PlanningBudget()).analyzeStatement(dml);
    }

    static boolean hasReturnForm(Routine routine, List<BoundStatement> statements) {
        return !routine.isProcedure()
                && !routine.returnsSet()
                && statements.size() == 1
                && statements.getFirst() instanceof BoundQuery query
                && query.body() instanceof BoundQuery.Select select
                && select.columns().size() == 1
                && query.equals(new BoundQuery(
                        query.id(),
                        null,
                        new BoundQuery.Select(
                                false, List.of(), select.columns(), List.of(), null, List.of(), List.of(), null),
                        List.of(),
                        null,
                        null,
                        List.of()));
    }

    private Analyzer createAnalyzer(Catalog catalog, List<String> searchPath) {
        return new Analyzer(
                new AnalysisContext(catalog, functions, siteObjects, null, searchPath, DEFINITION_DIALECT, null));
    }
}
