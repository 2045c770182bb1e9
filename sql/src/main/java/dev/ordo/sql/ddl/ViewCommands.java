package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.QueryDescription;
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
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Comparator;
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
        Query query = Parser.parseQuery(statement.queryText());
        if (!SyntaxTrees.findAll(query, DmlStatement.class).stream().allMatch(Query.class::isInstance)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "views must not contain data-modifying statements in WITH");
        }
        QueryDescription description = describe(query);
        List<Column> columns = createColumns(description, statement.columnNames());
        String storedText = context.createQualifier().rewriteQuery(expandNames(statement.queryText(), description));
        List<View.Dependency> dependencies = getDependencies(describe(Parser.parseQuery(storedText)));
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
        checkDependentViews(view);
    }

    /** Binds a query whose source positions do not refer to the statement's text. */
    private QueryDescription describe(Query query) {
        try {
            return context.support.describeQuery(context.getCatalog(), query);
        } catch (SqlException e) {
            throw e.withPosition(0);
        }
    }

    private static List<View.Dependency> getDependencies(QueryDescription description) {
        return description.dependencies().stream()
                .distinct()
                .sorted(Comparator.comparingInt(View.Dependency::oid).thenComparingInt(View.Dependency::columnId))
                .toList();
    }

    /** Replaces each star with its columns, normalizes the literals, and adds the schema to each relation. */
    private String expandNames(String queryText, QueryDescription description) {
        if (description.starExpansions().containsKey(SourcePosition.NONE.offset())) {
            throw SqlException.unsupported("TABLE in a view");
        }
        Catalog catalog = context.getCatalog();
        TextEditor editor = new TextEditor(queryText);
        context.normalizeLiterals(editor, description.dateTimeLiterals());
        description
                .starExpansions()
                .forEach((offset, columns) -> editor.replaceName(new SourcePosition(offset), columns));
        description.relationOids().forEach((offset, oid) -> {
            if (catalog.findObject(oid) instanceof Relation relation) {
                editor.replaceName(new SourcePosition(offset), Identifiers.quote(catalog.getQualifiedName(relation)));
            }
        });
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

    /** Checks that the views on {@code relation} still read the same columns after a change to it. */
    void checkDependentViews(Relation relation) {
        for (View view : context.getCatalog().getObjects(View.class)) {
            if (view.dependencies().stream().noneMatch(dependency -> dependency.oid() == relation.oid())) {
                continue;
            }
            String detail = "The view would read other columns.";
            try {
                if (getColumnDependencies(getDependencies(context.support.runAsOwner(
                                context.getCatalog(), view, () -> describe(Parser.parseQuery(view.queryText())))))
                        .equals(getColumnDependencies(view.dependencies()))) {
                    continue;
                }
            } catch (SqlException e) {
                detail = "The view would fail: " + e.getMessage() + ".";
            }
            throw SqlException.unsupported("this change to \"%s\" while view \"%s\" depends on it"
                            .formatted(relation.name(), view.name()))
                    .withDetail(detail)
                    .withHint("Drop the view, make the change and create the view again, in one transaction.");
        }
    }

    /** Returns the table columns in {@code dependencies}. */
    private List<View.Dependency> getColumnDependencies(List<View.Dependency> dependencies) {
        return dependencies.stream()
                .filter(dependency -> dependency.columnId() != 0
                        && context.getCatalog().findObject(dependency.oid()) instanceof Table)
                .toList();
    }
}
