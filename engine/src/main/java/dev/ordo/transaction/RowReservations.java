package dev.ordo.transaction;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.executor.expression.RowVersions;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.lock.RowClaims;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.statement.ReplayableCursor;
import org.jspecify.annotations.Nullable;

/** Reserves and checks the locked rows of a transaction between its statements: for cursors, and for results that are sent before the commit. */
public final class RowReservations {
    private final Transaction transaction;
    private final TransactionState state;

    RowReservations(Transaction transaction) {
        this.transaction = transaction;
        this.state = transaction.state;
    }

    /** Returns whether the transaction's locking clauses exclude other transactions. */
    public boolean isEnabled() {
        return RowLockParticipant.getPolicy(
                        state.context.client, state.services.getDatabase().getClusterVersion())
                != RowLockPolicy.OFF;
    }

    /** Moves the snapshot to the latest state, if the reads so far are few and unchanged. It may block. */
    public void advanceSnapshot() {
        if (transaction.hasSnapshot()) {
            state.advanceForRestart(BlockingMode.BLOCKING);
        }
    }

    /** Returns whether rows are locked without a reservation, because their results were to be held until the commit. */
    public boolean hasUnreservedRows() {
        RowClaims claims = state.recording == null ? null : state.recording.participants.find(RowClaims.class);
        return claims != null && claims.hasUnreservedLocks();
    }

    /** Reserves those rows after all. It blocks, and fails if one of them is locked or has changed. */
    public void reserveUnreservedRows() {
        state.executor.runAttempt(requireNonNull(state.recording), BlockingMode.BLOCKING, () -> {
            state.context.getRowLocks().lockUnreservedRows(state.context.getAttempt());
            return true;
        });
    }

    /**
     * Reserves all rows of query, which has a locking clause, for a cursor that would otherwise wait for each. Returns null, or what lets that
     * execution replace the cursor in replay. It may block.
     */
    public @Nullable ReplayableCursor reserveRows(PreparedSql query, @Nullable Object[] parameters) {
        QueryResult result = isEnabled()
                ? transaction.tryExecuteWithoutEffects(query, parameters, true, BlockingMode.BLOCKING)
                : null;
        if (result == null) {
            return null;
        }
        result.close();
        return result.isBuffered() ? transaction.createReplayableCursor(result) : null;
    }

    /** Returns whether the rows of versions, a value of {@link RowVersions}, are unchanged. It may block. */
    public boolean hasRowVersions(Object versions) {
        RecordingTransaction current = state.recording;
        return current == null
                || !state.hasWrites()
                || state.executor.runAttempt(
                        current,
                        BlockingMode.BLOCKING,
                        () -> RowVersions.areCurrent(
                                versions,
                                current,
                                key -> RowChanges.of(current.loadCurrentCatalog())
                                        .isRowKey(key)));
    }
}
