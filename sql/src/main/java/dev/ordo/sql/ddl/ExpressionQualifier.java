package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names in an expression of a DDL statement through the session's search path, and qualifies them, so that they
 * denote the same in a definition of the schema schemaOid.
 */
record ExpressionQualifier(
        DdlContext context,
        int schemaOid,
        @Nullable Table table,
        DdlSupport.ExpressionKind kind,
        @Nullable SqlType targetType) {
    SourceExpression qualifyNames(SourceExpression source) {
        Catalog catalog = context.getCatalog();
        List<String> definitionPath = catalog.getDefinitionSearchPath(schemaOid);
        List<String> searchPath = chooseSearchPath(source, definitionPath);
        ResolvedNames names = resolveNames(Parser.parseExpression(source.text()), searchPath);
        TextEditor editor = new TextEditor(source.text());
        DefinitionRewriter.qualifyNames(editor, names, catalog, false);
        SourceExpression qualified = new NameRewriter(catalog, searchPath, catalog::getQualifiedName)
                .rewriteExpression(Parser.parseExpression(editor.getText()));
        if (!names.targets().equals(resolveNames(qualified, definitionPath).targets())) {
            throw SqlException.unsupported(
                            "special call syntax whose function depends on the search path, in a definition")
                    .withHint("Call the function by its schema-qualified name.");
        }
        return qualified;
    }

    /**
     * Returns the session's search path, followed by definitionPath if source needs that. Errors have their positions in the
     * statement.
     */
    private List<String> chooseSearchPath(SourceExpression source, List<String> definitionPath) {
        try {
            resolveNames(source, context.searchPath);
            return context.searchPath;
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e);
            List<String> extendedPath = Stream.concat(context.searchPath.stream(), definitionPath.stream())
                    .distinct()
                    .toList();
            resolveNames(source, extendedPath);
            return extendedPath;
        }
    }

    private ResolvedNames resolveNames(SourceExpression source, List<String> searchPath) {
        return context.support.resolveExpressionNames(
                context.getCatalog(), table, source.expression(), kind, targetType, searchPath);
    }
}
