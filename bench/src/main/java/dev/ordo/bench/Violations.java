package dev.ordo.bench;

import java.util.ArrayList;
import java.util.List;

/** Collects the first few violations that a check finds. Thread-safe. */
final class Violations {
    private static final int MAX_REPORTED_COUNT = 10;

    private final List<String> descriptions = new ArrayList<>();

    synchronized void add(String description) {
        if (descriptions.size() < MAX_REPORTED_COUNT) {
            descriptions.add(description);
        }
    }

    void checkCount(String name, long actual, long expected) {
        if (actual != expected) {
            add("%s: found %d, expected %d".formatted(name, actual, expected));
        }
    }

    /** Like {@link #checkCount(String, long, long)} for the name {@code namePrefix + id}. */
    void checkCount(String namePrefix, long id, long actual, long expected) {
        if (actual != expected) {
            checkCount(namePrefix + id, actual, expected);
        }
    }

    synchronized List<String> toList() {
        return List.copyOf(descriptions);
    }
}
