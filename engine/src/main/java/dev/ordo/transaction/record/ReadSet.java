package dev.ordo.transaction.record;

import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The reads of a transaction, in their order. Past its limits it is given up: the transaction can still read, but not write. */
public final class ReadSet {
    public static final int MAX_READ_COUNT = 3_000_000;

    /** A read on which neither certification nor replay depends, because replay never writes the catalog. */
    private static final Read DROPPED_READ = Read.ofKey(Read.Kind.OWN_WRITE, CatalogKeys.getVersionKey());

    /** An estimate of the heap that a read takes besides its keys. */
    private static final int READ_OVERHEAD_BYTES = 64;

    private static final int MAX_READ_ONLY_BYTES = TransactionFootprint.RESERVATION_BYTES / 2;

    private final ArrayList<Read> reads = new ArrayList<>(4);
    private final RecordingTransaction transaction;
    private final TransactionFootprint footprint;

    /** Whether the transaction can never write. It then records only the reads that need no memory of the shared pool. */
    private final boolean isAlwaysReadOnly;

    private int droppedCount;
    private long byteCount;
    private long rangeRowCount;
    private @Nullable Map<Integer, Long> extraScanCosts;

    /** By key: the read that matters only if the key is then written. */
    private @Nullable Map<ByteBuffer, Optional<Read>> deferredReads;

    /** Why the read set was given up, or null. */
    private @Nullable SqlException overflow;

    ReadSet(RecordingTransaction transaction, TransactionFootprint footprint, boolean isAlwaysReadOnly) {
        this.transaction = transaction;
        this.footprint = footprint;
        this.isAlwaysReadOnly = isAlwaysReadOnly;
    }

    boolean isComplete() {
        return overflow == null;
    }

    void checkComplete() {
        if (overflow != null) {
            throw overflow;
        }
    }

    List<Read> getReads() {
        checkComplete();
        return reads;
    }

    public int getReadCount() {
        return reads.size();
    }

    int getCertifiedCount() {
        return reads.size() - droppedCount;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the number of stored rows in all recorded ranges. */
    public long getRangeRowCount() {
        return rangeRowCount;
    }

    /** Returns, by storage id, what certification would spend on large rows and on empty ranges, in small rows. */
    public Map<Integer, Long> getExtraScanCosts() {
        return extraScanCosts != null ? extraScanCosts : Map.of();
    }

    void addScanCost(byte[] key, long rowCount) {
        extraScanCosts = extraScanCosts != null ? extraScanCosts : new HashMap<>();
        extraScanCosts.merge(TableWatches.getStorageId(key), rowCount, Long::sum);
    }

    public List<Read> listReadsExcept(BitSet omittedIndexes) {
        List<Read> kept = new ArrayList<>(getReads().size());
        for (int index = omittedIndexes.nextClearBit(0);
                index < reads.size();
                index = omittedIndexes.nextClearBit(index + 1)) {
            kept.add(reads.get(index));
        }
        return kept;
    }

    /** It never throws. */
    public void addRead(Read read) {
        if (overflow != null || trySpillRead(read)) {
            return;
        }
        if (reads.size() >= MAX_READ_COUNT) {
            abandonReads(createLimitError("it writes, and its reads exceed maxReadCount=" + MAX_READ_COUNT));
        } else if (isAlwaysReadOnly && estimateHeapBytes() > MAX_READ_ONLY_BYTES) {
            abandonReads(
                    createLimitError("it began read-only, and its reads exceed maxByteCount=" + MAX_READ_ONLY_BYTES));
        } else if (!footprint.tryReserveRead(read)) {
            abandonReads(footprint.memory.createExhaustedError());
        } else {
            reads.add(read);
            countRead(read, 1);
        }
    }

    private boolean trySpillRead(Read read) {
        TransactionSpill spill = transaction.isLarge() ? transaction.openSpill() : transaction.findSpill();
        try {
            return spill != null && spill.tryAddRead(read, reads.size());
        } catch (SqlException e) {
            abandonReads(e);
            return true;
        }
    }

    /** Attaches matchedKeys to the range that has just been recorded. */
    public void attachCandidates(List<byte[]> matchedKeys) {
        Read range = reads.removeLast();
        reads.add(new Read(range.kind(), range.key(), range.end(), range.rowCount(), 0, matchedKeys));
    }

    /** Drops and returns the reads from firstIndex on that satisfy condition. All other reads keep their indexes. */
    public List<Read> dropReads(int firstIndex, Predicate<Read> condition) {
        List<Read> dropped = new ArrayList<>();
        for (int index = firstIndex; index < reads.size(); index++) {
            if (!CatalogKeys.isVersionKey(reads.get(index).key()) && condition.test(reads.get(index))) {
                dropped.add(dropRead(index));
            }
        }
        return dropped;
    }

    Read dropRead(int index) {
        Read dropped = reads.set(index, DROPPED_READ);
        countRead(dropped, -1);
        droppedCount++;
        return dropped;
    }

    /** Leaves the earlier and later point reads of key out, until the transaction writes key. */
    public void deferReadsUntilWrite(byte[] key) {
        deferredReads = deferredReads != null ? deferredReads : new HashMap<>();
        deferredReads.computeIfAbsent(
                ByteBuffer.wrap(key),
                _ -> dropReads(0, read -> read.end() == null && Arrays.equals(read.key(), key)).stream()
                        .findFirst());
    }

    boolean tryDeferRead(Read.Kind kind, byte[] key) {
        return deferredReads != null
                && deferredReads.replace(ByteBuffer.wrap(key), Optional.of(Read.ofKey(kind, key))) != null;
    }

    void addDeferredRead(byte[] writtenKey) {
        Optional<Read> deferred = deferredReads == null ? null : deferredReads.remove(ByteBuffer.wrap(writtenKey));
        if (deferred != null) {
            deferred.ifPresent(this::addRead);
        }
    }

    /** Removes all reads but the first readCount. */
    void truncateReads(int readCount) {
        while (reads.size() > readCount) {
            countRead(reads.removeLast(), -1);
        }
    }

    private void countRead(Read read, int sign) {
        rangeRowCount += sign * read.rowCount();
        byteCount += (long) sign * read.getByteCount();
        footprint.setReadSetBytes(estimateHeapBytes());
    }

    private long estimateHeapBytes() {
        return byteCount + (long) reads.size() * READ_OVERHEAD_BYTES;
    }

    private void abandonReads(SqlException reason) {
        overflow = reason;
        reads.clear();
        reads.trimToSize();
        byteCount = 0;
        footprint.setReadSetBytes(0);
    }

    static SqlException createLimitError(String reason) {
        return new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED, "transaction aborted: " + reason + "; split the transaction");
    }
}
