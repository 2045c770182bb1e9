package dev.ordo.coordinator.commit;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.GeneratedRequestId;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import org.jspecify.annotations.Nullable;

/** Names the request id with which a client resolves the unknown outcome of one message. Thread-safe. */
public final class RequestReceipt {
    private final @Nullable String clientRequestId;
    private final boolean hasGeneratedId;

    /** Null until the message is known to have left this site. */
    private volatile @Nullable GeneratedRequestId generatedId;

    /** clusterVersion is this site's before it submits the message. */
    public RequestReceipt(@Nullable String clientRequestId, int clusterVersion) {
        this.clientRequestId = clientRequestId;
        this.hasGeneratedId = clientRequestId == null && clusterVersion >= ClusterVersion.GENERATED_REQUEST_IDS;
    }

    public void recordDelivery(Message message, int originId, Submitter.Delivery delivery) {
        if (hasGeneratedId && delivery instanceof Submitter.Sent sent) {
            generatedId = GeneratedRequestId.findFor(message, originId, sent.batchId(), sent.index());
        }
    }

    /** Returns error, a 40003, with the request id at the end of its detail. */
    public SqlException addRequestId(SqlException error) {
        Object id = clientRequestId != null ? clientRequestId : generatedId;
        return id != null
                ? addRequestId(error, id)
                : error.withHint(
                        "It may still commit later. Set ordo.request_id, so that ordo_resolve_request can give a final outcome.");
    }

    /** Returns error. If it is the 40003 of a transaction that only prepares its statement's effect, its id now resolves as aborted. */
    public static SqlException markStatementAborted(SqlException error) {
        return error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                ? addRequestId(error.withDetail(null), GeneratedRequestId.UNSUBMITTED)
                : error;
    }

    private static SqlException addRequestId(SqlException error, Object id) {
        return error.withDetail((error.detail() == null ? "" : error.detail() + "\n") + "request_id=" + id)
                .withHint(
                        "It may still commit later. Call ordo_resolve_request with this id at any site for the final outcome.");
    }
}
