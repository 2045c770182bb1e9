package dev.ordo.session.tracking;

import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.session.settings.SessionSettings;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.activity.StatementStatistics;
import dev.ordo.transaction.activity.StatementTexts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports one session's statements to {@code pg_stat_activity}, {@code pg_stat_statements}, the audit log and the slow statement log. */
public final class StatementTracker {
    /** A transaction's outcome is counted for this many of its distinct statements. */
    private static final int MAX_TRANSACTION_ENTRY_COUNT = 64;

    public final TransactionMix transactionMix = new TransactionMix();

    private final SessionActivity activity;
    private final SessionSettings settings;
    private final StatementStatistics statistics;
    private final SlowStatementLog slowLog;
    private final OutcomeListener outcomes;

    /** That of the transaction's first statement, which spares most transactions a list. */
    private StatementStatistics.@Nullable Entry firstEntry;

    private List<StatementStatistics.Entry> laterEntries = List.of();

    /** The transaction's last statement unless it is logged. An implicit commit counts toward its duration. */
    private @Nullable String unloggedText;

    /** The last DDL that a routine has started in the current statement. */
    private @Nullable String lastRoutineDdl;

    private long commitStartNanos;

    /** When the transaction's first statement of the current request began, or 0. */
    private long requestStartNanos;

    public StatementTracker(
            SessionActivity activity,
            SessionSettings settings,
            StatementStatistics statistics,
            SlowStatementLog slowLog,
            OutcomeListener outcomes) {
        this.outcomes = outcomes;
        this.activity = activity;
        this.settings = settings;
        this.statistics = statistics;
        this.slowLog = slowLog;
        AuditLog.logLogin(activity.identity);
    }

    public StatementStatistics.Entry getEntry(PreparedSql sql) {
        return statistics.getEntry(activity.identity.userOid(), sql);
    }

    public void beginStatement(PreparedStatement statement) {
        lastRoutineDdl = null;
        long nowNanos = System.nanoTime();
        activity.query =
                !statement.isPlainQuery() && statement.sql() != null && StatementTexts.mayHoldPassword(statement.sql())
                        ? StatementTexts.normalize(statement.text())
                        : StatementTexts.truncate(statement.text());
        activity.queryStartNanos = nowNanos;
        if (requestStartNanos == 0) {
            requestStartNanos = nowNanos;
        }
        activity.stateChangeNanos = nowNanos;
        if (activity.transactionStartNanos == 0) {
            activity.transactionStartNanos = nowNanos;
            firstEntry = null;
            laterEntries = List.of();
        }
        unloggedText = null;
        if (!statement.isPlainQuery() && AuditLog.isAudited(statement)) {
            AuditLog.logStatement(activity.identity, statement.text());
        }
    }

    /** Logs DDL inside a routine, unless it repeats the previous line, as after the statement has moved to a worker. */
    public void logRoutineDdl(String text) {
        if (!text.equals(lastRoutineDdl)) {
            AuditLog.logStatement(activity.identity, text);
            lastRoutineDdl = text;
        }
    }

    public void endStatement(PreparedStatement statement, long rowCount, boolean hasFailed) {
        long durationNanos = recordEnd(statement.text());
        if (statement.statistics() == null) {
            return;
        }
        StatementStatistics.Entry entry = statistics.refreshEntry(statement.statistics());
        entry.callCount.increment();
        entry.rowCount.add(rowCount);
        entry.executionNanos.add(durationNanos);
        entry.maxExecutionNanos.accumulate(durationNanos);
        if (hasFailed) {
            entry.errorCount.increment();
        }
        if (firstEntry == null) {
            firstEntry = entry;
        } else if (!entry.equals(firstEntry)
                && laterEntries.size() + 1 < MAX_TRANSACTION_ENTRY_COUNT
                && !laterEntries.contains(entry)) {
            laterEntries = laterEntries.isEmpty() ? new ArrayList<>() : laterEntries;
            laterEntries.add(entry);
        }
    }

    private void updateTransactionEntries(Consumer<StatementStatistics.Entry> update) {
        if (firstEntry != null) {
            update.accept(firstEntry);
            laterEntries.forEach(update);
        }
    }

    /** Reports an autocommit update that ran ahead of its turn, from startNanos to submissionNanos. */
    public void recordSubmittedUpdate(
            PreparedStatement statement, long rowCount, long startNanos, long submissionNanos) {
        beginStatement(statement);
        activity.queryStartNanos -= submissionNanos - startNanos;
        endStatement(statement, rowCount, false);
        activity.queryStartNanos = startNanos;
        requestStartNanos = startNanos;
        commitStartNanos = submissionNanos;
    }

    /** Starts the commit of a transaction that has written. */
    public void beginCommit() {
        commitStartNanos = System.nanoTime();
        if (requestStartNanos == 0) {
            requestStartNanos = commitStartNanos; // The later transactions of a procedure begin no statement.
        }
    }

    /** Does nothing without {@link #beginCommit}. */
    public void endCommit(boolean isCommitted, boolean isReplayed) {
        if (commitStartNanos == 0) {
            return;
        }
        recordEnd(unloggedText);
        outcomes.recordLatency(activity.stateChangeNanos - requestStartNanos);
        if (isCommitted) {
            outcomes.countCommit(isReplayed);
        }
        long durationNanos = activity.stateChangeNanos - commitStartNanos;
        updateTransactionEntries(entry -> {
            entry.commitNanos.add(durationNanos);
            if (isReplayed) {
                entry.replayCount.increment();
            }
        });
    }

    /** A failed commit has ended its transaction by now, whose entries thus stay until the next one begins. */
    public void countError(SqlException error) {
        if (error.state() == SqlState.SERIALIZATION_FAILURE) {
            outcomes.countAbort();
            updateTransactionEntries(entry -> entry.abortCount.increment());
        }
    }

    public void endRequest(char transactionStatus) {
        activity.transactionStatus = transactionStatus;
        activity.isActive = false;
        requestStartNanos = 0;
    }

    /** A transaction that has submitted a commit counts as an update even without {@code isUpdate}. */
    public void endTransaction(boolean isUpdate) {
        // Session commands, such as a driver's initial SET, have no entry and do not count.
        if (activity.transactionStartNanos != 0 && (isUpdate || firstEntry != null)) {
            transactionMix.recordTransaction(isUpdate || commitStartNanos != 0);
        }
        requestStartNanos = 0;
        activity.transactionStartNanos = 0;
        commitStartNanos = 0;
        unloggedText = null;
    }

    /** Returns the time since the last statement began, and logs text if that is long. */
    private long recordEnd(@Nullable String text) {
        activity.stateChangeNanos = System.nanoTime();
        long durationNanos = activity.stateChangeNanos - activity.queryStartNanos;
        unloggedText = text;
        if (text != null && durationNanos >= settings.getValues().getSlowStatementNanos()) {
            slowLog.logStatement(activity.identity, text, durationNanos);
            unloggedText = null;
        }
        return durationNanos;
    }
}
