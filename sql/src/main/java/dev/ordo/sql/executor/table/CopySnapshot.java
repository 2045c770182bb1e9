package dev.ordo.sql.executor.table;

import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.executor.snapshot.StatementSnapshot;
import dev.ordo.sql.keyspace.KeyValueCursor;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state in which a COPY began, for its STABLE functions. It takes memory for each row, and most such functions never read the
 * target. So it stops keeping track if none has done that during the first rows, and then refuses such a read.
 */
final class CopySnapshot extends ForwardingTransaction {
    private static final long MAX_UNUSED_BYTES = 16 << 20;

    private final StatementSnapshot snapshot;
    private final Set<Integer> targetStorageIds;
    private final Execution execution;
    private boolean isTargetRead;
    private boolean isTracking = true;

    private CopySnapshot(StatementSnapshot snapshot, Set<Integer> targetStorageIds, Execution execution) {
        super(snapshot);
        this.snapshot = snapshot;
        this.targetStorageIds = targetStorageIds;
        this.execution = execution;
    }

    /** Makes the current state the {@link Execution#statementSnapshot} of execution, which serves only this COPY. */
    static CopySnapshot begin(Table target, Execution execution) {
        Set<Integer> targetStorageIds = Partitions.listLeaves(execution.getCatalog(), target).stream()
                .flatMap(leaf -> Stream.concat(
                        Stream.of(leaf.storageId()), leaf.indexes().stream().map(Index::storageId)))
                .collect(Collectors.toSet());
        StatementSnapshot snapshot = new StatementSnapshot(execution.getTransaction());
        execution.setTransaction(snapshot.getWriter(byteCount -> execution.reserveMemory(2 * byteCount)));
        CopySnapshot result = new CopySnapshot(snapshot, targetStorageIds, execution);
        execution.statementSnapshot = result;
        return result;
    }

    /** Call it between two rows. */
    void stopTrackingIfUnused() {
        if (isTracking && !isTargetRead && snapshot.getOriginalBytes() > MAX_UNUSED_BYTES) {
            isTracking = false;
            execution.setTransaction(snapshot.delegate);
        }
    }

    private byte[] recordRead(byte[] key) {
        if (targetStorageIds.contains(TableLayout.readStorageId(new ByteReader(key)))) {
            if (!isTracking) {
                throw new SqlException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "a STABLE function first reads the target of COPY after maxUnusedBytes="
                                        + MAX_UNUSED_BYTES + " of keys")
                        .withHint("Split the input into several COPY statements.");
            }
            isTargetRead = true;
        }
        return key;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return super.get(recordRead(key));
    }

    @Override
    public byte @Nullable [] getUnrecorded(byte[] key) {
        return super.getUnrecorded(recordRead(key));
    }

    @Override
    public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
        return super.scan(recordRead(start), end, reverse);
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        return super.scanUnrecorded(recordRead(start), end, reverse);
    }
}
