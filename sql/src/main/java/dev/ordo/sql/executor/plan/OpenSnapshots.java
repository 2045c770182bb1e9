package dev.ordo.sql.executor.plan;

import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.executor.snapshot.StatementSnapshot;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.RowFilter;
import java.util.ArrayList;
import java.util.List;

/** Replaces the transaction of an execution while any {@link IncrementalQuery} is open, and hides its writes from those. */
final class OpenSnapshots extends ForwardingTransaction {
    private static final int RESERVATION_STEP_BYTES = 1 << 20;
    private static final long ORIGINAL_COST = 2000;

    private final Execution execution;
    private final List<StatementSnapshot> snapshots = new ArrayList<>();
    private long reservedBytes;

    private OpenSnapshots(Execution execution) {
        super(execution.getTransaction());
        this.execution = execution;
    }

    static OpenSnapshots attachTo(Execution execution) {
        OpenSnapshots snapshots =
                execution.getTransaction() instanceof OpenSnapshots attached ? attached : new OpenSnapshots(execution);
        execution.setTransaction(snapshots);
        return snapshots;
    }

    StatementSnapshot openSnapshot() {
        snapshots.add(new StatementSnapshot(delegate));
        return snapshots.getLast();
    }

    void closeSnapshot(StatementSnapshot snapshot) {
        snapshots.remove(snapshot);
        if (snapshots.isEmpty()) {
            execution.setTransaction(delegate);
        }
    }

    private void keepOriginal(byte[] key) {
        long byteCount = 0;
        for (StatementSnapshot snapshot : snapshots) {
            execution.chargeCost(ORIGINAL_COST);
            snapshot.keepOriginal(key);
            byteCount += snapshot.getOriginalBytes();
        }
        if (byteCount > reservedBytes + RESERVATION_STEP_BYTES) {
            execution.denyReplay("large changes under an open query with side effects");
            execution.reserveMemory(byteCount - reservedBytes);
            reservedBytes = byteCount;
        }
    }

    @Override
    public void put(byte[] key, byte[] value) {
        keepOriginal(key);
        super.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        keepOriginal(key);
        super.delete(key);
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        snapshots.forEach(snapshot -> snapshot.invalidateRange(start, end));
        super.deleteRange(start, end);
    }

    @Override
    public KeyValueCursor scanFiltered(byte[] start, byte[] end, boolean reverse, RowFilter filter) {
        return delegate.scanFiltered(start, end, reverse, filter);
    }
}
