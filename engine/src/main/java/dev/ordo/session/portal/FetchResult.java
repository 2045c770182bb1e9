package dev.ordo.session.portal;

import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.SessionStatement;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows that one FETCH or MOVE takes from a cursor. */
public final class FetchResult implements StatementResult {
    private final SessionStatement.Fetch fetch;
    private final Supplier<@Nullable Object @Nullable []> cursor;
    private long rowCount;

    public FetchResult(SessionStatement.Fetch fetch, Supplier<@Nullable Object @Nullable []> cursor) {
        this.fetch = fetch;
        this.cursor = cursor;
    }

    @Override
    public @Nullable Object @Nullable [] nextRow() {
        @Nullable Object[] row = rowCount < fetch.rowCount() ? cursor.get() : null;
        rowCount += row == null ? 0 : 1;
        return row;
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public String getCommandTag() {
        return (fetch.isMove() ? "MOVE " : "FETCH ") + rowCount;
    }

    /** Leaves the cursor open. */
    @Override
    public void close() {}
}
