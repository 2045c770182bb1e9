package dev.ordo.statemachine.message;

import dev.ordo.sql.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The complete result of a statement.
 *
 * @param columns those of the plan that produced rows
 * @param rowCount the number in commandTag: the rows changed or returned
 */
public record BufferedResult(
        List<ResultColumn> columns,
        List<@Nullable Object[]> rows,
        long rowCount,
        String commandTag,
        SessionEffects replayEffects) {
    public BufferedResult(List<ResultColumn> columns, List<@Nullable Object[]> rows, long rowCount, String commandTag) {
        this(columns, rows, rowCount, commandTag, SessionEffects.NONE);
    }
}
