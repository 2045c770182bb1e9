package dev.ordo.session;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.type.SqlTimeZone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An executed statement with all of its inputs. It is encoded only if its transaction is broadcast.
 *
 * @param capturedValues as in {@link dev.ordo.statemachine.Invocation}
 */
record CapturedStatement(
        PreparedSql statement,
        @Nullable Object[] parameters,
        String roleName,
        List<String> searchPath,
        SqlTimeZone timeZone,
        long[] capturedValues,
        QueryResult result) {}
