package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.QueryDescription;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ObjectHeader;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** CREATE VIEW, and the protection of views from changes to what they read. */
final class ViewCommands {
    private final DdlContext context;

    ViewCommands(DdlContext context) {
        this.context = context;
    }

    /** Creates the columns that hold a query's result; {@code columnNames} rename the first ones. */
    static List<Column> createColumns(QueryDescription query, List<String> columnNames) {
        if (columnNames.size() > query.columns().size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        List<Column> columns = new ArrayList<>();
        for (ResultColumn result : query.columns()) {
            String name = columns.size() < columnNames.size() ? columnNames.get(columns.size()) : result.name();
            columns.add(Column.of(columns.size() + 1, name, result.type().isUnknown() ? Types.TEXT : result.type()));
        }
        ColumnCommands.checkColumns(columns);
        return List.copyOf(columns);
    }

    void createView(DdlStatement.CreateView statement) {
        Schema schema = context.getCreationSchema(statement.name());
        String name = statement.name().name();
        String queryText =
                NullIfCasts.addCasts(AliasedFields.rewriteNewText(statement.queryText(), null, context), context);
        Query query = Parser.parseQuery(queryText);
        if (!SyntaxTrees.findAll(query, DmlStatement.class).stream().allMatch(Query.class::isInstance)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "views must not contain data-modifying statements in WITH");
        }
        QueryDescription description = describe(query);
        List<Column> columns = createColumns(description, statement.columnNames());
        String storedText = context.createQualifier().rewriteQuery(expandNames(queryText, description));
        List<View.Dependency> dependencies = resolveNames(storedText).dependencies();
        Relation existing = context.getCatalog().findRelation(new QualifiedName(schema.name(), name), List.of());
        ObjectHeader header;
        if (statement.orReplace() && existing != null) {
            checkReplacement(existing, columns, dependencies);
            header = existing.header();
        } else {
            context.checkRelationName(schema.oid(), name, false);
            header = context.createHeader(schema, name);
        }
        View view = new View(header, columns, storedText, context.searchPath, dependencies);
        context.editor.put(view);
    }

    /** Binds a query whose source positions do not refer to the statement's text. */
    private QueryDescription describe(Query query) {
        try {
            return context.support.describeQuery(context.getCatalog(), query, true);
        } catch (SqlException e) {
            throw e.withPosition(0);
        }
    }

    private ResolvedNames resolveNames(String queryText) {
        try {
            return context.support.resolveQueryNames(
                    context.getCatalog(), Parser.parseQuery(queryText), context.searchPath);
        } catch (SqlException e) {
            throw e.withPosition(0);
        }
    }

    /** Replaces each star with its columns, normalizes the literals, and adds the schema to each relation. */
    private String expandNames(String queryText, QueryDescription description) {
        if (description.starExpansions().containsKey(SourcePosition.NONE.offset())) {
            throw SqlException.unsupported("TABLE in a view");
        }
        Catalog catalog = context.getCatalog();
        TextEditor editor = new TextEditor(queryText);
        DefinitionRewriter.qualifyNames(editor, resolveNames(queryText), catalog, false);
        context.normalizeLiterals(editor, description.dateTimeLiterals());
        description
                .starExpansions()
                .forEach((offset, columns) -> editor.replaceName(new SourcePosition(offset), columns));
        DefinitionRewriter.qualifyRelations(editor, description.relationOids(), catalog);
        return editor.getText();
    }

    private void checkReplacement(Relation existing, List<Column> columns, List<View.Dependency> dependencies) {
        if (!(existing instanceof View)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + existing.name() + "\" is not a view");
        }
        context.access.checkOwner(existing);
        if (columns.size() < existing.columns().size()
                || !columns.subList(0, existing.columns().size()).equals(existing.columns())) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot drop, rename or change the type of a column of view \"" + existing.name() + "\"");
        }
        if (reaches(dependencies, existing.oid(), new HashSet<>())) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in view \"" + existing.name() + "\"");
        }
    }

    private boolean reaches(List<View.Dependency> dependencies, int viewOid, Set<Integer> visitedOids) {
        for (View.Dependency dependency : dependencies) {
            if (dependency.oid() == viewOid
                    || (visitedOids.add(dependency.oid())
                            && context.getCatalog().findObject(dependency.oid()) instanceof View view
                            && reaches(view.dependencies(), viewOid, visitedOids))) {
                return true;
            }
        }
        return false;
    }

    /** Recomputes which columns of table the views read. Earlier releases stored all for a whole row, and none for a field. */
    void refreshDependencies(Table table) {
        Catalog catalog = context.getCatalog();
        for (View view : catalog.getObjects(View.class)) {
            if (view.dependencies().stream()
                    .anyMatch(dependency -> dependency.oid() == table.oid()
                            || (catalog.findObject(dependency.oid()) instanceof Routine routine
                                    && routine.usesRowType(table.oid())))) {
                try {
                    List<View.Dependency> dependencies = context.support
                            .resolveQueryNames(catalog, Parser.parseQuery(view.queryText()), view.searchPath())
                            .dependencies();
                    if (!dependencies.equals(view.dependencies())) {
                        context.editor.put(new View(
                                view.header(), view.columns(), view.queryText(), view.searchPath(), dependencies));
                    }
                } catch (SqlException e) {
                    DefinitionRewriter.requireBindingError(e);
                }
            }
        }
    }
}
