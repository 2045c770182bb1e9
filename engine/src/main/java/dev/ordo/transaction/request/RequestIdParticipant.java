package dev.ordo.transaction.request;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.request.FormerRoleNames;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses a transaction's request id in each state that shows its outcome, before a retry can read its own earlier effects. */
public final class RequestIdParticipant implements TransactionParticipant {
    private record Subject(String requestId, String roleName, long snapshotSeqno) {}

    private final LocalDatabase database;
    private final OrphanedRequests orphanedRequests;
    private final ClientContext client;
    private @Nullable String usedRequestId;
    private @Nullable Subject checked;

    public RequestIdParticipant(LocalDatabase database, OrphanedRequests orphanedRequests, ClientContext client) {
        this.database = database;
        this.orphanedRequests = orphanedRequests;
        this.client = client;
    }

    /** Makes the commit record requestId. */
    public void markUsed(String requestId) {
        usedRequestId = requestId;
    }

    @Override
    public void prepareCommit(CommitBuilder commit) {
        if (usedRequestId != null) {
            commit.setRequestKeys(
                    RequestTable.createRequestKey(client.getUserName(), usedRequestId),
                    client.getRoleName().equals(client.getUserName())
                            ? null
                            : RequestTable.createRequestKey(client.getRoleName(), usedRequestId));
        }
    }

    /** Throws OD001 or OD002 if requestId has an outcome in snapshot. */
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
                    snapshot, RequestTable.createRequestKey(name.name(), subject.requestId()), name.lastSeqno(), mode);
            if (refusal != null) {
                return refusal;
            }
        }
        return orphanedRequests.findRefusal(snapshot, catalog, roles, subject.requestId(), mode);
    }
}
