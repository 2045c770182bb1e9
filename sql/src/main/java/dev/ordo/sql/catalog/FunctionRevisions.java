package dev.ordo.sql.catalog;

import com.google.common.base.Ascii;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import java.util.Map;

/**
 * Records when the results of functions have changed. An index stores the revision that computed its entries, and an upgrade rebuilds
 * it if one of its functions has a later one. A change of a result increments {@link #CURRENT}, and is entered here.
 */
public final class FunctionRevisions {
    /** That of release 0.4.0. */
    public static final int CURRENT = 2;

    /** The time zone MSK has its historical offsets. */
    private static final int ZONE_HISTORY = 1;

    /** The last change of anything that a routine's body can evaluate: NULLIF and {@code date()}. */
    private static final int ROUTINE_BODIES = 2;

    private static final Map<String, Integer> ZONE_ARGUMENT_INDEX_BY_FUNCTION =
            Map.of("timezone", 0, "date_trunc", 2, "make_timestamptz", 6);

    private FunctionRevisions() {}

    /** Returns whether a function of index has changed since its entries were computed. */
    public static boolean hasChangedFunction(Index index, Catalog catalog) {
        int revision = index.hasZoneHistory() ? ZONE_HISTORY : index.functionRevision();
        return index.getExpressions().stream()
                .anyMatch(expression -> findLastChange(expression.decode(catalog)) > revision);
    }

    /** Returns the index of the argument of a built-in function that names a time zone, or the largest value if it has none. */
    public static int getZoneArgumentIndex(String functionName) {
        return ZONE_ARGUMENT_INDEX_BY_FUNCTION.getOrDefault(functionName, Integer.MAX_VALUE);
    }

    private static int findLastChange(Object tree) {
        if (!BoundTrees.findAll(tree, BoundExpression.RoutineCall.class).isEmpty()) {
            return ROUTINE_BODIES;
        }
        return BoundTrees.findAll(tree, BoundExpression.Call.class).stream().anyMatch(FunctionRevisions::mayUseMsk)
                ? ZONE_HISTORY
                : 0;
    }

    private static boolean mayUseMsk(BoundExpression.Call call) {
        int index = getZoneArgumentIndex(call.function().name());
        return index < call.arguments().size()
                && (!(call.arguments().get(index) instanceof BoundExpression.Constant zone)
                        || (zone.value() instanceof String name && Ascii.equalsIgnoreCase(name, "msk")));
    }
}
