package dev.ordo.sql.planner;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.executor.Scalar;
import java.util.ArrayList;
import java.util.List;

/** A column of a relation or of a result. tableOid and columnId identify the catalog's column that it is, or are 0. */
record NamedValue(String name, Scalar value, int tableOid, int columnId) {
    NamedValue(String name, Scalar value) {
        this(name, value, 0, 0);
    }

    NamedValue withName(String newName) {
        return new NamedValue(newName, value, tableOid, columnId);
    }

    NamedValue withValue(Scalar newValue) {
        return new NamedValue(name, newValue, tableOid, columnId);
    }

    ResultColumn toResultColumn() {
        return new ResultColumn(name, value.getType(), tableOid, columnId);
    }

    static List<Scalar> getValues(List<NamedValue> columns) {
        return columns.stream().map(NamedValue::value).toList();
    }

    /** Returns the columns of relation, held in consecutive slots. */
    static List<NamedValue> createColumns(Relation relation, String alias, int firstSlot) {
        List<NamedValue> columns = new ArrayList<>();
        for (Column column : relation.columns()) {
            Scalar slot = new Scalar.Slot(column.type(), firstSlot + columns.size(), alias + "." + column.name());
            columns.add(new NamedValue(column.name(), slot, relation.oid(), column.id()));
        }
        return columns;
    }
}
