package dev.ordo.statemachine.message;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.ChangedKeys;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.evaluation.ReplayContext;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A read of the rows that satisfy the condition of a statement's filtered scan. It is unchanged if no row that was written
 * after validatedSeqno satisfies that condition now. The rows that satisfied it before are watched ranges of their step.
 *
 * @param invocation has an inline definition
 */
public record PredicateRead(Invocation invocation, long validatedSeqno) {
    private static final long ROW_COST = 1000;
    private static final long BYTE_COST = 4;

    /** Returns null, or the conflict with a row of state, which has the catalog of the snapshot. */
    public @Nullable Outcome findConflict(SqlEngine sqlEngine, StoreReader state, ReplayContext context) {
        byte[] key = CatalogKeys.getVersionKey();
        try {
            RowFilter filter = bindFilter(sqlEngine, state, context);
            key = filter.getTablePrefix();
            Set<byte[]> changedKeys = new ChangedKeys(state, BlockingMode.BLOCKING)
                    .findKeys(Read.ofStorage(TableWatches.getStorageId(key)), validatedSeqno);
            if (changedKeys == null) {
                return new Outcome.Conflict(key, ChangedKeys.LIMIT_REASON);
            }
            for (byte[] changedKey : changedKeys) {
                key = changedKey;
                VersionedValue row = state.get(key, BlockingMode.BLOCKING);
                context.chargeCost(ROW_COST + (row == null ? 0 : row.value().length * BYTE_COST));
                if (row != null && filter.acceptsRow(key, row.value())) {
                    return new Outcome.Conflict(
                            key, "that row now satisfies the condition of a statement that cannot be replayed");
                }
            }
            return null;
        } catch (ReplayContext.Abort | ReplayDeniedException e) {
            return new Outcome.Conflict(key, String.valueOf(e.getMessage()));
        } catch (SqlException e) {
            return new Outcome.Conflict(key, "a statement would now fail with SQLSTATE " + e.code());
        } catch (RuntimeException e) {
            return Replayer.handleExecutorFailure(e);
        }
    }

    /** Plans the statement as replay would. */
    public RowFilter bindFilter(SqlEngine sqlEngine, StoreReader state, ReplayContext context) {
        BufferedTransaction transaction = new BufferedTransaction(state, BlockingMode.BLOCKING);
        StatementDefinition.Fields fields =
                Objects.requireNonNull(invocation.inlineDefinition()).getFields();
        context.beginStatement(fields, invocation.capturedValues());

        PreparedSql statement = sqlEngine.prepare(fields.text(), fields.declaredTypes(), transaction, context);
        fields.checkTypesOf(statement);
        RowFilter filter =
                sqlEngine.bindRowFilter(statement, invocation.decodeParameters(statement), transaction, context);
        if (filter == null) {
            throw new ReplayContext.Abort("the statement does not begin with a filtered scan");
        }
        return filter;
    }

    void encode(ByteWriter out) {
        invocation.encode(out);
        out.writeVarLong(validatedSeqno);
    }

    static PredicateRead decode(ByteReader in) {
        return new PredicateRead(Invocation.decode(in), in.readVarLong());
    }
}
