package dev.ordo.session.portal;

import dev.ordo.sql.StatementResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a statement that the session executes itself. */
public final class CommandResult implements StatementResult {
    private final String tag;
    private final List<@Nullable Object[]> rows;
    private int rowCount;

    public CommandResult(String tag) {
        this(tag, List.of());
    }

    public CommandResult(String tag, List<@Nullable Object[]> rows) {
        this.tag = tag;
        this.rows = rows;
    }

    @Override
    public @Nullable Object @Nullable [] nextRow() {
        return rowCount < rows.size() ? rows.get(rowCount++) : null;
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public String getCommandTag() {
        return tag;
    }

    @Override
    public void close() {}
}
