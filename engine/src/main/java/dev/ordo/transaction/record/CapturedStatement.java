package dev.ordo.transaction.record;

import com.google.common.primitives.Longs;
import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.StatementDefinition;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An executed statement with all of its inputs. It is encoded only if its transaction is broadcast.
 *
 * @param capturedValues as in {@link dev.ordo.statemachine.message.Invocation}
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
        EscrowWrites.@Nullable Recorder escrowRecorder,
        boolean hasNotices,
        boolean isWriteForbidden,
        @Nullable StatementTrace trace) {
    /** A statement with a larger text and parameters is certified but not replayed. */
    public static final int MAX_INVOCATION_BYTES = 64 << 10;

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

    public boolean hasSettingsOf(ExecutionContext context) {
        return roleName.equals(context.getRoleName())
                && searchPath.equals(context.getSearchPath())
                && timeZone.equals(context.getTimeZone())
                && intervalStyle == context.getIntervalStyle()
                && dateOrder == context.getDateOrder();
    }

    /**
     * Returns the inputs that a condition without volatile functions can use, or null if they are too large.
     *
     * @param partitionStorageId -1, or that of the partition to which the condition applies
     */
    public @Nullable Invocation createPredicateInvocation(int partitionStorageId) {
        long[] values = capturedValues;
        long[] stableValues = IntStream.range(0, values.length)
                .filter(index -> values[index & ~1] == CapturedValues.STATEMENT_TIMESTAMP
                        || values[index & ~1] == CapturedValues.SETTING)
                .mapToLong(index -> values[index])
                .toArray();
        Invocation invocation = new Invocation(
                0,
                createDefinition(),
                Invocation.encodeParameters(statement, parameters),
                partitionStorageId < 0
                        ? stableValues
                        : Longs.concat(
                                stableValues, new long[] {CapturedValues.PARTITION_STORAGE_ID, partitionStorageId}),
                null,
                false,
                false,
                null);
        return invocation.getByteCount() <= MAX_INVOCATION_BYTES ? invocation : null;
    }
}
