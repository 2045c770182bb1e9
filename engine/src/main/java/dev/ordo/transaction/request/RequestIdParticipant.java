package dev.ordo.transaction.request;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.request.FormerRoleNames;
import dev.ordo.statemachine.request.RequestResult;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.statemachine.request.StoredResult;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's request id. It refuses the id in each state that shows its outcome, before a retry can read its own earlier effects,
 * and puts it into the commit.
 */
public final class RequestIdParticipant implements TransactionParticipant {
    private record Subject(String requestId, String roleName, long snapshotSeqno, boolean isRoleFinal) {}

    private final LocalDatabase database;
    private final OrphanedRequests orphanedRequests;
    private final ClientContext client;
    /** The seqno at which the attempt began at this site. A later fence refuses it, and the site's own retries of it. */
    private final long firstSeqno;

    private @Nullable String usedRequestId;
    private @Nullable Subject checked;

    private long settingsHash;

    /** Whether the id has committed, and the error waits for the role and the settings with which the attempt first uses a relation. */
    private boolean isRefusalDeferred;

    /** That of the last update that returns rows, unless it has been rolled back. */
    private @Nullable RequestResult result;

    public RequestIdParticipant(
            LocalDatabase database, OrphanedRequests orphanedRequests, ClientContext client, long beginSeqno) {
        this.firstSeqno = beginSeqno;
        this.database = database;
        this.orphanedRequests = orphanedRequests;
        this.client = client;
    }

    /** Makes the commit carry requestId. The order refuses only a fence after snapshot, so this throws for an earlier one. */
    public void markUsed(String requestId, Snapshot snapshot, BlockingMode mode) {
        usedRequestId = requestId;
        if (database.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS) {
            settingsHash = computeSettingsHash(database.loadCatalog(snapshot, mode));
        }
        SqlException refusal = checked == null || checked.snapshotSeqno() == snapshot.getSeqno()
                ? null
                : findRefusal(checked, snapshot, mode);
        if (refusal != null && refusal.state() == SqlState.SERIALIZATION_FAILURE) {
            throw refusal;
        }
    }

    /** Notes the result of an update that returns rows. */
    public void recordResult(int stepIndex, BufferedResult rows) {
        result = RequestResult.of(stepIndex, rows);
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        if (result != null && result.stepIndex() >= savepoint.stepCount()) {
            result = null;
        }
    }

    @Override
    public void prepareCommit(CommitBuilder commit) {
        if (usedRequestId != null) {
            if (result != null && database.getClusterVersion() >= ClusterVersion.TRANSACTION_REQUEST_IDS) {
                commit.setSection(RequestResult.SECTION_TAG, result.encode());
            }
            if (settingsHash != 0) {
                commit.setSection(StoredResult.SETTINGS_SECTION_TAG, Longs.toByteArray(settingsHash));
            }
            commit.setRequestId(
                    usedRequestId,
                    RequestTable.createRequestKey(client.getUserName(), usedRequestId),
                    client.getSessionRoleName().equals(client.getUserName())
                            ? null
                            : RequestTable.createRequestKey(client.getSessionRoleName(), usedRequestId));
        }
    }

    /** Throws OD001 or OD002 if requestId has an outcome in snapshot, and 40001 if another attempt has fenced this one. With isRoleFinal, it has used a relation. */
    public void checkUnused(@Nullable String requestId, boolean isRoleFinal, Snapshot snapshot, BlockingMode mode) {
        Subject subject = requestId == null
                ? null
                : new Subject(requestId, client.getSessionRoleName(), snapshot.getSeqno(), isRoleFinal);
        SqlException refusal = subject == null || subject.equals(checked) ? null : findRefusal(subject, snapshot, mode);
        if (refusal != null) {
            throw refusal;
        }
        checked = subject;
    }

    /** Aborts the running statement, which is about to use the objects with oids, if one is a relation and a refusal was deferred. */
    public void checkObjectUse(List<Integer> oids, Snapshot snapshot, BlockingMode mode) {
        if (!isRefusalDeferred || checked == null) {
            return;
        }
        Catalog catalog = database.loadCatalog(snapshot, mode);
        if (oids.stream()
                .map(catalog::findObject)
                .anyMatch(object -> object instanceof Relation && !(object instanceof SystemRelation))) {
            SqlException refusal = findRefusal(
                    new Subject(checked.requestId(), client.getSessionRoleName(), snapshot.getSeqno(), true),
                    snapshot,
                    mode);
            if (refusal != null) {
                throw new StatementAbort(refusal);
            }
        }
    }

    /** Returns the error if the request id that was checked last has an outcome in snapshot, else null. It may block. */
    public @Nullable SqlException findRefusal(Snapshot snapshot) {
        return checked == null ? null : findRefusal(checked, snapshot, BlockingMode.BLOCKING);
    }

    private @Nullable SqlException findRefusal(Subject subject, Snapshot snapshot, BlockingMode mode) {
        long attemptSeqno = Math.min(firstSeqno, snapshot.getSeqno());
        Catalog catalog = database.loadCatalog(snapshot, mode);
        String userName = client.getUserName();
        List<Role> roles = new ArrayList<>();
        List<RequestTable.OwnerKey> keys = new ArrayList<>();
        for (String name :
                userName.equals(subject.roleName()) ? List.of(userName) : List.of(userName, subject.roleName())) {
            List<FormerRoleNames.FormerName> ownerNames = new ArrayList<>();
            Role role = catalog.findRole(name);
            if (role != null) {
                roles.add(role);
                ownerNames.addAll(FormerRoleNames.listNames(snapshot, role.oid(), mode));
            }
            ownerNames.add(new FormerRoleNames.FormerName(name, Long.MAX_VALUE));
            for (FormerRoleNames.FormerName owner : ownerNames) {
                keys.add(new RequestTable.OwnerKey(
                        RequestTable.createRequestKey(owner.name(), subject.requestId()),
                        owner.lastSeqno(),
                        name.equals(subject.roleName())));
            }
        }
        SqlException refusal =
                RequestTable.findRefusal(snapshot, keys, attemptSeqno, () -> computeSettingsHash(catalog), mode);
        if (refusal != null
                && !subject.isRoleFinal()
                && keys.stream().anyMatch(key -> RequestTable.hasScopedCommit(snapshot, key, mode))) {
            isRefusalDeferred = true;
            return null;
        }
        return refusal != null
                ? refusal
                : orphanedRequests.findRefusal(snapshot, catalog, roles, subject.requestId(), mode);
    }

    /** Returns {@link StoredResult#settingsHash}. Policies commonly take the tenant from a custom setting. */
    private long computeSettingsHash(Catalog catalog) {
        SortedMap<String, String> settings = client.listCustomSettings();
        Role role = catalog.findRole(client.getSessionRoleName());
        if (settings.isEmpty()
                || role == null
                || catalog.getObjects(Table.class).stream()
                        .noneMatch(new AccessControl(catalog, role)::isSubjectToPolicies)) {
            return 0;
        }
        Hasher hasher = Hashing.sha256().newHasher();
        settings.forEach((name, value) -> hasher.putString(name + '\0' + value + '\0', StandardCharsets.UTF_8));
        return hasher.hash().asLong();
    }
}
