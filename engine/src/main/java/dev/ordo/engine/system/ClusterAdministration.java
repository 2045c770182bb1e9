package dev.ordo.engine.system;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.FunctionRevisions;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.legacy.TextDefinitions;
import dev.ordo.statemachine.message.GeneratedRequestId;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.request.AdministrativeChanges;
import dev.ordo.transaction.request.OrphanedRequests;
import dev.ordo.transaction.request.RequestResolver;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.statement.OriginContext;
import dev.ordo.transaction.statement.SessionState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Implements the site functions that go through the order, or wait. Its methods block. */
public record ClusterAdministration(
        LocalDatabase database,
        Scheduler scheduler,
        AdministrativeChanges changes,
        LeaseKeeper lease,
        OrphanedRequests orphanedRequests) {
    private static final long SLEEP_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long MIN_REQUEST_RETENTION_SECONDS = 10;

    boolean isSiteCurrent() {
        return lease.isCurrent();
    }

    long finalizeUpgrade() {
        int version = ClusterVersion.SUPPORTED;
        // Each site does this in the background from its start, so the others have finished about when this one has.
        Catalog catalog = database.loadLatestCatalog(BlockingMode.BLOCKING);
        TextDefinitions.bindAll(catalog, () -> false);
        FunctionRevisions.checkPartitionKeys(catalog);
        if (database.getClusterVersion() < ClusterVersion.EXPLICIT_FINALIZATION
                || !((Outcome.Answer) applyMessage(new Message.FinalizeUpgrade(version))).value()) {
            throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "not all sites support clusterVersion=" + version)
                    .withHint("Upgrade or remove the sites for which ordo status shows an earlier release.");
        }
        return version;
    }

    void setRequestRetention(long seconds) {
        if (seconds < MIN_REQUEST_RETENTION_SECONDS) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "seconds=%d is below minSeconds=%d".formatted(seconds, MIN_REQUEST_RETENTION_SECONDS));
        }
        applyMessage(new Message.SetRequestRetention(seconds));
    }

    /** Returns whether requestId has committed, so that the later reads of the caller's transaction show it. Otherwise it never will. */
    boolean resolveRequest(String requestId, long maxAgeSeconds, OriginContext context) {
        SessionState session = context.session;
        RequestResolver resolver =
                new RequestResolver(database, orphanedRequests, session.client, session.visibility.startWait());
        Futures.getResult(resolver.awaitLease());
        boolean isGenerated = GeneratedRequestId.hasPrefix(requestId);
        if (!(isGenerated
                ? resolver.resolveGenerated(GeneratedRequestId.parse(requestId))
                : Futures.getResult(resolver.resolve(requestId, maxAgeSeconds)))) {
            return !isGenerated && resolver.haveRolesChanged() && resolveRequest(requestId, maxAgeSeconds, context);
        }
        RecordingTransaction recording = context.getAttempt().findRecording();
        if (recording != null
                && !resolver.isCommittedIn(recording.getSnapshot(), requestId)
                && !recording.tryMoveSnapshot(BlockingMode.BLOCKING)) {
            context.getLocks().visibility.showLatestState(recording);
        }
        return true;
    }

    Outcome applyMessage(Message message) {
        return changes.applyChange(message);
    }

    void sleep(double seconds, ClientContext client) {
        long startNanos = scheduler.getNanoTime();
        long durationNanos = (long) (seconds * 1e9);
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos = scheduler.getNanoTime() - startNanos) {
            client.checkInterrupted();
            CompletableFuture<Void> slice = new CompletableFuture<>();
            scheduler.schedule(
                    () -> Futures.complete(slice), Math.min(durationNanos - elapsedNanos, SLEEP_SLICE_NANOS));
            slice.join();
        }
    }
}
