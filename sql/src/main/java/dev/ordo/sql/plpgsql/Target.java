package dev.ordo.sql.plpgsql;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.type.GrowingArray;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The destination of an assignment: a variable, or one field or element of it. */
record Target(
        Variable variable,
        @Nullable String fieldName,
        @Nullable EmbeddedSql subscript) {
    /** Returns the index of the field of recordType called name, or -1. */
    static int findField(SqlType recordType, String name) {
        return recordType.fields().stream().map(SqlType.Field::name).toList().indexOf(name);
    }

    /** Assigns row to a single record variable, or its fields to targets in order. */
    static void assignRow(List<Target> targets, TypedValue row, Activation activation) {
        Target first = targets.getFirst();
        if (targets.size() == 1
                && first.fieldName == null
                && first.variable.type().kind() == TypeKind.RECORD) {
            first.assign(row, activation);
            return;
        }
        for (int i = 0; i < targets.size(); i++) {
            targets.get(i).assign(row.getField(i), activation);
        }
    }

    void assign(TypedValue source, Activation activation) {
        if (fieldName == null && subscript == null) {
            activation.assign(variable, source);
            return;
        }
        SqlType type = activation.types.get(variable.index());
        Object current = activation.values[variable.index()];
        List<@Nullable Object> members =
                current == null ? Arrays.asList(new Object[type.fields().size()]) : Values.asList(current);
        int index = subscript != null
                ? findElement(subscript, members, activation)
                : findField(type, requireNonNull(fieldName));
        if (index < 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN, "record \"" + variable.name() + "\" has no field \"" + fieldName + "\"");
        }
        Execution execution = activation.execution;
        execution.chargeWork(index == members.size() ? 0 : Math.max(index, members.size()));
        activation.setValue(
                variable,
                GrowingArray.withElement(
                        members,
                        index,
                        source.convert(Values.getMemberType(type, index), execution),
                        execution.getStatementToken()));
    }

    /** Returns the index that subscript selects. */
    private static int findElement(EmbeddedSql subscript, List<@Nullable Object> elements, Activation activation) {
        if (!(subscript.evaluateAs(Types.INT4, activation) instanceof Long position)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
        }
        if (position < 1 || (elements.isEmpty() && position > 1)) {
            throw SqlException.unsupported("an array whose lower bound is not 1");
        }

        return position.intValue() - 1;
    }
}
