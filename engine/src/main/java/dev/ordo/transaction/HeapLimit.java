package dev.ordo.transaction;

import dev.ordo.broadcast.Configuration;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.CapturedTables;
import dev.ordo.statemachine.HeapSizeTable;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.storage.Snapshot;
import java.util.Objects;

/** Keeps each transaction small enough for the site with the smallest heap, which holds all of its writes at once. */
final class HeapLimit {
    private static final int HEAP_DIVISOR = 3;
    private static final long KEY_OVERHEAD_BYTES = 100;
    private static final long MAX_UNCHECKED_STREAM_BYTES = 1 << 20;

    private final SiteServices site;
    private boolean isDeclared;

    HeapLimit(SiteServices site) {
        this.site = site;
    }

    /** Declares this site's heap, once in each run. It runs on the scheduler. */
    void tick() {
        if (!isDeclared
                && site.lease.isCurrent()
                && site.stateMachine.getClusterVersion() >= Message.DeclareHeap.MIN_CLUSTER_VERSION) {
            isDeclared = true;
            Futures.whenDone(
                    site.submitter.submit(
                            new Message.DeclareHeap(Runtime.getRuntime().maxMemory())),
                    delivery -> isDeclared = delivery instanceof Submitter.Applied);
        }
    }

    private long estimateStreamBytes(RecordingTransaction transaction) {
        CapturedTables tables = site.stateMachine.getCapturedTables();
        return tables == null
                ? 0
                : transaction.getWrites(0, transaction.getWriteCount()).stream()
                        .mapToLong(write -> tables.estimateBytes(write, transaction.getSnapshot()))
                        .sum();
    }

    /** Raises 54000 if transaction is too large. It may read the disk. */
    void checkTransactionSize(RecordingTransaction transaction) {
        long streamByteCount = estimateStreamBytes(transaction);
        if (!transaction.isLarge() && streamByteCount <= MAX_UNCHECKED_STREAM_BYTES) {
            return;
        }
        long byteCount =
                streamByteCount + transaction.getWriteByteCount() + transaction.getWriteCount() * KEY_OVERHEAD_BYTES;
        try (Snapshot state = site.store.acquireSnapshot()) {
            for (Configuration.Site member : Objects.requireNonNull(StateMachine.readOrderState(state))
                    .getConfiguration()
                    .sites()) {
                long maxByteCount = HeapSizeTable.getHeapBytes(state, member.id()) / HEAP_DIVISOR;
                if (byteCount > maxByteCount) {
                    throw new SqlException(
                                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                                    "transaction aborted: writeSetBytes=%d exceeds maxWriteSetBytes=%d, a third of the heap of site %d"
                                            .formatted(byteCount, maxByteCount, member.id()))
                            .withHint("Split the transaction, or raise memory.budget at that site.");
                }
            }
        }
    }
}
