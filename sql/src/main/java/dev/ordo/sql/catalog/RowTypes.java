package dev.ordo.sql.catalog;

import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Builds the record types of relations, and of the results and parameters of routines. */
public final class RowTypes {
    private RowTypes() {}

    /** Returns the type of one result of routine, with the fields of a record if they are known. */
    public static SqlType getResultType(Catalog catalog, Routine routine) {
        if (routine.returnRelationOid() != 0) {
            return getRowType(catalog.getObject(routine.returnRelationOid(), Relation.class));
        }
        List<SqlType.Field> fields = new ArrayList<>();
        for (Routine.Parameter parameter : routine.getOutputParameters()) {
            fields.add(new SqlType.Field(
                    Objects.requireNonNullElse(parameter.name(), "column" + (fields.size() + 1)),
                    getParameterType(catalog, parameter)));
        }
        return fields.size() > 1
                ? SqlType.createRecord(fields)
                : fields.isEmpty() ? routine.returnType() : fields.getFirst().type();
    }

    /** Returns the type of parameter, with the fields of a row type. */
    public static SqlType getParameterType(Catalog catalog, Routine.Parameter parameter) {
        return parameter.relationOid() == 0
                ? parameter.type()
                : getRowType(catalog.getObject(parameter.relationOid(), Relation.class));
    }

    /** Returns the record type of the rows of relation. */
    public static SqlType getRowType(Relation relation) {
        return SqlType.createRecord(relation.columns().stream()
                .map(column -> new SqlType.Field(column.name(), column.type(), relation.oid(), column.id()))
                .toList());
    }
}
