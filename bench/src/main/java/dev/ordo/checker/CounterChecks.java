package dev.ordo.checker;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Adds up each counter's committed differences in the order of its list, and compares all values with those sums. */
final class CounterChecks {
    private final History history;
    private final Violations violations;
    private final Map<Long, Attempt> checkoutsByElement = new HashMap<>();

    /** For each counter, its value after each number of commits. */
    private final Map<Long, List<Long>> valuesByKey = new HashMap<>();

    private long concurrentCommitCount;

    CounterChecks(History history, Violations violations) {
        this.history = history;
        this.violations = violations;
    }

    /** Returns the number of commits whose counter had changed since they read it, which only an escrow column allows. */
    long run(List<HistoryDirectory.SiteLists> sites) {
        for (Attempt attempt : history.attempts()) {
            if (attempt.counter != null && attempt.isUpdate) {
                checkoutsByElement.put(attempt.operations.getFirst().element(), attempt);
            }
        }
        history.attempts().forEach(this::checkRead);
        sites.forEach(site -> {
            for (long key :
                    Sets.union(site.counters().keySet(), valuesByKey.keySet()).immutableCopy()) {
                long expected = getValues(key).getLast();
                long value = site.counters().getOrDefault(key, 0L);
                if (value != expected) {
                    violations.add(
                            Check.ESCROW_SUM,
                            "site=%d key=%d value=%d expected=%d".formatted(site.site(), key, value, expected));
                }
            }
        });
        return concurrentCommitCount;
    }

    private void checkRead(Attempt attempt) {
        CounterAccess access = attempt.counter;
        if (access == null) {
            return;
        }
        List<Long> values = getValues(access.key());
        int listLength = attempt.operations.getFirst().length();
        // A list that is longer than the final one fails another check.
        if (attempt.isUpdate
                ? !values.contains(access.value())
                : listLength < values.size() && values.get(listLength) != access.value()) {
            violations.add(Check.ESCROW_READ, attempt);
        }
    }

    private List<Long> getValues(long key) {
        return valuesByKey.computeIfAbsent(key, this::sumDifferences);
    }

    private List<Long> sumDifferences(long key) {
        var values = new ArrayList<>(List.of(0L));
        for (long element : history.finalLists().getOrDefault(key, new long[0])) {
            Attempt checkout = checkoutsByElement.get(element);
            long value = values.getLast();
            if (checkout != null) {
                CounterAccess access = Objects.requireNonNull(checkout.counter);
                concurrentCommitCount += access.value() != value ? 1 : 0;
                if (!values.contains(access.value())) {
                    violations.add(Check.ESCROW_READ, checkout);
                }
                value += access.difference();
                if (value < 0 || value > CounterTable.getCapacity(key)) {
                    violations.add(Check.ESCROW_BOUND, "value=%d after %s".formatted(value, checkout));
                }
            }
            values.add(value);
        }
        return values;
    }
}
