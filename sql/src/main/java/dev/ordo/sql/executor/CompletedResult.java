package dev.ordo.sql.executor;

import dev.ordo.sql.StatementResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a statement that has run to completion. */
public final class CompletedResult implements StatementResult.Traced {
    private final String tagPrefix;
    private final long rowCount;
    private final List<@Nullable Object[]> rows;
    private int nextRowIndex;

    /** The command tag is tagPrefix, followed by rowCount if tagPrefix ends in a space. */
    public CompletedResult(String tagPrefix, long rowCount, List<@Nullable Object[]> rows) {
        this.tagPrefix = tagPrefix;
        this.rowCount = rowCount;
        this.rows = rows;
    }

    /** Creates the result of a command without a result set. The tag of CREATE TABLE AS ends with its row count. */
    public CompletedResult(String tag) {
        this(tag, tag.startsWith("SELECT ") ? Long.parseLong(tag.substring("SELECT ".length())) : 0, List.of());
    }

    @Override
    public @Nullable Object @Nullable [] nextTracedRow() {
        return nextRowIndex < rows.size() ? rows.get(nextRowIndex++) : null;
    }

    @Override
    public long getRowCount() {
        return tagPrefix.equals("SELECT ") ? nextRowIndex : rowCount;
    }

    @Override
    public String getCommandTag() {
        return tagPrefix.endsWith(" ") ? tagPrefix + getRowCount() : tagPrefix;
    }

    @Override
    public void close() {}
}
