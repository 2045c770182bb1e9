package dev.ordo.transaction.record;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.SessionEffects;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The result of {@link dev.ordo.transaction.Transaction#execute}. Most results are buffered; a large one streams the rest of its rows. */
public final class QueryResult implements StatementResult {
    private final PreparedSql statement;
    private final BufferedResult buffered;
    private final @Nullable StatementResult remainder;
    private final long bufferedBytes;
    private int nextRowIndex;
    private @Nullable BitSet skippedRowIndexes;
    private @Nullable BufferedResult replayed;

    /** Null, or the equal result of an earlier execution, from which the client fetches. */
    private @Nullable QueryResult original;

    public QueryResult(
            PreparedSql statement, BufferedResult buffered, long bufferedBytes, @Nullable StatementResult remainder) {
        this.statement = statement;
        this.buffered = buffered;
        this.bufferedBytes = bufferedBytes;
        this.remainder = remainder;
    }

    /** Returns the statement as the plan of its first execution describes it. */
    public PreparedSql getStatement() {
        return statement;
    }

    /** Returns the columns of the plan that produced the rows. */
    public List<ResultColumn> getColumns() {
        return buffered.columns();
    }

    /**
     * Returns whether all rows are in memory. If not, {@link #nextRow} may block or throw, so call it on a worker, and
     * before the transaction ends.
     */
    public boolean isBuffered() {
        return remainder == null;
    }

    /**
     * After a successful commit, returns the result that replay produced, or null if this one stands. Only a result
     * that was still held at the commit can be replaced, and then the client must get the replacement.
     */
    public @Nullable QueryResult getReplayedResult() {
        return replayed == null ? null : new QueryResult(statement, replayed, bufferedBytes, null);
    }

    @Override
    public @Nullable Object @Nullable [] nextRow() {
        List<@Nullable Object[]> rows = buffered.rows();
        if (nextRowIndex < rows.size()) {
            return rows.get(nextRowIndex++);
        }
        return remainder == null ? null : remainder.nextRow();
    }

    @Override
    public long getRowCount() {
        return remainder == null ? buffered.rowCount() : remainder.getRowCount();
    }

    @Override
    public String getCommandTag() {
        return remainder == null ? buffered.commandTag() : remainder.getCommandTag();
    }

    @Override
    public void close() {
        if (remainder != null) {
            remainder.close();
        }
    }

    /** Returns whether it is known that no row is left. */
    public boolean isExhausted() {
        return isBuffered() && nextRowIndex == buffered.rows().size();
    }

    /** Returns an estimate of the heap that the rows in memory take. */
    public long getBufferedBytes() {
        return bufferedBytes;
    }

    /** Returns the notices of the replay that produced this result. */
    public List<SessionEffects.Notice> getReplayNotices() {
        return buffered.replayEffects().notices();
    }

    /** Returns the buffered rows that {@link #nextRow} has returned, without the skipped ones. */
    public List<@Nullable Object[]> getFetchedRows() {
        if (original != null) {
            return original.getFetchedRows();
        }
        List<@Nullable Object[]> rows = buffered.rows().subList(0, nextRowIndex);
        BitSet skipped = skippedRowIndexes;
        return skipped == null
                ? rows
                : IntStream.range(0, rows.size())
                        .filter(index -> !skipped.get(index))
                        .mapToObj(rows::get)
                        .toList();
    }

    /** Notes that the client will not receive the row that {@link #nextRow} has just returned. */
    public void markRowSkipped() {
        if (isBuffered()) {
            skippedRowIndexes = skippedRowIndexes != null ? skippedRowIndexes : new BitSet();
            skippedRowIndexes.set(nextRowIndex - 1);
        }
    }

    public void setOriginal(QueryResult earlier) {
        original = earlier.original != null ? earlier.original : earlier;
    }

    public BufferedResult getBuffered() {
        return buffered;
    }

    public void setReplayed(BufferedResult replayed) {
        this.replayed = replayed.isPatch() ? buffered.withRows(replayed.rows()) : replayed;
    }
}
