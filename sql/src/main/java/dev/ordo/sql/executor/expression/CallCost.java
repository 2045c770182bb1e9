package dev.ordo.sql.executor.expression;

import dev.ordo.sql.catalog.CatalogContext;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.replay.FunctionCost;
import dev.ordo.sql.replay.ReplayableFunctions;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.type.ValueContext;
import org.jspecify.annotations.Nullable;

/**
 * The check that precedes every call of a scalar, set-returning or aggregate function.
 *
 * @param cost null if replay may not call the function at cluster version 5
 */
public record CallCost(String signature, @Nullable FunctionCost cost, long typeWeight) {
    public static CallCost of(ResolvedFunction function) {
        // A routine charges for its own statements.
        return new CallCost(
                ReplayableFunctions.formatSignature(function.definition()),
                function.body() instanceof RoutineBody
                        ? FunctionCost.OPERANDS
                        : ReplayableFunctions.findCost(function.definition()),
                function.argumentTypes().stream()
                        .mapToLong(ValueCosts::getTypeWeight)
                        .max()
                        .orElse(1));
    }

    public void chargeCall(@Nullable Object[] arguments, ValueContext context) {
        FunctionCost currentCost = cost == null
                        && context instanceof CatalogContext owner
                        && !owner.getCatalog().hasVersion5Semantics()
                ? ReplayableFunctions.findVersion6Cost(signature)
                : cost;
        if (currentCost == null) {
            context.denyReplay(signature);
        } else {
            currentCost.chargeCall(arguments, typeWeight, context);
        }
    }
}
