package dev.ordo.statemachine.lock;

import com.google.common.collect.ImmutableSortedSet;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.ExclusionConstraint;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.CommitRowLocks;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks a commit against the row locks at its position in the order. It never waits. */
public final class RowLockCertifier {
    /** The {@link Outcome.Conflict#reason} of a conflict with a row lock. */
    public static final String LOCKED_REASON = "another transaction has locked a row that it locks or changes";

    private static final String YIELD_REASON = "it would abort a short batch of SKIP LOCKED";

    /** Bounds the work for one commit. Beyond this many comparisons with locked exclusion keys, its entries count as conflicts. */
    private static final int MAX_COMPARISON_COUNT = 2_000_000;

    /**
     * What other sessions hold in one table or index.
     *
     * @param isUsedByOther whether one holds it or any of its keys, other than weakly
     */
    private record TableUsage(
            int storageId, boolean hasLockedAncestor, boolean isInsertionExcluded, boolean isUsedByOther) {}

    private final StoreReader state;
    private final LockTable locks;
    private final Supplier<Catalog> catalog;

    // These belong to the current commit. Neither the locks nor the catalog change while it is checked.
    private @Nullable Catalog currentCatalog;
    private @Nullable RowChanges currentChanges;
    private @Nullable ImmutableSortedSet<byte[]> lockedKeys;
    private @Nullable TableUsage lastTableUsage;
    private long comparisonCount;

    /** catalog supplies that of state. */
    public RowLockCertifier(StoreReader state, LockTable locks, Supplier<Catalog> catalog) {
        this.state = state;
        this.locks = locks;
        this.catalog = catalog;
    }

    /** Call it before the checks of each commit. */
    public void beginTransaction() {
        currentCatalog = null;
        currentChanges = null;
        lockedKeys = null;
        lastTableUsage = null;
        comparisonCount = 0;
    }

    private Catalog getCatalog() {
        if (currentCatalog == null) {
            currentCatalog = catalog.get();
        }
        return currentCatalog;
    }

    private RowChanges getChanges() {
        if (currentChanges == null) {
            currentChanges = RowChanges.of(getCatalog());
        }
        return currentChanges;
    }

    /** Returns the held keys in [start, end), in ascending order. */
    private Set<byte[]> getLockedKeys(byte[] start, byte[] end) {
        if (lockedKeys == null) {
            lockedKeys = ImmutableSortedSet.copyOf(Arrays::compareUnsigned, locks.listLockedKeys());
        }
        return Keys.isBelow(start, end) ? lockedKeys.subSet(start, end) : Set.of();
    }

    static Outcome.Conflict createConflict(byte[] key) {
        return new Outcome.Conflict(key, LOCKED_REASON);
    }

    /** Returns whether outcome has only postponed a commit, which keeps its locks. Its origin then submits it again. */
    public static boolean hasYielded(Outcome outcome) {
        return outcome instanceof Outcome.Conflict conflict && conflict.reason().equals(YIELD_REASON);
    }

    /** Makes commit yield if outcome is a conflict with the lock of a commit that has yielded, and returns the result. Notes a yield of either kind. */
    public Outcome applyYielding(Message.Commit commit, Outcome outcome) {
        Outcome result = outcome instanceof Outcome.Conflict conflict
                        && conflict.reason().equals(LOCKED_REASON)
                        && commit.guards().rowLocks().yielding() == CommitRowLocks.Yielding.FOR_ALL_ROWS
                        && locks.isHeldByYieldedCommit(conflict.key())
                ? new Outcome.Conflict(conflict.key(), YIELD_REASON)
                : outcome;
        if (hasYielded(result)) {
            locks.markYielded(commit);
        }
        return result;
    }

    public static SqlException createLostLocksError() {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "transaction aborted: it has lost its row locks")
                .withDetail("Its site was out of contact, or it was idle for longer than ordo.row_lock_idle_timeout.")
                .withHint("Retry the transaction.");
    }

    /** Returns the error for a commit that has lost one of its row locks, or null. */
    public @Nullable SqlException findRefusal(Message.Commit commit) {
        return locks.areGranted(commit.guards().rowLocks().tickets()) ? null : createLostLocksError();
    }

    /** Returns the conflict if another session holds a row that the step has locked without a reservation, or null. */
    public Outcome.@Nullable Conflict findUnreservedConflict(Message.Commit commit, int stepIndex) {
        CommitRowLocks ownLocks = commit.guards().rowLocks();
        if (stepIndex < ownLocks.unreservedLocks().size()) {
            for (RowLock lock : ownLocks.unreservedLocks().get(stepIndex)) {
                if (locks.isLockedByOther(lock, ownLocks.sessionId())) {
                    return createConflict(LockKeys.getDataKey(lock.key()));
                }
            }
        }
        return null;
    }

    /** As {@link #findForbiddenWrite}, for the writes of all steps. */
    public Outcome.@Nullable Conflict findWriteConflict(Message.Commit commit, List<Step> steps) {
        Outcome.Conflict conflict = null;
        for (int index = 0; conflict == null && index < steps.size(); index++) {
            conflict = findForbiddenWrite(commit, steps.get(index).writes());
        }
        return conflict;
    }

    /** Returns the conflict of the first of writes that another session's lock forbids, or for which commit yields, or null. */
    public Outcome.@Nullable Conflict findForbiddenWrite(Message.Commit commit, List<Write> writes) {
        for (int index = 0; locks.hasRowLocks() && index < writes.size(); index++) {
            if (isForbidden(writes.get(index), commit.guards().rowLocks().sessionId())) {
                return createConflict(writes.get(index).key());
            }
        }

        byte[] matchKey = commit.chunkCount() > 0 && getCatalog().hasVersion5Semantics()
                ? null
                : locks.findNewMatch(commit, writes);
        return matchKey == null ? null : new Outcome.Conflict(matchKey, YIELD_REASON);
    }

    /** As the other overload, for writes in one table that are too many to list. They lie in [start, end), and writeFinder finds each. With hasOnlyNewKeys, none changes a stored row. */
    public Outcome.@Nullable Conflict findForbiddenWrite(
            Message.Commit commit,
            byte[] start,
            byte[] end,
            boolean hasOnlyNewKeys,
            Function<byte[], @Nullable Write> writeFinder) {
        if (!locks.hasRowLocks()) {
            return null;
        }
        long sessionId = commit.guards().rowLocks().sessionId();
        if (hasLockedAncestor(start, sessionId)
                || (hasOnlyNewKeys
                        ? locks.isLockedByOther(createInsertionLock(start), sessionId)
                        : isWriteExcluded(new RowLock(end, RowLockMode.UPDATE), sessionId))) {
            return createConflict(start); // No row has the key end, so the whole table is locked.
        }
        for (byte[] key : getLockedKeys(start, end)) {
            Write write = writeFinder.apply(key);
            if (write != null && isForbidden(write, sessionId)) {
                return createConflict(key);
            }
        }
        return null;
    }

    /** Returns the conflict if entries, the spilled writes of commit, add a deferrable or exclusion key to the index of start that another session has locked. */
    public Outcome.@Nullable Conflict findForbiddenEntry(Message.Commit commit, byte[] start, StoreReader entries) {
        long sessionId = commit.guards().rowLocks().sessionId();
        if (!isIndexUsedByOther(start, sessionId)) {
            return null;
        }
        RowChanges changes = getChanges();
        if (!changes.isDeferrableKey(start) && !changes.isExclusionKey(start)) {
            return null;
        }
        byte[] indexKey = LockKeys.getTableKey(start);
        for (byte[] key : getLockedKeys(indexKey, KeyCodec.getPrefixEnd(indexKey))) {
            if (isDirectlyLockedByOther(key, sessionId) && hasExcludedEntry(entries, key, changes)) {
                return createConflict(key);
            }
        }
        return null;
    }

    /** Unlike {@link LockTable#isKeyLockedByOther}, it ignores the intentions on a whole index, and the holders in {@link ExclusionLocks#CONFLICT_MODE}. */
    private boolean isDirectlyLockedByOther(byte[] key, long sessionId) {
        return locks.isLockedByOther(
                LockKeys.isTableKey(key)
                        ? new RowLock(Arrays.copyOf(key, key.length + 1), RowLockMode.UPDATE)
                        : new RowLock(key, ExclusionLocks.CONFLICT_MODE),
                sessionId);
    }

    private static boolean hasExcludedEntry(StoreReader entries, byte[] lockedKey, RowChanges changes) {
        try (Cursor cursor = entries.scan(lockedKey, KeyCodec.getPrefixEnd(lockedKey), false, BlockingMode.BLOCKING)) {
            if (cursor.next()) {
                return true;
            }
        }
        ExclusionConstraint.Search search = changes.findExclusionSearch(lockedKey);
        return search != null
                && ExclusionLocks.hasConflictingEntry(
                        search, entries, BlockingMode.BLOCKING, _ -> true, ExclusionLocks.MAX_CANDIDATE_COUNT);
    }

    private boolean isIndexUsedByOther(byte[] key, long sessionId) {
        return locks.isKeyLockedByOther(LockKeys.getTableKey(key), sessionId);
    }

    /** Returns the lock that an insertion into the table of key needs. */
    public static RowLock createInsertionLock(byte[] key) {
        return new RowLock(LockKeys.getInsertionKey(key), RowLockMode.ESCROW);
    }

    /** A partition that was added after LOCK TABLE has no lock of its own. */
    private boolean hasLockedAncestor(byte[] key, long sessionId) {
        return locks.hasTableLocks()
                && !getCatalog().hasVersion5Semantics()
                && getChanges().listAncestorKeys(key).stream()
                        .anyMatch(ancestorKey -> locks.isLockedByOther(createInsertionLock(ancestorKey), sessionId));
    }

    private TableUsage getTableUsage(Write write, long sessionId) {
        int storageId = write.getStorageId();
        if (lastTableUsage == null || lastTableUsage.storageId != storageId) {
            lastTableUsage = new TableUsage(
                    storageId,
                    hasLockedAncestor(write.key(), sessionId),
                    storageId >= 0 && locks.isLockedByOther(createInsertionLock(write.key()), sessionId),
                    storageId >= 0 && isIndexUsedByOther(write.key(), sessionId));
        }
        return lastTableUsage;
    }

    /** Returns whether write adds an entry of a deferrable key or an exclusion constraint that conflicts with a locked one. Another session uses its index. */
    private boolean addsLockedEntry(Write write, long sessionId) {
        byte[] value = write.value();
        byte[] valuePrefix = value == null ? null : RowChanges.findValuePrefix(write.key(), value);
        if (valuePrefix == null) {
            return false;
        }
        if (getChanges().isDeferrableKey(write.key())) {
            return locks.isKeyLockedByOther(valuePrefix, sessionId);
        }
        ExclusionConstraint.Search search = getChanges().findExclusionSearch(write.key());
        // Beside the holder of an entry, others hold a conflicting key only to exclude a waiter.
        if (search == null || locks.isKeyHeldBy(write.key(), sessionId)) {
            return false;
        }
        if (locks.isLockedByOther(new RowLock(write.key(), RowLockMode.UPDATE), sessionId)) {
            return true;
        }
        for (RowLock lock : locks.listConflictingLocks(search, () -> comparisonCount++)) {
            if (locks.isLockedByOther(lock, sessionId)) {
                return true;
            }
        }
        return comparisonCount > MAX_COMPARISON_COUNT;
    }

    private boolean isForbidden(Write write, long sessionId) {
        TableUsage usage = getTableUsage(write, sessionId);
        if (usage.hasLockedAncestor || (usage.isUsedByOther && addsLockedEntry(write, sessionId))) {
            return true;
        }
        if (usage.storageId >= 0 && !usage.isUsedByOther && !usage.isInsertionExcluded) {
            return false;
        }
        if (write.value() != null
                && usage.storageId >= 0
                && (usage.isInsertionExcluded || locks.isKeyLockedByOther(write.key(), sessionId))
                && !getCatalog().hasVersion5Semantics()
                && state.get(write.key(), BlockingMode.BLOCKING) == null) {
            return true;
        }
        byte[] key = write.end() == null ? write.key() : LockKeys.getTableKey(write.key());
        if (!locks.isLockedByOther(new RowLock(key, RowLockMode.UPDATE), sessionId)) {
            return false;
        }
        RowLock required = findRequiredLock(write, state, BlockingMode.BLOCKING, getChanges());
        return required != null && isWriteExcluded(required, sessionId);
    }

    private boolean isWriteExcluded(RowLock required, long sessionId) {
        return locks.isLockedByOther(required, sessionId)
                && (getCatalog().hasVersion5Semantics() || locks.isGrantedToOther(required, sessionId));
    }

    /** Returns the lock that write needs in state, or null if it changes no stored row of a table. */
    public static @Nullable RowLock findRequiredLock(
            Write write, StoreReader state, BlockingMode mode, RowChanges changes) {
        if (!changes.isRowKey(write.key())) {
            return null;
        }
        if (write.end() != null) {
            return new RowLock(LockKeys.getTableKey(write.key()), RowLockMode.UPDATE);
        }
        VersionedValue row = state.get(write.key(), mode);
        return row == null
                ? null
                : new RowLock(write.key(), changes.findRequiredMode(write.key(), row.value(), write.value()));
    }
}
