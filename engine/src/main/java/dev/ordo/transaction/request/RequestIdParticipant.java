package dev.ordo.transaction.request;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.request.FormerRoleNames;
import dev.ordo.statemachine.request.RequestResult;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's request id. It refuses the id in each state that shows its outcome, before a retry can read its own earlier effects,
 * and puts it into the commit.
 */
public final class RequestIdParticipant implements TransactionParticipant {
    private record Subject(String requestId, String roleName, long snapshotSeqno) {}

    private final LocalDatabase database;
    private final OrphanedRequests orphanedRequests;
    private final ClientContext client;
    /** The seqno of the first snapshot that was checked. A later fence also refuses the site's own retries of this attempt. */
    private long firstSeqno = Long.MAX_VALUE;

    private @Nullable String usedRequestId;
    private @Nullable Subject checked;

    /** That of the last update that returns rows, unless it has been rolled back. */
    private @Nullable RequestResult result;

    public RequestIdParticipant(LocalDatabase database, OrphanedRequests orphanedRequests, ClientContext client) {
        this.database = database;
        this.orphanedRequests = orphanedRequests;
        this.client = client;
    }

    /** Continues the attempt of the client that predecessor has begun. */
    public void continueAttempt(RequestIdParticipant predecessor) {
        firstSeqno = predecessor.firstSeqno;
    }

    /** Makes the commit carry requestId. The order refuses only a fence after snapshot, so this throws for an earlier one. */
    public void markUsed(String requestId, Snapshot snapshot, BlockingMode mode) {
        usedRequestId = requestId;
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
            commit.setRequestId(
                    usedRequestId,
                    RequestTable.createRequestKey(client.getUserName(), usedRequestId),
                    client.getRoleName().equals(client.getUserName())
                            ? null
                            : RequestTable.createRequestKey(client.getRoleName(), usedRequestId));
        }
    }

    /** Throws OD001 or OD002 if requestId has an outcome in snapshot, and 40001 if another attempt has fenced this one. */
    public void checkUnused(@Nullable String requestId, Snapshot snapshot, BlockingMode mode) {
        Subject subject = requestId == null ? null : new Subject(requestId, client.getRoleName(), snapshot.getSeqno());
        SqlException refusal = subject == null || subject.equals(checked) ? null : findRefusal(subject, snapshot, mode);
        if (refusal != null) {
            throw refusal;
        }
        checked = subject;
    }

    /** Returns the error if the request id that was checked last has an outcome in snapshot, else null. It may block. */
    public @Nullable SqlException findRefusal(Snapshot snapshot) {
        return checked == null ? null : findRefusal(checked, snapshot, BlockingMode.BLOCKING);
    }

    private @Nullable SqlException findRefusal(Subject subject, Snapshot snapshot, BlockingMode mode) {
        firstSeqno = Math.min(firstSeqno, snapshot.getSeqno());
        Catalog catalog = database.loadCatalog(snapshot, mode);
        String userName = client.getUserName();
        List<Role> roles = new ArrayList<>();
        List<FormerRoleNames.FormerName> names = new ArrayList<>();
        for (String name :
                userName.equals(subject.roleName()) ? List.of(userName) : List.of(userName, subject.roleName())) {
            Role role = catalog.findRole(name);
            if (role != null) {
                roles.add(role);
                names.addAll(FormerRoleNames.listNames(snapshot, role.oid(), mode));
            }
            names.add(new FormerRoleNames.FormerName(name, Long.MAX_VALUE));
        }
        for (FormerRoleNames.FormerName name : names) {
            SqlException refusal = RequestTable.findRefusal(
                    snapshot,
                    RequestTable.createRequestKey(name.name(), subject.requestId()),
                    firstSeqno,
                    name.lastSeqno(),
                    mode);
            if (refusal != null) {
                return refusal;
            }
        }
        return orphanedRequests.findRefusal(snapshot, catalog, roles, subject.requestId(), mode);
    }
}
