package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates a filtered scan at its origin, with the condition that certification will evaluate. */
public final class PredicateValidator {
    private static final int MAX_RANGE_COUNT = 250_000;

    /** Each binding of the condition has the budget of one replay. */
    private static final int ROWS_PER_BINDING = 1000;

    /** The reads that replace those of the scan. */
    public record Result(PredicateRead predicate, List<Read> matchedRanges) {}

    private final Store store;
    private final Snapshot snapshot;
    private final Invocation invocation;
    private final Supplier<SqlEvaluator.PredicateEvaluation> evaluationFactory;

    public PredicateValidator(
            SqlEvaluator evaluator, Store store, Snapshot snapshot, Invocation invocation, long timestamp) {
        this.store = store;
        this.snapshot = snapshot;
        this.invocation = invocation;
        this.evaluationFactory =
                () -> evaluator.openPredicateEvaluation(new ReplayContext(timestamp, new EntryBudget(1)));
    }

    /**
     * Returns null if the matches in range have changed since the snapshot, or if certification cannot evaluate the condition.
     *
     * @param definition the {@link RowFilter#getDefinition} of the first execution, which may have had another catalog
     * @param maxSingleKeyCount after this many ranges, each covers consecutive matches, so that any insertion between them conflicts
     */
    public @Nullable Result validateScan(Read range, Object definition, int maxSingleKeyCount) {
        try {
            if (!bindFilter().getDefinition().equals(definition)) {
                return null;
            }
            List<Read> oldMatches = findMatches(range, snapshot, maxSingleKeyCount);
            try (Snapshot latest = store.acquireSnapshot()) {
                List<Read> matches = oldMatches == null ? null : findMatches(range, latest, maxSingleKeyCount);
                return oldMatches == null || matches == null || countRows(matches) != countRows(oldMatches)
                        ? null
                        : new Result(advancePredicate(new PredicateRead(invocation, latest.getSeqno())), matches);
            }
        } catch (ReplayAbortException | ReplayDeniedException | SqlException _) {
            return null;
        }
    }

    /** Accounts for the changes during the scan, which could exceed what certification examines. */
    private PredicateRead advancePredicate(PredicateRead predicate) {
        try (Snapshot latest = store.acquireSnapshot()) {
            return !evaluationFactory.get().hasConflict(predicate, latest)
                    ? new PredicateRead(invocation, latest.getSeqno())
                    : predicate;
        }
    }

    /** Returns null if a match is newer than the snapshot, or if there are too many ranges. */
    private @Nullable List<Read> findMatches(Read range, Snapshot state, int maxSingleKeyCount) {
        List<Read> matches = new ArrayList<>();
        RowFilter filter = bindFilter();
        boolean wasMatch = false;
        try (Cursor entries = state.scan(range.key(), range.end(), false, BlockingMode.BLOCKING)) {
            for (long rowCount = 1; entries.next(); rowCount++) {
                filter = rowCount % ROWS_PER_BINDING == 0 ? bindFilter() : filter;
                byte[] key = filter.decodeRowKey(entries.getKey(), entries.getValue());
                VersionedValue row = filter.isSecondary()
                        ? Objects.requireNonNull(state.get(key, BlockingMode.BLOCKING))
                        : new VersionedValue(entries.getValue(), entries.getSeqno());
                boolean isMatch = filter.acceptsRow(key, row.value());
                if (isMatch) {
                    if (row.seqno() > snapshot.getSeqno() || matches.size() == MAX_RANGE_COUNT) {
                        return null;
                    }
                    Read previous = wasMatch && !filter.isSecondary() && matches.size() > maxSingleKeyCount
                            ? matches.removeLast()
                            : Read.ofKey(Read.Kind.VALUE, key);
                    matches.add(new Read(
                            Read.Kind.WATCHED_RANGE,
                            previous.key(),
                            Arrays.copyOf(key, key.length + 1),
                            previous.rowCount() + 1,
                            state.getSeqno(),
                            null));
                }
                wasMatch = isMatch;
            }
        }
        return matches;
    }

    private RowFilter bindFilter() {
        return evaluationFactory.get().bindFilter(new PredicateRead(invocation, snapshot.getSeqno()), snapshot);
    }

    private static long countRows(List<Read> ranges) {
        return ranges.stream().mapToLong(Read::rowCount).sum();
    }
}
