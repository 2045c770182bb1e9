package dev.ordo.sql.executor;

import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.TableBuilds;
import dev.ordo.sql.TableSizes;
import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The methods that an {@link Execution} passes on to its caller's context unchanged. */
public abstract sealed class ForwardingContext implements ExecutionContext permits Execution {
    final ExecutionContext context;

    ForwardingContext(ExecutionContext context) {
        this.context = context;
    }

    @Override
    public @Nullable ProcedureProgress findProcedureProgress() {
        return context.findProcedureProgress();
    }

    @Override
    public long getReplanningRowCount() {
        return context.getReplanningRowCount();
    }

    @Override
    public TableSizes getTableSizes() {
        return context.getTableSizes();
    }

    @Override
    public long getSpillThresholdBytes() {
        return context.getSpillThresholdBytes();
    }

    @Override
    public SpillSpace.SpillFile createSpillFile() {
        return context.createSpillFile();
    }

    @Override
    public void denyReplay(String construct) {
        context.denyReplay(construct);
    }

    @Override
    public void chargeBudget(long units) {
        context.chargeBudget(units);
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return context.getIntervalStyle();
    }

    @Override
    public DateOrder getDateOrder() {
        return context.getDateOrder();
    }

    @Override
    public long getTransactionTimestamp() {
        return context.getTransactionTimestamp();
    }

    @Override
    public long getStatementTimestamp() {
        return context.getStatementTimestamp();
    }

    @Override
    public long getClockTimestamp() {
        return context.getClockTimestamp();
    }

    @Override
    public long nextRandomLong() {
        return context.nextRandomLong();
    }

    @Override
    public long nextRowId() {
        return context.nextRowId();
    }

    @Override
    public long nextSequenceValue(Sequence sequence) {
        return context.nextSequenceValue(sequence);
    }

    @Override
    public long getCurrentSequenceValue(@Nullable Sequence sequence) {
        return context.getCurrentSequenceValue(sequence);
    }

    @Override
    public int getLastSequenceOid() {
        return context.getLastSequenceOid();
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        context.setCurrentSequenceValue(sequence, value);
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        context.sendNotice(severity, notice);
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {
        return context.getDeferredConstraints();
    }

    @Override
    public RowLocker getRowLocker() {
        return context.getRowLocker();
    }

    @Override
    public TransactionLocks getTransactionLocks() {
        return context.getTransactionLocks();
    }

    @Override
    public void reserveMemory(long byteCount) {
        context.reserveMemory(byteCount);
    }

    @Override
    public void reserveWorkingMemory(long byteCount) {
        context.reserveWorkingMemory(byteCount);
    }

    @Override
    public long getMaxWorkingBytes() {
        return context.getMaxWorkingBytes();
    }

    @Override
    public void reserveParserMemory(String text) {
        context.reserveParserMemory(text);
    }

    @Override
    public @Nullable EscrowWrites getEscrowWrites() {
        return context.getEscrowWrites();
    }

    @Override
    public @Nullable ExportView getExportView() {
        return context.getExportView();
    }

    @Override
    public void reportCatalogRead() {
        context.reportCatalogRead();
    }

    @Override
    public void reportSearchPath(List<String> searchPath, String roleName) {
        context.reportSearchPath(searchPath, roleName);
    }

    @Override
    public Catalog trackLookups(Catalog current) {
        return context.trackLookups(current);
    }

    @Override
    public @Nullable TableBuilds findTableBuilds() {
        return context.findTableBuilds();
    }

    @Override
    public IdAllocator getIdAllocator() {
        return context.getIdAllocator();
    }

    @Override
    public void reportModification(boolean isOutermost) {
        context.reportModification(isOutermost);
    }

    @Override
    public void reportMemberScan(int tableOid, int memberOid) {
        context.reportMemberScan(tableOid, memberOid);
    }

    @Override
    public void reportSchemaEvent(SchemaEvent event) {
        context.reportSchemaEvent(event);
    }

    @Override
    public void reportRoutineDdl(String text) {
        context.reportRoutineDdl(text);
    }

    @Override
    public boolean mayHaveReplicationSlot() {
        return context.mayHaveReplicationSlot();
    }

    @Override
    public void reportSetval(Sequence sequence) {
        context.reportSetval(sequence);
    }

    @Override
    public boolean tryClaimSequenceValues(Sequence sequence, SequenceStore.Counter counter) {
        return context.tryClaimSequenceValues(sequence, counter);
    }

    @Override
    public SequenceStore.@Nullable Counter reclaimSequenceValues(Sequence previous, Sequence altered) {
        return context.reclaimSequenceValues(previous, altered);
    }
}
