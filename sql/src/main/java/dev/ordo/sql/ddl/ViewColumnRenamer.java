package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.Expression.ColumnReference;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Renames a column of {@code table} in the query of a view that reads it. It rewrites only the
 * references whose meaning the syntax alone settles; {@link StoredDefinitionGuard} handles the others.
 */
record ViewColumnRenamer(QualifiedName table, String name, String newName) {
    String rewriteQuery(String queryText) {
        Query query = Parser.parseQuery(queryText);
        List<SelectItem> items = SyntaxTrees.findAll(query, SelectItem.class);
        // With one scope, an unqualified name is the table's column, unless it is a result column in ORDER BY.
        boolean isSingleScope = SyntaxTrees.findAll(query, Query.class).size() == 1
                && SyntaxTrees.findAll(query, FromItem.class).size() == 1
                && items.stream().noneMatch(item -> name.equals(item.alias()) || newName.equals(item.alias()));
        Set<Integer> unaliasedItemOffsets = items.stream()
                .filter(item -> item.alias() == null && isTargetColumn(item))
                .map(item -> ((ColumnReference) item.expression()).position().offset())
                .collect(Collectors.toSet());
        TextEditor editor = new TextEditor(queryText);
        for (ColumnReference column : SyntaxTrees.findAll(query, ColumnReference.class)) {
            String qualifier = column.table();
            if (column.name().equals(name) && (qualifier == null ? isSingleScope : denotesTable(query, qualifier))) {
                String alias = unaliasedItemOffsets.contains(column.position().offset())
                        ? " AS " + Identifiers.quote(name)
                        : "";
                editor.replaceName(column.position(), Identifiers.quote(new QualifiedName(qualifier, newName)) + alias);
            }
        }
        return editor.getText();
    }

    private boolean isTargetColumn(SelectItem item) {
        return item.expression() instanceof ColumnReference column
                && column.name().equals(name);
    }

    /** Returns whether {@code qualifier} means the table, with its own column names, in every scope. */
    private boolean denotesTable(Query query, String qualifier) {
        return SyntaxTrees.findAll(query, FromItem.class).stream()
                .filter(item -> qualifier.equals(findQualifier(item)))
                .allMatch(item -> item instanceof FromItem.Relation relation
                        && relation.name().equals(table)
                        && (relation.alias() == null
                                || relation.alias().columnNames().isEmpty()));
    }

    private static @Nullable String findQualifier(FromItem item) {
        return switch (item) {
            case FromItem.Relation relation ->
                relation.alias() != null
                        ? relation.alias().name()
                        : relation.name().name();
            case FromItem.Function function ->
                function.alias() != null
                        ? function.alias().name()
                        : function.call().name().name();
            case FromItem.Subquery subquery ->
                subquery.alias() != null ? subquery.alias().name() : null;
            case FromItem.Join _ -> null;
        };
    }
}
