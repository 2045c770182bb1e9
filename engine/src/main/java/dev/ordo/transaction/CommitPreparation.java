package dev.ordo.transaction;

import static java.util.Objects.requireNonNull;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.request.ChainLink;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.build.BuildParticipant;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.commit.CommitClient;
import dev.ordo.transaction.commit.Committer;
import dev.ordo.transaction.lock.LockParticipant;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.readset.NameLookups;
import dev.ordo.transaction.readset.RangeValidation;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.statement.OriginContext;
import dev.ordo.transaction.statement.Reexecution;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work between the last statement of an update transaction and the submission of its commit. */
final class CommitPreparation {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitPreparation.class);

    private final TransactionState state;
    private boolean isExecutionFinished;
    private boolean hasRequestedWatches;
    private boolean isReexecutable;

    /** Null until the commit is built. */
    @Nullable
    RequestReceipt receipt;

    /** The first error, which becomes that of the commit. */
    private @Nullable SqlException failure;

    CommitPreparation(TransactionState state) {
        this.state = state;
    }

    /** Returns whether the submitted execution has kept what a re-execution after its abort needs. */
    boolean isReexecutable() {
        return isReexecutable;
    }

    /** Returns whether a procedure has reached ROLLBACK, as its repetition can where the first execution has reached COMMIT. */
    static boolean isAtRollback(TransactionState state) {
        ProcedureProgress progress = state.context.findProcedureProgress();
        return progress != null && progress.endsWithRollback();
    }

    /** Has the tables watched in which the transaction has read large ranges. The future never fails. */
    CompletableFuture<Void> requestWatches(BlockingMode mode) {
        finishExecution(mode);
        RecordingTransaction current = requireNonNull(state.recording);
        if (failure != null || !state.needsOrder() || state.isFence() || !RangeValidation.isNeeded(current)) {
            return Futures.DONE;
        }
        requireWorker(mode);
        if (hasRequestedWatches || !state.services.lease().isCurrent()) {
            return Futures.DONE;
        }
        hasRequestedWatches = true;
        try {
            return state.gate.countWait(state.services.committer().requestWatches(current));
        } catch (SnapshotExpiredException e) {
            failure = LocalDatabase.createSnapshotExpiredError(e);
            return Futures.DONE;
        }
    }

    /** It throws only {@link WouldBlockException}, and the future never fails. */
    CompletableFuture<CommitResult> submit(boolean mayReexecute, BlockingMode mode) {
        LockParticipant locks = state.context.participants.find(LockParticipant.class);
        boolean holdsOnlyTableLocks = locks != null && locks.holdsOnlyTableLocks();
        CompletableFuture<CommitResult> outcome = submitOrFail(mayReexecute, mode);
        return holdsOnlyTableLocks
                ? outcome.thenApply(result -> result instanceof CommitResult.Aborted aborted
                        ? new CommitResult.Aborted(LockTable.translateTableLockLoss(aborted.error()))
                        : result)
                : outcome;
    }

    private CompletableFuture<CommitResult> submitOrFail(boolean mayReexecute, BlockingMode mode) {
        try {
            finishExecution(mode);
            if (failure == null) {
                return state.needsOrder()
                        ? submitExecution(requireNonNull(state.recording), mayReexecute, mode)
                        : CompletableFuture.completedFuture(new CommitResult.ReadOnly(state.getSnapshotSeqno()));
            }
        } catch (WouldBlockException e) {
            throw e;
        } catch (SqlException e) {
            failure = e;
        } catch (SnapshotExpiredException e) {
            failure = LocalDatabase.createSnapshotExpiredError(e);
        } catch (RuntimeException e) {
            LOGGER.error("internal error before the submission of a commit", e);
            failure = new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + e, e);
        }
        return CompletableFuture.completedFuture(CommitResult.ofError(failure));
    }

    private CompletableFuture<CommitResult> submitExecution(
            RecordingTransaction current, boolean mayReexecute, BlockingMode mode) {
        if (isAtRollback(state)) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
        }
        Committer committer = state.services.committer();
        OriginContext context = state.context;
        if (mode == BlockingMode.NON_BLOCKING && committer.mayBlock(current)) {
            throw WouldBlockException.INSTANCE;
        }
        if (state.mayGrow) {
            committer.checkDiskSpace(current);
        }
        // Replay finds the role by its name, which may denote another role by now.
        context.checkRole(current.database.loadLatestCatalog(mode));
        isReexecutable = mayReexecute && state.hasWrites() && Reexecution.mayRepeatAfterAbort(current, context);
        if (isReexecutable) {
            current.retainCatalog();
        }
        String requestId = state.getUsedRequestId();
        if (requestId != null) {
            state.getRequestIdParticipant().markUsed(requestId, current, mode);
        }
        state.enlistSessionLocks();
        CommitBuilder commit =
                new CommitBuilder(context.getTransactionTimestamp(), context.getClusterVersion(), isReexecutable);
        context.participants.prepareCommit(commit);
        if (context.client.getRowLockPolicy() != RowLockPolicy.OFF) {
            commit.enableYielding();
        }
        if (state.chainLink != null) {
            commit.setSection(ChainLink.SECTION_TAG, state.chainLink.encode());
        }
        if (state.isFence()) {
            commit.markFence();
        }
        receipt = commit.getReceipt();
        CompletableFuture<CommitResult> result = committer.commit(
                current, commit, new CommitClient(context.client, state.gate, context, state.hasSavepoints));
        state.markSubmitted();
        return result;
    }

    /** Does the reads that are left at COMMIT, so that the read set is complete. A second call does nothing more. */
    private void finishExecution(BlockingMode mode) {
        if (isExecutionFinished) {
            return;
        }
        try {
            if (state.hasWrites()
                    && Reexecution.isNeededToCommit(requireNonNull(state.recording), state.context, mode)) {
                requireWorker(mode);
                try {
                    state.tryReexecute();
                } catch (SqlException e) {
                    // The first execution may still commit, such as one that holds the locks of its rows.
                    LOGGER.debug("The re-execution has failed, so the first execution is certified", e);
                }
            }
            RecordingTransaction current = requireNonNull(state.recording);
            state.executor.closeStreamingResults();
            current.closeCursors(0);
            if (state.hasWrites()) {
                current.setGrantSnapshot(null); // Certification covers the remaining reads.
            } else if (state.options.requestId() != null && state.getUsedRequestId() == null) {
                current.disableReplay("it has not used its request id, without which replay must not write");
            }
            if (state.context.hasDeferredChecks()) {
                checkDeferredConstraints(current, mode);
            }
            finishBuilds(current, mode);
            NameLookups lookups = state.context.participants.find(NameLookups.class);
            if (lookups != null && state.needsOrder()) {
                state.executor.runAttempt(current, mode, () -> {
                    lookups.addCertifiedStep(current);
                    return true;
                });
            }
        } catch (SqlException e) {
            failure = e;
        } catch (SnapshotExpiredException e) {
            failure = LocalDatabase.createSnapshotExpiredError(e);
        }
        isExecutionFinished = true;
    }

    private void finishBuilds(RecordingTransaction current, BlockingMode mode) {
        BuildParticipant known = current.participants.find(BuildParticipant.class);
        if ((current.findSpill() == null && (known == null || !known.isUsed()))
                || !state.needsOrder()
                || state.isFence()) {
            return;
        }
        requireWorker(mode);
        state.executor.runAttempt(current, mode, () -> {
            BuildParticipant builds = requireNonNull(state.context.findTableBuilds());
            builds.finishExecution();
            List<Integer> rewrittenStorageIds = builds.listRewrittenStorageIds();
            if (!rewrittenStorageIds.isEmpty()) {
                state.context.getRowLocks().lockRewrittenTables(rewrittenStorageIds, current.getSnapshotSeqno());
                builds.prepareSites();
            }
            return true;
        });
        current.endStep(null, "it completes a build");
        state.gate.resetWait();
    }

    private void checkDeferredConstraints(RecordingTransaction current, BlockingMode mode) {
        if (current.isLarge()) {
            requireWorker(mode);
        }
        state.executor.runAttempt(current, mode, () -> {
            current.database.sqlEngine.checkDeferredConstraints(current, state.context, true);
            return true;
        });
        current.endStep(null, "it is the check of a deferred constraint");
    }

    private static void requireWorker(BlockingMode mode) {
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
    }
}
