package dev.ordo.sql.bound;

import java.util.List;
import java.util.Set;

/**
 * The identity of a built-in function, aggregate or operator, which no later overload changes.
 *
 * @param name the name of a function, or the symbol of an operator
 * @param parameterTypeOids the declared types, which may be polymorphic
 */
public record FunctionId(String name, List<Integer> parameterTypeOids) {
    /** The aggregates that need WITHIN GROUP. */
    public static final Set<String> ORDERED_SET_NAMES = Set.of("percentile_cont", "percentile_disc", "mode");

    public boolean isOperator() {
        return !Character.isLetter(name.charAt(0)) && name.charAt(0) != '_';
    }
}
