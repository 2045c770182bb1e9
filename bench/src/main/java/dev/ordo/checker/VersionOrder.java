package dev.ordo.checker;

import dev.ordo.checker.Attempt.Outcome;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares appends and reads with the final lists, and derives the dependencies between transactions from them. Node
 * {@code i} of the graph is attempt {@code i}. The reads of an attempt that did not commit count as a read-only
 * transaction, because its client saw them.
 */
final class VersionOrder {
    private static final long[] EMPTY = {};

    private record Append(int attemptIndex, long key, boolean isLastOfKey) {}

    private final List<Attempt> attempts;
    private final Map<Long, long[]> finalLists;
    private final Violations violations;
    private final Map<Long, Append> appendsByElement = new HashMap<>();
    private final Set<Long> finalElements = new HashSet<>();
    /** For each key, the hash of each prefix of its final list, by length. */
    private final Map<Long, long[]> prefixHashes = new HashMap<>();

    private final BitSet appliedAttempts = new BitSet();
    private final Digraph graph = new Digraph();

    VersionOrder(History history, Violations violations) {
        this.attempts = history.attempts();
        this.finalLists = history.finalLists();
        this.violations = violations;
        for (int index = 0; index < attempts.size(); index++) {
            graph.addNode();
            indexAppends(index);
        }
        finalLists.forEach(this::checkFinalList);
        for (int index = 0; index < attempts.size(); index++) {
            checkOutcome(index);
            checkReads(index);
        }
    }

    Digraph getGraph() {
        return graph;
    }

    /** Returns whether any append of this attempt is in a final list. */
    boolean isApplied(int attemptIndex) {
        return appliedAttempts.get(attemptIndex);
    }

    private void indexAppends(int index) {
        var laterKeys = new HashSet<Long>();
        for (Operation operation : attempts.get(index).operations.reversed()) {
            if (operation.isAppend()) {
                appendsByElement.put(
                        operation.element(), new Append(index, operation.key(), laterKeys.add(operation.key())));
            }
        }
    }

    private void checkFinalList(long key, long[] elements) {
        long[] hashes = new long[elements.length + 1];
        Append previous = null;
        for (int index = 0; index < elements.length; index++) {
            long element = elements[index];
            hashes[index + 1] = Operation.extendHash(hashes[index], element);
            Append append = appendsByElement.get(element);
            if (append == null || append.key() != key) {
                violations.add(Check.UNKNOWN_ELEMENT, "key=%d element=%d".formatted(key, element));
            } else if (!finalElements.add(element)) {
                violations.add(Check.DUPLICATED_COMMIT, attempts.get(append.attemptIndex()));
            } else {
                appliedAttempts.set(append.attemptIndex());
                if (previous != null) {
                    graph.addEdge(previous.attemptIndex(), append.attemptIndex(), "is overwritten by");
                }
                previous = append;
            }
        }
        prefixHashes.put(key, hashes);
    }

    private void checkOutcome(int index) {
        Attempt attempt = attempts.get(index);
        boolean isComplete = attempt.operations.stream()
                .allMatch(operation -> !operation.isAppend() || finalElements.contains(operation.element()));
        if (attempt.outcome == Outcome.ABORTED && isApplied(index)) {
            violations.add(Check.ABORTED_COMMIT, attempt);
        } else if (attempt.outcome == Outcome.COMMITTED && !isComplete) {
            violations.add(Check.LOST_COMMIT, attempt);
        } else if (isApplied(index) && !isComplete) {
            violations.add(Check.PARTIAL_COMMIT, attempt);
        }
    }

    private void checkReads(int index) {
        Attempt attempt = attempts.get(index);
        var ownLastElements = new HashMap<Long, Long>();
        for (Operation operation : attempt.operations) {
            Long ownElement = ownLastElements.get(operation.key());
            if (operation.isAppend()) {
                ownLastElements.put(operation.key(), operation.element());
            } else if (ownElement == null) {
                checkExternalRead(index, operation);
            } else if (ownElement != operation.element()) {
                violations.add(Check.OWN_WRITE, operation + " in " + attempt);
            } else if (isApplied(index) && !isPrefix(operation)) {
                violations.add(Check.PREFIX_READ, operation + " in " + attempt);
            }
        }
    }

    /** Checks a read of a list to which the reader has not yet appended. */
    private void checkExternalRead(int index, Operation read) {
        Attempt attempt = attempts.get(index);
        Append seen = appendsByElement.get(read.element());
        if (seen != null && seen.attemptIndex() == index) {
            violations.add(Check.OWN_WRITE, read + " in " + attempt);
        } else if (seen != null && !isApplied(seen.attemptIndex())) {
            violations.add(
                    Check.ABORTED_READ, "%s in %s%nsaw %s".formatted(read, attempt, attempts.get(seen.attemptIndex())));
        } else if (!isPrefix(read)) {
            violations.add(Check.PREFIX_READ, read + " in " + attempt);
        } else if (seen != null && !seen.isLastOfKey()) {
            violations.add(Check.INTERMEDIATE_READ, read + " in " + attempt);
        } else {
            if (seen != null) {
                graph.addEdge(seen.attemptIndex(), index, "is read by");
            }
            long[] elements = finalLists.getOrDefault(read.key(), EMPTY);
            Append next = read.length() < elements.length ? appendsByElement.get(elements[read.length()]) : null;
            if (next != null) {
                graph.addEdge(index, next.attemptIndex(), "does not see");
            }
        }
    }

    private boolean isPrefix(Operation read) {
        long[] hashes = prefixHashes.getOrDefault(read.key(), EMPTY);
        return read.length() == 0 || (read.length() < hashes.length && hashes[read.length()] == read.hash());
    }
}
