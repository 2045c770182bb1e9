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
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import java.util.List;
import java.util.stream.Collectors;

/** Rewrites the names of parameters, columns and constraints in a statement of a routine. */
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

    /** Writes the item of each column, and the columns of each INSERT, so that neither can come to denote others. */
    void makeColumnsExplicit(ResolvedNames names) {
        names.itemColumns()
                .forEach(column -> replaceItemColumn(column, column.reference().name()));
        names.implicitInsertColumns().forEach((offset, columnNames) -> {
            int index = editor.findNameEnd(new SourcePosition(offset));
            index += editor.getTokens().get(index).is("as") ? 2 : 0;
            editor.replaceTokens(
                    index,
                    index,
                    columnNames.stream().map(Identifiers::quote).collect(Collectors.joining(", ", "(", ")")));
        });
    }

    /** Gives the columns of the relations in FROM their new names. */
    void renameItemColumns(ResolvedNames names) {
        for (ResolvedNames.ItemColumn column : names.itemColumns()) {
            if (column.relationOid() != 0) {
                replaceItemColumn(
                        column,
                        getNewName(column.relationOid(), column.reference().name()));
            }
        }
    }

    private void replaceItemColumn(ResolvedNames.ItemColumn column, String name) {
        editor.replaceName(
                column.reference().position(), Identifiers.quote(new QualifiedName(column.itemName(), name)));
    }

    /** Gives each constraint of ON CONFLICT ON CONSTRAINT its new name. */
    void renameConstraints(Statement statement) {
        for (DmlStatement.Insert insert : SyntaxTrees.findAll(statement, DmlStatement.Insert.class)) {
            String name =
                    insert.onConflict() == null ? null : insert.onConflict().constraintName();
            if (name != null
                    && oldCatalog.findRelation(insert.table(), List.of()) instanceof Table oldTable
                    && oldTable.findConstraint(name) instanceof Index oldIndex
                    && catalog.findObject(oldTable.oid()) instanceof Table table
                    && table.findMember(oldIndex.oid()) instanceof Index index
                    && !index.name().equals(name)) {
                List<Token> tokens = editor.getTokens();
                int tokenIndex = editor.getTokenIndex(insert.table().position());
                while (!(tokens.get(tokenIndex).is("on")
                        && tokens.get(tokenIndex + 1).is("constraint"))) {
                    tokenIndex++;
                }
                editor.replaceToken(tokens.get(tokenIndex + 2), Identifiers.quote(index.name()));
            }
        }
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
