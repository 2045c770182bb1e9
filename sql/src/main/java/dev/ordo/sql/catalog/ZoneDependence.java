package dev.ordo.sql.catalog;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SyntaxTrees;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the stored expressions that may convert a time with the zone MSK. */
final class ZoneDependence {
    /** In the text of a routine: the zone's name, or a conversion whose zone is not a literal. */
    private static final Pattern CONVERSION = Pattern.compile(
            "'msk'|\\bat\\s++time\\s++zone\\s*+(?!')|\\btimezone\\s*+\\(\\s*+(?!')|\\bdate_trunc\\s*+\\([^,()]*+,[^,()]*+,\\s*+(?!')",
            Pattern.CASE_INSENSITIVE);

    private ZoneDependence() {}

    static boolean mayUseMsk(SourceExpression expression, Catalog catalog) {
        return SyntaxTrees.findAll(expression, Expression.FunctionCall.class).stream()
                .anyMatch(call -> mayHaveMskArgument(call)
                        || mayReachConversion(call.name().name(), catalog));
    }

    private static boolean mayHaveMskArgument(Expression.FunctionCall call) {
        int zoneIndex = switch (call.name().name()) {
            case "timezone" -> 0;
            case "date_trunc" -> 2;
            case "make_timestamptz" -> 6;
            default -> Integer.MAX_VALUE;
        };
        return zoneIndex < call.arguments().size() && mayBeMsk(call.arguments().get(zoneIndex));
    }

    private static boolean mayBeMsk(Expression zone) {
        return switch (zone) {
            case Expression.StringLiteral literal -> Ascii.equalsIgnoreCase(literal.value(), "msk");
            case Expression.Cast cast -> mayBeMsk(cast.operand());
            default -> true;
        };
    }

    /** Searches the routines called routineName, and transitively those whose names occur in their bodies. */
    private static boolean mayReachConversion(String routineName, Catalog catalog) {
        List<Routine> routines = catalog.getObjects(Routine.class);
        Set<String> reachedNames = new HashSet<>(Set.of(routineName));
        Deque<String> pendingNames = new ArrayDeque<>(reachedNames);
        while (!pendingNames.isEmpty()) {
            String name = pendingNames.remove();
            for (Routine routine : routines) {
                if (routine.name().equals(name)) {
                    if (CONVERSION.matcher(routine.body()).find()) {
                        return true;
                    }
                    String body = Ascii.toLowerCase(routine.body());
                    routines.stream()
                            .map(Routine::name)
                            .filter(callee -> body.contains(Ascii.toLowerCase(callee)) && reachedNames.add(callee))
                            .forEach(pendingNames::add);
                }
            }
        }
        return false;
    }
}
