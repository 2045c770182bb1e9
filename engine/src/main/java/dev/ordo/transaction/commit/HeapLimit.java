package dev.ordo.transaction.commit;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.recording.ChangeRecorder;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.HeapPadding;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Keeps each transaction small enough for the site with the smallest heap, which holds all of its writes at once. */
public final class HeapLimit {
    private static final int HEAP_DIVISOR = 3;
    private static final int SHARED_ENTRY_HEAP_DIVISOR = 8;
    private static final int CATALOG_HEAP_DIVISOR = 6;

    /** Lets an administrator change roles and privileges in a full catalog. */
    private static final long MAX_ADMINISTRATIVE_GROWTH_BYTES = 2 << 10;

    /** The commits that a site has in flight can share one entry, which is applied in one step. */
    private static final int IN_FLIGHT_HEAP_DIVISOR = 2;

    private static final long MIN_SPARE_BYTES = 80 << 20;

    private static final long MAX_UNCHECKED_STREAM_BYTES = 32 << 10;

    /** What a transaction adds to the change stream. Each of largeRecordBytes is the size of a record that may be padded. */
    private record StreamSize(long byteCount, List<Integer> largeRecordBytes) {
        static final StreamSize EMPTY = new StreamSize(0, List.of());

        long estimatePaddingBytes(long heapBytes) {
            return largeRecordBytes.stream()
                    .mapToLong(recordBytes -> HeapPadding.estimateBytes(recordBytes, heapBytes))
                    .sum();
        }
    }

    /** Counts a commit as in flight until its outcome is published. */
    private final class InFlightCommit implements TransactionParticipant {
        private long byteCount;

        @Override
        public void releaseResources() {
            inFlightByteCount.addAndGet(-byteCount);
            byteCount = 0;
            submittedBytesByCommit.remove(this);
        }
    }

    private final LocalDatabase database;
    private final LeaseKeeper lease;
    private final Submitter submitter;
    private boolean isDeclared;
    private volatile long maxSharedEntryBytes;
    private volatile @Nullable CapturedTables cachedTables;
    private final AtomicLong inFlightByteCount = new AtomicLong();

    /** The transactions in flight whose chunks are all sent, and whose commits may therefore share an entry. */
    private final Map<InFlightCommit, Long> submittedBytesByCommit = new ConcurrentHashMap<>();

    public HeapLimit(LocalDatabase database, LeaseKeeper lease, Submitter submitter) {
        this.database = database;
        this.lease = lease;
        this.submitter = submitter;
    }

    /** Declares this site's heap, once in each run. It runs on the scheduler. */
    public void tick() {
        if (!isDeclared && lease.isCurrent() && database.getClusterVersion() >= ClusterVersion.HEAP_DECLARATIONS) {
            isDeclared = true;
            Futures.whenDone(
                    submitter.submit(
                            new Message.DeclareHeap(Runtime.getRuntime().maxMemory())),
                    delivery -> isDeclared = delivery instanceof Submitter.Applied);
        }
    }

    /**
     * Raises 54000 if transaction is too large, and 53200 if it is too large beside the other commits in flight.
     * Otherwise it counts as in flight until its resources are released. It may read the disk.
     */
    void checkTransactionSize(RecordingTransaction transaction, String roleName) {
        Catalog oldCatalog = transaction.loadCommittedCatalog();
        Catalog newCatalog = transaction.hasStructuralWrites() ? database.loadCatalog(transaction) : oldCatalog;
        StreamSize streamSize = estimateStreamSize(transaction, oldCatalog, newCatalog);
        if (!transaction.isLarge()
                && !transaction.hasStructuralWrites()
                && streamSize.byteCount() <= MAX_UNCHECKED_STREAM_BYTES) {
            return;
        }
        HeapSizeTable.Heap heap;
        try (Snapshot state = database.store.acquireSnapshot()) {
            heap = HeapSizeTable.findSmallestHeap(state);
        }
        Role role = oldCatalog.findRole(roleName);
        long uncheckedBytes = role != null && role.isSuperuser() ? MAX_ADMINISTRATIVE_GROWTH_BYTES : 0;
        if (newCatalog.estimateHeapBytes() > oldCatalog.estimateHeapBytes() + uncheckedBytes) {
            throwIfPresent(heap.findRefusal(
                    "catalogBytes", newCatalog.estimateHeapBytes(), CATALOG_HEAP_DIVISOR, "Drop unused objects"));
        }
        SqlException refusal =
                transaction.hasStructuralWrites() ? getTables(newCatalog).findDefinitionRefusal(heap) : null;
        // Only from that version is a slot's creation checked again at its position, which may follow this commit.
        if (refusal != null
                && database.getClusterVersion() < ClusterVersion.CORRECTIONS
                && new CapturedTables(oldCatalog).findDefinitionRefusal(heap) == null) {
            throw refusal;
        }
        if (refusal == null) {
            refusal = tryAdmitCommit(transaction, streamSize, heap);
        }
        if (refusal != null && requireNoSlot(transaction)) {
            refusal = tryAdmitCommit(transaction, StreamSize.EMPTY, heap);
        }
        throwIfPresent(refusal);
    }

    /** Returns false if a slot may retain the changes of transaction. Otherwise a new slot now conflicts with it. */
    private static boolean requireNoSlot(RecordingTransaction transaction) {
        transaction.setReadMode(BlockingMode.BLOCKING);
        boolean hasSlot = ChangeRecorder.mayHaveSlot(transaction);
        transaction.endStep(null, "it cannot commit beside a replication slot");
        return !hasSlot;
    }

    /** Returns false while the commit of transaction and the submitted ones are too large to share an entry. It runs on the scheduler. */
    boolean tryBeginSubmission(RecordingTransaction transaction) {
        long submittedBytes = submittedBytesByCommit.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        InFlightCommit commit = transaction.participants.find(InFlightCommit.class);
        if (submittedBytes > 0 && submittedBytes + (commit == null ? 0 : commit.byteCount) > maxSharedEntryBytes) {
            return false;
        }
        if (commit != null) {
            submittedBytesByCommit.put(commit, commit.byteCount);
        }
        return true;
    }

    /** Counts transaction as in flight and returns null, or returns why it does not fit into heap. */
    private @Nullable SqlException tryAdmitCommit(
            RecordingTransaction transaction, StreamSize streamSize, HeapSizeTable.Heap heap) {
        long byteCount = streamSize.byteCount()
                + transaction.getWriteByteCount()
                + transaction.getResidentWriteCount() * HeapSizeTable.KEY_OVERHEAD_BYTES;
        SqlException refusal = heap.findRefusal("writeSetBytes", byteCount, HEAP_DIVISOR, "Split the transaction");
        if (refusal == null) {
            refusal = findPeakRefusal(
                    byteCount
                            + transaction.footprint.estimatePaddingBytes(heap.byteCount())
                            + streamSize.estimatePaddingBytes(heap.byteCount()),
                    transaction.getResidentWriteCount(),
                    heap);
        }
        if (refusal != null) {
            return refusal;
        }
        InFlightCommit known = transaction.participants.find(InFlightCommit.class);
        InFlightCommit commit = known != null ? known : transaction.participants.add(new InFlightCommit());
        commit.releaseResources(); // The commit may have moved to a worker.
        commit.byteCount = byteCount;
        maxSharedEntryBytes = heap.byteCount() / SHARED_ENTRY_HEAP_DIVISOR;
        long limitBytes = heap.byteCount() / IN_FLIGHT_HEAP_DIVISOR;
        if (inFlightByteCount.addAndGet(byteCount) <= limitBytes) {
            return null;
        }
        commit.releaseResources();
        return new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the commits in flight exceed limitBytes=%d, half of the heap of site %d"
                                .formatted(limitBytes, heap.siteId()))
                .withHint("Retry the transaction, and run fewer large ones at once.");
    }

    /** Returns 54000 if the keyCount keys of a write set of byteCount would leave too little of a small heap. Otherwise null. */
    private static @Nullable SqlException findPeakRefusal(long byteCount, int keyCount, HeapSizeTable.Heap heap) {
        long peakBytes = byteCount + keyCount * HeapSizeTable.PEAK_KEY_OVERHEAD_BYTES;
        long maxPeakBytes = Math.max(heap.byteCount() / 2, heap.byteCount() / 4 * 3 - MIN_SPARE_BYTES);
        return peakBytes <= maxPeakBytes
                ? null
                : new SqlException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "transaction aborted: keyCount=%d needs peakBytes=%d, but the heap of site %d allows maxPeakBytes=%d"
                                        .formatted(keyCount, peakBytes, heap.siteId(), maxPeakBytes))
                        .withHint("Split the transaction, or raise memory.budget at that site.");
    }

    /** Returns what transaction adds to the change stream, if a slot exists at its position in the order. */
    private StreamSize estimateStreamSize(RecordingTransaction transaction, Catalog oldCatalog, Catalog newCatalog) {
        CapturedTables oldTables = getTables(oldCatalog);
        CapturedTables newTables = getTables(newCatalog);
        long byteCount = transaction.hasStructuralWrites() ? newTables.estimateRedefinitionBytes(oldTables) : 0;
        List<Integer> largeRecordBytes = new ArrayList<>();
        // The writes of a recorded commit include its records.
        if (!newTables.isEmpty()
                && !(transaction.hasStructuralWrites()
                        && ChangeRecorder.of(transaction).isRecorded())) {
            for (Write write : transaction.getResidentWrites()) {
                long recordBytes = newTables.estimateBytes(write, transaction.getSnapshot());
                byteCount += recordBytes;
                if (recordBytes > MAX_UNCHECKED_STREAM_BYTES) {
                    largeRecordBytes.add(Math.toIntExact(recordBytes));
                }
            }
        }
        return new StreamSize(byteCount, largeRecordBytes);
    }

    private CapturedTables getTables(Catalog catalog) {
        CapturedTables tables = cachedTables;
        if (tables == null || !tables.isForCatalog(catalog)) {
            tables = new CapturedTables(catalog);
            cachedTables = tables;
        }
        return tables;
    }

    private static void throwIfPresent(@Nullable SqlException error) {
        if (error != null) {
            throw error;
        }
    }
}
