package dev.ordo.sql.textbinder;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.executor.Scalar;
import java.util.ArrayList;
import java.util.List;

/**
 * A column of a relation or of a result. tableOid and columnId identify the catalog's column that it is, or are 0.
 *
 * @param isComputed whether it has only that column's definition, and a value from a function
 * @param scanId see {@link ResultColumn}
 */
public record NamedValue(String name, Scalar value, int tableOid, int columnId, boolean isComputed, int scanId) {
    public NamedValue(String name, Scalar value, int tableOid, int columnId, boolean isComputed) {
        this(name, value, tableOid, columnId, isComputed, 0);
    }

    public NamedValue(String name, Scalar value, int tableOid, int columnId) {
        this(name, value, tableOid, columnId, false);
    }

    public NamedValue(String name, Scalar value) {
        this(name, value, 0, 0);
    }

    public NamedValue withName(String newName) {
        return new NamedValue(newName, value, tableOid, columnId, isComputed, scanId);
    }

    public NamedValue withValue(Scalar newValue) {
        return new NamedValue(name, newValue, tableOid, columnId, isComputed, scanId);
    }

    public NamedValue withScanId(int newScanId) {
        return new NamedValue(name, value, tableOid, columnId, isComputed, newScanId);
    }

    public ResultColumn toResultColumn() {
        return isComputed
                ? new ResultColumn(name, value.getType())
                : new ResultColumn(name, value.getType(), tableOid, columnId, scanId);
    }

    public static List<Scalar> getValues(List<NamedValue> columns) {
        return columns.stream().map(NamedValue::value).toList();
    }

    /** Returns the columns of relation, held in consecutive slots. */
    public static List<NamedValue> createColumns(Relation relation, String alias, int firstSlot) {
        List<NamedValue> columns = new ArrayList<>();
        for (Column column : relation.columns()) {
            Scalar slot = new Scalar.Slot(column.type(), firstSlot + columns.size(), alias + "." + column.name());
            columns.add(new NamedValue(column.name(), slot, relation.oid(), column.id(), false, firstSlot));
        }
        return columns;
    }
}
