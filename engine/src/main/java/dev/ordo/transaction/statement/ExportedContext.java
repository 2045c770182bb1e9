package dev.ordo.transaction.statement;

import com.google.common.collect.MapMaker;
import dev.ordo.release.Conversions;
import dev.ordo.release.ExportedTransaction;
import dev.ordo.release.api.HostContext;
import dev.ordo.release.api.HostTransaction;
import dev.ordo.release.api.PortableError;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.EscrowWrites;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.sql.lock.RowLocker;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives one statement that the previous release executes access to its {@link OriginContext}. */
final class ExportedContext implements HostContext {
    /** By the identity of the encoding, which the previous release keeps as long as its catalog has the sequence. */
    private static final Map<byte[], Sequence> SEQUENCES =
            new MapMaker().weakKeys().makeMap();

    private static final AtomicLong DEFERRED_CHECK_COUNT = new AtomicLong();

    private final OriginContext context;

    /** The release does not tell its scans with SKIP LOCKED apart. */
    private RowLocker.@Nullable Selection selection;

    private final KeyValueTransaction transaction;

    ExportedContext(OriginContext context, KeyValueTransaction transaction) {
        this.context = context;
        this.transaction = transaction;
    }

    @Override
    public int getClusterVersion() {
        return context.getClusterVersion();
    }

    @Override
    public String getRoleName() {
        return context.getRoleName();
    }

    @Override
    public List<String> getSearchPath() {
        return context.getSearchPath();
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
    public int getLastSequenceOid() {
        return context.getLastSequenceOid();
    }

    @Override
    public void chargeRows(int rowCount) {
        context.chargeRows(rowCount);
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
    public void reserveParserMemory(String text) {
        context.reserveParserMemory(text);
    }

    @Override
    public long getSpillThresholdBytes() {
        return context.getSpillThresholdBytes();
    }

    @Override
    public void reportCatalogRead() {
        context.reportCatalogRead();
    }

    @Override
    public void reportRowTypes(List<Integer> relationOids) {
        context.reportObjectUse(relationOids);
    }

    @Override
    public void denyReplay(String construct) {
        context.denyReplay(construct);
    }

    @Override
    public void reportModification(boolean isOutermost) {
        context.reportModification(isOutermost);
    }

    @Override
    public Runnable saveSettings() {
        return context.saveSettings();
    }

    @Override
    public <T extends @Nullable Object> T runSiteActionAs(String ownerName, Supplier<T> action) {
        return context.runSiteActionAs(ownerName, action);
    }

    @Override
    public String getTimeZoneName() {
        return context.getTimeZone().name();
    }

    @Override
    public String getIntervalStyleName() {
        return context.getIntervalStyle().name();
    }

    @Override
    public String getDateOrderName() {
        return context.getDateOrder().name();
    }

    private Sequence importSequence(byte[] encoding) {
        Sequence sequence = SEQUENCES.get(encoding);
        if (sequence == null) {
            // The transaction's own catalog may be half edited. Any catalog has the types of sequences.
            Catalog catalog = context.environment
                    .database()
                    .loadCatalog(
                            Objects.requireNonNull(context.openCommittedState()).keyspace());
            sequence = (Sequence) CatalogCodec.decode(encoding, catalog);
            SEQUENCES.put(encoding, sequence);
        }
        return sequence;
    }

    @Override
    public long nextSequenceValue(byte[] sequence) {
        return context.nextSequenceValue(importSequence(sequence));
    }

    @Override
    public long getCurrentSequenceValue(byte @Nullable [] sequence) {
        return context.getCurrentSequenceValue(sequence == null ? null : importSequence(sequence));
    }

    @Override
    public void setCurrentSequenceValue(byte[] sequence, long value) {
        context.setCurrentSequenceValue(importSequence(sequence), value);
    }

    @Override
    public void reportSetval(byte[] sequence) {
        context.reportSetval(importSequence(sequence));
    }

    @Override
    public boolean tryClaimSequenceValues(byte[] sequence, SequenceCounter counter) {
        return context.tryClaimSequenceValues(
                importSequence(sequence), new SequenceStore.Counter(counter.lastValue(), counter.isCalled()));
    }

    @Override
    public @Nullable SequenceCounter reclaimSequenceValues(byte[] previous, byte[] altered) {
        SequenceStore.Counter counter =
                context.reclaimSequenceValues(importSequence(previous), importSequence(altered));
        return counter == null ? null : new SequenceCounter(counter.lastValue(), counter.isCalled());
    }

    @Override
    public @Nullable CommittedSnapshot openCommittedState() {
        OriginContext.CommittedState state = context.openCommittedState();
        return state == null ? null : new ExportedSnapshot(state);
    }

    @Override
    public TemporaryFile createSpillFile() {
        return new ExportedFile(context.createSpillFile());
    }

    @Override
    public void sendNotice(String severity, PortableError notice) {
        context.sendNotice(severity, Conversions.importError(notice));
    }

    @Override
    public ClaimResult tryClaim(byte[] rowKey, boolean allowsDeferral) {
        return switch (getSelection()
                .offerCandidate(List.of(new RowLock(rowKey, RowLockMode.UPDATE)), allowsDeferral)) {
            case TAKE -> ClaimResult.CLAIMED;
            case SKIP -> ClaimResult.CONTENDED;
            case DEFER -> ClaimResult.DEFERRED;
        };
    }

    @Override
    public void reportEndOfCandidates() {
        getSelection().reportExhaustion();
    }

    private RowLocker.Selection getSelection() {
        selection = selection != null ? selection : context.getRowLocks().openClaimSelection(context.getAttempt());
        return selection;
    }

    @Override
    public boolean acquireTransactionLock(@Nullable Object[] key, boolean isShared, boolean waits) {
        return context.getLocks().acquireTransactionLock(key, isShared, waits, context.getAttempt());
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name, List<String> columnNames) {
        List<String> currentNames = context.environment.database().sqlEngine.getSiteObjects().relations().stream()
                .filter(relation -> relation.name().equals(name))
                .flatMap(relation -> ResultColumn.listNames(relation.columns()).stream())
                .toList();
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (@Nullable Object[] row : context.readSiteRelation(name)) {
            rows.add(columnNames.stream()
                    .map(columnName -> Conversions.exportValue(row[currentNames.indexOf(columnName)]))
                    .toArray());
        }
        return rows;
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        return Conversions.exportValue(context.callSiteFunction(
                name, Arrays.stream(arguments).map(Conversions::importValue).toArray()));
    }

    @Override
    public @Nullable List<EscrowColumn> findReadEscrowColumns() {
        EscrowWrites writes = context.getEscrowWrites();
        return writes == null
                ? null
                : writes.getReadColumns().stream()
                        .map(column -> new EscrowColumn(column.tableOid(), column.columnId()))
                        .toList();
    }

    @Override
    public void recordEscrowChange(
            EscrowColumn column, byte[] rowKey, @Nullable BigDecimal oldValue, @Nullable BigDecimal newValue) {
        Objects.requireNonNull(context.getAttempt().escrowRecorder)
                .recordChange(
                        new EscrowWrites.ColumnId(column.tableOid(), column.columnId()), rowKey, oldValue, newValue);
    }

    @Override
    public ConstraintModes getConstraintModes() {
        DeferredConstraints.Modes modes = context.getConstraintModes();
        return new ConstraintModes(modes.modeOfAll(), modes.modeByOid());
    }

    @Override
    public void setConstraintModes(ConstraintModes modes, boolean hasForcedChecks) {
        DeferredConstraints constraints = context.getDeferredConstraints();
        constraints.setMode(List.of(), !hasForcedChecks);
        constraints.restoreModes(new DeferredConstraints.Modes(modes.modeOfAll(), modes.modeByOid()));
        if (hasForcedChecks) {
            context.environment.database().sqlEngine.checkDeferredConstraints(transaction, context, false);
        }
    }

    @Override
    public void deferForeignKeyCheck(
            int tableOid, int foreignKeyOid, @Nullable Object[] values, @Nullable List<byte[]> rowKeys) {
        @Nullable Object[] imported = Conversions.importRow(values);
        // The previous release has merged the equal checks of one statement. Those of different statements stay
        // separate.
        byte[] identity = (DEFERRED_CHECK_COUNT.incrementAndGet() + Arrays.deepToString(imported))
                .getBytes(StandardCharsets.UTF_8);
        context.getDeferredConstraints()
                .addCheck(new DeferredConstraints.Check(tableOid, foreignKeyOid, imported, rowKeys), identity);
    }

    @Override
    public void deferKeyCheck(byte[] prefix) {
        context.getDeferredConstraints().addKeyCheck(prefix);
    }

    private record ExportedSnapshot(OriginContext.CommittedState state) implements CommittedSnapshot {
        @Override
        public HostTransaction getKeyspace() {
            return new ExportedTransaction(state.keyspace());
        }

        @Override
        public long getSeqno() {
            return state.seqno();
        }
    }

    private record ExportedFile(SpillSpace.SpillFile file) implements TemporaryFile {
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
