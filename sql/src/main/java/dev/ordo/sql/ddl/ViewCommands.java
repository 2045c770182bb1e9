package dev.ordo.sql.ddl;

import com.google.common.collect.Maps;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.ObjectHeader;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.UpdatableView;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** CREATE VIEW, the options of views, and REFRESH MATERIALIZED VIEW. */
final class ViewCommands {
    private final DdlContext context;

    ViewCommands(DdlContext context) {
        this.context = context;
    }

    /** Creates the columns that hold a query's result; {@code columnNames} rename the first ones. */
    static List<Column> createColumns(BoundStatement query, List<String> columnNames) {
        if (columnNames.size() > query.listResultFields().size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        List<Column> columns = new ArrayList<>();
        for (SqlType.Field result : query.listResultFields()) {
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
        checkNoModification(query);
        BoundStatement boundQuery = analyzeQuery(query);
        List<Column> columns = createColumns(boundQuery, statement.columnNames());
        StoredTree storedQuery = StoredTree.of(boundQuery);
        Relation existing = context.getCatalog().findRelation(new QualifiedName(schema.name(), name), List.of());
        ObjectHeader header;
        if (statement.orReplace() && existing != null) {
            checkReplacement(existing, columns, storedQuery.getDependencies());
            header = existing.header();
        } else {
            context.checkRelationName(schema.oid(), name, false);
            header = context.createHeader(schema, name);
        }
        putView(new View(header, columns, storedQuery, normalizeOptions(statement.options())));
    }

    private void putView(View view) {
        if (view.options().containsKey(View.CHECK_OPTION)
                && UpdatableView.tryCreate(context.getCatalog(), view, FunctionRegistry.getBuiltin()::isSetReturning)
                        == null) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "WITH CHECK OPTION is supported only on automatically updatable views");
        }
        context.editor.put(view);
    }

    static void checkNoModification(Query query) {
        if (!SyntaxTrees.findAll(query, DmlStatement.class).stream().allMatch(Query.class::isInstance)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "views must not contain data-modifying statements in WITH");
        }
    }

    /** Fills new storage, so readers keep the old rows until the commit, with or without CONCURRENTLY. */
    void refreshView(DdlStatement.Refresh statement) {
        Materialization materialization = Materialization.find(context.getRelation(statement.name()));
        if (materialization == null) {
            throw SqlException.format(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "\"%s\" is not a materialized view",
                    statement.name().name());
        }
        Table view = context.getStoredRelationForChange(statement.name());
        if (statement.isConcurrent()) {
            checkConcurrentRefresh(view, materialization, statement);
        }
        Catalog queryCatalog = context.getCatalog();
        TableStorage storage = new TableStorage(context);
        Table refreshed = storage.allocateStorage(view)
                .withMaterialization(new Materialization(materialization.query(), statement.withData()));
        context.editor.put(refreshed);
        storage.deleteStorage(view);
        if (statement.withData()) {
            context.support.runQueryAsOwner(
                    queryCatalog,
                    view,
                    materialization.query().decode(queryCatalog, BoundQuery.class),
                    context.support.openRowWriter(context.getCatalog(), refreshed));
        }
    }

    private static void checkConcurrentRefresh(
            Table view, Materialization materialization, DdlStatement.Refresh statement) {
        if (!materialization.isPopulated()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "CONCURRENTLY cannot be used when the materialized view is not populated");
        }
        if (!statement.withData()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
        }
        if (view.indexes().stream()
                .noneMatch(index -> index.isUnique() && index.getExpressions().isEmpty())) {
            throw SqlException.format(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "cannot refresh materialized view \"%s\" concurrently",
                            view.name())
                    .withHint(
                            "Create a unique index with no WHERE clause on one or more columns of the materialized view.");
        }
    }

    void setOptions(DdlStatement.SetViewOptions statement) {
        if (new ObjectResolver(context).findOwnedObject(statement.view(), statement.ifExists()) instanceof View view) {
            Map<String, String> options = new HashMap<>(view.options());
            options.keySet().removeAll(statement.options().keySet());
            options.putAll(statement.isReset() ? Map.of() : normalizeOptions(statement.options()));
            putView(new View(view.header(), view.columns(), view.query(), options));
        }
    }

    private static Map<String, String> normalizeOptions(Map<String, String> options) {
        return Map.copyOf(Maps.transformEntries(options, (name, value) -> switch (name) {
            case View.SECURITY_BARRIER, View.SECURITY_INVOKER -> parseBoolean(name, value);
            case View.CHECK_OPTION -> {
                if (!value.equals("local") && !value.equals("cascaded")) {
                    throw SqlException.invalidParameter("invalid value for enum option \"check_option\": " + value);
                }
                yield value;
            }
            default -> throw SqlException.invalidParameter("unrecognized parameter \"" + name + "\"");
        }));
    }

    private static String parseBoolean(String name, String value) {
        try {
            return TextFormat.parse(Types.BOOL, value, ConstantContext.INSTANCE).toString();
        } catch (SqlException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid value for boolean option \"%s\": %s".formatted(name, value),
                    e);
        }
    }

    /** Binds a query whose source positions do not refer to the statement's text. */
    private BoundStatement analyzeQuery(Query query) {
        try {
            return context.support.analyzeStatement(context.getCatalog(), query, null);
        } catch (SqlException e) {
            throw e.withPosition(0);
        }
    }

    private void checkReplacement(Relation existing, List<Column> columns, List<Dependency> dependencies) {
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

    private boolean reaches(List<Dependency> dependencies, int viewOid, Set<Integer> visitedOids) {
        for (Dependency dependency : dependencies) {
            if (dependency.oid() == viewOid
                    || (visitedOids.add(dependency.oid())
                            && context.getCatalog().findObject(dependency.oid()) instanceof View view
                            && reaches(view.query().getDependencies(), viewOid, visitedOids))) {
                return true;
            }
        }
        return false;
    }
}
