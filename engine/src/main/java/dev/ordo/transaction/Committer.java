package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.coordinator.contention.CommitIntents;
import dev.ordo.coordinator.contention.ConflictPredictor;
import dev.ordo.coordinator.contention.HotRows;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.BufferedResult;
import dev.ordo.statemachine.CommitGuards;
import dev.ordo.statemachine.IndexBuild;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.statemachine.PredicateRead;
import dev.ordo.statemachine.Step;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes an update transaction from its COMMIT to the answer: early abort, admission, submission, outcome. */
final class Committer {
    /** Applying a large transaction takes time, so its timeout grows by this much for each chunk. */
    private static final long TIMEOUT_NANOS_PER_CHUNK = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long DISCARD_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SiteServices site;
    private final CommitEncoder encoder;
    private final ConflictPredictor predictor;

    Committer(SiteServices site) {
        this.site = site;
        this.predictor = new ConflictPredictor(site.store, site.stateMachine, site.intents);
        this.encoder = new CommitEncoder(site.stateMachine.getDictionary(), site.submitter);
    }

    /** Starts the commit and takes over the transaction's resources, unless it throws {@link SqlException}. */
    CompletableFuture<Long> commit(
            RecordingTransaction transaction,
            long transactionTimestamp,
            byte @Nullable [] requestKey,
            CommitGuards guards,
            Connection connection,
            ReadGate gate) {
        CompletableFuture<Void> leaseWait =
                site.lease.awaitUsable(false, gate.getAnswerStartNanos() + site.timeouts.submissionNanos());
        if (leaseWait.isDone() && !site.lease.isCurrent()) {
            throw gate.createRefusal(true);
        }
        if (transaction.hasStructuralWrites()) {
            transaction.catalogReads.invalidateDependents();
        }
        RangeValidation ranges =
                RangeValidation.isNeeded(site, transaction) ? new RangeValidation(site, transaction) : null;
        List<PredicateRead> predicateReads = transaction.filteredScans.createPredicateReads(transactionTimestamp);
        List<IndexBuild> indexBuilds =
                transaction.memberScans.isEmpty() ? List.of() : transaction.memberScans.createIndexBuilds();
        List<Step> steps = List.of();
        List<byte[]> chunks = List.of();
        site.heapLimit.checkTransactionSize(transaction);
        if (transaction.isLarge()) {
            chunks = CommitEncoder.encodeChunks(
                    refineReads(List.of(CommitEncoder.createPlainStep(transaction)), transaction, ranges)
                            .getFirst());

            transaction.discardReadsAndWrites();
        } else if (transaction.isReplayable() && site.stateMachine.isReplayEnabled()) {
            steps = encoder.createReplayableSteps(transaction, true);
        } else {
            steps = List.of(CommitEncoder.createPlainStep(transaction));
        }
        steps = refineReads(steps, transaction, ranges);
        long chunkGroupId = chunks.isEmpty() ? 0 : site.nextRandomLong();
        Message.Commit message = new Message.Commit(
                transaction.getSnapshotSeqno(),
                transactionTimestamp,
                requestKey,
                steps,
                chunkGroupId,
                chunks.size(),
                guards,
                indexBuilds,
                predicateReads);
        PendingCommit pending = new PendingCommit(transaction, connection, gate, message, chunks);
        if (pending.intents != null) {
            Outcome.Conflict conflict = predictor.predictConflict(message, pending.intents);
            if (conflict != null) {
                pending.abortEarly(conflict);
                return pending.future;
            }
        }
        // Chunks are paced instead, and a client that has just sent bulk data should not have to send it again.
        site.admission.admitCommit(chunks.isEmpty());
        if (pending.intents != null) {
            site.intents.addLocalCommit(pending.intents, pending);
        }
        transaction.releaseSnapshot();
        if (leaseWait.isDone()) {
            pending.send();
        } else {
            Futures.whenDone(leaseWait, _ -> pending.sendIfCurrent(), pending::handleInternalError);
        }
        return pending.future;
    }

    private static List<Step> refineReads(
            List<Step> steps, RecordingTransaction transaction, @Nullable RangeValidation ranges) {
        List<Step> narrowed = transaction.catalogReads.narrowSteps(steps);
        return ranges != null ? ranges.validateSteps(narrowed) : narrowed;
    }

    /** A transaction between its admission and its answer. */
    private final class PendingCommit {
        final CompletableFuture<Long> future = new CompletableFuture<>();
        final RecordingTransaction transaction;

        final Connection connection;
        final Attachments.LocalClient client;
        final String roleName;
        final String clientIdentity;
        final ReadGate gate;
        final Message.Commit message;
        final List<byte[]> chunks;

        /** Null unless the commit may be aborted early. */
        final @Nullable CommitIntents intents;

        long deadlineNanos;

        PendingCommit(
                RecordingTransaction transaction,
                Connection connection,
                ReadGate gate,
                Message.Commit message,
                List<byte[]> chunks) {
            this.chunks = chunks;
            this.transaction = transaction;

            this.connection = connection;
            this.client = connection.getLocalClient();
            this.roleName = connection.client.getRoleName();
            this.clientIdentity = connection.client.getClientIdentity();
            this.gate = gate;
            this.message = message;
            this.intents = site.config.isEarlyAbortEnabled() && CommitIntents.hasExposedRows(message)
                    ? CommitIntents.of(message)
                    : null;
            this.deadlineNanos = gate.getAnswerStartNanos() + site.timeouts.getAnswerNanos();
        }

        void abortEarly(Outcome.Conflict conflict) {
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

        void handleInternalError(Throwable failure) {
            future.completeExceptionally(createUnknownOutcomeError("failed while it answered: " + failure));
        }

        void sendIfCurrent() {
            if (site.lease.isCurrent()) {
                send();
            } else {
                abandon(gate.createRefusal(true));
            }
        }

        void send() {
            if (!chunks.isEmpty()) {
                sendChunks();
                return;
            }
            long timeoutNanos = deadlineNanos - site.scheduler.getNanoTime();
            Futures.whenDone(submitCommit(timeoutNanos), this::handleDelivery, this::handleInternalError);
        }

        private CompletableFuture<Submitter.Delivery> submitCommit(long timeoutNanos) {
            // A client that attaches elsewhere after this point waits for that site's periodic report instead.
            boolean needsProgress = site.attachments.isAttachedElsewhere(client)
                    && site.stateMachine.getClusterVersion() >= Message.RequestProgress.MIN_CLUSTER_VERSION;
            return site.submitter.submit(message, timeoutNanos, needsProgress ? new Message.RequestProgress() : null);
        }

        private void sendChunks() {
            long groupId = message.chunkGroupId();
            long timeoutNanos = site.timeouts.submissionNanos() + chunks.size() * TIMEOUT_NANOS_PER_CHUNK;
            ChunkSender sender = new ChunkSender(site, groupId, chunks, isSent -> {
                if (!isSent) {
                    discardChunks(groupId);
                    abandon(site.lease.isCurrent() ? createDroppedError() : gate.createRefusal(true));
                    return;
                }
                deadlineNanos = site.scheduler.getNanoTime() + timeoutNanos;
                Futures.whenDone(
                        submitCommit(timeoutNanos),
                        delivery -> {
                            if (!(delivery instanceof Submitter.Applied)) {
                                discardChunks(groupId);
                            }
                            handleDelivery(delivery);
                        },
                        this::handleInternalError);
            });
            sender.start();
        }

        private void handleDelivery(Submitter.Delivery delivery) {
            switch (delivery) {
                case Submitter.Applied applied -> {
                    site.admission.endCommit();
                    releaseResources();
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
                connection.replayedSeqno = seqno;
                replaceHeldResults(replayed.results());
                transaction.sequenceDraws.applyReplay(replayed.results(), connection);
                recordContender(-1, replayed.conflictKey());
            }
            site.attachments.awaitVisibility(client, seqno, deadlineNanos, isVisible -> {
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
            site.admission.endCommit();
            releaseResources();
            future.completeExceptionally(error);
        }

        private void releaseResources() {
            transaction.releaseResources();
            if (intents != null) {
                site.intents.removeCommit(intents, this);
            }
        }

        SqlException createConflictError(Outcome.Conflict conflict) {
            recordContender(conflict.stepIndex(), conflict.key());
            return transaction.conflictReport.createError(site, message, conflict, roleName);
        }

        private void recordContender(int stepIndex, byte[] key) {
            site.hotRows.recordContender(
                    key,
                    new HotRows.Contender(
                            transaction.conflictReport.findStatementText(stepIndex, key), clientIdentity));
        }

        private SqlException createUnknownOutcomeError(String reason) {
            site.counters.unknownOutcomes.increment();
            return new SqlException(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "the outcome of the transaction is unknown: site %d %s"
                                    .formatted(site.config.siteId(), reason))
                    .withHint(
                            message.requestKey() != null
                                    ? "Call ordo_resolve_request with its request id at another site."
                                    : "Check its effect at another site. Set ordo.request_id to make that easy.");
        }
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
