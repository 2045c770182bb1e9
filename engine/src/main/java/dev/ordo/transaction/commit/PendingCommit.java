package dev.ordo.transaction.commit;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.coordinator.contention.CommitIntents;
import dev.ordo.coordinator.contention.ConflictPredictor;
import dev.ordo.coordinator.contention.HotRows;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.lock.RowLockCertifier;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.snapshot.ReadGate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A transaction between its COMMIT and its answer. */
final class PendingCommit {
    /** Applying a large transaction takes time, so its timeout grows by this much for each byte of its chunks. */
    private static final long TIMEOUT_NANOS_PER_BYTE = 230;

    private static final long SUBMISSION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long DISCARD_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A commit passes these in order, and skips those that it does not need. */
    private enum State {
        NEW,
        /** The first state in which it counts as in flight and holds its row intents. */
        AWAITING_LEASE,
        SENDING_CHUNKS,
        /** The last such state. */
        SUBMITTED,
        /** Its outcome is known or will not become known. It may still wait for its client's other sites. */
        ANSWERING
    }

    private final CommitPath path;
    private final CompletableFuture<CommitResult> future = new CompletableFuture<>();
    private final RecordingTransaction transaction;

    private final ConflictReport conflictReport;
    private final Attachments.LocalClient client;

    /** It differs from client if the transaction has changed the identity, which may revert when it ends. */
    private final Attachments.LocalClient firstClient;

    private final String roleName;
    private final String clientIdentity;
    private final ReadGate gate;
    private final Message.Commit message;
    private final List<byte[]> chunks;
    private final long chunkBytes;
    private final boolean affectsLogins;
    private final RequestReceipt receipt;

    /** Null unless the commit may be aborted early. */
    private final @Nullable CommitIntents intents;

    /** Null until the commit has yielded. */
    private @Nullable YieldWait yieldWait;

    private long deadlineNanos;
    private long submitNanos;
    private State state = State.NEW;

    PendingCommit(
            CommitPath path,
            RecordingTransaction transaction,
            CommitClient committer,
            CommitBuilder commit,
            Message.Commit message,
            List<byte[]> chunks) {
        this.path = path;
        this.chunks = chunks;
        this.chunkBytes = chunks.isEmpty()
                ? 0
                : chunks.stream()
                        .mapToLong(chunk -> Math.max(chunk.length, CommitEncoder.CHUNK_BYTES))
                        .sum();
        this.transaction = transaction;

        this.conflictReport = new ConflictReport(transaction, committer);
        this.gate = committer.gate();
        this.client = gate.getCurrentClient();
        this.firstClient = gate.getFirstClient();
        this.roleName = committer.context().getRoleName();
        this.clientIdentity = committer.context().getClientIdentity();

        this.message = message;

        this.receipt = commit.getReceipt();
        this.affectsLogins = commit.affectsLogins();

        this.intents =
                path.isEarlyAbortEnabled() && CommitIntents.hasExposedRows(message) ? CommitIntents.of(message) : null;

        this.deadlineNanos = gate.getAnswerStartNanos() + path.timeouts().getAnswerNanos();
    }

    /** Takes over the transaction's resources, unless it throws, in which case it has submitted nothing. The future never fails. */
    CompletableFuture<CommitResult> start(ConflictPredictor predictor, CompletableFuture<Void> leaseWait) {
        Outcome.Conflict conflict = intents == null ? null : predictor.predictConflict(message, intents);
        if (conflict != null) {
            abortEarly(conflict);
            return future;
        }
        // Chunks are paced instead, and a client that has just sent bulk data should not have to send it again.
        path.admission().admitCommit(chunks.isEmpty(), message.guards().holdsLocks());
        enterState(State.AWAITING_LEASE);
        if (intents != null) {
            path.intents().addLocalCommit(intents, this);
        }
        transaction.releaseSnapshot();
        if (leaseWait.isDone()) {
            Futures.whenDone(leaseWait, _ -> send(), this::handleInternalError);
        } else {
            Futures.whenDone(leaseWait, _ -> handleLeaseWaitEnd(), this::handleInternalError);
        }
        return future;
    }

    /** Releases what an admitted commit holds when it starts to answer. */
    private void enterState(State nextState) {
        if (nextState.compareTo(state) <= 0) {
            throw new IllegalStateException("invalid transition: state=%s, nextState=%s".formatted(state, nextState));
        }
        state = nextState;
        if (nextState == State.ANSWERING) {
            path.admission().endSubmission();
            transaction.releaseResources();
            if (intents != null) {
                path.intents().removeCommit(intents, this);
            }
        }
    }

    private void abortEarly(Outcome.Conflict conflict) {
        SqlException error = createConflictError(conflict);
        path.counters().earlyAborts.increment();
        path.hotRows().countEarlyAbort(conflict.key());
        path.intents().handleLocalAbort(conflict.key());
        transaction.releaseSnapshot();
        transaction.releaseResources();
        long delayNanos = Math.min(
                path.intents().reserveAnswerDelayNanos(conflict.key()),
                deadlineNanos - path.scheduler().getNanoTime());
        if (delayNanos > 0) {
            path.scheduler().schedule(() -> fail(error), delayNanos);
        } else {
            fail(error);
        }
    }

    private void handleInternalError(Throwable failure) {
        fail(createUnknownOutcomeError("failed while it answered: " + failure));
        if (state != State.ANSWERING) {
            enterState(State.ANSWERING);
        }
    }

    private void handleLeaseWaitEnd() {
        if (path.lease().isCurrent()) {
            send();
        } else {
            abandon(gate.createRefusal(true));
        }
    }

    private void send() {
        if (chunks.isEmpty()) {
            submitCommit();
        } else {
            enterState(State.SENDING_CHUNKS);
            new ChunkSender(path, transaction, message.chunkGroupId(), chunks, this::handleChunksEnd).start();
        }
    }

    private void handleChunksEnd(boolean isSent) {
        if (isSent && !path.heapLimit().tryBeginSubmission(transaction)) {
            path.scheduler().schedule(() -> handleChunksEnd(!path.lease().isRevoked()), SUBMISSION_RETRY_NANOS);
        } else if (isSent) {
            deadlineNanos = path.scheduler().getNanoTime()
                    + path.timeouts().submissionNanos()
                    + chunkBytes * TIMEOUT_NANOS_PER_BYTE;
            submitCommit();
        } else {
            abandon(path.lease().isCurrent() ? createDroppedError() : gate.createRefusal(true));
        }
    }

    private void submitCommit() {
        enterState(State.SUBMITTED);
        submitMessage(message);
    }

    private void submitMessage(Message.Commit commit) {
        // A client that attaches elsewhere after this point waits for that site's periodic report instead.
        boolean needsProgress = (path.attachments().isAttachedElsewhere(client)
                        || path.attachments().isAttachedElsewhere(firstClient))
                && path.database().getClusterVersion() >= ClusterVersion.PROGRESS_REQUESTS;
        submitNanos = path.scheduler().getNanoTime();
        LongConsumer sendListener =
                needsProgress ? batchId -> path.attachments().handleCommitSent(client, batchId) : null;
        Futures.whenDone(
                path.submitter().submitCommit(commit, deadlineNanos - submitNanos, yieldWait == null, sendListener),
                this::handleDelivery,
                this::handleInternalError);
    }

    private void handleDelivery(Submitter.Delivery delivery) {
        if (delivery instanceof Submitter.Applied applied && RowLockCertifier.hasYielded(applied.outcome())) {
            yieldWait = yieldWait != null
                    ? yieldWait
                    : new YieldWait(path, deadlineNanos - chunkBytes * TIMEOUT_NANOS_PER_BYTE);
            yieldWait.awaitBatchEnd(
                    ((Outcome.Conflict) applied.outcome()).key(),
                    applied.seqno(),
                    mayYield -> submitMessage(
                            mayYield
                                    ? message
                                    : message.withGuards(message.guards().withoutYielding())));
            return;
        }

        receipt.recordDelivery(message, path.siteId(), delivery);
        switch (delivery) {
            case Submitter.Applied applied -> {
                enterState(State.ANSWERING);
                handleOutcome(applied);
            }
            case Submitter.Dropped _ -> abandon(createDroppedError());
            case Submitter.Rejected _ ->
                abandon(
                        path.cluster().hasMajority()
                                ? path.admission().createRefusal("its congestion window stayed full")
                                : gate.createRefusal(true));
            case Submitter.TimedOut _ ->
                abandon(createUnknownOutcomeError("has not applied it in time, and may have lost its majority"));
        }
    }

    private void awaitClientSites(
            Attachments.LocalClient reader, Submitter.Applied applied, Consumer<Boolean> listener) {
        if (path.database().getClusterVersion() >= ClusterVersion.SHORT_LEASES) {
            path.attachments().awaitCommitVisibility(reader, applied, submitNanos, deadlineNanos, listener);
        } else {
            path.attachments().awaitVisibility(reader, applied.seqno(), deadlineNanos, listener);
        }
    }

    private void awaitVisibility(Submitter.Applied applied, Consumer<Boolean> listener) {
        if (affectsLogins) {
            path.logins().awaitVisibility(applied.seqno(), deadlineNanos, listener);
            return;
        }
        awaitClientSites(client, applied, isVisible -> {
            if (isVisible && !firstClient.getIdentity().equals(clientIdentity)) {
                awaitClientSites(firstClient, applied, listener);
            } else {
                listener.accept(isVisible);
            }
        });
    }

    private void handleOutcome(Submitter.Applied applied) {
        long seqno = applied.seqno();
        Outcome outcome = applied.outcome();
        if (outcome instanceof Outcome.Conflict conflict) {
            if (intents != null) {
                path.intents().handleLocalAbort(conflict.key());
            }
            fail(createConflictError(conflict));
            return;
        }
        SqlException error = outcome instanceof Outcome.Failed failed ? failed.error() : null;
        // A duplicate's error tells the client that its request has committed, so it waits like a commit.
        if (error != null && error.state() != SqlState.DUPLICATE_REQUEST) {
            fail(error);
            return;
        }
        if (outcome instanceof Outcome.Replayed replayed) {
            recordContender(-1, replayed.conflictKey());
        }
        awaitVisibility(applied, isVisible -> {
            if (!isVisible) {
                fail(createUnknownOutcomeError("cannot confirm it in time at another site of this client"));
            } else if (error != null) {
                fail(error);
            } else {
                future.complete(
                        outcome instanceof Outcome.Replayed replayed
                                ? new CommitResult.Replayed(seqno, replayed)
                                : new CommitResult.Certified(seqno));
            }
        });
    }

    private void fail(SqlException error) {
        future.complete(CommitResult.ofError(
                error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN ? receipt.addRequestId(error) : error));
    }

    private void abandon(SqlException error) {
        if (message.chunkCount() > 0 && state != State.AWAITING_LEASE) {
            discardChunks(message.chunkGroupId());
        }
        enterState(State.ANSWERING);
        fail(error);
    }

    private SqlException createConflictError(Outcome.Conflict conflict) {
        recordContender(conflict.stepIndex(), conflict.key());
        return conflictReport.createError(message, conflict, roleName);
    }

    private void recordContender(int stepIndex, byte[] key) {
        path.hotRows()
                .recordContender(
                        key, new HotRows.Contender(conflictReport.findStatementText(stepIndex, key), clientIdentity));
    }

    private SqlException createUnknownOutcomeError(String reason) {
        path.counters().unknownOutcomes.increment();
        return new SqlException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the outcome of the transaction is unknown: site %d %s".formatted(path.siteId(), reason));
    }

    private void discardChunks(long groupId) {
        Futures.whenDone(path.submitter().submit(new Message.DiscardChunks(groupId)), delivery -> {
            if (!(delivery instanceof Submitter.Applied) && !path.lease().isRevoked()) {
                path.scheduler().schedule(() -> discardChunks(groupId), DISCARD_RETRY_NANOS);
            }
        });
    }

    private static SqlException createDroppedError() {
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "transaction aborted: its submission did not reach the order")
                .withHint("Retry the transaction.");
    }
}
