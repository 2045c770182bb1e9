package dev.ordo.session.context;

import com.google.common.base.Strings;
import dev.ordo.session.settings.Setting;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.GeneratedRequestId;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Confines {@code ordo.request_id} to the transaction that sets it, because a pool may give the next one to another request. A client
 * that expects it to apply later gets an error. Below cluster version 5, an id that is set without LOCAL lasts until it is used.
 */
public final class RequestIdScope {
    private static final String HINT =
            "Send it with its transaction, in one message or after BEGIN: SET LOCAL ordo.request_id = 'order-1'; UPDATE ...";

    private final SessionContext context;

    /** Null unless the running transaction has set an id that ends with it. */
    private @Nullable Assignment assignment;

    /** @param seqno that which the site had applied at the time */
    private record Assignment(boolean isLocal, boolean precedesStatement, long seqno) {}

    RequestIdScope(SessionContext context) {
        this.context = context;
    }

    /** Sets the id; a null value resets it. */
    void setRequestId(@Nullable String value, boolean isLocal) {
        if (value != null && GeneratedRequestId.hasPrefix(value)) {
            throw SqlException.invalidParameter("a generated request id cannot be the value of ordo.request_id")
                    .withHint("Pass it to ordo_resolve_request, and repeat the transaction if the answer is aborted.");
        }
        boolean isScoped = context.engine.getClusterVersion() >= ClusterVersion.TRANSACTION_REQUEST_IDS
                && !Strings.isNullOrEmpty(value);
        context.settings.set(Setting.REQUEST_ID.getDisplayName(), value, isLocal || isScoped);
        assignment = isScoped ? new Assignment(isLocal, false, context.engine.getAppliedSeqno()) : null;
    }

    /** Notes that a statement other than a session command begins. */
    public void beginStatement() {
        if (assignment != null) {
            assignment = new Assignment(assignment.isLocal(), true, assignment.seqno());
        }
    }

    /** Lets the attempt of transaction, which is new, begin where its id was set, if that was earlier. */
    public void enlistTransaction(Transaction transaction) {
        if (assignment != null) {
            transaction.beginAttemptAt(assignment.seqno());
        }
    }

    /** Call it before a commit. It throws 25P01 if the transaction has done nothing but set the id.  */
    public void checkCommit(boolean isBlock, @Nullable Transaction transaction) {
        if (assignment == null || (transaction != null && transaction.hasWrites())) {
            return;
        }
        // A routine that sets the id for the session and reads no row is only a wrapper of SET.
        boolean mayHaveWritten = transaction != null
                && transaction.hasAdmittedUpdate()
                && (assignment.isLocal() || transaction.hasReadRows());
        // A framework may begin each request's block with SET LOCAL, and then have nothing to do.
        if (!assignment.precedesStatement() && !mayHaveWritten && !(isBlock && assignment.isLocal())) {
            throw new SqlException(
                            SqlState.NO_ACTIVE_SQL_TRANSACTION,
                            "ordo.request_id must be set inside the transaction that it identifies")
                    .withHint(HINT);
        }
        if (!assignment.isLocal()) {
            context.sendNotice(
                    "WARNING",
                    new SqlException(
                                    SqlState.WARNING,
                                    "ordo.request_id ends with this transaction, which has written nothing")
                            .withHint(HINT));
        }
    }

    public void endTransaction() {
        assignment = null;
    }
}
