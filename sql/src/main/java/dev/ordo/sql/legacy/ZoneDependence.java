package dev.ordo.sql.legacy;

import com.google.common.base.Ascii;
import com.google.common.collect.MapMaker;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.FunctionRevisions;
import dev.ordo.sql.catalog.Routine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the stored expressions that may convert a time with the zone MSK. */
final class ZoneDependence {
    /** In the text of a routine: the zone's name, or a conversion whose zone is not a literal. */
    private static final Pattern CONVERSION = Pattern.compile(
            "'msk'|\\bat\\s++time\\s++zone\\s*+(?!')|\\btimezone\\s*+\\(\\s*+(?!')|\\bdate_trunc\\s*+\\([^,()]*+,[^,()]*+,\\s*+(?!')",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern WORD = Pattern.compile("[\\w$\\P{ASCII}]++");

    /** By catalog and routine name. The planner asks for each access path, also on the apply thread. */
    private static final Map<Catalog, Map<String, Boolean>> SEARCH_RESULTS =
            new MapMaker().weakKeys().makeMap();

    private ZoneDependence() {}

    static boolean mayUseMsk(SourceExpression expression, Catalog catalog) {
        return SyntaxTrees.findAll(expression, Expression.FunctionCall.class).stream()
                .anyMatch(call -> mayHaveMskArgument(call)
                        || mayReachConversion(call.name().name(), catalog));
    }

    private static boolean mayHaveMskArgument(Expression.FunctionCall call) {
        int zoneIndex = FunctionRevisions.getZoneArgumentIndex(call.name().name());
        return zoneIndex < call.arguments().size() && mayBeMsk(call.arguments().get(zoneIndex));
    }

    private static boolean mayBeMsk(Expression zone) {
        return switch (zone) {
            case Expression.StringLiteral literal -> Ascii.equalsIgnoreCase(literal.value(), "msk");
            case Expression.Cast cast -> mayBeMsk(cast.operand());
            default -> true;
        };
    }

    private static boolean mayReachConversion(String routineName, Catalog catalog) {
        return SEARCH_RESULTS
                .computeIfAbsent(catalog, _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(routineName, _ -> searchRoutines(routineName, catalog));
    }

    /** Searches the routines called routineName, and transitively those whose names are words of their bodies. */
    private static boolean searchRoutines(String routineName, Catalog catalog) {
        Map<String, List<Routine>> unvisitedByName = catalog.getObjects(Routine.class).stream()
                .collect(Collectors.groupingBy(
                        routine -> Ascii.toLowerCase(routine.name()), HashMap::new, Collectors.toList()));
        Deque<Routine> pendingRoutines = new ArrayDeque<>();
        Consumer<String> visitor = name -> pendingRoutines.addAll(
                Objects.requireNonNullElse(unvisitedByName.remove(Ascii.toLowerCase(name)), List.of()));
        visitor.accept(routineName);
        while (!pendingRoutines.isEmpty()) {
            String body = pendingRoutines.remove().body();
            if (CONVERSION.matcher(body).find()) {
                return true;
            }
            WORD.matcher(body).results().map(MatchResult::group).forEach(visitor);
        }
        return false;
    }
}
