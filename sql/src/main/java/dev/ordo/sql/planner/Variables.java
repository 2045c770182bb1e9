package dev.ordo.sql.planner;

import dev.ordo.sql.executor.Scalar;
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

    /** Returns whether value is the array TG_ARGV, whose first subscript is 0. */
    default boolean isZeroBased(Scalar value) {
        return false;
    }
}
