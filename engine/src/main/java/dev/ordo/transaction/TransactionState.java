package dev.ordo.transaction;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.request.ChainLink;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.build.BuildParticipant;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.lock.LockParticipant;
import dev.ordo.transaction.lock.RowLockParticipant;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.readset.CatalogUse;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.request.RequestIdParticipant;
import dev.ordo.transaction.request.TenantUses;
import dev.ordo.transaction.sequence.SequenceParticipant;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.snapshot.ReadGate;
import dev.ordo.transaction.snapshot.SharedSnapshot;
import dev.ordo.transaction.snapshot.UnconfirmedSnapshot;
import dev.ordo.transaction.statement.OriginContext;
import dev.ordo.transaction.statement.Reexecution;
import dev.ordo.transaction.statement.SessionState;
import dev.ordo.transaction.statement.StatementExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A transaction's options and its current execution. Before each statement, it takes or moves the snapshot as far as needed. */
final class TransactionState {
    private static final long MAX_AGE_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final long ADVANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The limit on the rows that an advance of the snapshot reads again: about a millisecond. */
    private static final int MAX_ADVANCE_ROW_COUNT = 2000;

    final TransactionServices services;
    final OriginContext context;
    final StatementExecutor executor;
    final ReadGate gate;
    TransactionOptions options;

    /** Null before the first statement, from the submission of the commit on, and after the end. */
    @Nullable
    RecordingTransaction recording;

    /** The execution whose commit has been submitted, or null. */
    @Nullable
    RecordingTransaction submitted;

    /** Null unless later commits of the session may be in flight together with this one. */
    @Nullable
    ChainLink chainLink;

    boolean isEnded;
    boolean hasSavepoints;
    boolean expectsUpdate;

    /** Whether an update has run that may need more disk space. */
    boolean mayGrow;

    /** Whether DML has run, even on no row. Other statements count only by their writes. */
    private boolean hasRunModification;

    /** Whether a statement has begun that may write. */
    boolean hasAdmittedUpdate;

    /** The seqno that the site had published when the client's attempt began. */
    long beginSeqno;

    /** The time of the first statement. */
    long snapshotNanos;

    /** Whether the snapshot was taken without a lease. A later lease does not make it current. */
    boolean isSnapshotStale;

    private long finalSnapshotSeqno;
    private long lastAdvanceNanos;
    private boolean hasChangedRead;

    TransactionState(TransactionServices services, SessionState session, TransactionOptions options) {
        this.services = services;
        this.options = options;
        this.beginSeqno = services.getDatabase().store.getPublishedSeqno();
        this.gate = new ReadGate(session.visibility);
        this.context = new OriginContext(services.environment(), session);
        this.executor = new StatementExecutor(context, services.confirmation());
    }

    long getSnapshotSeqno() {
        return recording != null ? recording.getSnapshotSeqno() : finalSnapshotSeqno;
    }

    boolean hasFinalSnapshot() {
        return recording != null && !gate.hasNewIdentity();
    }

    boolean hasWrites() {
        return recording != null && recording.getWriteCount() > 0;
    }

    boolean hasRunUpdate() {
        return hasRunModification || hasWrites();
    }

    /** Notes that the step that is about to end has run DML. */
    void recordModification(RecordingTransaction current) {
        hasRunModification = true;
        if (options.requestId() != null) {
            current.markRequestIdUsed(current.getStepCount());
        }
    }

    /** Returns the id that the commit carries, or null. An attempt that could have written carries it, so that its answer is final. */
    @Nullable
    String getUsedRequestId() {
        String requestId = options.requestId();
        return requestId != null && (hasRunUpdate() || (mayBeUpdate() && !options.isReadOnly() && hasFences()))
                ? requestId
                : null;
    }

    private boolean mayBeUpdate() {
        return hasAdmittedUpdate || expectsUpdate || hasRunUpdate();
    }

    private boolean hasFences() {
        return services.getDatabase().getClusterVersion() >= ClusterVersion.TRANSACTION_REQUEST_IDS;
    }

    /** Refuses the request id in the middle of the statement that has set it. */
    void checkNewRequestId() {
        if (recording != null && mayBeUpdate()) {
            checkRequestUnused(recording, context.getAttempt().getMode());
        }
    }

    RequestIdParticipant getRequestIdParticipant() {
        RequestIdParticipant known = context.participants.find(RequestIdParticipant.class);
        return known != null
                ? known
                : context.participants.add(new RequestIdParticipant(
                        services.getDatabase(),
                        services.orphanedRequests(),
                        context.client,
                        TenantUses.getOrCreate(context.participants),
                        beginSeqno));
    }

    private void checkRequestUnused(RecordingTransaction current, BlockingMode mode) {
        if (!options.isReadOnly()
                && (options.requestId() != null || context.participants.find(RequestIdParticipant.class) != null)) {
            getRequestIdParticipant().checkUnused(options.requestId(), current, mode);
        }
    }

    /** Returns whether the commit goes through the order. */
    boolean needsOrder() {
        return needsCertification() || (recording != null && getUsedRequestId() != null);
    }

    /** Returns whether a commit that {@link #needsOrder} needs nothing but its request id. DML of no row may find one in replay. */
    boolean isFence() {
        return !hasRunModification && !needsCertification() && hasFences();
    }

    /** A lock's holder that read an older snapshot is certified even without writes. So is a reader that has yet to confirm the result of an undone build. */
    private boolean needsCertification() {
        if (recording == null) {
            return false;
        }
        LockParticipant locks = context.participants.find(LockParticipant.class);

        RowLockParticipant rowLocks = findRowLocks();
        BuildParticipant builds = recording.participants.find(BuildParticipant.class);
        return hasWrites()
                || (builds != null && builds.hasVerdicts() && recording.hasReadRows())
                || (rowLocks != null && rowLocks.mayHaveLostLocks())
                || (locks != null && !options.isReadOnly() && locks.needsCertification(recording));
    }

    /** Adds the participant for the locks that the session has taken outside this transaction. */
    void enlistSessionLocks() {
        if (context.session.holdsLocks()) {
            context.getLocks();
        }
    }

    boolean isStateConfirmed() {
        return services.lease().hasHeldLease() || options.minSeqno() == UnconfirmedSnapshot.ANY_SEQNO;
    }

    /** Takes over snapshot, and reads it through reader. */
    RecordingTransaction startRecording(Snapshot snapshot, StoreReader reader, long nowNanos) {
        snapshotNanos = nowNanos;
        lastAdvanceNanos = nowNanos;
        // The end of an earlier savepoint may end the read-only mode.
        recording = context.beginExecution(snapshot, reader, options.isReadOnly() && !hasSavepoints);
        recording.setWriteForbidden(options.isReadOnly());
        return recording;
    }

    /** Checks that the site may answer, and takes the snapshot if this is the first statement. */
    RecordingTransaction enterStatement(boolean isUpdate, BlockingMode mode) {
        if (isEnded || submitted != null) {
            throw new IllegalStateException("the transaction has ended");
        }
        try {
            return refreshSnapshot(isUpdate, mode);
        } catch (SnapshotExpiredException e) {
            throw LocalDatabase.createSnapshotExpiredError(e);
        }
    }

    private RecordingTransaction refreshSnapshot(boolean isUpdate, BlockingMode mode) {
        long nowNanos = services.getNanoTime();
        context.session.gate = gate;
        boolean isStale = gate.checkOpen(options, hasFinalSnapshot(), isUpdate);
        if (recording == null) {
            takeSnapshot(isStale, nowNanos);
        } else if (nowNanos - snapshotNanos > MAX_AGE_NANOS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "transaction aborted: its snapshot is older than maxAgeSeconds=%d; split the transaction"
                            .formatted(TimeUnit.NANOSECONDS.toSeconds(MAX_AGE_NANOS)));
        }
        RecordingTransaction current = catchUpWithLocks(mode);
        if (gate.hasNewIdentity() && !isStale && !isSnapshotStale) {
            long requiredSeqno = services.getDatabase().store.getPublishedSeqno();
            advanceSnapshot(current, mode);
            if (current.getSnapshotSeqno() < requiredSeqno) {
                gate.refuseLateClientId(current.hasReadRows());
                current = showCommitsOfNewIdentity(current, mode);
            }
        }
        gate.recordIdentity();
        if ((isUpdate || hasWrites()) && nowNanos - lastAdvanceNanos >= ADVANCE_INTERVAL_NANOS) {
            advanceSnapshot(current, mode);
        }
        if (mode == BlockingMode.NON_BLOCKING && current.findSpill() != null) {
            throw WouldBlockException.INSTANCE;
        }
        if (isUpdate) {
            current.expectWrites();
        }
        hasAdmittedUpdate |= isUpdate;
        if (mayBeUpdate()) {
            checkRequestUnused(current, mode);
        }
        if (isStale || isSnapshotStale) {
            executor.setStaleWarning(services.lease().createStaleWarning(current.getSnapshotSeqno()));
        }
        return current;
    }

    /** A later read of a row that has changed since the snapshot then moves the snapshot, or fails. An imported snapshot stays. */
    private RecordingTransaction showCommitsOfNewIdentity(RecordingTransaction current, BlockingMode mode) {
        if (current.getSnapshot() instanceof SharedSnapshot) {
            return current;
        }
        if (mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        context.getLocks().visibility.showLatestState(current);
        return catchUpWithLocks(mode);
    }

    private void takeSnapshot(boolean isStale, long nowNanos) {
        boolean isConfirmed = isStateConfirmed();
        Snapshot snapshot = services.getDatabase().store.acquireSnapshot();
        RecordingTransaction current =
                startRecording(snapshot, isConfirmed ? snapshot : new UnconfirmedSnapshot(snapshot), nowNanos);
        isSnapshotStale = isStale;
        if (isStale) {
            current.pinSnapshot();
        }
    }

    boolean canAdvanceSnapshot(RecordingTransaction current) {
        return !hasChangedRead
                && current.canMoveSnapshot()
                && !current.hasStreamingResults()
                && current.readSet.getReadCount() + current.readSet.getRangeRowCount() <= MAX_ADVANCE_ROW_COUNT;
    }

    /** Moves the snapshot to the latest state if the reads so far are few and unchanged. Call it between two attempts. */
    void advanceSnapshot(RecordingTransaction current, BlockingMode mode) {
        if (canAdvanceSnapshot(current)) {
            hasChangedRead = !CatalogUse.tryMoveSnapshot(current, mode);
            lastAdvanceNanos = services.getNanoTime();
            if (!hasChangedRead) {
                checkRequestUnused(current, mode);
            }
        }
    }

    /** Moves the snapshot before the next attempt of a statement, unless its row locks need the present one. */
    void advanceForRestart(BlockingMode mode) {
        Runnable advance = () -> advanceSnapshot(requireNonNull(recording), mode);
        RowLockParticipant rowLocks = findRowLocks();
        try {
            if (rowLocks == null) {
                advance.run();
            } else {
                rowLocks.prepareRestart(requireNonNull(recording), advance, mode);
            }
        } catch (SnapshotExpiredException e) {
            throw LocalDatabase.createSnapshotExpiredError(e);
        }
        lastAdvanceNanos = services.getNanoTime();
    }

    @Nullable
    RowLockParticipant findRowLocks() {
        return context.participants.find(RowLockParticipant.class);
    }

    /** Does for a queued statement what its grant would do, so that one which is bound to fail leaves the queue before it delays the others. */
    void catchUpWithNewHolder(BlockingMode mode) {
        if (context.getLocks().prepareCatchUp(findRowLocks(), requireNonNull(recording), mode)) {
            catchUpWithLocks(mode);
        }
    }

    /** Shows the transaction the writes of the previous holders of its locks, or throws 40001. */
    RecordingTransaction catchUpWithLocks(BlockingMode mode) {
        LockParticipant locks = context.participants.find(LockParticipant.class);
        if (locks != null) {

            try {
                locks.visibility.catchUp(requireNonNull(recording), mode, this::tryReexecute);
            } catch (SnapshotExpiredException e) {
                throw LocalDatabase.createSnapshotExpiredError(e);
            }
        }
        return requireNonNull(recording);
    }

    /** Returns whether the statements so far have the same results on the latest snapshot. That execution then replaces the open or aborted one. */
    boolean tryReexecute() {
        RecordingTransaction original = recording != null ? recording : requireNonNull(submitted);
        RecordingTransaction replacement = new Reexecution(context, executor, original).tryReplace();
        if (replacement == null) {
            return false;
        }
        recording = replacement;
        submitted = null;
        return true;
    }

    /** Notes that the commit has taken over the snapshot and the resources of the execution. */
    void markSubmitted() {
        finalSnapshotSeqno = getSnapshotSeqno();
        submitted = recording;
        recording = null;
    }

    void endExecution(CommitResult result) {
        finalSnapshotSeqno = getSnapshotSeqno();
        executor.closeStreamingResults();
        if (recording != null) {
            recording.releaseSnapshot();
            recording.releaseResources();
            recording.complete(result);
        } else if (submitted != null) {
            if (result instanceof CommitResult.Replayed replay && SequenceParticipant.hasDraws(replay.outcome())) {
                context.getSequences().followReplay(submitted);
            }
            submitted.complete(result);
        }
        recording = null;
        submitted = null;
    }
}
