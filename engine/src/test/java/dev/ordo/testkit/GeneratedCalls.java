package dev.ordo.testkit;

import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Writes calls of all built-in functions, operators and aggregates. */
public final class GeneratedCalls {
    private static final FunctionRegistry REGISTRY = FunctionRegistry.getBuiltin();

    private GeneratedCalls() {}

    public static List<FunctionDefinition> listOverloads() {
        return REGISTRY.listNames().stream()
                .flatMap(name -> REGISTRY.getOverloads(name).stream())
                .toList();
    }

    /** Returns the names of concrete argument types for overload. */
    public static List<String> listArgumentTypes(FunctionDefinition overload) {
        List<String> names = new ArrayList<>();
        for (SqlType type : overload.parameterTypes()) {
            names.add(
                    switch (type.name()) {
                        case "any", "anyelement", "anycompatible" -> "text";
                        case "anynonarray" -> "numeric";
                        case "anyarray", "anycompatiblearray" -> "_text";
                        case "anyenum" -> "seat_class";
                        default -> type.name();
                    });
        }
        if (overload.isVariadic()) {
            names.add(names.getLast());
        }
        return names;
    }

    /** Returns a query with one column that calls overload, whatever its kind, with arguments. */
    public static String formatQuery(FunctionDefinition overload, List<String> arguments) {
        String name = overload.name();
        if (Character.isLetter(name.charAt(0))) {
            return "SELECT \"%s\"(%s)".formatted(name, String.join(", ", arguments));
        }
        return "SELECT %s %s %s"
                .formatted(arguments.size() == 2 ? arguments.getFirst() : "", name, arguments.getLast());
    }
}
