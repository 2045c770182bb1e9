package dev.ordo.statemachine.message;

import com.google.common.collect.Lists;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The complete result of a statement.
 *
 * @param columns those of the plan that produced rows
 * @param rowCount the number in commandTag: the rows changed or returned
 * @param isPatch whether partial replay has computed it. It then has only types and rows, and the rest of the first result stands
 */
public record BufferedResult(
        List<ResultColumn> columns,
        List<@Nullable Object[]> rows,
        long rowCount,
        String commandTag,
        SessionEffects replayEffects,
        boolean isPatch) {
    public BufferedResult(
            List<ResultColumn> columns,
            List<@Nullable Object[]> rows,
            long rowCount,
            String commandTag,
            SessionEffects replayEffects) {
        this(columns, rows, rowCount, commandTag, replayEffects, false);
    }

    public BufferedResult(List<ResultColumn> columns, List<@Nullable Object[]> rows, long rowCount, String commandTag) {
        this(columns, rows, rowCount, commandTag, SessionEffects.NONE);
    }

    public static BufferedResult createPatch(List<SqlType> types, List<@Nullable Object[]> rows) {
        return new BufferedResult(
                Lists.transform(types, type -> new ResultColumn("", type)),
                rows,
                rows.size(),
                "",
                SessionEffects.NONE,
                true);
    }

    public BufferedResult withRows(List<@Nullable Object[]> newRows) {
        return new BufferedResult(columns, newRows, rowCount, commandTag);
    }
}
