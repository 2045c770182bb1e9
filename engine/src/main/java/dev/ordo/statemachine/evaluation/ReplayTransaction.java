package dev.ordo.statemachine.evaluation;

import com.google.common.base.Suppliers;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.catalog.CatalogLog;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.ChangedKeys;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The write buffer of a replay. It limits the bytes read and written, and charges for the work of the store. */
final class ReplayTransaction extends BufferedTransaction {
    /** The budget of one transaction's replay in bytes read, and in bytes written. */
    private static final int MAX_BYTE_COUNT = 4 << 20;

    private static final long READ_COST = 1000;
    private static final long WRITE_COST = 2000;
    private static final long BYTE_COST = 4;
    private static final long PASSED_ROW_COST = 500;
    private static final long PASSED_WRITE_COST = 20;

    /** Only the keys that the first execution read have been prefetched. Any other may need the disk. */
    private static final long DISK_READ_COST = 100_000;

    /** The first reads are not looked up in the read set, so that an ordinary replay need not index it. */
    private static final int UNCHECKED_READ_COUNT = 32;

    private final Message.Commit commit;
    private final ReplayContext context;
    private final StoreReader state;
    private @Nullable Step step;
    private @Nullable Set<byte[]> residentKeys;
    private final Predicate<RowLock> isLockedByOther;
    private int readCount;
    private long readByteCount;
    private long patchedByteCount;
    private boolean isEnded;

    ReplayTransaction(
            StoreReader state,
            BlockingMode mode,
            Message.Commit commit,
            ReplayContext context,
            Predicate<RowLock> isLockedByOther) {
        super(state, mode);
        this.isLockedByOther = isLockedByOther;
        this.commit = commit;
        this.context = context;
        this.state = state;
    }

    void beginStep(int stepIndex) {
        Step replayed = commit.steps().get(stepIndex);
        step = replayed;
        context.rowLocker = Suppliers.memoize(() -> new ReplayLocker(
                isLockedByOther,
                commit.guards().rowLocks(),
                replayed,
                this,
                key -> Read.ofKey(Read.Kind.VALUE, key).isUnchanged(state, commit.snapshotSeqno(), getReadMode())));
    }

    /** Closes the cursors that a failed statement has left open, without a charge that could throw. */
    void endReplay() {
        isEnded = true;
        closeCursors(0);
    }

    @Override
    protected void recordRead(Read.Kind kind, byte[] key) {
        context.chargeCost(estimateSeekCost(key));
    }

    @Override
    protected void recordRange(byte[] start, byte[] end, long rowCount) {
        if (!isEnded) {
            context.chargeCost(
                    estimateSeekCost(start) + rowCount * PASSED_ROW_COST + getWriteCount() * PASSED_WRITE_COST);
        }
    }

    private long estimateSeekCost(byte[] key) {
        if (++readCount <= UNCHECKED_READ_COUNT) {
            return READ_COST;
        }
        if (residentKeys == null) {
            Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
            commit.steps().forEach(each -> each.reads().forEach(read -> keys.add(read.key())));
            residentKeys = keys;
        }
        return residentKeys.add(key) ? DISK_READ_COST : READ_COST;
    }

    @Override
    protected void checkValueRead(int byteCount) {
        readByteCount += byteCount;
        checkByteCount(readByteCount);
        context.chargeCost(byteCount * BYTE_COST);
    }

    @Override
    protected void checkWrite(Write write) {
        if (write.isStructural()) {
            throw new ReplayAbortException("replay cannot change the schema");
        }
        checkByteCount(getWriteByteCount() + write.getByteCount());
        context.chargeCost(WRITE_COST + write.getByteCount() * BYTE_COST);
    }

    /** Checks a write that partial replay has computed, which may never enter this buffer. */
    void checkPatchedWrite(Write write) {
        patchedByteCount += write.getByteCount();
        checkByteCount(patchedByteCount);
        context.chargeCost(WRITE_COST + write.getByteCount() * BYTE_COST);
    }

    private static void checkByteCount(long byteCount) {
        if (byteCount > MAX_BYTE_COUNT) {
            throw new ReplayAbortException("replay exceeds maxByteCount=" + MAX_BYTE_COUNT);
        }
    }

    /** Omits the rows that failed the condition in the first execution and have not changed. */
    @Override
    public KeyValueCursor scanFiltered(byte[] start, byte[] end, boolean reverse, RowFilter filter) {
        Read range = Objects.requireNonNull(step)
                .findFilteredRange(read -> Arrays.equals(read.key(), start) && Arrays.equals(read.end(), end));
        if (range == null || !CatalogLog.areDependenciesUnchanged(state, commit, getReadMode())) {
            return filter.isRecorded() ? scan(start, end, reverse) : scanUnrecorded(start, end, reverse);
        }
        ChangedKeys log = new ChangedKeys(state, getReadMode());
        Set<byte[]> changedKeys = log.findKeys(range, range.validatedSeqno());
        context.chargeCost((log.getExaminedKeyCount() + getWriteCount()) * PASSED_ROW_COST);
        if (changedKeys == null) {
            throw new ReplayAbortException(ChangedKeys.LIMIT_REASON);
        }
        TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        keys.addAll(Objects.requireNonNull(range.candidateKeys()));
        keys.addAll(changedKeys);
        Consumer<Write> keyCollector = write -> {
            if (range.coversKey(write.key())) {
                keys.add(write.key());
            }
        };
        getWrites(0, getWriteCount()).forEach(keyCollector);
        // The first execution tested its own version of these rows, which replay may not have written.
        commit.steps().forEach(each -> each.writes().forEach(keyCollector));
        NavigableSet<byte[]> keysInRange = keys.subSet(start, true, end, false);
        context.chargeCost(keysInRange.size() * READ_COST);
        return new KeyListCursor(reverse ? keysInRange.descendingIterator() : keysInRange.iterator());
    }

    /** Returns the rows that exist among the given keys. */
    private final class KeyListCursor implements KeyValueCursor {
        private final Iterator<byte[]> keys;
        private byte[] key = {};
        private byte[] value = {};

        KeyListCursor(Iterator<byte[]> keys) {
            this.keys = keys;
        }

        @Override
        public boolean next() {
            while (keys.hasNext()) {
                key = keys.next();
                byte[] found = getUnrecorded(key);
                if (found != null) {
                    checkValueRead(found.length);
                    value = found;
                    return true;
                }
            }
            return false;
        }

        @Override
        public byte[] getKey() {
            return key;
        }

        @Override
        public byte[] getValue() {
            return value;
        }

        @Override
        public void close() {}
    }
}
