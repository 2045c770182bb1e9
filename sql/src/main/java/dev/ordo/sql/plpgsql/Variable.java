package dev.ordo.sql.plpgsql;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import org.jspecify.annotations.Nullable;

/**
 * A variable, and the list of all that are visible where it is declared.
 *
 * @param label the label of its block or loop, or the routine's name for a parameter
 * @param type {@code Types.RECORD} if each assignment determines the fields
 * @param previous the variable declared before it that is still in scope
 */
record Variable(
        String name,
        @Nullable String label,
        int index,
        SqlType type,
        boolean isConstant,
        boolean isNotNull,
        @Nullable Variable previous) {
    /** Returns the innermost variable from last backwards that is called {@code [label.]name}, or null. */
    static @Nullable Variable find(@Nullable Variable last, @Nullable String label, String name) {
        Variable variable = last;
        while (variable != null && !(variable.name.equals(name) && (label == null || label.equals(variable.label)))) {
            variable = variable.previous;
        }
        return variable;
    }

    /** Returns the variable from last backwards that {@code $number} denotes, or null. */
    static @Nullable Variable findParameter(@Nullable Variable last, int number) {
        Variable variable = last;
        while (variable != null && variable.index + 1 != number) {
            variable = variable.previous;
        }
        return variable;
    }

    boolean isDynamic() {
        return type.kind() == TypeKind.RECORD && type.fields().isEmpty();
    }

    void checkAssignable() {
        if (isConstant) {
            throw new SqlException(SqlState.ERROR_IN_ASSIGNMENT, "variable \"" + name + "\" is declared CONSTANT");
        }
    }
}
