package dev.ordo.statemachine.evaluation;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.ReplayAbortException;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes in full the steps of one transaction that were certified or patched, and throws unless their writes and results are the same. */
final class ReplayOracle {
    private final SqlEngine sqlEngine;
    private final StatementDictionary dictionary;
    private final Message.Commit commit;
    private final BufferedTransaction transaction;

    ReplayOracle(SqlEngine sqlEngine, StatementDictionary dictionary, Message.Commit commit, StoreReader state) {
        this.sqlEngine = sqlEngine;
        this.dictionary = dictionary;
        this.commit = commit;
        this.transaction = new BufferedTransaction(state, BlockingMode.BLOCKING);
    }

    /** Passes the next step, which needs no check. */
    void acceptWrites(List<Write> writes) {
        writes.forEach(transaction::append);
    }

    /** Checks the next step, which is about to commit with writes. patchedResult is null if its first result stands. */
    void verifyStep(Step step, List<Write> writes, @Nullable BufferedResult patchedResult) {
        Invocation invocation = step.invocation();
        StatementDefinition definition = invocation == null ? null : dictionary.findDefinition(invocation);
        if (definition == null || requireNonNull(invocation).hasUnrecordedReads() || step.findFilteredRange() != null) {
            acceptWrites(writes);
            return;
        }
        String text = definition.getFields().text();
        int firstWriteIndex = transaction.getWriteCount();
        ReplayContext context = new ReplayContext(commit.timestamp(), new EntryBudget(1));
        BufferedResult result;
        try {
            result = new StepExecutor(sqlEngine, dictionary, transaction, context)
                    .executeStep(requireNonNull(invocation));
        } catch (ReplayDeniedException _) {
            transaction.closeCursors(0);
            transaction.rollbackToSavepoint(firstWriteIndex);
            acceptWrites(writes);
            return;
        } catch (ReplayAbortException | SqlException e) {
            throw new AssertionError("a certified or patched statement fails in replay: " + text, e);
        }
        List<Write> expectedWrites = transaction.getWrites(firstWriteIndex, transaction.getWriteCount());
        if (!Arrays.equals(encodeWrites(expectedWrites), encodeWrites(writes))) {
            throw new AssertionError("a certified or patched statement has a different write set in replay: " + text);
        }
        if (patchedResult != null && !Arrays.equals(encodeRows(result), encodeRows(patchedResult))) {
            throw new AssertionError("a patched statement has a different result in replay: " + text);
        }
    }

    /** Checks the result of a parallel replay against that of a serial one. */
    static void verifyResult(SqlEvaluator.ReplayResult actual, SqlEvaluator.ReplayResult expected) {
        if (actual.outcome().getClass() != expected.outcome().getClass()
                || !Arrays.equals(encodeWrites(actual.writes()), encodeWrites(expected.writes()))) {
            throw new AssertionError("a parallel replay gives %s, but a serial one %s".formatted(actual, expected));
        }
    }

    private static byte[] encodeWrites(List<Write> writes) {
        // A statement that ran before the finalization has no marked moves.
        return new Step(null, List.of(), writes.stream().map(Write::withoutMove).toList()).encode();
    }

    private static byte[] encodeRows(BufferedResult result) {
        ByteWriter out = new ByteWriter();
        for (@Nullable Object[] row : result.rows()) {
            for (int i = 0; i < row.length; i++) {
                ValueCodec.encode(out, result.columns().get(i).type(), row[i]);
            }
        }
        return out.toByteArray();
    }
}
