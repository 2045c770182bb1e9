package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.sql.replay.PlanningLedger;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.lock.ShortBatches;
import dev.ordo.statemachine.message.BatchQuery;
import dev.ordo.statemachine.message.CommitRowLocks;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tests written rows against the conditions of short batches. A condition that fails, or exceeds the budget, has no match. */
public record ShortBatchEvaluator(SqlEngine sqlEngine, StatementDictionary dictionary, StoreReader state)
        implements ShortBatches.Evaluator {
    /** The budget of one call, in estimated nanoseconds. Planning first charges its maximum, and then refunds most of it. */
    private static final long MAX_COST = PlanningLedger.MAX_STEP_COUNT * PlanningLedger.STEP_COST + 3_000_000;

    private static final long ROW_COST = 1000;
    private static final long BYTE_COST = 4;

    @Override
    public ShortBatches.@Nullable Batch createBatch(BatchQuery query, long expiryMillis) {
        StatementDefinition definition = findDefinition(query.invocation());
        if (definition == null) {
            return null;
        }

        BatchQuery inline =
                new BatchQuery(query.invocation().withInlineDefinition(definition), query.timestamp(), true);
        return tryEvaluate(budget -> {
            RowFilter filter = bindFilter(inline, new ReplayContext(query.timestamp(), budget));
            return new ShortBatches.Batch(inline, filter.getTablePrefix(), filter.getWritePrefix(), expiryMillis);
        });
    }

    @Override
    public byte @Nullable [] findNewMatch(List<BatchQuery> queries, Message.Commit commit, List<Write> writes) {
        boolean includesInsertions = commit.guards().rowLocks().yielding() == CommitRowLocks.Yielding.FOR_ALL_ROWS;

        return tryEvaluate(budget -> {
            byte[] key = null;
            for (int index = 0; key == null && index < queries.size(); index++) {
                BatchQuery query = queries.get(index);
                key = hasRunStatement(commit, query) ? null : findNewMatch(query, writes, includesInsertions, budget);
            }
            return key;
        });
    }

    private byte @Nullable [] findNewMatch(
            BatchQuery query, List<Write> writes, boolean includesInsertions, EntryBudget budget) {
        ReplayContext context = new ReplayContext(query.timestamp(), budget);
        RowFilter filter = bindFilter(query, context);
        int storageId = TableWatches.getStorageId(filter.getTablePrefix());

        for (Write write : writes) {
            if (write.value() == null || write.getStorageId() != storageId) {
                continue;
            }

            context.chargeCost(ROW_COST + write.value().length * BYTE_COST);
            if (filter.acceptsRow(write.key(), write.value())) {
                VersionedValue oldRow = state.get(write.key(), BlockingMode.BLOCKING);
                if (oldRow == null ? includesInsertions : !filter.acceptsRow(write.key(), oldRow.value())) {
                    return write.key();
                }
            }
        }
        return null;
    }

    /** Transactions that claim with one statement compete for its matches, and would yield to each other. */
    private boolean hasRunStatement(Message.Commit commit, BatchQuery query) {
        for (Step step : commit.steps()) {
            Invocation invocation = step.invocation();
            if (invocation != null
                    && Objects.equals(
                            findDefinition(invocation), query.invocation().inlineDefinition())) {
                return true;
            }
        }
        return false;
    }

    private @Nullable StatementDefinition findDefinition(Invocation invocation) {
        StatementDefinition inline = invocation.inlineDefinition();
        return inline != null ? inline : dictionary.findDefinition(invocation.definitionId());
    }

    private RowFilter bindFilter(BatchQuery query, ReplayContext context) {
        return new PredicateCertifier(sqlEngine, context).bindFilter(new PredicateRead(query.invocation(), 0), state);
    }

    private static <T> @Nullable T tryEvaluate(Function<EntryBudget, @Nullable T> evaluation) {
        EntryBudget budget = new EntryBudget(1);
        budget.chargeCost(EntryBudget.MAX_REPLAY_COST - MAX_COST);

        try {
            return evaluation.apply(budget);
        } catch (StorageException e) {
            throw e;
        } catch (RuntimeException _) {
            return null;
        }
    }
}
