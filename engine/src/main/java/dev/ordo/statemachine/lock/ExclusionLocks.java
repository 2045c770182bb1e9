package dev.ordo.statemachine.lock;

import com.google.common.collect.Lists;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.ExclusionConstraint;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/**
 * The entries of exclusion constraints that requests hold or await. Conflicting entries have different keys, so a request also takes the lock
 * of each earlier entry that conflicts with its own, in {@link #CONFLICT_MODE}.
 */
public final class ExclusionLocks {
    /** The mode of an entry that the request's own transaction adds. */
    static final RowLockMode OWNER_MODE = RowLockMode.UPDATE;

    /** The mode of another transaction's entry. It excludes only the owner of that key, and not the entries that conflict with it. */
    static final RowLockMode CONFLICT_MODE = RowLockMode.KEY_SHARE;

    /** Bounds the work for one entry on the apply thread. Beyond it, all candidates count as conflicts. */
    static final int MAX_CANDIDATE_COUNT = 256;

    /** The indexes whose keys are listed. Each is added at its first use, because only the catalog tells them from others. */
    private final Set<ByteBuffer> indexKeys = ConcurrentHashMap.newKeySet();

    private final ConcurrentNavigableMap<byte[], Integer> requestCountsByKey =
            new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    /** A cache of {@link #requestCountsByKey}, by the start of a search. No result depends on it. */
    private Map<ByteBuffer, ExclusionCandidates> candidatesByStart = new HashMap<>();

    /** Lists the keys in the index of entryKey from now on. requests are all that exist. */
    void addIndex(byte[] entryKey, Collection<LockRequest> requests) {
        ByteBuffer indexKey = ByteBuffer.wrap(LockKeys.getTableKey(entryKey));
        if (indexKeys.add(indexKey)) {
            requests.forEach(request -> countKeys(request, Set.of(indexKey), 1));
        }
    }

    void countRequest(LockRequest request, int difference) {
        if (!indexKeys.isEmpty()) {
            countKeys(request, indexKeys, difference);
        }
    }

    private void countKeys(LockRequest request, Set<ByteBuffer> countedIndexKeys, int difference) {
        for (RowLock lock : request.rowLocks) {
            if (lock.mode() == OWNER_MODE
                    && countedIndexKeys.contains(ByteBuffer.wrap(LockKeys.getTableKey(lock.key())))) {
                requestCountsByKey.merge(
                        lock.key(), difference, (count, added) -> count + added == 0 ? null : count + added);
                if (!candidatesByStart.isEmpty()) {
                    candidatesByStart = new HashMap<>();
                }
            }
        }
    }

    /** Returns the requested locks that conflict with the entry of search, or the lock on its whole index. comparisonListener runs for each compared key. */
    List<RowLock> listConflictingLocks(ExclusionConstraint.Search search, Runnable comparisonListener) {
        ExclusionCandidates candidates = candidatesByStart.get(ByteBuffer.wrap(search.start));
        if (candidates == null || !candidates.constraint.equals(search.getConstraint())) {
            List<byte[]> keys = listKeys(search.start, KeyCodec.getPrefixEnd(search.start));
            if (keys.isEmpty()) {
                return List.of();
            }
            candidates = new ExclusionCandidates(search, keys);
            candidatesByStart.put(ByteBuffer.wrap(search.start), candidates);
        }
        return listConflictingLocks(search, candidates, comparisonListener);
    }

    private static List<RowLock> listConflictingLocks(
            ExclusionConstraint.Search search, ExclusionCandidates candidates, Runnable comparisonListener) {
        return candidates.countCandidates(search) > MAX_CANDIDATE_COUNT
                ? List.of(new RowLock(LockKeys.getTableKey(search.start), RowLockMode.UPDATE))
                : Lists.transform(
                        candidates.listConflictingKeys(search, comparisonListener),
                        key -> new RowLock(key, CONFLICT_MODE));
    }

    /** As {@link #listConflictingLocks}, but thread-safe. */
    List<RowLock> listConflictingLocksUncached(ExclusionConstraint.Search search) {
        return listConflictingLocks(
                search, new ExclusionCandidates(search, listKeys(search.start, search.end)), () -> {});
    }

    private List<byte[]> listKeys(byte[] start, byte[] end) {
        return Arrays.compareUnsigned(start, end) >= 0
                ? List.of()
                : requestCountsByKey.subMap(start, end).keySet().stream()
                        .limit(MAX_CANDIDATE_COUNT + 1)
                        .toList();
    }

    private static boolean mayConflict(ExclusionConstraint.Search search, byte[] otherKey) {
        try {
            Object[] other = search.decodeOther(otherKey);
            return other != null && search.isConflict(other);
        } catch (RuntimeException _) {
            return true; // Another definition of a type has encoded otherKey.
        }
    }

    /** Returns whether state has an entry that isNewKey accepts and that conflicts with that of search, or more than maxEntryCount candidates. */
    public static boolean hasConflictingEntry(
            ExclusionConstraint.Search search,
            StoreReader state,
            BlockingMode mode,
            Predicate<byte[]> isNewKey,
            int maxEntryCount) {
        try (Cursor entries = state.scan(search.start, search.end, true, mode)) {
            for (int entryCount = 0; entries.next(); entryCount++) {
                byte[] key = entries.getKey();
                if (entryCount == maxEntryCount || (mayConflict(search, key) && isNewKey.test(key))) {
                    return true;
                }
                if (isLastCandidate(search, key)) {
                    break;
                }
            }
        }
        return false;
    }

    private static boolean isLastCandidate(ExclusionConstraint.Search search, byte[] otherKey) {
        try {
            Object[] other = search.decodeOther(otherKey);
            return other != null && search.isLastCandidate(other);
        } catch (RuntimeException _) {
            return false; // As in mayConflict.
        }
    }
}
