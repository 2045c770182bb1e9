package dev.ordo.sql.ddl;

import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import java.util.List;

/** Rewrites the names in a statement of a routine that no alias can preserve: parameters and the columns of its targets. */
record StatementRewriter(TextEditor editor, Catalog oldCatalog, Catalog catalog) {
    void rewriteNames(Statement statement, ResolvedNames names) {
        names.parameterReferences().forEach((offset, text) -> editor.replaceName(new SourcePosition(offset), text));
        for (ResolvedNames.TargetColumn column : names.targetColumns()) {
            Expression.ColumnReference reference = column.reference();
            editor.replaceName(
                    reference.position(),
                    Identifiers.quote(new QualifiedName(
                            reference.table(), getNewName(column.origin().oid(), reference.name()))));
        }
        for (DmlStatement.Insert insert : SyntaxTrees.findAll(statement, DmlStatement.Insert.class)) {
            insert.columns().forEach(column -> renameColumns(insert.table(), column.position(), 1));
            if (insert.onConflict() != null) {
                renameAssignedColumns(insert.table(), insert.onConflict().assignments());
            }
        }
        SyntaxTrees.findAll(statement, DmlStatement.Update.class)
                .forEach(update -> renameAssignedColumns(update.table(), update.assignments()));
    }

    private void renameAssignedColumns(QualifiedName tableName, List<DmlStatement.Assignment> assignments) {
        assignments.forEach(assignment -> renameColumns(
                tableName, assignment.position(), assignment.columns().size()));
    }

    /** Renames the list of columnCount columns that starts at position. */
    private void renameColumns(QualifiedName tableName, SourcePosition position, int columnCount) {
        Relation table = oldCatalog.findRelation(tableName, List.of());
        for (int i = 0; table != null && i < columnCount; i++) {
            Token token = editor.getTokens().get(editor.getTokenIndex(position) + 2 * i);
            editor.replaceToken(token, Identifiers.quote(getNewName(table.oid(), token.text())));
        }
    }

    private String getNewName(int tableOid, String oldName) {
        int columnId = oldCatalog
                .getObject(tableOid, Relation.class)
                .getColumn(oldName)
                .id();
        return DefinitionRewriter.getColumns(catalog, tableOid).stream()
                .filter(column -> column.id() == columnId)
                .map(Column::name)
                .findFirst()
                .orElse(oldName);
    }
}
