package dev.ordo.sql.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.ordo.sql.function.FunctionDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The allow-list of built-in functions, operators and aggregates. */
public final class ReplayableFunctions {
    private static final String ANY_SIGNATURE = "*";
    private static final Map<String, FunctionCost> COSTS_BY_SIGNATURE = readCosts("replayable-functions.txt");
    private static final Map<String, FunctionCost> VERSION_6_COSTS_BY_SIGNATURE =
            readCosts("replayable-functions-6.txt");

    private ReplayableFunctions() {}

    /** Returns the cost of the built-in definition, or null if replay may not call it. */
    public static @Nullable FunctionCost findCost(FunctionDefinition definition) {
        FunctionCost cost = COSTS_BY_SIGNATURE.get(formatSignature(definition));
        return cost != null ? cost : COSTS_BY_SIGNATURE.get(definition.name() + ANY_SIGNATURE);
    }

    /** Returns the cost of the built-in function with signature if cluster version 6 has added it to the list, or null. */
    public static @Nullable FunctionCost findVersion6Cost(String signature) {
        return VERSION_6_COSTS_BY_SIGNATURE.get(signature);
    }

    /** Returns, for example, {@code left(text,int4)}. */
    public static String formatSignature(FunctionDefinition definition) {
        StringJoiner signature = new StringJoiner(",", definition.name() + "(", ")");
        definition.parameterTypes().forEach(type -> signature.add(type.name()));
        return signature.toString();
    }

    private static Map<String, FunctionCost> readCosts(String resourceName) {
        Map<String, FunctionCost> costs = new HashMap<>();
        FunctionCost cost = null;
        for (String line : readLines(resourceName)) {
            if (line.startsWith("[")) {
                cost = FunctionCost.valueOf(line.substring(1, line.length() - 1));
            } else if (cost != null) {
                List<String> words = Splitter.on(' ').splitToList(line);
                for (String parameters : words.subList(1, words.size())) {
                    costs.put(words.getFirst() + parameters, cost);
                }
            }
        }
        return costs;
    }

    private static List<String> readLines(String resourceName) {
        try {
            return Resources.readLines(Resources.getResource(ReplayableFunctions.class, resourceName), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
