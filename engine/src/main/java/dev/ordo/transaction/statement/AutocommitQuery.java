package dev.ordo.transaction.statement;

import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.retry.TransactionRequired;
import dev.ordo.transaction.snapshot.StateConfirmation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a short query that is a whole transaction. Nothing can follow it, so it needs no read set, no step and no participant.
 * Whatever does need one throws {@link TransactionRequired}. See journal/decisions/autocommit-queries.md.
 */
public final class AutocommitQuery implements ExecutionContext {
    private final StatementEnvironment environment;
    private final ClientContext client;
    private final ExecutionBudget budget;

    /** The value of {@code now()}, or 0 until it is first asked for. */
    private long timestamp;

    public AutocommitQuery(StatementEnvironment environment, ClientContext client, long timestamp) {
        this.environment = environment;
        this.client = client;
        this.timestamp = timestamp;
        this.budget =
                new ExecutionBudget(environment.scheduler(), environment.memory(), client, BlockingMode.NON_BLOCKING);
    }

    /** Writes the rows of query on the latest snapshot to output, and returns their count. After an exception, the caller discards them. */
    public long writeRows(
            PreparedSql query, @Nullable Object[] parameters, RowOutput output, StateConfirmation confirmation) {
        try (ReadOnlyKeyspace keyspace =
                new ReadOnlyKeyspace(environment.database().store.acquireSnapshot())) {
            PlannedExecution planned = query.planExecution(keyspace, this);
            PreparedSql current = planned.getStatement();
            if (!current.equals(query)
                    && !(current.isReadOnly() && current.getColumns().equals(query.getColumns()))) {
                throw TransactionRequired.INSTANCE;
            }
            long rowCount = planned.writeRows(parameters, output);
            confirmation.requireConfirmed(keyspace.getSeqno(), BlockingMode.NON_BLOCKING);
            return rowCount;
        } finally {
            budget.releaseMemory();
        }
    }

    @Override
    public long getTransactionTimestamp() {
        timestamp = timestamp != 0 ? timestamp : getClockTimestamp();
        return timestamp;
    }

    @Override
    public long getStatementTimestamp() {
        return getTransactionTimestamp();
    }

    @Override
    public long getClockTimestamp() {
        return DateTimes.fromUnixMicros(environment.scheduler().getWallClockMicros());
    }

    @Override
    public long nextRandomLong() {
        return environment.random().nextLong();
    }

    @Override
    public String getRoleName() {
        return client.getRoleName();
    }

    @Override
    public void checkRole(Catalog catalog) {
        client.checkRole(catalog);
    }

    @Override
    public List<String> getSearchPath() {
        return client.getSearchPath();
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return client.getTimeZone();
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return client.getIntervalStyle();
    }

    @Override
    public DateOrder getDateOrder() {
        return client.getDateOrder();
    }

    @Override
    public void chargeRows(int rowCount) {
        budget.chargeRows(rowCount);
    }

    @Override
    public void reserveWorkingMemory(long byteCount) {
        budget.reserveWorkingMemory(byteCount);
    }

    @Override
    public void reserveParserMemory(String text) {
        reserveWorkingMemory(HeapEstimates.estimatePlanBytes(text));
    }

    @Override
    public void reserveMemory(long byteCount) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public long nextRowId() {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public long nextSequenceValue(Sequence sequence) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public long getCurrentSequenceValue(@Nullable Sequence sequence) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public int getLastSequenceOid() {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public TransactionLocks getTransactionLocks() {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public RowLocker getRowLocker() {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        throw TransactionRequired.INSTANCE;
    }
}
