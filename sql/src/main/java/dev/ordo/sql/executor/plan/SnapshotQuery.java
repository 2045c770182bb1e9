package dev.ordo.sql.executor.plan;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.IncrementalQuery;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.snapshot.StatementSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** An incremental query that reads the tables as they were when it was opened. */
final class SnapshotQuery implements IncrementalQuery {
    private final DmlPlan plan;
    private final Execution execution;
    private final OpenSnapshots snapshots;
    private final StatementSnapshot snapshot;
    private final Frame frame;
    private final MemoryAccount memory;
    private final Deque<@Nullable Object[]> prefetchedRows = new ArrayDeque<>();

    private @Nullable Cursor cursor;
    private boolean isClosed;
    private boolean hasFailed;

    SnapshotQuery(DmlPlan plan, @Nullable Object[] parameters, Execution execution) {
        this.plan = plan;
        this.execution = execution;
        this.snapshots = OpenSnapshots.attachTo(execution);
        this.snapshot = snapshots.openSnapshot();
        this.frame = new Frame(execution, snapshot, parameters.clone(), new Object[plan.slotCount()]);
        this.memory = new MemoryAccount(execution);
    }

    @Override
    public @Nullable Object @Nullable [] fetchRow(int prefetchCount) {
        if (hasFailed) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the cursor cannot be run after a fetch has failed");
        }
        if (prefetchedRows.isEmpty() && !isClosed) {
            execution.chargeDepth(plan.depth());
            try {
                hasFailed = true;
                prefetchRows(prefetchCount);
                hasFailed = false;
            } finally {
                execution.releaseDepth(plan.depth());
            }
        }
        return prefetchedRows.pollFirst();
    }

    private void prefetchRows(int rowCount) {
        memory.release();
        Cursor rows = cursor != null ? cursor : plan.root().open(frame);
        cursor = rows;
        while (prefetchedRows.size() < rowCount) {
            if (!rows.next()) {
                close();
                return;
            }
            prefetchedRows.addLast(memory.addRow(frame.evaluateAll(plan.outputs())));
        }
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        snapshots.closeSnapshot(snapshot);
        frame.closeSpillFiles();
        memory.release();
        if (cursor != null) {
            cursor.close();
        }
    }
}
