package dev.ordo.transaction.commit;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.coordinator.contention.CommitIntents;
import dev.ordo.coordinator.contention.ConflictPredictor;
import dev.ordo.coordinator.contention.HotRows;
import dev.ordo.engine.SiteServices;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.BufferedResult;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.snapshot.ReadGate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

    private final SiteServices site;
    private final CompletableFuture<Long> future = new CompletableFuture<>();
    private final RecordingTransaction transaction;

    private final Connection connection;
    private final Attachments.LocalClient client;

    /** It differs from client if the transaction has changed the identity, which may revert when it ends. */
    private final Attachments.LocalClient firstClient;

    private final String roleName;
    private final String clientIdentity;
    private final ReadGate gate;
    private final Message.Commit message;
    private final List<byte[]> chunks;
    private final long chunkBytes;

    /** Null unless the commit may be aborted early. */
    private final @Nullable CommitIntents intents;

    private long deadlineNanos;
    private State state = State.NEW;

    PendingCommit(
            SiteServices site,
            RecordingTransaction transaction,
            Connection connection,
            ReadGate gate,
            Message.Commit message,
            List<byte[]> chunks) {
        this.site = site;
        this.chunks = chunks;
        this.chunkBytes = chunks.stream()
                .mapToLong(chunk -> Math.max(chunk.length, CommitEncoder.CHUNK_BYTES))
                .sum();
        this.transaction = transaction;

        this.connection = connection;
        this.client = connection.getLocalClient();
        this.firstClient = gate.getFirstClient();
        this.roleName = connection.client.getRoleName();
        this.clientIdentity = connection.client.getClientIdentity();
        this.gate = gate;
        this.message = message;
        this.intents = site.config.isEarlyAbortEnabled() && CommitIntents.hasExposedRows(message)
                ? CommitIntents.of(message)
                : null;
        this.deadlineNanos = gate.getAnswerStartNanos() + site.timeouts.getAnswerNanos();
    }

    /** Takes over the transaction's resources, unless it throws, in which case it has submitted nothing. Yields the commit's seqno. */
    CompletableFuture<Long> start(ConflictPredictor predictor, CompletableFuture<Void> leaseWait) {
        Outcome.Conflict conflict = intents == null ? null : predictor.predictConflict(message, intents);
        if (conflict != null) {
            abortEarly(conflict);
            return future;
        }
        // Chunks are paced instead, and a client that has just sent bulk data should not have to send it again.
        site.admission.admitCommit(chunks.isEmpty());
        enterState(State.AWAITING_LEASE);
        if (intents != null) {
            site.intents.addLocalCommit(intents, this);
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
            site.admission.endCommit();
            transaction.releaseResources();
            if (intents != null) {
                site.intents.removeCommit(intents, this);
            }
        }
    }

    private void abortEarly(Outcome.Conflict conflict) {
        SqlException error = createConflictError(conflict);
        site.counters.earlyAborts.increment();
        site.hotRows.countEarlyAbort(conflict.key());
        site.intents.handleLocalAbort(conflict.key());
        transaction.releaseSnapshot();
        transaction.releaseResources();
        long delayNanos = Math.min(
                site.intents.reserveAnswerDelayNanos(conflict.key()), deadlineNanos - site.scheduler.getNanoTime());
        if (delayNanos > 0) {
            site.scheduler.schedule(() -> future.completeExceptionally(error), delayNanos);
        } else {
            future.completeExceptionally(error);
        }
    }

    private void handleInternalError(Throwable failure) {
        future.completeExceptionally(createUnknownOutcomeError("failed while it answered: " + failure));
        if (state != State.ANSWERING) {
            enterState(State.ANSWERING);
        }
    }

    private void handleLeaseWaitEnd() {
        if (site.lease.isCurrent()) {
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
            new ChunkSender(site, transaction, message.chunkGroupId(), chunks, this::handleChunksEnd).start();
        }
    }

    private void handleChunksEnd(boolean isSent) {
        if (isSent && !site.heapLimit.tryBeginSubmission(transaction)) {
            site.scheduler.schedule(() -> handleChunksEnd(!site.lease.isRevoked()), SUBMISSION_RETRY_NANOS);
        } else if (isSent) {
            deadlineNanos = site.scheduler.getNanoTime()
                    + site.timeouts.submissionNanos()
                    + chunkBytes * TIMEOUT_NANOS_PER_BYTE;
            submitCommit();
        } else {
            abandon(site.lease.isCurrent() ? createDroppedError() : gate.createRefusal(true));
        }
    }

    private void submitCommit() {
        enterState(State.SUBMITTED);
        // A client that attaches elsewhere after this point waits for that site's periodic report instead.
        boolean needsProgress =
                (site.attachments.isAttachedElsewhere(client) || site.attachments.isAttachedElsewhere(firstClient))
                        && site.stateMachine.getClusterVersion() >= Message.RequestProgress.MIN_CLUSTER_VERSION;
        Futures.whenDone(
                site.submitter.submit(
                        message,
                        deadlineNanos - site.scheduler.getNanoTime(),
                        needsProgress ? new Message.RequestProgress() : null),
                this::handleDelivery,
                this::handleInternalError);
    }

    private void handleDelivery(Submitter.Delivery delivery) {
        switch (delivery) {
            case Submitter.Applied applied -> {
                enterState(State.ANSWERING);
                handleOutcome(applied.seqno(), applied.outcome());
            }
            case Submitter.Dropped _ -> abandon(createDroppedError());
            case Submitter.Rejected _ ->
                abandon(
                        site.cluster.hasMajority()
                                ? site.admission.createRefusal("its congestion window stayed full")
                                : gate.createRefusal(true));
            case Submitter.TimedOut _ ->
                abandon(createUnknownOutcomeError("has not applied it in time, and may have lost its majority"));
        }
    }

    private void awaitVisibility(long seqno, Consumer<Boolean> listener) {
        site.attachments.awaitVisibility(client, seqno, deadlineNanos, isVisible -> {
            if (isVisible && !firstClient.getIdentity().equals(clientIdentity)) {
                site.attachments.awaitVisibility(firstClient, seqno, deadlineNanos, listener);
            } else {
                listener.accept(isVisible);
            }
        });
    }

    private void handleOutcome(long seqno, Outcome outcome) {
        if (outcome instanceof Outcome.Conflict conflict) {
            if (intents != null) {
                site.intents.handleLocalAbort(conflict.key());
            }
            future.completeExceptionally(createConflictError(conflict));
            return;
        }
        SqlException error = outcome instanceof Outcome.Failed failed ? failed.error() : null;
        // A duplicate's error tells the client that its request has committed, so it waits like a commit.
        if (error != null && error.state() != SqlState.DUPLICATE_REQUEST) {
            future.completeExceptionally(error);
            return;
        }
        if (outcome instanceof Outcome.Replayed replayed) {
            connection.hasReplayLeftRequestId = replayed.leavesRequestId();
            connection.replayedSeqno = seqno;
            replaceHeldResults(replayed.results());
            transaction.sequenceDraws.applyReplay(replayed.results(), connection);
            recordContender(-1, replayed.conflictKey());
        }
        awaitVisibility(seqno, isVisible -> {
            if (!isVisible) {
                future.completeExceptionally(
                        createUnknownOutcomeError("cannot confirm it in time at another site of this client"));
            } else if (error != null) {
                future.completeExceptionally(error);
            } else {
                future.complete(seqno);
            }
        });
    }

    private void replaceHeldResults(List<@Nullable BufferedResult> results) {
        for (int index = transaction.getReceivedStepCount(); index < results.size(); index++) {
            BufferedResult result = results.get(index);
            CapturedStatement statement = transaction.getSteps().get(index).statement();
            if (result != null && statement != null) {
                statement.result().setReplayed(result);
            }
        }
    }

    private void abandon(SqlException error) {
        if (message.chunkCount() > 0 && state != State.AWAITING_LEASE) {
            discardChunks(message.chunkGroupId());
        }
        enterState(State.ANSWERING);
        future.completeExceptionally(error);
    }

    private SqlException createConflictError(Outcome.Conflict conflict) {
        recordContender(conflict.stepIndex(), conflict.key());
        return transaction.conflictReport.createError(site, message, conflict, roleName);
    }

    private void recordContender(int stepIndex, byte[] key) {
        site.hotRows.recordContender(
                key,
                new HotRows.Contender(transaction.conflictReport.findStatementText(stepIndex, key), clientIdentity));
    }

    private SqlException createUnknownOutcomeError(String reason) {
        site.counters.unknownOutcomes.increment();
        return new SqlException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the outcome of the transaction is unknown: site %d %s".formatted(site.config.siteId(), reason))
                .withHint(
                        message.requestKey() != null
                                ? "Call ordo_resolve_request with its request id at another site."
                                : "Check its effect at another site. Set ordo.request_id to make that easy.");
    }

    private void discardChunks(long groupId) {
        Futures.whenDone(site.submitter.submit(new Message.DiscardChunks(groupId)), delivery -> {
            if (!(delivery instanceof Submitter.Applied) && !site.lease.isRevoked()) {
                site.scheduler.schedule(() -> discardChunks(groupId), DISCARD_RETRY_NANOS);
            }
        });
    }

    private static SqlException createDroppedError() {
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "transaction aborted: its submission did not reach the order")
                .withHint("Retry the transaction.");
    }
}
