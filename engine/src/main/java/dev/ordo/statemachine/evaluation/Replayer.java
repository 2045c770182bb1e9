package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.EscrowCapture;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.WouldBlockException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes what a transaction that failed certification does when it runs alone on the current state.
 *
 * <p>A statement is a deterministic function of its reads. So only the steps whose reads have changed are executed
 * again, and those that read a key which such a step wrote, in either execution. The others keep their writes.
 */
public final class Replayer {
    /** The budget of one transaction's replay, in rows read or written. */
    public static final int MAX_ROW_COUNT = 10_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(Replayer.class);

    private final SqlEngine sqlEngine;
    private final StatementDictionary dictionary;
    private final LockTable locks;

    public Replayer(SqlEngine sqlEngine, StatementDictionary dictionary, LockTable locks) {
        this.locks = locks;

        this.sqlEngine = sqlEngine;
        this.dictionary = dictionary;
    }

    /** changedReads has, by step, its first read that has changed in state, or null. Thread-safe. */
    SqlEvaluator.ReplayResult replay(
            Message.Commit commit,
            @Nullable Read[] changedReads,
            StoreReader state,
            BlockingMode mode,
            EntryBudget budget) {
        budget.beginReplay();

        ReplayContext context = new ReplayContext(commit.timestamp(), budget);
        ReplayTransaction transaction = new ReplayTransaction(state, mode, commit, context, locks);

        Execution execution = new Execution(commit, transaction, context);
        execution.conflictKey = findFirstKey(changedReads);
        try {
            Outcome outcome = execution.replaySteps(changedReads);
            return new SqlEvaluator.ReplayResult(
                    outcome, execution.transaction.getWrites(0, execution.transaction.getWriteCount()));
        } catch (ReplayDeniedException | ReplayAbortException e) {
            return new SqlEvaluator.ReplayResult(execution.createConflict(String.valueOf(e.getMessage())), List.of());
        } catch (SqlException e) {
            return new SqlEvaluator.ReplayResult(execution.createFailure(e), List.of());
        } catch (RuntimeException e) {
            return new SqlEvaluator.ReplayResult(handleExecutorFailure(e), List.of());
        } finally {
            transaction.endReplay();
        }
    }

    /** Returns the outcome of a transaction whose SQL has met a bug, which must not stop all sites. Rethrows an error of the store. */
    public static Outcome handleExecutorFailure(RuntimeException failure) {
        if (failure instanceof StorageException
                || failure instanceof WouldBlockException
                || failure instanceof SnapshotExpiredException) {
            throw failure;
        }
        LOGGER.error("replay failed inside the executor, so this site aborts the transaction", failure);
        // The cause may be local. The others then commit, and the comparison of digests stops this site.
        return new Outcome.Failed(new SqlException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the outcome of the transaction is unknown: its replay failed with an internal error"));
    }

    private static byte[] findFirstKey(@Nullable Read[] changedReads) {
        for (Read read : changedReads) {
            if (read != null) {
                return read.key();
            }
        }
        throw new IllegalArgumentException("changedReads has no read");
    }

    /** The oracle: executes a certified transaction again, and throws unless its writes and results are the same. */
    public void verify(Message.Commit commit, StoreReader state) {
        Execution execution = new Execution(
                commit, new BufferedTransaction(state, BlockingMode.BLOCKING), createOracleContext(commit));
        for (Step step : commit.steps()) {
            Invocation invocation = step.invocation();
            StatementDefinition definition = invocation == null ? null : findDefinition(invocation);
            if (invocation == null
                    || definition == null
                    || invocation.hasUnrecordedReads()
                    || step.findFilteredRange() != null) {
                step.writes().forEach(execution.transaction::append);
                continue;
            }
            String text = definition.getFields().text();
            int firstWriteIndex = execution.transaction.getWriteCount();
            execution.context = createOracleContext(commit);
            try {
                execution.executeStep(invocation);
            } catch (ReplayDeniedException _) {
                execution.transaction.closeCursors(0);
                execution.transaction.rollbackToSavepoint(firstWriteIndex);
                step.writes().forEach(execution.transaction::append);
                continue;
            } catch (ReplayAbortException | SqlException e) {
                throw new AssertionError("a certified statement fails in replay: " + text, e);
            }
            List<Write> writes =
                    execution.transaction.getWrites(firstWriteIndex, execution.transaction.getWriteCount());
            if (!Arrays.equals(encodeWrites(writes), encodeWrites(step.writes()))) {
                throw new AssertionError("a certified statement has a different write set in replay: " + text);
            }
        }
    }

    private ReplayContext createOracleContext(Message.Commit commit) {
        return new ReplayContext(commit.timestamp(), new EntryBudget(1));
    }

    private static byte[] encodeWrites(List<Write> writes) {
        // A statement that ran before the finalization has no marked moves.
        return new Step(null, List.of(), writes.stream().map(Write::withoutMove).toList()).encode();
    }

    private @Nullable StatementDefinition findDefinition(Invocation invocation) {
        StatementDefinition inline = invocation.inlineDefinition();
        return inline != null ? inline : dictionary.findDefinition(invocation.definitionId());
    }

    /** The state of one replay. */
    private final class Execution {
        final Message.Commit commit;
        final BufferedTransaction transaction;
        ReplayContext context;

        /** The keys that the steps executed again wrote, in their first execution or now. */
        final TreeSet<byte[]> rewrittenKeys = new TreeSet<>(Arrays::compareUnsigned);

        /** The key of the read that caused the current step's execution. */
        byte @Nullable [] conflictKey;

        int stepIndex = -1;

        @Nullable
        BufferedResult differingResult;

        @Nullable
        SqlException stepError;

        Execution(Message.Commit commit, BufferedTransaction transaction, ReplayContext context) {
            this.commit = commit;
            this.transaction = transaction;
            this.context = context;
        }

        Outcome replaySteps(@Nullable Read[] changedReads) {
            List<Step> steps = commit.steps();
            @Nullable BufferedResult[] results = new BufferedResult[steps.size()];
            byte[] firstConflictKey = null;
            for (int index = 0; index < steps.size(); index++) {
                Step step = steps.get(index);
                Read changedRead = changedReads[index] != null ? changedReads[index] : findRewrittenRead(step);
                if (changedRead == null) {
                    step.writes().forEach(transaction::append);

                    continue;
                }
                conflictKey = changedRead.key();
                stepIndex = index;
                firstConflictKey = firstConflictKey != null ? firstConflictKey : conflictKey;
                Invocation invocation = step.invocation();
                if (invocation == null) {
                    throw new ReplayAbortException(Outcome.Conflict.NOT_REPLAYABLE);
                }
                int firstWriteIndex = transaction.getWriteCount();
                if (transaction instanceof ReplayTransaction replayed) {
                    replayed.beginStep(index);
                }
                results[index] = executeStep(invocation);
                if (index + 1 < steps.size()) {
                    addRewrittenKeys(step.writes());
                    addRewrittenKeys(transaction.getWrites(firstWriteIndex, transaction.getWriteCount()));
                }
            }
            if (context.hasDeferredChecks()) {
                sqlEngine.checkDeferredConstraints(transaction, context, true);
            }
            checkKeptWrites(results);
            return new Outcome.Replayed(Objects.requireNonNull(firstConflictKey), Arrays.asList(results), false);
        }

        /** A step that was not executed again may have a duplicate in a deferrable key that a later one no longer removes. */
        private void checkKeptWrites(@Nullable BufferedResult[] results) {
            BiConsumer<byte[], byte[]> checker = null;
            for (int index = 0; index < results.length; index++) {
                for (Write write :
                        results[index] == null ? commit.steps().get(index).writes() : List.<Write>of()) {
                    if (write.value() != null) {
                        checker = checker != null ? checker : sqlEngine.openDeferrableKeyChecker(transaction, context);
                        checker.accept(write.key(), write.value());
                    }
                }
            }
        }

        private void addRewrittenKeys(List<Write> writes) {
            for (int i = 0; i < writes.size(); i++) {
                rewrittenKeys.add(writes.get(i).key());
            }
        }

        /** Returns the first read of step that the replay of earlier steps may have affected, or null. */
        private @Nullable Read findRewrittenRead(Step step) {
            if (rewrittenKeys.isEmpty()) {
                return null;
            }
            for (Read read : step.reads()) {
                boolean isAffected = switch (read.kind()) {
                    case VALUE, ABSENT, OWN_WRITE -> rewrittenKeys.contains(read.key());
                    case PRESENT, OWN_PRESENT -> rewrittenKeys.contains(read.key()) && !transaction.exists(read.key());
                    case RANGE, WATCHED_RANGE -> {
                        byte[] key = rewrittenKeys.ceiling(read.key());
                        yield key != null && Arrays.compareUnsigned(key, read.end()) < 0;
                    }
                    case CLAIM -> false;
                };
                if (isAffected) {
                    return read;
                }
            }
            return null;
        }

        BufferedResult executeStep(Invocation invocation) {
            StatementDefinition definition = findDefinition(invocation);
            if (definition == null) {
                throw new ReplayAbortException("the statement's text is no longer in the dictionary");
            }
            StatementDefinition.Fields fields = definition.getFields();
            context.beginStatement(fields, invocation.capturedValues());
            EscrowCapture escrow = invocation.escrow();
            EscrowCapture.Reader escrowReader = escrow == null ? null : escrow.new Reader();
            context.escrowWrites = escrowReader;
            PreparedSql statement = sqlEngine.prepare(fields.text(), fields.declaredTypes(), transaction, context);
            fields.checkTypesOf(statement);
            @Nullable Object[] parameters = invocation.decodeParameters(statement);

            fields.checkColumnNamesOf(statement);
            invocation.checkParameterLabels(statement, parameters);

            BufferedResult result;
            try (StatementResult source = statement.execute(parameters, transaction, context)) {
                List<@Nullable Object[]> rows = statement.returnsRows() ? new ArrayList<>() : List.of();
                for (@Nullable Object[] row = source.nextRow(); row != null; row = source.nextRow()) {
                    rows.add(row);
                }
                result = new BufferedResult(
                        statement.getColumns(),
                        rows,
                        source.getRowCount(),
                        source.getCommandTag(),
                        context.getEffects());
            }
            transaction.closeCursors(0);
            context.checkConstraintModes();

            byte[] expectedDigest = invocation.resultDigest();
            if (expectedDigest != null
                    && !Arrays.equals(
                            expectedDigest,
                            Invocation.computeResultDigest(statement, result, escrow, ClusterVersion.SUPPORTED))) {
                differingResult = result;
                throw new ReplayAbortException("a result that the client has received would now be different");
            }
            if (escrowReader != null) {
                escrowReader.checkAllTaken();
            }
            return result;
        }

        Outcome createConflict(String reason) {
            return new Outcome.Conflict(
                    Objects.requireNonNull(conflictKey), reason, stepIndex, differingResult, stepError);
        }

        /** An error becomes the result of a single statement whose result is held, and otherwise a conflict. */
        Outcome createFailure(SqlException error) {
            Invocation invocation = commit.steps().getFirst().invocation();
            if (commit.steps().size() == 1 && invocation != null && invocation.resultDigest() == null) {
                return new Outcome.Failed(error);
            }
            stepError = error;
            return createConflict("a statement would now fail with SQLSTATE " + error.code());
        }
    }
}
