package dev.ordo.statemachine.lock;

import dev.ordo.sql.executor.table.ExclusionConstraint;
import dev.ordo.sql.type.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Locked entries of an exclusion constraint that have the same equality keys, decoded once for any number of searches. */
final class ExclusionCandidates {
    /**
     * @param values null if the entry conflicts with none, or cannot be decoded
     * @param maxUpper the greatest {@link ExclusionConstraint.Search#getUpperBound} of this entry and all before it
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(Object @Nullable [] values, boolean isUndecodable, Range.Bound maxUpper) {}

    final ExclusionConstraint constraint;

    private final List<byte[]> keys;
    private final List<Entry> entries = new ArrayList<>();

    /** keys ascend, and begin with the start of search. */
    ExclusionCandidates(ExclusionConstraint.Search search, List<byte[]> keys) {
        this.constraint = search.getConstraint();
        this.keys = keys;
        Range.Bound maxUpper = Range.Bound.BELOW_ALL;
        for (byte[] key : keys) {
            Object[] values = null;
            boolean isUndecodable = false;
            try {
                values = LockKeys.isTableKey(key) ? null : constraint.decodeValues(key);
            } catch (RuntimeException _) {
                isUndecodable = true; // Another definition of a type has encoded key.
                maxUpper = Range.Bound.ABOVE_ALL;
            }
            if (values != null && maxUpper.precedes(search.getUpperBound(values))) {
                maxUpper = search.getUpperBound(values);
            }
            entries.add(new Entry(values, isUndecodable, maxUpper));
        }
    }

    /** Returns the number of keys below the end of search. */
    int countCandidates(ExclusionConstraint.Search search) {
        int index = Collections.binarySearch(keys, search.end, Arrays::compareUnsigned);
        return index >= 0 ? index : -index - 1;
    }

    /** Returns the keys that may conflict with the entry of search, in ascending order. comparisonListener runs for each compared key. */
    List<byte[]> listConflictingKeys(ExclusionConstraint.Search search, Runnable comparisonListener) {
        List<byte[]> conflictingKeys = new ArrayList<>();
        for (int index = countCandidates(search) - 1;
                index >= 0 && search.getLowerBound().precedes(entries.get(index).maxUpper);
                index--) {
            comparisonListener.run();
            if (mayConflict(search, entries.get(index)) && !search.isOwnKey(keys.get(index))) {
                conflictingKeys.add(keys.get(index));
            }
        }
        return conflictingKeys.reversed();
    }

    private static boolean mayConflict(ExclusionConstraint.Search search, Entry entry) {
        try {
            return entry.isUndecodable || (entry.values != null && search.isConflict(entry.values));
        } catch (RuntimeException _) {
            return true; // Another definition of a type has encoded the values.
        }
    }
}
