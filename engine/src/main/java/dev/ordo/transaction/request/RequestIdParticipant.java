package dev.ordo.transaction.request;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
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
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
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

    private final RoleLookups roleLookups;
    private final TenantUses tenantUses;

    /** Null unless the id also belongs to a role other than the user. */
    private @Nullable String ownerRoleName;

    private long settingsHash;
    private List<Integer> lookupOids = List.of();

    /** The execution that {@link #checked} belongs to. */
    private @Nullable RecordingTransaction execution;

    /** Whether the id has committed, and the error waits for the role and the settings with which the attempt first uses a relation other than a lookup. */
    private boolean isRefusalDeferred;

    /** Null, or the running attempt if it has used such a relation as its user. It may still set a role, so its end decides the error. */
    private @Nullable StatementAttempt undecidedAttempt;

    /** That of the last update that returns rows, unless it has been rolled back. */
    private @Nullable RequestResult result;

    /** The role that may see {@link #result}. */
    private @Nullable String resultRoleName;

    /** The role with which the transaction has last used a relation. */
    private @Nullable String lastRelationRoleName;

    /** Whether the result may hold data that the owner of the id, with the settings of the commit, cannot read. */
    private boolean isResultWithheld;

    public RequestIdParticipant(
            LocalDatabase database,
            OrphanedRequests orphanedRequests,
            ClientContext client,
            TenantUses tenantUses,
            long beginSeqno) {
        this.firstSeqno = beginSeqno;
        this.database = database;
        this.orphanedRequests = orphanedRequests;
        this.client = client;
        this.tenantUses = tenantUses;
        this.roleLookups = new RoleLookups(client.getSessionRoleName());
    }

    /** Makes the commit carry requestId. The order refuses only a fence after the snapshot of current, so this throws for an earlier one. */
    public void markUsed(String requestId, RecordingTransaction current, BlockingMode mode) {
        Snapshot snapshot = current.getSnapshot();
        usedRequestId = requestId;
        String roleName = resolveRoleName(current);
        ownerRoleName = roleName.equals(client.getUserName()) ? null : roleName;
        isResultWithheld = (!roleName.equals(client.getSessionRoleName()) && !roleName.equals(resultRoleName))
                || tenantUses.hasRoleBesides(List.of(roleName, client.getUserName()))
                || (tenantUses.hasSettingBesides(client.listCustomSettings())
                        && isSubjectToPolicies(database.loadCatalog(snapshot, mode), roleName));
        if (database.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS) {
            settingsHash = computeSettingsHash(database.loadCatalog(snapshot, mode), roleName);
            lookupOids = ownerRoleName == null ? List.of() : roleLookups.listLookupOids(current, roleName);
        }
        SqlException refusal = checked == null || checked.snapshotSeqno() == snapshot.getSeqno()
                ? null
                : findRefusal(checked, snapshot, mode);
        if (refusal != null && refusal.state() == SqlState.SERIALIZATION_FAILURE) {
            throw refusal;
        }
    }

    /** Returns the session's role. If that is its user again, as after a pool's RESET ROLE, it returns the role that has made all writes. */
    private String resolveRoleName(RecordingTransaction current) {
        String roleName = client.getSessionRoleName();
        if (database.getClusterVersion() < ClusterVersion.SECOND_CORRECTIONS) {
            return roleName;
        }
        roleLookups.recordRole(roleName, current);
        String writerName = isRunningAsUser() ? roleLookups.findFormerWriter(current) : null;
        return writerName != null ? writerName : roleName;
    }

    /** Notes the result of an update that returns rows. If its function has reset the role, and has used no relation since, it is that role's result. */
    public void recordResult(int stepIndex, BufferedResult rows) {
        result = RequestResult.of(stepIndex, rows);
        resultRoleName = isRunningAsUser() ? lastRelationRoleName : client.getSessionRoleName();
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
            if (result != null
                    && !isResultWithheld
                    && database.getClusterVersion() >= ClusterVersion.TRANSACTION_REQUEST_IDS) {
                commit.setSection(RequestResult.SECTION_TAG, result.encode());
            }
            if (settingsHash != 0) {
                commit.setSection(StoredResult.SETTINGS_SECTION_TAG, Longs.toByteArray(settingsHash));
            }
            if (!lookupOids.isEmpty()) {
                commit.setSection(StoredResult.LOOKUPS_SECTION_TAG, StoredResult.encodeOids(lookupOids));
            }
            commit.setRequestId(
                    usedRequestId,
                    RequestTable.createRequestKey(client.getUserName(), usedRequestId),
                    ownerRoleName == null ? null : RequestTable.createRequestKey(ownerRoleName, usedRequestId));
        }
    }

    private boolean isRunningAsUser() {
        return client.getSessionRoleName().equals(client.getUserName());
    }

    /** Throws OD001 or OD002 if requestId has an outcome in the snapshot of current, and 40001 if another attempt has fenced this one. */
    public void checkUnused(@Nullable String requestId, RecordingTransaction current, BlockingMode mode) {
        execution = current;
        Snapshot snapshot = current.getSnapshot();
        boolean isRoleFinal = undecidedAttempt == null && (current.hasReadRows() || current.getWriteCount() > 0);
        Subject subject = requestId == null
                ? null
                : new Subject(requestId, resolveRoleName(current), snapshot.getSeqno(), isRoleFinal);
        SqlException refusal = subject == null || subject.equals(checked) ? null : findRefusal(subject, snapshot, mode);
        if (refusal != null) {
            throw refusal;
        }
        checked = subject;
    }

    /** Call it before current records the use of further objects. */
    public void prepareObjectUse(RecordingTransaction current) {
        roleLookups.recordRole(client.getSessionRoleName(), current);
    }

    /** Aborts attempt, which is about to use the objects with oids, if one is a relation and a refusal was deferred. */
    public void checkObjectUse(List<Integer> oids, StatementAttempt attempt) {
        RecordingTransaction current = attempt.getRecording();
        recordRelationUse(oids, current);
        if (!isRefusalDeferred) {
            return;
        }
        execution = current;
        if (RoleLookups.listRelationOids(oids, database.loadCatalog(current.getSnapshot(), current.getReadMode()))
                .isEmpty()) {
            return;
        }
        if (isRunningAsUser() && attempt.isInStatementLoop() && !attempt.isStreaming()) {
            undecidedAttempt = attempt;
            attempt.setOutputWithheld(true);
        } else {
            throwDeferredRefusal();
        }
    }

    private void recordRelationUse(List<Integer> oids, RecordingTransaction current) {
        String roleName = client.getSessionRoleName();
        if (!roleName.equals(lastRelationRoleName)) {
            Catalog catalog = database.loadCatalog(current.getSnapshot(), current.getReadMode());
            if (oids.stream().anyMatch(oid -> catalog.findObject(oid) instanceof Relation)) {
                lastRelationRoleName = roleName;
            }
        }
    }

    private void throwDeferredRefusal() {
        SqlException refusal = findDeferredRefusal();
        if (refusal != null) {
            throw new StatementAbort(refusal);
        }
    }

    private @Nullable SqlException findDeferredRefusal() {
        if (checked == null || execution == null) {
            return null;
        }
        Snapshot snapshot = execution.getSnapshot();
        return findRefusal(
                new Subject(checked.requestId(), client.getSessionRoleName(), snapshot.getSeqno(), true),
                snapshot,
                execution.getReadMode());
    }

    @Override
    public int createSavepoint() {
        undecidedAttempt = null;
        return 0;
    }

    @Override
    public void completeAttempt() {
        StatementAttempt attempt = undecidedAttempt;
        if (attempt != null) {
            undecidedAttempt = null;
            throwDeferredRefusal();
            attempt.setOutputWithheld(false);
        }
    }

    /** The error may stem from the effects of the commit, also if the attempt has used no relation, as DDL may not. */
    @Override
    public void handleAttemptError(SqlException error) {
        completeAttempt();
        SqlException refusal = isRefusalDeferred ? findDeferredRefusal() : null;
        if (refusal != null && refusal.state() == SqlState.DUPLICATE_REQUEST) {
            throw new StatementAbort(refusal);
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
        SqlException refusal = RequestTable.findRefusal(
                snapshot, keys, attemptSeqno, () -> computeSettingsHash(catalog, subject.roleName()), mode);
        if (refusal != null
                && keys.stream()
                        .map(key -> RequestTable.findScopedCommit(snapshot, key, mode))
                        .anyMatch(commit ->
                                commit != null && (!subject.isRoleFinal() || hasUsedOnlyLookups(commit, catalog)))) {
            isRefusalDeferred = true;
            return null;
        }
        return refusal != null
                ? refusal
                : orphanedRequests.findRefusal(snapshot, catalog, roles, subject.requestId(), mode);
    }

    private boolean hasUsedOnlyLookups(StoredResult commit, Catalog catalog) {
        return execution != null
                && !commit.lookupOids().isEmpty()
                && commit.lookupOids()
                        .containsAll(RoleLookups.listRelationOids(execution.usedCatalog.getUsedObjectOids(), catalog));
    }

    private static boolean isSubjectToPolicies(Catalog catalog, String roleName) {
        Role role = catalog.findRole(roleName);
        return role != null
                && catalog.getObjects(Table.class).stream()
                        .anyMatch(new AccessControl(catalog, role)::isSubjectToPolicies);
    }

    /** Returns {@link StoredResult#settingsHash}. Policies commonly take the tenant from a custom setting. */
    private long computeSettingsHash(Catalog catalog, String roleName) {
        SortedMap<String, String> settings = client.listCustomSettings();
        if (settings.isEmpty() || !isSubjectToPolicies(catalog, roleName)) {
            return 0;
        }
        Hasher hasher = Hashing.sha256().newHasher();
        settings.forEach((name, value) -> hasher.putString(name + '\0' + value + '\0', StandardCharsets.UTF_8));
        return hasher.hash().asLong();
    }
}
