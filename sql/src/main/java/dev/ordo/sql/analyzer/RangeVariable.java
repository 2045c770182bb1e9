package dev.ordo.sql.analyzer;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The names that an item of FROM makes visible.
 *
 * @param schemaName null if its name cannot be qualified
 * @param table null unless it is a table
 * @param rowFactory creates the value of its name. Column aliases do not rename the fields of a row type
 *
 */
record RangeVariable(
        int rangeId,
        String name,
        @Nullable String schemaName,
        List<OutputColumn> columns,
        @Nullable Table table,
        Supplier<BoundExpression> rowFactory) {
    static RangeVariable ofRelation(int rangeId, String name, @Nullable String schemaName, Relation relation) {
        List<OutputColumn> columns = new ArrayList<>(relation.columns().size());
        for (Column column : relation.columns()) {
            columns.add(new OutputColumn(
                    column.name(),
                    new BoundExpression.ColumnReference(rangeId, relation.oid(), column.id(), column.type())));
        }
        return new RangeVariable(
                rangeId,
                name,
                schemaName,
                columns,
                relation instanceof Table table ? table : null,
                () -> new BoundExpression.WholeRow(rangeId, RowTypes.getRowType(relation)));
    }

    /** Creates the variable of a range whose columns and row have fields. */
    static RangeVariable ofFields(int rangeId, String name, @Nullable String schemaName, List<SqlType.Field> fields) {
        List<OutputColumn> columns = new ArrayList<>(fields.size());
        for (SqlType.Field field : fields) {
            int columnId = field.relationOid() == 0 && field.columnId() == 0 ? columns.size() + 1 : field.columnId();
            columns.add(new OutputColumn(
                    field.name(),
                    new BoundExpression.ColumnReference(rangeId, field.relationOid(), columnId, field.type())));
        }
        return new RangeVariable(
                rangeId,
                name,
                schemaName,
                columns,
                null,
                () -> new BoundExpression.WholeRow(rangeId, SqlType.createRecord(fields)));
    }

    /** Returns fields with names for the leading ones. relationName is for the error if there are too many. */
    static List<SqlType.Field> renameFields(List<SqlType.Field> fields, String relationName, List<String> names) {
        if (names.size() > fields.size()) {
            throw SqlException.format(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "table \"%s\" has %d columns available but %d columns specified",
                    relationName,
                    fields.size(),
                    names.size());
        }
        List<SqlType.Field> renamed = new ArrayList<>(fields);
        for (int i = 0; i < names.size(); i++) {
            SqlType.Field field = fields.get(i);
            renamed.set(i, new SqlType.Field(names.get(i), field.type(), field.relationOid(), field.columnId()));
        }
        return renamed;
    }

    /** Returns a copy in which the leading columns have names, and whose row is unchanged. */
    RangeVariable renameColumns(List<String> names) {
        if (names.isEmpty()) {
            return this;
        }
        List<OutputColumn> renamed = new ArrayList<>();
        for (SqlType.Field field : renameFields(OutputColumn.listFields(columns), name, names)) {
            renamed.add(
                    new OutputColumn(field.name(), columns.get(renamed.size()).value()));
        }
        return new RangeVariable(rangeId, name, schemaName, renamed, table, rowFactory);
    }

    RangeVariable withRow(BoundExpression row) {
        return new RangeVariable(rangeId, name, schemaName, columns, table, () -> row);
    }

    List<String> listColumnNames() {
        return columns.stream().map(OutputColumn::name).toList();
    }

    /** Returns the ids of the ranges and queries whose columns tree reads. */
    static BitSet findReadIds(Object tree) {
        BitSet ids = new BitSet();
        BoundTrees.forEachNode(tree, node -> {
            switch (node) {
                case BoundExpression.ColumnReference column -> ids.set(column.rangeId());
                case BoundExpression.WholeRow row -> ids.set(row.rangeId());
                case BoundExpression.OutputReference output -> ids.set(output.queryId());
                case BoundExpression.Aggregate aggregate -> ids.set(aggregate.queryId());
                case BoundExpression.Grouping grouping -> ids.set(grouping.queryId());
                default -> {}
            }
        });
        return ids;
    }

    /** Returns whether readIds contain the range of one of variables. */
    static boolean isAnyRead(List<RangeVariable> variables, BitSet readIds) {
        return variables.stream().anyMatch(variable -> readIds.get(variable.rangeId));
    }
}
