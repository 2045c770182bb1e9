package dev.ordo.sql.analyzer;

import com.google.common.collect.Iterables;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.catalog.Routine;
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
    BoundExpression findVariable(@Nullable String qualifier, String name);

    Precedence getPrecedence();

    /** Returns the routine whose call runs the statement, or null. */
    default @Nullable Routine findCalledRoutine() {
        return null;
    }

    /** Returns whether the variable at index is the array TG_ARGV, whose first subscript is 0. */
    default boolean isZeroBased(int index) {
        return false;
    }

    /** Returns the field called name of the record variable recordName, or null. */
    default @Nullable BoundExpression findField(@Nullable String recordName, String name) {
        BoundExpression record = recordName == null ? null : findVariable(null, recordName);
        int index = record == null
                ? -1
                : Iterables.indexOf(
                        record.type().fields(), field -> field.name().equals(name));
        return record == null || index < 0 ? null : BoundExpression.FieldSelection.of(record, index);
    }
}
