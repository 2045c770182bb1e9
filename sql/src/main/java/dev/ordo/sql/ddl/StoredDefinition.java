package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * SQL text in the catalog: the query of a view, an expression of a table or routine, or a statement of {@link
 * StandardBodies}.
 *
 * @param expression null for a query or statement
 * @param statementIndex the index of the statement in its body, or -1
 */
record StoredDefinition(
        SchemaObject owner,
        @Nullable SourceExpression expression,
        ExpressionKind kind,
        @Nullable SqlType targetType,
        int statementIndex) {
    private StoredDefinition(
            SchemaObject owner,
            @Nullable SourceExpression expression,
            ExpressionKind kind,
            @Nullable SqlType targetType) {
        this(owner, expression, kind, targetType, -1);
    }

    /** Returns the definitions in object, by keys that no rename changes. */
    static Map<String, StoredDefinition> listDefinitions(SchemaObject object) {
        Map<String, StoredDefinition> definitions = new LinkedHashMap<>();
        if (object instanceof Table table) {
            for (Column column : table.columns()) {
                definitions.put(
                        "default " + column.id(),
                        new StoredDefinition(table, column.defaultValue(), ExpressionKind.DEFAULT, column.type()));
                definitions.put(
                        "generation " + column.id(),
                        new StoredDefinition(table, column.generation(), ExpressionKind.CHECK, column.type()));
            }
            table.checks()
                    .forEach(check ->
                            definitions.put("check " + check.oid(), createRowExpression(table, check.condition())));
            for (Index index : table.indexes()) {
                List<SourceExpression> expressions = index.getExpressions();
                for (int i = 0; i < expressions.size(); i++) {
                    definitions.put("index " + index.oid() + " " + i, createRowExpression(table, expressions.get(i)));
                }
            }
            for (Trigger trigger : table.triggers()) {
                definitions.put(
                        "trigger " + trigger.oid(),
                        new StoredDefinition(table, trigger.condition(), ExpressionKind.TRIGGER_CONDITION, null));
            }
        } else if (object instanceof Routine routine) {
            for (Routine.Parameter parameter : routine.parameters()) {
                definitions.put(
                        "parameter " + definitions.size(),
                        new StoredDefinition(
                                routine, parameter.defaultValue(), ExpressionKind.DEFAULT, parameter.type()));
            }
        }
        definitions.values().removeIf(definition -> definition.expression == null);
        if (object instanceof View) {
            definitions.put("query", new StoredDefinition(object, null, ExpressionKind.CHECK, null));
        }
        int statementCount = object instanceof Routine routine
                ? StandardBodies.listStatements(routine).size()
                : 0;
        for (int i = 0; i < statementCount; i++) {
            definitions.put("statement " + i, new StoredDefinition(object, null, ExpressionKind.CHECK, null, i));
        }
        return definitions;
    }

    /** Creates the definition of an expression on the columns of table. */
    static StoredDefinition createRowExpression(Table table, SourceExpression expression) {
        return new StoredDefinition(table, expression, ExpressionKind.CHECK, null);
    }

    boolean isStatement() {
        return statementIndex >= 0;
    }

    String getText() {
        if (isStatement()) {
            return StandardBodies.listStatements((Routine) owner).get(statementIndex);
        }
        return expression != null ? expression.text() : ((View) owner).queryText();
    }

    /** Returns what the names of this definition denote under catalog. */
    ResolvedNames resolveNames(Catalog catalog, DdlSupport support) {
        return resolveNames(getText(), catalog, support);
    }

    /** Returns what the names in text would denote under catalog, in place of this definition. */
    ResolvedNames resolveNames(String text, Catalog catalog, DdlSupport support) {
        if (isStatement()) {
            return StandardBodies.resolveNames(
                    text, (Routine) owner, catalog, catalog.getDefinitionSearchPath(owner.schemaOid()), support);
        }
        return owner instanceof View view
                ? support.resolveQueryNames(catalog, Parser.parseQuery(text), view.searchPath())
                : support.resolveExpressionNames(
                        catalog,
                        owner instanceof Table table ? table : null,
                        Parser.parseExpression(text).expression(),
                        kind,
                        targetType,
                        catalog.getDefinitionSearchPath(owner.schemaOid()));
    }

    /** Returns a copy of the owner with text in place of this definition. */
    @SuppressWarnings("ReferenceEquality")
    SchemaObject replaceText(String text) {
        if (isStatement()) {
            List<String> statements = new ArrayList<>(StandardBodies.listStatements((Routine) owner));
            statements.set(statementIndex, text);
            return StandardBodies.replaceStatements((Routine) owner, statements.stream());
        }
        UnaryOperator<SourceExpression> mapper = other -> other == expression ? Parser.parseExpression(text) : other;
        return switch (owner) {
            case Table table -> table.mapExpressions(mapper).mapTriggerConditions(mapper);
            case Routine routine -> routine.mapExpressions(mapper);
            default -> ((View) owner).withQueryText(text);
        };
    }
}
