package dev.ordo.adapter;

import com.google.common.collect.MapMaker;
import dev.ordo.release.api.HostContext;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.statemachine.CommitGuards;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The context in which release 0.3.0 executes one statement for the host. */
final class ImportedContext implements ExecutionContext {
    private static final Map<Sequence, byte[]> SEQUENCE_ENCODINGS =
            new MapMaker().weakKeys().makeMap();

    final HostContext host;
    private final SiteObjects siteObjects;
    private SqlTimeZone timeZone = SqlTimeZone.UTC;

    /** Null, or what the host has not been told yet. */
    private @Nullable DeferredConstraints deferredConstraints;

    ImportedContext(HostContext host, SiteObjects siteObjects) {
        this.host = host;
        this.siteObjects = siteObjects;
    }

    /** Hands the deferred checks over to the host, which keeps them until the commit. Call it before returning to the host. */
    void exportDeferredChecks() {
        DeferredConstraints constraints = deferredConstraints;
        if (constraints == null) {
            return;
        }
        deferredConstraints = null;
        for (DeferredConstraints.Check check : constraints.getChecks()) {
            host.deferForeignKeyCheck(
                    check.tableOid(),
                    check.foreignKeyOid(),
                    ReleaseConversions.exportRow(check.values()),
                    check.rowKeys());
        }
        constraints.getKeyChecks().forEach(host::deferKeyCheck);
        DeferredConstraints.Modes modes = constraints.getModes();
        host.setConstraintModes(
                new HostContext.ConstraintModes(modes.modeOfAll(), modes.modeByOid()), constraints.hasForcedChecks());
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {
        if (deferredConstraints == null) {
            HostContext.ConstraintModes modes = host.getConstraintModes();
            deferredConstraints = new DeferredConstraints();
            deferredConstraints.restoreModes(new DeferredConstraints.Modes(modes.modeOfAll(), modes.modeByOid()));
        }
        return deferredConstraints;
    }

    @Override
    public int getClusterVersion() {
        return host.getClusterVersion();
    }

    @Override
    public String getRoleName() {
        return host.getRoleName();
    }

    @Override
    public List<String> getSearchPath() {
        return host.getSearchPath();
    }

    @Override
    public long getTransactionTimestamp() {
        return host.getTransactionTimestamp();
    }

    @Override
    public long getStatementTimestamp() {
        return host.getStatementTimestamp();
    }

    @Override
    public long getClockTimestamp() {
        return host.getClockTimestamp();
    }

    @Override
    public long nextRandomLong() {
        return host.nextRandomLong();
    }

    @Override
    public long nextRowId() {
        return host.nextRowId();
    }

    @Override
    public int getLastSequenceOid() {
        return host.getLastSequenceOid();
    }

    @Override
    public void chargeRows(int rowCount) {
        host.chargeRows(rowCount);
    }

    @Override
    public void reserveMemory(long byteCount) {
        host.reserveMemory(byteCount);
    }

    @Override
    public void reserveWorkingMemory(long byteCount) {
        host.reserveWorkingMemory(byteCount);
    }

    @Override
    public void reserveParserMemory(String text) {
        host.reserveParserMemory(text);
    }

    @Override
    public long getSpillThresholdBytes() {
        return host.getSpillThresholdBytes();
    }

    @Override
    public void reportCatalogRead() {
        host.reportCatalogRead();
    }

    @Override
    public void reportRowTypes(List<Integer> relationOids) {
        host.reportRowTypes(relationOids);
    }

    @Override
    public void denyReplay(String construct) {
        host.denyReplay(construct);
    }

    @Override
    public void reportModification(boolean isOutermost) {
        host.reportModification(isOutermost);
    }

    @Override
    public Runnable saveSettings() {
        return host.saveSettings();
    }

    @Override
    public <T extends @Nullable Object> T runSiteActionAs(String ownerName, Supplier<T> action) {
        return host.runSiteActionAs(ownerName, action);
    }

    @Override
    public SqlTimeZone getTimeZone() {
        String name = host.getTimeZoneName();
        if (!name.equals(timeZone.name())) {
            timeZone = SqlTimeZone.parse(name);
        }
        return timeZone;
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return IntervalStyle.valueOf(host.getIntervalStyleName());
    }

    @Override
    public DateOrder getDateOrder() {
        return DateOrder.valueOf(host.getDateOrderName());
    }

    private static byte[] exportSequence(Sequence sequence) {
        return SEQUENCE_ENCODINGS.computeIfAbsent(sequence, CatalogCodec::encode);
    }

    @Override
    public long nextSequenceValue(Sequence sequence) {
        return host.nextSequenceValue(exportSequence(sequence));
    }

    @Override
    public long getCurrentSequenceValue(@Nullable Sequence sequence) {
        return host.getCurrentSequenceValue(sequence == null ? null : exportSequence(sequence));
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        host.setCurrentSequenceValue(exportSequence(sequence), value);
    }

    @Override
    public void reportSetval(Sequence sequence) {
        host.reportSetval(exportSequence(sequence));
    }

    @Override
    public boolean tryClaimSequenceValues(Sequence sequence, SequenceStore.Counter counter) {
        return host.tryClaimSequenceValues(
                exportSequence(sequence), new HostContext.SequenceCounter(counter.lastValue(), counter.isCalled()));
    }

    @Override
    public SequenceStore.@Nullable Counter reclaimSequenceValues(Sequence previous, Sequence altered) {
        HostContext.SequenceCounter counter =
                host.reclaimSequenceValues(exportSequence(previous), exportSequence(altered));
        return counter == null ? null : new SequenceStore.Counter(counter.lastValue(), counter.isCalled());
    }

    @Override
    public @Nullable CommittedState openCommittedState() {
        HostContext.CommittedSnapshot snapshot = host.openCommittedState();
        return snapshot == null
                ? null
                : new CommittedState(new ImportedTransaction(snapshot.getKeyspace(), host), snapshot.getSeqno());
    }

    @Override
    public SpillSpace.SpillFile createSpillFile() {
        return new ImportedFile(host.createSpillFile());
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        host.sendNotice(severity, ReleaseConversions.exportError(notice));
    }

    @Override
    public @Nullable TransactionLocks getTransactionLocks() {
        return getClusterVersion() < CommitGuards.MIN_CLUSTER_VERSION ? null : host::acquireTransactionLock;
    }

    @Override
    public boolean acquireUnqueuedLock(@Nullable Object[] key, boolean isShared, boolean waits) {
        return host.acquireTransactionLock(key, isShared, waits);
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name) {
        SiteObjects.Relation relation = siteObjects.relations().stream()
                .filter(known -> known.name().equals(name))
                .findFirst()
                .orElseThrow();
        return host.readSiteRelation(name, ResultColumn.listNames(relation.columns())).stream()
                .map(ReleaseConversions::importRow)
                .toList();
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        return ReleaseConversions.importValue(host.callSiteFunction(name, ReleaseConversions.exportRow(arguments)));
    }

    @Override
    public @Nullable EscrowWrites getEscrowWrites() {
        List<HostContext.EscrowColumn> columns = host.findReadEscrowColumns();
        return columns == null ? null : new EscrowRecorder(host, columns);
    }

    private record EscrowRecorder(HostContext host, List<HostContext.EscrowColumn> columns)
            implements EscrowWrites.Recorder {
        @Override
        public List<ColumnId> getReadColumns() {
            return columns.stream()
                    .map(column -> new ColumnId(column.tableOid(), column.columnId()))
                    .toList();
        }

        @Override
        public void recordChange(
                ColumnId column, byte[] rowKey, @Nullable BigDecimal oldValue, @Nullable BigDecimal newValue) {
            host.recordEscrowChange(
                    new HostContext.EscrowColumn(column.tableOid(), column.columnId()), rowKey, oldValue, newValue);
        }
    }

    private record ImportedFile(HostContext.TemporaryFile file) implements SpillSpace.SpillFile {
        @Override
        public void append(byte[] bytes, int length) {
            file.append(bytes, length);
        }

        @Override
        public byte[] read(long position, int length) {
            return file.read(position, length);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
