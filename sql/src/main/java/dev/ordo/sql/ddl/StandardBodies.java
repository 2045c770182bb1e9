package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps the names in a RETURN or BEGIN ATOMIC body bound to the objects that they denoted when it was defined. */
final class StandardBodies {
    private StandardBodies() {}

    /** Returns the statements of routine if it has such a body, and otherwise none. */
    static List<String> listStatements(Routine routine) {
        return routine.hasStandardBody()
                ? Parser.parseScript(routine.body().substring(Routine.STANDARD_BODY_MARKER.length())).stream()
                        .map(StandardBodies::expandTableCommands)
                        .toList()
                : List.of();
    }

    /** Returns the text of statement with SELECT in place of TABLE, which takes neither an alias nor columns. */
    private static String expandTableCommands(ParsedStatement statement) {
        TextEditor editor = new TextEditor(statement.text());
        List<Token> tokens = editor.getTokens();
        for (int i = 0; i + 1 < tokens.size() && statement.statement() instanceof DmlStatement; i++) {
            // As a column's label, the word precedes no name.
            if (tokens.get(i).is("table")
                    && (tokens.get(i + 1).isIdentifier() || tokens.get(i + 1).is("only"))
                    && (i == 0 || !tokens.get(i - 1).is("."))) {
                editor.replaceToken(tokens.get(i), "SELECT * FROM");
            }
        }
        return editor.getText();
    }

    static Routine replaceStatements(Routine routine, Stream<String> statements) {
        return routine.withBody(statements.collect(Collectors.joining(";\n", Routine.STANDARD_BODY_MARKER, "")));
    }

    /** Returns routine, whose body is as it was written, with names that no caller's search path affects. */
    static Routine qualifyNames(Routine routine, DdlContext context) {
        return replaceStatements(
                routine,
                Parser.parseScript(routine.body()).stream()
                        .map(statement ->
                                AliasedFields.rewriteNewText(expandTableCommands(statement), routine, context))
                        .map(text -> qualifyStatement(text, routine, context)));
    }

    private static String qualifyStatement(String text, Routine routine, DdlContext context) {
        TextEditor editor = new TextEditor(text);
        try {
            ResolvedNames names =
                    resolveNames(text, routine, context.getCatalog(), context.searchPath, context.support);
            DefinitionRewriter.qualifyNames(editor, names, context.getCatalog(), true);
            DefinitionRewriter.qualifyRelations(editor, names.description().relationOids(), context.getCatalog());
            // A dump has normalized literals, and the routine that determines their types may follow the body.
            boolean mayCallLaterRoutine = context.isRestore()
                    && listCalledNames(text).stream()
                            .anyMatch(name -> name.name().equals(routine.name())
                                    || context.getCatalog()
                                            .getRoutines(name, List.of())
                                            .isEmpty());
            if (!mayCallLaterRoutine) {
                context.normalizeLiterals(editor, names.description().dateTimeLiterals());
            }
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e); // The body may name objects that are created later.
        }
        return context.createQualifier().rewriteStatement(editor.getText());
    }

    /**
     * Returns the names that the statement text calls in a schema other than pg_catalog. While that schema has no such routine,
     * the name denotes the built-in function, as for those that an extension of PostgreSQL would create there.
     */
    static List<QualifiedName> listCalledNames(String text) {
        return SyntaxTrees.findAll(Parser.parseStatement(text).statement(), Expression.FunctionCall.class).stream()
                .map(Expression.FunctionCall::name)
                .filter(name -> name.schema() != null && !name.schema().equals("pg_catalog"))
                .toList();
    }

    /** Returns what the names denote in text, a statement of routine. */
    static ResolvedNames resolveNames(
            String text, Routine routine, Catalog catalog, List<String> searchPath, DdlSupport support) {
        if (!(Parser.parseStatement(text).statement() instanceof DmlStatement statement)) {
            throw SqlException.unsupported("resolving the names of a utility statement");
        }
        return support.resolveBodyNames(catalog, statement, routine, searchPath);
    }

    /** Gives each object of oldCatalog its present name in all such bodies. */
    static void applyRenames(Catalog oldCatalog, DdlContext context) {
        Catalog catalog = context.getCatalog();
        for (Routine routine : catalog.getObjects(Routine.class)) {
            List<String> statements = listStatements(routine);
            List<String> renamed = statements.stream()
                    .map(text -> {
                        TextEditor editor = new TextEditor(text);
                        new StatementRewriter(editor, oldCatalog, catalog)
                                .renameConstraints(Parser.parseStatement(text).statement());
                        return editor.getText();
                    })
                    .map(NameRewriter.createForRenames(oldCatalog, catalog)::rewriteStatement)
                    .toList();
            if (!renamed.equals(statements)) {
                context.editor.put(replaceStatements(routine, renamed.stream()));
            }
        }
    }
}
