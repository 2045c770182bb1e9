package dev.ordo.transaction.statement;

import dev.ordo.memory.MemoryAccount;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a large result that have not been produced yet. */
final class StreamingResult implements StatementResult {
    private final StatementResult source;
    private final RecordingTransaction owner;
    private final OriginContext context;
    private final MemoryAccount memory;
    private final List<StreamingResult> openResults;

    /** A query does not see what its transaction writes while its rows are being fetched. */
    private final int visibleWriteCount;

    private boolean isTransactionEnded;

    /** The result is in openResults until it is closed. */
    StreamingResult(
            StatementResult source,
            RecordingTransaction owner,
            OriginContext context,
            List<StreamingResult> openResults) {
        this.source = source;
        this.owner = owner;
        this.context = context;
        this.memory =
                new MemoryAccount(context.environment.memory(), context.client, SiteMemory.Eviction.FAR_BEYOND_LIMIT);
        this.openResults = openResults;
        this.visibleWriteCount = owner.getWriteCount();
        context.getBudget().transferMemory(memory);
        openResults.add(this);
        owner.countStreamingResults(1);
    }

    @Override
    public @Nullable Object @Nullable [] nextRow() {
        if (isTransactionEnded) {
            throw new SqlException(SqlState.INVALID_CURSOR_STATE, "the transaction of this result has ended");
        }
        owner.setReadMode(BlockingMode.BLOCKING);
        owner.setVisibleWriteCount(visibleWriteCount);
        context.continueStreaming();
        try {
            return source.nextRow();
        } catch (StatementAbort e) {
            throw e.error;
        } catch (SnapshotExpiredException e) {
            throw LocalDatabase.createSnapshotExpiredError(e);
        } finally {
            owner.setVisibleWriteCount(Integer.MAX_VALUE);
            context.getBudget().transferMemory(memory);
        }
    }

    @Override
    public long getRowCount() {
        return source.getRowCount();
    }

    @Override
    public String getCommandTag() {
        return source.getCommandTag();
    }

    /** Closes the result because its transaction has ended. */
    void invalidate() {
        isTransactionEnded = true;
        close();
    }

    @Override
    public void close() {
        source.close();
        memory.release();
        if (openResults.remove(this)) {
            owner.countStreamingResults(-1);
        }
    }
}
