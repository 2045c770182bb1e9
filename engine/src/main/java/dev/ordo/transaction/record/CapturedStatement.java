package dev.ordo.transaction.record;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.statemachine.StatementDefinition;
import dev.ordo.transaction.escrow.EscrowReads;
import dev.ordo.transaction.statement.OriginContext;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An executed statement with all of its inputs. It is encoded only if its transaction is broadcast.
 *
 * @param capturedValues as in {@link dev.ordo.statemachine.Invocation}
 */
public record CapturedStatement(
        PreparedSql statement,
        @Nullable Object[] parameters,
        String roleName,
        List<String> searchPath,
        SqlTimeZone timeZone,
        IntervalStyle intervalStyle,
        DateOrder dateOrder,
        long[] capturedValues,
        QueryResult result,
        EscrowReads.@Nullable Recorder escrowRecorder,
        boolean hasNotices,
        boolean isWriteForbidden) {
    public StatementDefinition createDefinition() {
        return StatementDefinition.create(statement, roleName, searchPath, timeZone, intervalStyle, dateOrder);
    }

    public boolean hasValue(LongPredicate tagFilter) {
        for (int index = 0; index < capturedValues.length; index += 2) {
            if (tagFilter.test(capturedValues[index])) {
                return true;
            }
        }
        return false;
    }

    public boolean hasSettingsOf(OriginContext context) {
        return roleName.equals(context.getRoleName())
                && searchPath.equals(context.getSearchPath())
                && timeZone.equals(context.getTimeZone())
                && intervalStyle == context.getIntervalStyle()
                && dateOrder == context.getDateOrder();
    }
}
