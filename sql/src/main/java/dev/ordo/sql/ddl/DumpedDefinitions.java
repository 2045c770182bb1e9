package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.LiteralReferences;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import java.util.List;
import java.util.Objects;

/** Derives the catalog that a dump must show from the stored one. */
public final class DumpedDefinitions {
    private DumpedDefinitions() {}

    /** Qualifies the names that earlier releases have stored without their schemas, because a restore has an empty search path. */
    public static Catalog qualifyNames(Catalog catalog, DdlSupport support) {
        Catalog result = catalog;
        for (SchemaObject object : catalog.getObjects(SchemaObject.class)) {
            SchemaObject current = object;
            if (object instanceof Routine routine && routine.searchPath() == null && routine.mayHaveUnmarkedReturn()) {
                current = routine.withBody(qualifyBody(routine, catalog, support));
                result = result.withUnstoredObject(current);
            }
            for (var entry : StoredDefinition.listDefinitions(object).entrySet()) {
                StoredDefinition definition = entry.getValue();
                String text =
                        definition.isStatement() ? definition.getText() : qualifyText(definition, catalog, support);
                text = keepAliasedFields(text, definition, catalog, support);
                if (!text.equals(definition.getText())) {
                    current = Objects.requireNonNull(
                                    StoredDefinition.listDefinitions(current).get(entry.getKey()))
                            .replaceText(text);
                    result = result.withUnstoredObject(current);
                }
            }
        }
        return result;
    }

    /** Returns text, which stands for definition, in a form that keeps its meaning when a restore reads it as new text. */
    private static String keepAliasedFields(
            String text, StoredDefinition definition, Catalog catalog, DdlSupport support) {
        try {
            return AliasedFields.rewriteStoredText(text, definition, catalog, support);
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e);
            return text;
        }
    }

    private static boolean hasNamesake(int oid, Catalog catalog) {
        return catalog.findObject(oid) instanceof SchemaObject object
                && catalog.getObjects(SchemaObject.class).stream()
                        .anyMatch(other -> other.schemaOid() != object.schemaOid()
                                && other.name().equals(object.name()));
    }

    /** Keeps the body if it could be a string that serves several schemas. */
    private static String qualifyBody(Routine routine, Catalog catalog, DdlSupport support) {
        try {
            ResolvedNames names = StandardBodies.resolveNames(
                    routine.body(), routine, catalog, catalog.getDefinitionSearchPath(routine.schemaOid()), support);
            if (names.dependencies().stream().anyMatch(dependency -> hasNamesake(dependency.oid(), catalog))) {
                return routine.body();
            }
            TextEditor editor = new TextEditor(routine.body());
            DefinitionRewriter.qualifyNames(editor, names, catalog, false);
            DefinitionRewriter.qualifyRelations(editor, names.description().relationOids(), catalog);
            return editor.getText();
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e);
            return routine.body();
        }
    }

    private static String qualifyText(StoredDefinition definition, Catalog catalog, DdlSupport support) {
        List<String> searchPath = definition.owner() instanceof View view
                ? view.searchPath()
                : catalog.getDefinitionSearchPath(definition.owner().schemaOid());
        boolean isQuery = definition.owner() instanceof View;
        String text = definition.getText();
        try {
            TextEditor editor = new TextEditor(text);
            if (needsBinding(isQuery ? Parser.parseQuery(text) : Parser.parseExpression(text), catalog, searchPath)) {
                DefinitionRewriter.qualifyNames(editor, definition.resolveNames(catalog, support), catalog, false);
            }
            NameRewriter rewriter = new NameRewriter(catalog, searchPath, catalog::getQualifiedName);
            return isQuery
                    ? rewriter.rewriteQuery(editor.getText())
                    : rewriter.rewriteExpression(Parser.parseExpression(editor.getText()))
                            .text();
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e);
            return text;
        }
    }

    /** Returns whether an unqualified name in tree may denote a routine or a row type, or a literal may name an object. */
    private static boolean needsBinding(Object tree, Catalog catalog, List<String> searchPath) {
        return !LiteralReferences.findObjects(tree, catalog, searchPath).isEmpty()
                || SyntaxTrees.findAll(tree, Expression.FunctionCall.class).stream()
                        .anyMatch(call -> call.name().schema() == null
                                && !catalog.getRoutines(call.name(), searchPath).isEmpty())
                || SyntaxTrees.findAll(tree, TypeName.class).stream()
                        .anyMatch(
                                type -> type.name().schema() == null && catalog.findRowType(type, searchPath) != null);
    }
}
