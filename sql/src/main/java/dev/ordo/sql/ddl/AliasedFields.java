package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code (t).a} where the table t has column aliases. In new text, a is an alias. In stored text it is the table's own
 * name for a column, as earlier releases have bound it. Each rewritten form has one meaning in both.
 */
final class AliasedFields {
    private AliasedFields() {}

    /** Returns false if the statement text cannot have such a selection. It binds nothing. */
    private static boolean mayOccurIn(String text) {
        Statement statement = Parser.parseStatement(text).statement();
        return !SyntaxTrees.findAll(statement, Expression.FieldSelection.class).isEmpty()
                && SyntaxTrees.findAll(statement, FromItem.Alias.class).stream()
                        .anyMatch(alias -> !alias.columnNames().isEmpty());
    }

    /** Writes {@code t.a} in text, a statement of routine, or the query of a view if routine is null. */
    static String rewriteNewText(String text, @Nullable Routine routine, DdlContext context) {
        if (!mayOccurIn(text) || !(Parser.parseStatement(text).statement() instanceof DmlStatement statement)) {
            return text;
        }
        TextEditor editor = new TextEditor(text);
        try {
            for (ResolvedNames.AliasedField field : context.support
                    .resolveNewNames(context.getCatalog(), statement, routine, context.searchPath)
                    .aliasedFields()) {
                Expression.FieldSelection selection = field.selection();
                editor.replaceTokens(
                        editor.getTokenIndex(selection.position()),
                        editor.getTokenIndex(selection.fieldPosition()) + 1,
                        Identifiers.quote(field.itemName()) + "."
                                + (selection.field() == null ? "*" : Identifiers.quote(selection.field())));
            }
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e); // The validation of the definition reports it.
        }
        return editor.getText();
    }

    /** Writes {@code (COALESCE(t)).a}, which selects from the row type, in text, which stands for definition. */
    static String rewriteStoredText(String text, StoredDefinition definition, Catalog catalog, DdlSupport support) {
        if (definition.expression() != null || !mayOccurIn(text)) {
            return text;
        }
        TextEditor editor = new TextEditor(text);
        for (ResolvedNames.AliasedField field :
                definition.resolveNames(text, catalog, support).aliasedFields()) {
            editor.replaceTokens(
                    editor.getTokenIndex(field.selection().position()),
                    editor.getTokenIndex(field.selection().fieldPosition()) - 1,
                    "(COALESCE(" + Identifiers.quote(field.itemName()) + ".*))");
        }
        return editor.getText();
    }
}
