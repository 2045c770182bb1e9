package dev.ordo.session.portal;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.activity.StatementStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement as a session keeps it: SQL for the engine, a command for the session itself, or neither if it is empty.
 *
 * @param statistics null without sql
 * @param longTextBytes the result of {@link SessionMemory#estimateLongText}
 * @param positionOffset the number of characters that precede the statement in the text that the client sent
 */
public record PreparedStatement(
        @Nullable PreparedSql sql,
        @Nullable SessionStatement command,
        List<SqlType> parameterTypes,
        int positionOffset,
        String text,
        StatementStatistics.@Nullable Entry statistics,
        long longTextBytes) {
    public static final PreparedStatement EMPTY = new PreparedStatement(null, null, List.of(), 0, "", null);

    public PreparedStatement(
            @Nullable PreparedSql sql,
            @Nullable SessionStatement command,
            List<SqlType> parameterTypes,
            int positionOffset,
            String text,
            StatementStatistics.@Nullable Entry statistics) {
        this(sql, command, parameterTypes, positionOffset, text, statistics, SessionMemory.estimateLongText(text));
    }

    long getLargePlanBytes() {
        return sql == null ? 0 : HeapEstimates.getLargePlanBytes(sql);
    }

    public boolean isEmpty() {
        return sql == null && command == null;
    }

    /** Returns whether {@code error} says that a schema change has altered a prepared statement's columns. */
    public static boolean isResultTypeChange(SqlException error) {
        return error.state() == SqlState.FEATURE_NOT_SUPPORTED
                && error.getMessage().equals(PreparedSql.RESULT_TYPE_CHANGE_MESSAGE);
    }
}
