package dev.ordo.session.block;

import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** Decides when a transaction's held output may be sent, after which replay can no longer replace it. */
public final class OutputGate {
    private final SessionContext context;
    private final TransactionBlock block;

    OutputGate(SessionContext context, TransactionBlock block) {
        this.context = context;
        this.block = block;
    }

    /** Makes the results so far final: replay must reproduce them. */
    public void markResultsReceived() {
        block.heldResults.clear();
        Transaction transaction = block.findTransaction();
        if (transaction != null) {
            transaction.markResultsReceived();
        }
    }

    /** Releases the output if its buffer is full, unless that needs {@link #reserveHeldRows} first. */
    public boolean tryReleaseFullOutput() {
        boolean isDue = context.writer.isFull() && !hasUnreservedRows();
        if (isDue) {
            releaseOutput();
        }
        return isDue;
    }

    private boolean hasUnreservedRows() {
        Transaction transaction = block.findTransaction();
        return transaction != null && transaction.getRowReservations().hasUnreservedRows();
    }

    /**
     * If the output buffer is full, so that results reach the client before their commit after all, reserves the rows that they have locked.
     * If that fails, it retracts them, together with the output from responseStart on.
     */
    public @Nullable Suspension reserveHeldRows(long responseStart, BlockingMode mode) {
        if (!context.writer.isFull() || !hasUnreservedRows()) {
            return null;
        }
        if (mode == BlockingMode.NON_BLOCKING) {
            return Suspension.WORKER;
        }
        context.hasSentTransactionEnd = false;
        try {
            block.getTransaction().getRowReservations().reserveUnreservedRows();
        } catch (SqlException e) {
            context.writer.truncate(responseStart);
            block.heldResults.retractAllResults();
            throw e;
        }
        return null;
    }

    /** Allows the output so far to be sent. */
    public void releaseOutput() {
        markResultsReceived();
        context.writer.release();
    }
}
