package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.ChangedKeys;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tests the rows that have changed against the condition of a {@link PredicateRead}. */
record PredicateCertifier(SqlEngine sqlEngine, ReplayContext context) implements SqlEvaluator.PredicateEvaluation {
    private static final long ROW_COST = 1000;
    private static final long BYTE_COST = 4;

    @Override
    public boolean hasConflict(PredicateRead predicate, StoreReader state) {
        return findConflict(predicate, state) != null;
    }

    /** Returns null, or the conflict with a row of state, which has the catalog of the snapshot. */
    @Nullable
    Outcome findConflict(PredicateRead read, StoreReader state) {
        byte[] key = CatalogKeys.getVersionKey();
        try {
            RowFilter filter = bindFilter(read, state);
            key = filter.getTablePrefix();
            Set<byte[]> changedKeys = new ChangedKeys(state, BlockingMode.BLOCKING)
                    .findKeys(Read.ofStorage(TableWatches.getStorageId(key)), read.validatedSeqno());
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
        } catch (ReplayAbortException | ReplayDeniedException e) {
            return new Outcome.Conflict(key, String.valueOf(e.getMessage()));
        } catch (SqlException e) {
            return new Outcome.Conflict(key, "a statement would now fail with SQLSTATE " + e.code());
        } catch (RuntimeException e) {
            return Replayer.handleExecutorFailure(e);
        }
    }

    /** Plans the statement as replay would. */
    @Override
    public RowFilter bindFilter(PredicateRead predicate, StoreReader state) {
        Invocation invocation = predicate.invocation();
        BufferedTransaction transaction = new BufferedTransaction(state, BlockingMode.BLOCKING);
        StatementDefinition.Fields fields =
                Objects.requireNonNull(invocation.inlineDefinition()).getFields();
        context.beginStatement(fields, invocation.capturedValues());

        PreparedSql statement = sqlEngine.prepare(fields.text(), fields.declaredTypes(), transaction, context);
        fields.checkTypesOf(statement);
        RowFilter filter = sqlEngine.bindRowFilter(
                statement,
                invocation.decodeParameters(statement),
                CapturedValues.findPartitionStorageId(invocation.capturedValues()),
                transaction,
                context);
        if (filter == null) {
            throw new ReplayAbortException("the statement does not begin with a filtered scan");
        }
        return filter;
    }
}
