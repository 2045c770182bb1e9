package dev.ordo.transaction.request;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.message.GeneratedRequestId;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.request.FormerRoleNames;
import dev.ordo.statemachine.request.GeneratedRequestTable;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.snapshot.VisibilityWait;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Makes the outcome of a request id final. Like a commit, the answer "committed" waits until the client sees that
 * transaction at all of its sites. The futures fail with 57P03 if this site is cut off.
 */
public final class RequestResolver {
    private final LocalDatabase database;
    private final OrphanedRequests orphanedRequests;
    private final ClientContext client;
    private final VisibilityWait wait;

    /** The roles whose ids {@link #resolve} has examined. */
    private List<Role> coveredRoles = List.of();

    public RequestResolver(
            LocalDatabase database, OrphanedRequests orphanedRequests, ClientContext client, VisibilityWait wait) {
        this.database = database;
        this.orphanedRequests = orphanedRequests;
        this.client = client;
        this.wait = wait;
    }

    /** As {@link VisibilityWait#awaitLease}. */
    public CompletableFuture<?> awaitLease() {
        return wait.awaitLease();
    }

    /**
     * Yields whether requestId has committed, for the session's user or for a role that the current role can act as.
     * Otherwise it bars the id for all of them. It may read the disk.
     *
     * @param maxAgeSeconds the caller's upper bound on the time since the id's first use
     */
    public CompletableFuture<Boolean> resolve(String requestId, long maxAgeSeconds) {
        List<byte[]> requestKeys;
        try (Snapshot snapshot = database.store.acquireSnapshot()) {
            Catalog catalog = database.loadCatalog(snapshot, BlockingMode.BLOCKING);
            coveredRoles = listCoveredRoles(catalog);
            requestKeys = listRequestKeys(requestId);
            if (isCommittedIn(snapshot, requestId)) {
                return wait.awaitAppliedState();
            }
            List<FormerRoleNames.FormerName> formerNames = listFormerNames(snapshot, catalog);
            ClusterRecord record = ClusterRecord.read(snapshot, BlockingMode.BLOCKING);
            SqlException refusal =
                    orphanedRequests.findRefusal(snapshot, catalog, coveredRoles, requestId, BlockingMode.BLOCKING);
            if (refusal != null) {
                throw refusal;
            }
            long retainedSeconds = RequestTable.getRetainedSeconds(snapshot, record);
            if (maxAgeSeconds >= retainedSeconds
                    && Stream.concat(
                                    requestKeys.stream(),
                                    formerNames.stream()
                                            .map(former -> RequestTable.createRequestKey(former.name(), requestId)))
                            .anyMatch(key -> RequestTable.mayHaveExpired(snapshot, record, key))) {
                throw new SqlException(
                                SqlState.REQUEST_EXPIRED,
                                "the outcome of this request id is not known: it may have committed over retentionSeconds=%d ago"
                                        .formatted(retainedSeconds))
                        .withHint("If the request is younger, pass its age: ordo_resolve_request(id, seconds).");
            }
        }
        List<CompletableFuture<Submitter.Delivery>> deliveries = requestKeys.stream()
                .map(key -> wait.submitMessage(new Message.ResolveRequest(key)))
                .toList();
        return CompletableFuture.allOf(deliveries.toArray(CompletableFuture[]::new))
                .thenCompose(_ -> {
                    for (CompletableFuture<Submitter.Delivery> delivery : deliveries) {
                        if (((Outcome.Answer) Futures.getOutcome(delivery.join())).value()) {
                            return wait.awaitDelivery(delivery.join());
                        }
                    }
                    // After a long pause of this process, a row may have expired between the snapshot and the messages.
                    if (wait.isOverdue()) {
                        throw Futures.createUnreachableError();
                    }
                    return CompletableFuture.completedFuture(false);
                });
    }

    /** Returns whether snapshot has the commit of requestId, for the roles that {@link #resolve} has covered. It may read the disk. */
    public boolean isCommittedIn(Snapshot snapshot, String requestId) {
        if (GeneratedRequestId.hasPrefix(requestId)) {
            return new GeneratedRequestTable(snapshot).isCommitted(snapshot, GeneratedRequestId.parse(requestId));
        }
        Catalog catalog = database.loadCatalog(snapshot, BlockingMode.BLOCKING);
        ClusterRecord record = ClusterRecord.read(snapshot, BlockingMode.BLOCKING);
        return listRequestKeys(requestId).stream()
                        .anyMatch(key -> RequestTable.isCommitted(snapshot, record, key, Long.MAX_VALUE))
                || listFormerNames(snapshot, catalog).stream()
                        .anyMatch(former -> RequestTable.isCommitted(
                                snapshot,
                                record,
                                RequestTable.createRequestKey(former.name(), requestId),
                                former.lastSeqno()))
                || (getCallerRole(catalog).isSuperuser()
                        && orphanedRequests.findCommitSeqno(snapshot, catalog, requestId, BlockingMode.BLOCKING)
                                != Long.MAX_VALUE);
    }

    /** Returns whether the message with id has taken effect, and bars it otherwise. Knowing id authorizes that. It blocks. */
    public boolean resolveGenerated(GeneratedRequestId id) {
        if (!hasGeneratedIds()) {
            Futures.getResult(
                    wait.awaitAppliedState()); // Its origin may have applied the finalization before this site.
            if (!hasGeneratedIds()) {
                return false;
            }
        }
        Submitter.Delivery bar =
                wait.submitMessage(new Message.BarGeneratedRequest(id)).join();
        Futures.getOutcome(bar);
        try (Snapshot latest = database.store.acquireSnapshot()) {
            if (!new GeneratedRequestTable(latest).isCommitted(latest, id)) {
                return false;
            }
        }
        return Futures.getResult(wait.awaitDelivery(bar));
    }

    private boolean hasGeneratedIds() {
        return database.getClusterVersion() >= ClusterVersion.GENERATED_REQUEST_IDS;
    }

    /** Returns whether a resolution must be repeated, because roles have changed while it was in flight. It may block. */
    public boolean haveRolesChanged() {
        return !coveredRoles.equals(listCoveredRoles(database.loadLatestCatalog(BlockingMode.BLOCKING)));
    }

    private Role getCallerRole(Catalog catalog) {
        return catalog.getRole(client.getRoleName());
    }

    private List<Role> listCoveredRoles(Catalog catalog) {
        AccessControl access = new AccessControl(catalog, getCallerRole(catalog));
        return catalog.getObjects(Role.class).stream()
                .filter(role -> access.canActAs(role.oid()) || role.name().equals(client.getUserName()))
                .toList();
    }

    private List<FormerRoleNames.FormerName> listFormerNames(Snapshot snapshot, Catalog catalog) {
        return getCallerRole(catalog).isSuperuser()
                ? FormerRoleNames.listAllNames(snapshot, BlockingMode.BLOCKING)
                : coveredRoles.stream()
                        .flatMap(
                                role -> FormerRoleNames.listNames(snapshot, role.oid(), BlockingMode.BLOCKING).stream())
                        .toList();
    }

    private List<byte[]> listRequestKeys(String requestId) {
        Stream<String> roleNames = coveredRoles.stream().map(Role::name);
        return Stream.concat(Stream.of(client.getUserName()), roleNames)
                .distinct()
                .map(name -> RequestTable.createRequestKey(name, requestId))
                .toList();
    }
}
