package dev.ordo.statemachine.evaluation;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.trace.TraceInterpreter;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.RowDelta;
import dev.ordo.statemachine.message.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replay. A statement is a deterministic function of its reads. So a step keeps its writes unless one of its reads has changed, or is
 * of a key that an earlier step now writes differently. If it has, its trace patches it, and only where that fails is it executed again.
 */
final class TransactionReplay {
    private final SqlEngine sqlEngine;
    private final Message.Commit commit;
    private final ChangedReads changedReads;
    private final ReplayTransaction transaction;
    private final ReplayContext context;
    private final StepExecutor executor;
    private final @Nullable ReplayOracle oracle;
    private final @Nullable BufferedResult[] results;

    /** All writes so far. The transaction gets them only when something reads it, which saves most replays its index. */
    private final List<Write> writes = new ArrayList<>();

    private final List<Write> computedWrites = new ArrayList<>();

    /** The keys whose values may differ from those at this point of the first execution, because of a write in either. */
    private final TreeSet<byte[]> rewrittenKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** The step that is being replayed. */
    private int stepIndex;

    private boolean hasExecutedStep;

    TransactionReplay(
            SqlEngine sqlEngine,
            StatementDictionary dictionary,
            Message.Commit commit,
            ChangedReads changedReads,
            ReplayTransaction transaction,
            ReplayContext context,
            @Nullable ReplayOracle oracle) {
        this.sqlEngine = sqlEngine;
        this.commit = commit;
        this.changedReads = changedReads;
        this.transaction = transaction;
        this.context = context;
        this.executor = new StepExecutor(sqlEngine, dictionary, transaction, context);
        this.oracle = oracle;
        this.results = new BufferedResult[commit.steps().size()];
    }

    SqlEvaluator.ReplayResult computeResult() {
        try {
            replaySteps();
            Outcome outcome = new Outcome.Replayed(
                    requireNonNull(changedReads.findFirstKey()), Arrays.asList(results), false, !hasExecutedStep);
            return new SqlEvaluator.ReplayResult(outcome, writes, computedWrites);
        } catch (ReplayDeniedException | ReplayAbortException e) {
            return new SqlEvaluator.ReplayResult(createConflict(String.valueOf(e.getMessage()), null), List.of());
        } catch (SqlException e) {
            return new SqlEvaluator.ReplayResult(createFailure(e), List.of());
        }
    }

    private void replaySteps() {
        for (int index = 0; index < results.length; index++) {
            Step step = commit.steps().get(index);
            int firstWriteIndex = writes.size();
            addRewrittenReads(index, step);
            if (changedReads.findFirstRead(index) == null) {
                writes.addAll(restoreRows(step, step.writes()));
            } else {
                stepIndex = index;
                Invocation invocation = step.invocation();
                if (invocation == null) {
                    throw new ReplayAbortException(Outcome.Conflict.NOT_REPLAYABLE);
                }
                if (!tryPatchStep(step, invocation)) {
                    executeStep(step, invocation);
                    continue;
                }
            }
            if (oracle != null) {
                oracle.verifyStep(step, writes.subList(firstWriteIndex, writes.size()), results[index]);
            }
        }
        if (hasExecutedStep) {
            flushWrites();
            if (context.hasDeferredChecks()) {
                sqlEngine.checkDeferredConstraints(transaction, context, true);
            }
            checkKeptWrites();
        }
    }

    private ReplayTransaction flushWrites() {
        for (int index = transaction.getWriteCount(); index < writes.size(); index++) {
            transaction.append(writes.get(index));
        }
        return transaction;
    }

    private boolean tryPatchStep(Step step, Invocation invocation) {
        BitSet changedRows = changedReads.findTracedRows(stepIndex);
        if (changedRows == null) {
            return false;
        }
        var _ = executor.beginStatement(invocation);
        TraceInterpreter.Patch patch =
                requireNonNull(step.trace()).computePatch(step, changedRows, flushWrites(), context);
        if (patch == null) {
            return false;
        }
        List<Write> stepWrites = new ArrayList<>(step.writes());
        for (TraceInterpreter.PatchedWrite patched : patch.writes()) {
            stepWrites.set(
                    patched.index(),
                    new Write(
                            patched.key(),
                            patched.value(),
                            null,
                            stepWrites.get(patched.index()).isMove()));
        }
        if (needsReplacedColumn(step, stepWrites, changedRows)) {
            return false;
        }
        stepWrites = restoreRows(step, stepWrites);
        writes.addAll(stepWrites);
        for (TraceInterpreter.PatchedWrite patched : patch.writes()) {
            Write write = stepWrites.get(patched.index());
            transaction.checkPatchedWrite(write);
            computedWrites.add(write);
            addRewrittenKey(step.writes().get(patched.index()));
            addRewrittenKey(write);
        }
        if (!patch.resultRows().isEmpty()) {
            results[stepIndex] = BufferedResult.createPatch(patch.resultTypes(), patch.resultRows());
        }
        return true;
    }

    /** Returns whether step has omitted a column to which it assigns the value in its snapshot, of a row that has changed since. */
    private static boolean needsReplacedColumn(Step step, List<Write> patchedWrites, BitSet changedRows) {
        for (RowDelta delta : step.deltas()) {
            int row = requireNonNull(step.trace()).findInput(step, Read.ofKey(Read.Kind.VALUE, delta.getKey(step)));
            if (row >= 0 && changedRows.get(row) && !delta.isRestored(patchedWrites)) {
                return true;
            }
        }
        return false;
    }

    /** Returns stepWrites, the sent or patched writes of the next step, with whole rows. */
    private List<Write> restoreRows(Step step, List<Write> stepWrites) {
        List<Write> restored = step.deltas().isEmpty() ? stepWrites : new ArrayList<>(stepWrites);
        for (RowDelta delta : step.deltas()) {
            byte[] storedRow = flushWrites().getUnrecorded(delta.getKey(step));
            if (storedRow == null) {
                // Only a prediction's state can change after its reads were compared.
                throw new ReplayAbortException("a pending transaction deletes a row that it updates");
            }
            delta.restoreRow(restored, storedRow);
        }
        return restored;
    }

    private void executeStep(Step step, Invocation invocation) {
        flushWrites().beginStep(stepIndex);
        hasExecutedStep = true;
        results[stepIndex] = executor.executeStep(invocation);
        List<Write> newWrites = transaction.getWrites(writes.size(), transaction.getWriteCount());
        writes.addAll(newWrites);
        computedWrites.addAll(newWrites);
        step.writes().forEach(this::addRewrittenKey);
        newWrites.forEach(this::addRewrittenKey);
        if (oracle != null) {
            oracle.acceptWrites(newWrites);
        }
    }

    private void addRewrittenKey(Write write) {
        if (stepIndex + 1 < results.length) {
            rewrittenKeys.add(write.key());
        }
    }

    /** Adds the reads of step that the replay of earlier steps may have affected to the changed ones. */
    private void addRewrittenReads(int index, Step step) {
        for (int i = 0; !rewrittenKeys.isEmpty() && i < step.reads().size(); i++) {
            Read read = step.reads().get(i);
            if (changedReads.needsExecution(index)) {
                return;
            }
            // A patch copies columns, and a row that is no longer written may lack those that were added after it.
            if (isRewritten(read)
                    && changedReads.addRead(index, read)
                    && !flushWrites().isWritten(read.key())) {
                changedReads.requireExecution(index, read);
            }
        }
    }

    private boolean isRewritten(Read read) {
        return switch (read.kind()) {
            case VALUE, ABSENT, OWN_WRITE -> rewrittenKeys.contains(read.key());
            case PRESENT, OWN_PRESENT ->
                rewrittenKeys.contains(read.key()) && !flushWrites().exists(read.key());
            case RANGE, WATCHED_RANGE -> {
                byte[] key = rewrittenKeys.ceiling(read.key());
                yield key != null && Arrays.compareUnsigned(key, read.end()) < 0;
            }
            case CLAIM -> false;
        };
    }

    /** A step that was not executed again may have a duplicate in a deferrable key that a later one no longer removes. */
    private void checkKeptWrites() {
        BiConsumer<byte[], byte[]> checker = null;
        for (int index = 0; index < results.length; index++) {
            BufferedResult result = results[index];
            // A patch changes no entry of such a key.
            for (Write write : result == null || result.isPatch()
                    ? commit.steps().get(index).writes()
                    : List.<Write>of()) {
                if (write.value() != null) {
                    checker = checker != null ? checker : sqlEngine.openDeferrableKeyChecker(transaction, context);
                    checker.accept(write.key(), write.value());
                }
            }
        }
    }

    private Outcome createConflict(String reason, @Nullable SqlException error) {
        byte[] key = requireNonNull(changedReads.findFirstRead(stepIndex)).key();
        return new Outcome.Conflict(key, reason, stepIndex, executor.differingResult, error);
    }

    /** An error becomes the result of a single statement whose result is held, and otherwise a conflict. */
    private Outcome createFailure(SqlException error) {
        Invocation invocation = commit.steps().getFirst().invocation();
        return commit.steps().size() == 1 && invocation != null && invocation.resultDigest() == null
                ? new Outcome.Failed(error)
                : createConflict("a statement would now fail with SQLSTATE " + error.code(), error);
    }
}
