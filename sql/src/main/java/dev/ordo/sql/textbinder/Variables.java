package dev.ordo.sql.textbinder;

import com.google.common.collect.Iterables;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import org.jspecify.annotations.Nullable;

/** The variables of the routine that contains a statement. They are passed as parameters. */
public interface Variables {
    /** What a name means if it is both a column and a variable. */
    enum Precedence {
        ERROR,
        COLUMN,
        VARIABLE
    }

    /** Returns the variable or the field of a record variable that {@code [qualifier.]name} denotes, or null. */
    @Nullable
    Scalar findVariable(@Nullable String qualifier, String name);

    Precedence getPrecedence();

    /** Returns the routine whose call runs the statement, or null. */
    default @Nullable Routine findCalledRoutine() {
        return null;
    }

    /** Returns whether the statement is part of a RETURN or BEGIN ATOMIC body, whose names were bound at its creation. */
    default boolean isInStandardBody() {
        Routine routine = findCalledRoutine();
        return routine != null && routine.hasStandardBody();
    }

    /** Returns whether value is the array TG_ARGV, whose first subscript is 0. */
    default boolean isZeroBased(Scalar value) {
        return false;
    }

    /** Returns the field called name of the record variable recordName, or null. */
    default @Nullable Scalar findField(@Nullable String recordName, String name) {
        Scalar record = recordName == null ? null : findVariable(null, recordName);
        int index = record == null
                ? -1
                : Iterables.indexOf(
                        record.getType().fields(), field -> field.name().equals(name));
        return record == null || index < 0 ? null : SpecialFormExpression.createFieldSelection(record, index);
    }
}
