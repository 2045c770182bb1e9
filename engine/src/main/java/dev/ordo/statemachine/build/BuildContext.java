package dev.ordo.statemachine.build;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The SQL engine's context in a {@link BuildStage}. Any input besides the stage and the row throws {@link ReplayDeniedException}. */
final class BuildContext implements ExecutionContext {
    /** Bounds the loops of a routine for one row. */
    private static final int MAX_ITERATION_COUNT = 100_000;

    private final BuildStage stage;
    private final Catalog catalog;
    private final RowMeter meter;
    private final HashFunction randomFunction;
    private byte[] rowKey = {};
    private int randomValueCount;
    private long iterationCount;

    /** While true, it may print the names of objects, on which only the text of an error depends. */
    boolean isDescribingKey;

    BuildContext(BuildStage stage, Catalog catalog, RowMeter meter) {
        this.meter = meter;
        this.stage = stage;
        this.catalog = catalog;
        this.randomFunction = Hashing.sipHash24(
                stage.seed().getMostSignificantBits(), stage.seed().getLeastSignificantBits());
    }

    void beginRow(byte[] key) {
        rowKey = key;
        randomValueCount = 0;
        iterationCount = 0;
    }

    @Override
    public long nextRandomLong() {
        return randomFunction
                .newHasher()
                .putInt(randomValueCount++)
                .putBytes(rowKey)
                .hash()
                .asLong();
    }

    @Override
    public void chargeRows(int rowCount) {
        iterationCount += rowCount;
        if (iterationCount > MAX_ITERATION_COUNT) {
            throw ReplayDeniedException.forLimit("maxIterationCount", MAX_ITERATION_COUNT);
        }
        meter.chargeWork((long) rowCount * Execution.WORK_UNITS_PER_ROW);
    }

    @Override
    public void chargeBudget(long units) {
        meter.chargeWork(units);
    }

    @Override
    public void reserveMemory(long byteCount) {
        meter.chargeMemory(byteCount);
    }

    @Override
    public void reserveWorkingMemory(long byteCount) {
        meter.reserveWorkingMemory(byteCount);
    }

    @Override
    public long getMaxWorkingBytes() {
        return meter.getLimits().maxWorkingBytes();
    }

    @Override
    public void reportObjectUse(List<Integer> oids) {
        for (int oid : oids) {
            if (catalog.findObject(oid) instanceof Relation relation) {
                throw ReplayDeniedException.forConstruct(relation.name());
            }
        }
    }

    @Override
    public String getRoleName() {
        return stage.roleName();
    }

    @Override
    public List<String> getSearchPath() {
        return stage.searchPath();
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return stage.timeZone();
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return stage.intervalStyle();
    }

    @Override
    public DateOrder getDateOrder() {
        return stage.dateOrder();
    }

    @Override
    public long getTransactionTimestamp() {
        return stage.transactionTimestamp();
    }

    @Override
    public long getStatementTimestamp() {
        return stage.statementTimestamp();
    }

    @Override
    public long getClockTimestamp() {
        return stage.statementTimestamp();
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {
        return new DeferredConstraints(_ -> {});
    }

    @Override
    public void reportCatalogRead() {
        if (!isDescribingKey) {
            throw ReplayDeniedException.forConstruct("a query of the catalog");
        }
    }

    @Override
    public long nextRowId() {
        throw ReplayDeniedException.forConstruct("an insertion");
    }

    @Override
    public long nextSequenceValue(Sequence sequence) {
        throw ReplayDeniedException.forConstruct("nextval");
    }

    @Override
    public long getCurrentSequenceValue(@Nullable Sequence sequence) {
        throw ReplayDeniedException.forConstruct("currval");
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        throw ReplayDeniedException.forConstruct("setval");
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        throw ReplayDeniedException.forConstruct("a notice");
    }

    @Override
    public TransactionLocks getTransactionLocks() {
        throw ReplayDeniedException.forConstruct("a lock");
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name) {
        throw ReplayDeniedException.forConstruct(name);
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        throw ReplayDeniedException.forConstruct(name);
    }
}
