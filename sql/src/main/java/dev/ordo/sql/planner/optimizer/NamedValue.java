package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.executor.Scalar;
import java.util.ArrayList;
import java.util.List;

/**
 * A column of a relation or of a result. tableOid and columnId identify the catalog's column that it is, or are 0.
 *
 * @param scanId see {@link ResultColumn}
 */
public record NamedValue(String name, Scalar value, int tableOid, int columnId, int scanId) {

    public NamedValue(String name, Scalar value, int tableOid, int columnId) {
        this(name, value, tableOid, columnId, 0);
    }

    public NamedValue(String name, Scalar value) {
        this(name, value, 0, 0);
    }

    public NamedValue withName(String newName) {
        return new NamedValue(newName, value, tableOid, columnId, scanId);
    }

    public NamedValue withValue(Scalar newValue) {
        return new NamedValue(name, newValue, tableOid, columnId, scanId);
    }

    public NamedValue withScanId(int newScanId) {
        return new NamedValue(name, value, tableOid, columnId, newScanId);
    }

    public ResultColumn toResultColumn() {
        return new ResultColumn(name, value.getType(), tableOid, columnId, scanId);
    }

    public static List<Scalar> getValues(List<NamedValue> columns) {
        return columns.stream().map(NamedValue::value).toList();
    }

    /** Returns the columns of relation, held in consecutive slots. */
    public static List<NamedValue> createColumns(Relation relation, String alias, int firstSlot) {
        List<NamedValue> columns = new ArrayList<>();
        for (Column column : relation.columns()) {
            Scalar slot = new Scalar.Slot(column.type(), firstSlot + columns.size(), alias + "." + column.name());
            columns.add(new NamedValue(column.name(), slot, relation.oid(), column.id(), firstSlot));
        }
        return columns;
    }
}
