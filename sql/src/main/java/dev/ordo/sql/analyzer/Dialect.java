package dev.ordo.sql.analyzer;

import dev.ordo.sql.catalog.Routine;
import org.jspecify.annotations.Nullable;

/**
 * Variants of the meaning of SQL text. Only a reader of stored text chooses other ones than {@link #STANDARD}. The bound tree
 * states the outcome with casts and constants, so nothing after the analysis knows the dialect.
 *
 * @param widensNullIf whether NULLIF has the type in which its arguments are compared, unless both are integers
 * @param parsesDateArgumentAsTimestamp whether the literal in {@code date('literal')} is a timestamptz
 * @param usesDefaultStyles whether literals are parsed with the default DateStyle and IntervalStyle
 * @param isLenient whether the text may have a subscript after a slice, a call that fits several routines,  or
 *     the name of a function's item of FROM as that of its column. {@code (t).a} then ignores the column aliases of a table
 */
public record Dialect(
        boolean widensNullIf, boolean parsesDateArgumentAsTimestamp, boolean usesDefaultStyles, boolean isLenient) {
    /** PostgreSQL's rules. */
    public static final Dialect STANDARD = new Dialect(false, false, false, false);

    /** Returns the dialect of a statement in the quoted body of routine, or outside any routine if that is null. */
    public static Dialect ofBody(@Nullable Routine routine) {
        // Until its migration, an index may have the results of such a function as its keys.
        return routine != null && routine.awaitsMigration() && !routine.isProcedure() && !routine.isTriggerFunction()
                ? new Dialect(true, true, false, false)
                : STANDARD;
    }
}
