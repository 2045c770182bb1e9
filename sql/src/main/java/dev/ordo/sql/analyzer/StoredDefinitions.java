package dev.ordo.sql.analyzer;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Supplies the bound trees of the definitions in catalog. Their names need no privilege, since those were checked at creation. */
public record StoredDefinitions(Catalog catalog, FunctionRegistry functions, SiteObjects siteObjects) {
    private static final Dialect STORED_TEXT = new Dialect(true, false, true, true);

    public BoundQuery getViewQuery(View view) {
        return createAnalyzer(view.searchPath()).analyzeQuery(Parser.parseQuery(view.queryText()));
    }

    /** Returns a check, generation or index expression of table, cast to targetType unless that is null. */
    public BoundExpression getTableExpression(Table table, SourceExpression expression, @Nullable SqlType targetType) {
        return createAnalyzer(table)
                .analyzeExpression(table, DdlSupport.ExpressionKind.CHECK, expression.expression(), targetType);
    }

    /** Returns the default of column, cast to its type, or null if it has none. */
    public @Nullable BoundExpression getDefault(Table table, Column column) {
        SourceExpression value = column.defaultValue();
        return value == null
                ? null
                : createAnalyzer(table)
                        .analyzeExpression(table, DdlSupport.ExpressionKind.DEFAULT, value.expression(), column.type());
    }

    public BoundExpression getTriggerCondition(Table table, SourceExpression condition) {
        return createAnalyzer(table)
                .analyzeExpression(
                        table, DdlSupport.ExpressionKind.TRIGGER_CONDITION, condition.expression(), Types.BOOL);
    }

    /** Returns the default of parameter, which has one, cast to its type. */
    public BoundExpression getParameterDefault(Routine routine, Routine.Parameter parameter) {
        Analyzer analyzer = createAnalyzer(routine);
        BoundExpression value = analyzer.analyzeExpression(
                null,
                DdlSupport.ExpressionKind.DEFAULT,
                requireNonNull(parameter.defaultValue()).expression(),
                parameter.type());
        return parameter.relationOid() == 0
                ? value
                : analyzer.coercions.coerceRow(
                        value, RowTypes.getParameterType(catalog, parameter), CastContext.ASSIGNMENT);
    }

    /** Returns the context of a statement that the role of access runs, in the body of routine unless that is null. */
    public AnalysisContext createStatementContext(
            AccessControl access, List<String> searchPath, @Nullable Routine routine) {
        boolean isStored = routine != null && routine.hasStandardBody();
        // An index may have the results of a function as its keys.
        boolean isIndexable = routine != null && !routine.isProcedure() && !routine.isTriggerFunction();
        return new AnalysisContext(
                catalog,
                functions,
                siteObjects,
                isStored ? access.withSchemaUsageOfOwner(requireNonNull(routine), () -> true) : access,
                searchPath,
                new Dialect(isIndexable, isIndexable, false, isStored),
                null);
    }

    private Analyzer createAnalyzer(SchemaObject object) {
        return createAnalyzer(catalog.getDefinitionSearchPath(object.schemaOid()));
    }

    private Analyzer createAnalyzer(List<String> searchPath) {
        return new Analyzer(new AnalysisContext(catalog, functions, siteObjects, null, searchPath, STORED_TEXT, null));
    }
}
