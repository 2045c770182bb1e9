package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.UpdatableView;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.List;

/** The rules for the tables and columns that INSERT, UPDATE, DELETE and COPY name. */
public final class TargetTables {
    private TargetTables() {}

    /** Returns relation, which a statement calls name, or throws if its rows cannot be changed. */
    public static Table getTable(Relation relation, QualifiedName name) {
        checkOnly(relation, name);
        return switch (relation) {
            case Table table
            when table.materialization() != null ->
                throw SqlException.format(SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"%s\"", name);
            case Table table -> table;
            case View _ -> throw SqlException.unsupported("COPY into the view \"" + name + "\"");
            case Sequence _ ->
                throw SqlException.format(SqlState.WRONG_OBJECT_TYPE, "cannot change sequence \"%s\"", name);
            case SystemRelation _ ->
                throw SqlException.format(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table %s", name);
        };
    }

    static void checkOnly(Relation relation, QualifiedName name) {
        if (name.isOnly() && relation instanceof Table table && table.isPartitioned()) {
            throw SqlException.unsupported("ONLY with the rows of a partitioned table");
        }
    }

    /** Returns how to change the rows of view, or throws 55000. */
    public static UpdatableView getUpdatableView(Catalog catalog, View view, FunctionRegistry functions) {
        UpdatableView updatable = UpdatableView.tryCreate(catalog, view, functions::isSetReturning);
        if (updatable == null) {
            throw SqlException.format(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "cannot change the rows of view \"%s\"",
                            view.name())
                    .withDetail(
                            "Only a view that selects from one table or updatable view, without WITH, DISTINCT, grouping, LIMIT, set operations, window or set-returning functions, is automatically updatable.");
        }
        return updatable;
    }

    /** Returns a table with the identity and the columns of view, each generated as the column that it shows. */
    static Table describeAsTable(Catalog catalog, UpdatableView updatable) {
        List<Column> columns = new ArrayList<>();
        for (Column column : updatable.view().columns()) {
            Column shown = updatable.findTableColumn(catalog, column.id());
            columns.add(
                    shown == null
                            ? column
                            : column.withGeneration(shown.generation()).withDefault(null, shown.identity()));
        }
        return updatable
                .getTable(catalog)
                .withHeader(updatable.view().header())
                .withColumns(columns)
                .withIndexes(List.of());
    }

    /** Returns the columns of relation called columnNames, or all that are not generated if the list is empty. */
    public static List<Column> getCopyColumns(Relation relation, List<String> columnNames) {
        List<Column> columns = new ArrayList<>();
        for (String name : columnNames) {
            Column column = relation.getColumn(name);
            if (columns.contains(column)) {
                throw createRepeatedColumnError(column);
            }
            if (column.generation() != null) {
                throw SqlException.format(
                        SqlState.INVALID_COLUMN_REFERENCE, "column \"%s\" is a generated column", name);
            }
            columns.add(column);
        }
        return !columns.isEmpty()
                ? columns
                : relation.columns().stream()
                        .filter(column -> column.generation() == null)
                        .toList();
    }

    static SqlException createRepeatedColumnError(Column column) {
        return SqlException.format(SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once", column.name());
    }

    /**
     * Returns whether a session may store the dumped values of the generated columns of table. It needs the empty search path of a
     * restore, and the privileges of the table's owner, who could also drop the expressions.
     */
    public static boolean isRestoring(Table table, AccessControl access, List<String> searchPath) {
        return searchPath.stream().allMatch(String::isEmpty)
                && access.canActAs(table.header().ownerOid());
    }

    /** Returns table without the generation expressions of columnNames. */
    public static Table omitGenerations(Table table, List<String> columnNames) {
        Table result = table;
        for (Column column : table.columns()) {
            if (column.generation() != null && columnNames.contains(column.name())) {
                result = result.withColumn(column.withGeneration(null));
            }
        }
        return result;
    }
}
