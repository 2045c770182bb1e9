package dev.ordo.transaction.statement;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.SessionEffects;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.StatementAttempt;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.retry.StatementRestart;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the notices of the running statement exactly once, although it may have several attempts. */
final class StatementNotices implements TransactionParticipant {
    private static final int MAX_HELD_COUNT = 64;

    /** A running statement's notices stay in the output buffer, so those beyond this size are dropped. */
    private static final long MAX_BYTES = 4 << 20;

    private static final int OVERHEAD_BYTES = 64;

    private final ClientContext client;

    /** Held back while the statement may still move to a worker, is about to restart, or may be refused for its request id. */
    private final List<SessionEffects.Notice> heldNotices = new ArrayList<>();

    /** What the attempts of the statement have sent. A later attempt must begin with the same. */
    private final List<String> sentMessages = new ArrayList<>();

    /** Unless it is null, it takes the notices in place of the client. */
    @Nullable
    List<SessionEffects.Notice> collectedNotices;

    /** Those of the running re-execution, of which the client learns only if it replaces the first execution. */
    private final List<SessionEffects.Notice> reexecutionNotices = new ArrayList<>();

    // What the running attempt has raised.
    private int raisedCount;
    long byteCount;

    StatementNotices(ClientContext client) {
        this.client = client;
    }

    boolean hasSentNotices() {
        return !sentMessages.isEmpty();
    }

    void raiseNotice(String severity, SqlException notice, StatementAttempt attempt) {
        attempt.checkEffectsAllowed();
        if (byteCount > MAX_BYTES) {
            return;
        }
        byteCount += OVERHEAD_BYTES + notice.getTextLength();
        if (byteCount <= MAX_BYTES) {
            sendOrHoldNotice(severity, notice, attempt);
        } else {
            sendOrHoldNotice(
                    "WARNING",
                    new SqlException(
                            SqlState.WARNING,
                            "the statement's notices exceed maxNoticeBytes=%d; the rest are dropped"
                                    .formatted(MAX_BYTES)),
                    attempt);
        }
    }

    private void sendOrHoldNotice(String severity, SqlException notice, StatementAttempt attempt) {
        if (attempt.isReexecution()) {
            reexecutionNotices.add(new SessionEffects.Notice(severity, notice));
        } else if (attempt.isInStatementLoop() && raisedCount < sentMessages.size()) {
            if (!sentMessages.get(raisedCount++).equals(String.valueOf(notice.getMessage()))) {
                throw createAbort();
            }
        } else if (attempt.getMode() == BlockingMode.NON_BLOCKING
                || attempt.isRestartExpected()
                || attempt.isOutputWithheld()) {
            heldNotices.add(new SessionEffects.Notice(severity, notice));
            if (heldNotices.size() > MAX_HELD_COUNT) {
                attempt.requireWorker();
            }
        } else {
            if (attempt.isInStatementLoop()) {
                sentMessages.add(String.valueOf(notice.getMessage()));
                raisedCount++;
            }
            sendNotice(new SessionEffects.Notice(severity, notice));
        }
    }

    private void sendNotice(SessionEffects.Notice raised) {
        if (collectedNotices != null) {
            collectedNotices.add(raised);
        } else {
            client.sendNotice(raised.severity(), raised.notice());
        }
    }

    /** Aborts a completed attempt that has not repeated all notices that were sent. */
    void checkNoticesRepeated() {
        if (raisedCount < sentMessages.size()) {
            throw createAbort();
        }
    }

    private static StatementAbort createAbort() {
        return new StatementAbort(StatementRestart.forOutdatedSnapshot().error);
    }

    void sendHeldNotices(StatementAttempt attempt) {
        if (!attempt.isOutputWithheld()) {
            heldNotices.forEach(this::sendNotice);
        }
        heldNotices.clear();
    }

    void endReexecution(boolean isDiscarded) {
        if (!isDiscarded) {
            reexecutionNotices.forEach(this::sendNotice);
        }
        reexecutionNotices.clear();
    }

    @Override
    public int createSavepoint() {
        raisedCount = 0;
        byteCount = 0;
        return 0;
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        if (cause == RollbackCause.STATEMENT_RESTART) {
            heldNotices.clear();
        }
    }

    @Override
    public void endStatement() {
        sentMessages.clear();
    }
}
