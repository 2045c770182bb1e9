package dev.ordo.session.portal;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.activity.StatementStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement as a session keeps it: SQL for the engine, a command for the session itself, or neither if it is empty.
 *
 * @param statistics null without sql
 * @param longTextBytes the result of {@link SessionMemory#estimateLongText}
 * @param hasCatalogParameters whether decoding a parameter reads the catalog
 * @param isPlainQuery whether it is a read-only query without such parameters
 * @param positionOffset the number of characters that precede the statement in the text that the client sent
 */
public record PreparedStatement(
        @Nullable PreparedSql sql,
        @Nullable SessionStatement command,
        List<SqlType> parameterTypes,
        int positionOffset,
        String text,
        StatementStatistics.@Nullable Entry statistics,
        long longTextBytes,
        boolean hasCatalogParameters,
        boolean isPlainQuery) {
    public static final PreparedStatement EMPTY = new PreparedStatement(null, null, List.of(), 0, "", null);

    public PreparedStatement(
            @Nullable PreparedSql sql,
            @Nullable SessionStatement command,
            List<SqlType> parameterTypes,
            int positionOffset,
            String text,
            StatementStatistics.@Nullable Entry statistics) {
        boolean readsCatalog = false;
        for (SqlType type : parameterTypes) {
            readsCatalog |= type.scalarType().kind() == TypeKind.ENUM || TextFormat.isRegType(type.scalarType());
        }
        this(
                sql,
                command,
                parameterTypes,
                positionOffset,
                text,
                statistics,
                SessionMemory.estimateLongText(text),
                readsCatalog,
                !readsCatalog
                        && command == null
                        && sql != null
                        && sql.isReadOnly()
                        && sql.returnsRows()
                        && sql.getStatement() instanceof Query);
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
