package dev.ordo.transaction.record;

import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.build.SpilledReads;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.SpilledWrites;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.WouldBlockException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves the reads and writes of a large update to the disk. Its commit then uploads them as a build. */
public final class TransactionSpill {
    public static final int MAX_KEY_COUNT = 100_000_000;
    public static final long MAX_BYTE_COUNT = 16L << 30;

    /** The heap of the writes that one file takes. */
    private static final long MAX_RESIDENT_WRITE_BYTES =
            Math.min(Runtime.getRuntime().maxMemory() / 32, 64 << 20);

    private static final int WRITE_OVERHEAD_BYTES = 128;
    private static final int TINY_THRESHOLD_BYTES = 4 * WRITE_OVERHEAD_BYTES;

    /** Filtered scans can replace their reads by a predicate only while those are in memory. */
    private static final long MAX_RESIDENT_READ_COUNT =
            Math.min(Runtime.getRuntime().maxMemory() / 1024, ReadSet.MAX_READ_COUNT / 2);

    /** Larger ranges are few, and stay exact. */
    private static final int MAX_SUMMARIZED_ROW_COUNT = 1000;

    private final RecordingTransaction transaction;
    private final long thresholdBytes;
    private final RangeSummary ranges = new RangeSummary();
    private @Nullable SpilledReads reads;
    private long spilledReadCount;

    /** The heap of the writes that the last attempt to spill has left in memory. */
    private long keptBytes;

    /** The published tables whose writes may be spilled, because no slot existed. */
    private final Set<Integer> idsWithoutSlot = new HashSet<>();

    private boolean isFinished;

    /** It spills writes from twice the threshold of space on, or sooner on a small heap. */
    public TransactionSpill(RecordingTransaction transaction, SpillSpace space) {
        this.transaction = transaction;
        this.thresholdBytes = transaction.hasTinyThresholds()
                ? TINY_THRESHOLD_BYTES
                : Math.min(MAX_RESIDENT_WRITE_BYTES, 2 * space.getThresholdBytes());
    }

    public boolean hasSpilled() {
        return reads != null || transaction.findSpilledWrites() != null;
    }

    /** Call it before each write. */
    void makeRoom() {
        SpilledWrites spilled = transaction.findSpilledWrites();
        if (spilled != null
                && (transaction.getWriteCount() >= MAX_KEY_COUNT || spilled.getByteCount() > MAX_BYTE_COUNT)) {
            throw ReadSet.createLimitError(
                    "its writes exceed maxKeyCount=%d or maxByteCount=%d".formatted(MAX_KEY_COUNT, MAX_BYTE_COUNT));
        }
        keptBytes = Math.min(keptBytes, estimateResidentBytes());
        if (isFinished || estimateResidentBytes() < keptBytes + thresholdBytes) {
            return;
        }
        if (transaction.getReadMode() == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        Set<Integer> streamedIds = listStreamedStorageIds();
        if (spilled != null || streamedIds.isEmpty()) {
            spillWrites(streamedIds);
        }
        keptBytes = estimateResidentBytes();
    }

    private long estimateResidentBytes() {
        return transaction.getWriteByteCount() + (long) transaction.getResidentWriteCount() * WRITE_OVERHEAD_BYTES;
    }

    /** Returns the written tables whose rows the change stream may need. It gets only those that the commit itself carries. */
    private Set<Integer> listStreamedStorageIds() {
        Set<Integer> publishedIds = new HashSet<>();
        for (Catalog catalog : List.of(transaction.loadCommittedCatalog(), transaction.loadCurrentCatalog())) {
            PublishedTable.listAll(catalog)
                    .forEach(published -> publishedIds.add(published.table().storageId()));
        }
        Set<Integer> writtenIds = new HashSet<>(listWrittenStorageIds());
        if (!publishedIds.isEmpty()) {
            transaction.getResidentWrites().forEach(write -> writtenIds.add(write.getStorageId()));
        }
        publishedIds.retainAll(writtenIds);
        publishedIds.addAll(transaction.listIdsWrittenWhilePublished());
        if (publishedIds.isEmpty() && idsWithoutSlot.isEmpty()) {
            return Set.of();
        }
        if (!transaction.mayHaveSlot()) {
            idsWithoutSlot.addAll(publishedIds);
            return Set.of();
        }
        if (!Collections.disjoint(idsWithoutSlot, listWrittenStorageIds())) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: the first replication slot was created during this transaction")
                    .withHint("Retry the transaction.");
        }
        return publishedIds;
    }

    private void spillWrites(Set<Integer> streamedIds) {
        if (!Collections.disjoint(streamedIds, listWrittenStorageIds())) {
            throw ReadSet.createLimitError(
                    "it publishes a table after writing more than maxByteCount=" + thresholdBytes);
        }
        transaction.beginSpilling();
        try {
            transaction.spillWrites(transaction.database.store, storageId -> !streamedIds.contains(storageId));
        } catch (StorageException e) {
            throw createDiskError(e);
        }
        transaction.footprint.recountPadding();
    }

    public static SqlException createDiskError(StorageException cause) {
        return new SqlException(SqlState.IO_ERROR, "could not access a temporary file: " + cause.getMessage(), cause);
    }

    /** Returns false if read must stay in memory, beside residentCount others. */
    boolean tryAddRead(Read read, int residentCount) {
        if (isFinished || (!hasSpilled() && residentCount < MAX_RESIDENT_READ_COUNT)) {
            return false;
        }
        if (TableWatches.getStorageId(read.key()) < 0
                || read.kind() == Read.Kind.CLAIM
                || read.rowCount() >= MAX_SUMMARIZED_ROW_COUNT) {
            return hasSpilled() && CatalogKeys.isVersionKey(read.key()); // The first statement has read it too.
        }
        SpilledReads spilledReads = getReads();
        if (read.isPointRead()) {
            if (++spilledReadCount > 4L * MAX_KEY_COUNT) {
                throw ReadSet.createLimitError("its reads exceed maxReadCount=" + 4L * MAX_KEY_COUNT);
            }
            try {
                spilledReads.addRead(read);
            } catch (StorageException e) {
                throw createDiskError(e);
            }
        } else if (read.end() != null) {
            ranges.addRange(read.key(), read.end());
        }
        return true;
    }

    public SpilledReads getReads() {
        if (reads == null) {
            transaction.beginSpilling();
            reads = new SpilledReads(transaction.database.store);
        }
        return reads;
    }

    /** Moves the remaining point reads and writes to the disk, and the summary of the small ranges into the read set. */
    public void finishExecution(Runnable checkpoint) {
        spillWrites(listStreamedStorageIds());
        transaction.readSet.dropReads(0, read -> (read.isPointRead() || read.end() != null) && tryAddRead(read, 0));
        isFinished = true;
        for (KeyRange range : ranges.takeRanges()) {
            long rowCount = 0;
            try (Cursor rows =
                    transaction.getStoredRows().scan(range.start(), range.end(), false, BlockingMode.BLOCKING)) {
                while (rows.next()) {
                    if (++rowCount % MAX_SUMMARIZED_ROW_COUNT == 0) {
                        checkpoint.run();
                    }
                }
            }
            transaction.readSet.addRead(new Read(Read.Kind.RANGE, range.start(), range.end(), rowCount));
        }
    }

    public Set<Integer> listReadStorageIds() {
        return reads == null ? Set.of() : reads.getSpansByStorageId().keySet();
    }

    public Set<Integer> listWrittenStorageIds() {
        SpilledWrites writes = transaction.findSpilledWrites();
        return writes == null ? Set.of() : writes.getStorageIds();
    }

    /** Deletes the files on another thread, because that takes long, and the caller may be an event loop. */
    void deleteFiles() {
        if (hasSpilled()) {
            Thread.startVirtualThread(() -> {
                try (SpilledReads _ = reads;
                        SpilledWrites _ = transaction.findSpilledWrites()) {
                    isFinished = true;
                }
            });
        }
    }
}
