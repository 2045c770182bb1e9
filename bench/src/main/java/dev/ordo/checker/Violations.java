package dev.ordo.checker;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.io.PrintStream;
import java.util.Set;

/** The violations that the checks found, each with its evidence. */
final class Violations {
    private static final int MAX_EXAMPLE_COUNT = 12;

    private final ListMultimap<Check, Object> examples =
            MultimapBuilder.enumKeys(Check.class).arrayListValues().build();

    void add(Check check, Object evidence) {
        examples.put(check, evidence);
    }

    Set<Check> getFailedChecks() {
        return examples.keySet();
    }

    /** Prints examples that are spread evenly over each kind's violations. */
    void print(PrintStream output) {
        for (Check check : getFailedChecks()) {
            int count = examples.get(check).size();
            output.printf("VIOLATION %s (%s), %,d x %s%n", check, check.promise, count, check.description);
            for (int index = 0; index < count; index += Math.ceilDiv(count, MAX_EXAMPLE_COUNT)) {
                output.print(examples.get(check).get(index).toString().indent(4));
            }
        }
    }
}
