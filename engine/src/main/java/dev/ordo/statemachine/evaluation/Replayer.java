package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.WouldBlockException;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes what a transaction that failed certification does when it runs alone on the current state. */
public final class Replayer {
    /** The budget of one transaction's replay, in rows read or written. */
    public static final int MAX_ROW_COUNT = 10_000;

    /**
     * The stack of a thread that applies entries, of which only the used part takes memory. Each of the nested calls of a replay can
     * evaluate an expression as deep as a plan has steps, and an outcome must not depend on whether that overflows the stack.
     */
    public static final long STACK_BYTES = 512L << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(Replayer.class);

    private final SqlEngine sqlEngine;
    private final StatementDictionary dictionary;
    private final LockTable locks;

    public Replayer(SqlEngine sqlEngine, StatementDictionary dictionary, LockTable locks) {
        this.locks = locks;

        this.sqlEngine = sqlEngine;
        this.dictionary = dictionary;
    }

    /** With isOracleEnabled, it checks each step that it does not execute. Thread-safe. */
    SqlEvaluator.ReplayResult replay(
            Message.Commit commit,
            ChangedReads changedReads,
            StoreReader state,
            BlockingMode mode,
            EntryBudget budget,
            boolean isOracleEnabled) {
        long sessionId = commit.guards().rowLocks().sessionId();
        try {
            return replay(
                    commit,
                    changedReads,
                    state,
                    lock -> locks.isLockedByOther(lock, sessionId),
                    mode,
                    budget,
                    isOracleEnabled);
        } catch (RuntimeException e) {
            return new SqlEvaluator.ReplayResult(handleExecutorFailure(e), List.of());
        } catch (StackOverflowError e) {
            return new SqlEvaluator.ReplayResult(handleExecutorFailure(new IllegalStateException(e)), List.of());
        }
    }

    /** The same with the given row locks. It throws the failures of the executor. */
    SqlEvaluator.ReplayResult replay(
            Message.Commit commit,
            ChangedReads changedReads,
            StoreReader state,
            Predicate<RowLock> isLockedByOther,
            BlockingMode mode,
            EntryBudget budget,
            boolean isOracleEnabled) {
        budget.beginReplay();
        ReplayContext context = new ReplayContext(commit.timestamp(), budget);
        ReplayTransaction transaction = new ReplayTransaction(state, mode, commit, context, isLockedByOther);
        ReplayOracle oracle = isOracleEnabled ? new ReplayOracle(sqlEngine, dictionary, commit, state) : null;
        try {
            return new TransactionReplay(sqlEngine, dictionary, commit, changedReads, transaction, context, oracle)
                    .computeResult();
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

    /** Executes a certified transaction again, and throws unless its writes and results are the same. */
    public void verify(Message.Commit commit, StoreReader state) {
        ReplayOracle oracle = new ReplayOracle(sqlEngine, dictionary, commit, state);
        commit.steps().forEach(step -> oracle.verifyStep(step, step.writes(), null));
    }
}
