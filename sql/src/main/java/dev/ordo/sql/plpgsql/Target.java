package dev.ordo.sql.plpgsql;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.function.SubscriptAssignments;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.GrowingArray;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The destination of an assignment: a variable, or one field or element of it. */
record Target(Variable variable, @Nullable String fieldName, List<EmbeddedSql> subscripts) {
    /** Returns the index of the field of recordType called name, or -1. */
    static int findField(SqlType recordType, String name) {
        return Iterables.indexOf(recordType.fields(), field -> field.name().equals(name));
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
        if (fieldName == null && subscripts.isEmpty()) {
            activation.assign(variable, source);
            return;
        }
        if (variable.type().kind() == TypeKind.JSONB) {
            activation.execution.denyReplay("an assignment to a subscript of a jsonb variable");
            List<@Nullable Object> path = new ArrayList<>();
            subscripts.forEach(
                    subscript -> path.add(subscript.evaluate(activation).value()));
            activation.setValue(
                    variable,
                    SubscriptAssignments.assignMember(
                            TracedValue.guard(activation.values[variable.index()]),
                            path,
                            source.convert(Types.JSONB, activation.execution),
                            activation.execution));
            return;
        }
        activation.rowVariables.refreshTypes();
        SqlType type = activation.types.get(variable.index());
        Object current = activation.values[variable.index()];
        Execution execution = activation.execution;
        if (subscripts.isEmpty()) {
            assignField(source, type, current, activation);
            return;
        }
        current = TracedValue.guard(current);
        List<@Nullable Object> members =
                current == null ? Arrays.asList(new Object[type.fields().size()]) : Values.asList(current);
        int index =
                SubscriptAssignments.getElementIndex(subscripts.getFirst().evaluateAs(Types.INT4, activation), members);
        execution.chargeWork(index == members.size() ? 0 : Math.max(index, members.size()));
        activation.setValue(
                variable,
                GrowingArray.withElement(
                        members,
                        index,
                        source.convert(Values.getMemberType(type, index), execution),
                        execution.getStatementToken()));
    }

    private void assignField(TypedValue source, SqlType recordType, @Nullable Object record, Activation activation) {
        int index = findField(recordType, requireNonNull(fieldName));
        if (index < 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN, "record \"" + variable.name() + "\" has no field \"" + fieldName + "\"");
        }
        @Nullable
        Object[] fields = record == null ? new Object[recordType.fields().size()] : TracedValue.copyFields(record);
        activation.execution.chargeWork(fields.length);
        fields[index] = source.convertTraced(recordType.fields().get(index).type(), activation.execution);
        activation.setValue(variable, TracedValue.createRecord(fields));
    }
}
