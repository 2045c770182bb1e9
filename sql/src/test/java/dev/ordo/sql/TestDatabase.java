package dev.ordo.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A database in memory with one session, whose time zone is UTC. */
public final class TestDatabase implements ExecutionContext {
    /** A result with its values in text format. */
    public record Result(List<ResultColumn> columns, List<List<String>> rows, String tag) {}

    private static final long NOW_MICROS = 800_000_000_000_000L;

    private final SqlEngine engine = new SqlEngine(SiteObjects.NONE);
    private final InMemoryTransaction transaction = new InMemoryTransaction();
    private final Map<List<Integer>, Long> sequenceCounters = new HashMap<>();
    private final Map<Integer, Long> currentSequenceValues = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private DeferredConstraints deferredConstraints = new DeferredConstraints();
    private List<String> searchPath = List.of("$user", "public");
    private String roleName = "ordo";
    private boolean isInTransactionBlock;
    private SpillSpace spillSpace = new InMemorySpillSpace(Long.MAX_VALUE);
    private long lastRowId;
    private RowLocker rowLocker = RowLocker.UNCONTENDED;

    private long replanningRowCount = Long.MAX_VALUE;
    private long chargedRowCount;
    private long pageBytes = 1;
    private long availableMemoryBytes = Long.MAX_VALUE;
    private long rowBudget = 200_000_000;

    public TestDatabase() {
        CatalogStore.bootstrap(transaction, roleName, "");
    }

    public void setReplanningRowCount(long rowCount) {
        replanningRowCount = rowCount;
    }

    @Override
    public long getReplanningRowCount() {
        return replanningRowCount;
    }

    @Override
    public TableSizes getTableSizes() {
        return new TableSizes() {
            @Override
            public long estimateStoredBytes(int storageId) {
                return 0;
            }

            @Override
            public List<Range> listSampleRanges(int storageId) {
                byte[] prefix = TableLayout.encodePrefix(storageId);
                return List.of(new Range(prefix, KeyCodec.getPrefixEnd(prefix), 0));
            }
        };
    }

    public SqlEngine getEngine() {
        return engine;
    }

    /** Returns the transaction, which holds the reads and writes of the last statement or transaction block. */
    public InMemoryTransaction getTransaction() {
        return transaction;
    }

    /** Returns the rows that the last statement was charged for. */
    public long getChargedRowCount() {
        return chargedRowCount;
    }

    /** Makes the reservations of the following statements fail once they add up to more than byteCount. */
    public void setMemoryLimit(long byteCount) {
        availableMemoryBytes = byteCount;
    }

    @Override
    public void reserveMemory(long byteCount) {
        availableMemoryBytes -= byteCount;
        if (availableMemoryBytes < 0) {
            throw new SqlException(SqlState.OUT_OF_MEMORY, "the reservations exceed the memory limit");
        }
    }

    public long getAvailableMemoryBytes() {
        return availableMemoryBytes;
    }

    /** Makes each array of over half a page take whole pages. */
    public void setPageBytes(long byteCount) {
        pageBytes = byteCount;
    }

    @Override
    public long estimatePaddingBytes(long arrayBytes) {
        return arrayBytes > pageBytes / 2 ? Math.floorMod(-arrayBytes, pageBytes) : 0;
    }

    public void setRowBudget(long rowCount) {
        rowBudget = rowCount;
    }

    /** Runs the statements of script. */
    public void executeScript(String script) {
        Parser.parseScript(script).forEach(statement -> execute(statement.text()));
    }

    /** Returns the rows of a statement, each with its values joined by {@code |}. */
    public List<String> query(String text, String... parameters) {
        return execute(text, parameters).rows().stream()
                .map(row -> String.join("|", row))
                .toList();
    }

    /** Runs one statement with parameters in text format. A statement that fails leaves no trace. */
    public Result execute(String text, String... parameters) {
        if (!isInTransactionBlock) {
            transaction.commit();
            deferredConstraints = new DeferredConstraints();
        }
        chargedRowCount = 0;
        int savepoint = transaction.createSavepoint();
        try {
            Result result = Parser.parseStatement(text).statement() instanceof SessionStatement command
                    ? executeCommand(command)
                    : executeStatement(text, parameters);
            if (!isInTransactionBlock) {
                engine.checkDeferredConstraints(transaction, this, true);
            }
            return result;
        } catch (SqlException e) {
            transaction.rollbackToSavepoint(isInTransactionBlock ? savepoint : 0);
            throw e;
        }
    }

    private Result executeCommand(SessionStatement command) {
        switch (command) {
            case SessionStatement.Begin _ -> isInTransactionBlock = true;
            case SessionStatement.Commit _ -> isInTransactionBlock = false;
            case SessionStatement.Rollback _ -> {
                isInTransactionBlock = false;
                deferredConstraints = new DeferredConstraints();
                transaction.rollbackToSavepoint(0);
            }
            case SessionStatement.SetConstraints set -> {
                engine.setConstraintMode(set, transaction, this);
            }
            case SessionStatement.SetVariable set
            when set.name().equals("role") -> roleName = set.values().getFirst();
            case SessionStatement.SetVariable set when set.name().equals("search_path") -> searchPath = set.values();
            default -> throw new IllegalArgumentException("the test session does not implement " + command);
        }
        return new Result(List.of(), List.of(), "");
    }

    private Result executeStatement(String text, String[] parameters) {
        PreparedSql statement = engine.prepare(text, List.of(), transaction, this);
        Object[] values = new Object[parameters.length];
        Arrays.setAll(
                values,
                i -> parameters[i] == null
                        ? null
                        : TextFormat.parse(statement.getParameterTypes().get(i), parameters[i], this));
        int openCursorCount = transaction.getOpenCursorCount();
        List<List<String>> rows = new ArrayList<>();
        StatementResult result = statement.execute(values, transaction, this);
        ValueContext context = engine.createValueContext(transaction, this);
        List<ResultColumn> columns = statement.getColumns();
        for (Object[] row = result.nextRow(); row != null; row = result.nextRow()) {
            String[] texts = new String[row.length];
            for (int i = 0; i < row.length; i++) {
                texts[i] =
                        row[i] == null ? null : TextFormat.format(columns.get(i).type(), row[i], context);
            }
            rows.add(Arrays.asList(texts));
        }
        result.close();
        assertThat(transaction.getOpenCursorCount())
                .as("open cursors after %s", text)
                .isEqualTo(openCursorCount);
        return new Result(columns, rows, result.getCommandTag());
    }

    public void setRowLocker(RowLocker locker) {
        rowLocker = locker;
    }

    @Override
    public RowLocker getRowLocker() {
        return rowLocker;
    }

    @Override
    public String getRoleName() {
        return roleName;
    }

    @Override
    public List<String> getSearchPath() {
        return searchPath;
    }

    @Override
    public long nextRowId() {
        return ++lastRowId;
    }

    /** Keeps the counters outside the transaction, since a rollback does not return values. */
    @Override
    public long nextSequenceValue(Sequence sequence) {
        List<Integer> key = List.of(sequence.oid(), sequence.generation());
        if (sequenceCounters.containsKey(key)) {
            SequenceStore.writeCounter(
                    transaction, sequence, new SequenceStore.Counter(sequenceCounters.get(key), true));
        }
        long value = SequenceStore.reserve(transaction, sequence, 1).firstValue();
        sequenceCounters.put(key, value);
        setCurrentSequenceValue(sequence, value);
        return value;
    }

    @Override
    public long getCurrentSequenceValue(Sequence sequence) {
        Long value = currentSequenceValues.get(sequence == null ? 0 : sequence.oid());
        if (value == null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "currval is not yet defined in this session");
        }
        return value;
    }

    @Override
    public void setCurrentSequenceValue(Sequence sequence, long value) {
        currentSequenceValues.put(sequence.oid(), value);
        currentSequenceValues.put(0, value);
    }

    @Override
    public void chargeRows(int rowCount) {
        chargedRowCount += rowCount;
        if (chargedRowCount > rowBudget) {
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "statement exceeds rowBudget=" + rowBudget);
        }
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        // No test compares notices.
    }

    @Override
    public DeferredConstraints getDeferredConstraints() {
        return deferredConstraints;
    }

    @Override
    public List<Object[]> readSiteRelation(String name) {
        throw new IllegalArgumentException("no site relation has name=" + name);
    }

    @Override
    public Object callSiteFunction(String name, Object[] arguments) {
        throw new IllegalArgumentException("no site function has name=" + name);
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return SqlTimeZone.UTC;
    }

    @Override
    public long getTransactionTimestamp() {
        return NOW_MICROS;
    }

    @Override
    public long getStatementTimestamp() {
        return NOW_MICROS;
    }

    @Override
    public long getClockTimestamp() {
        return NOW_MICROS;
    }

    @Override
    public long nextRandomLong() {
        return random.nextLong();
    }

    public void setSpillSpace(SpillSpace space) {
        spillSpace = space;
    }

    @Override
    public long getSpillThresholdBytes() {
        return spillSpace.getThresholdBytes();
    }

    @Override
    public SpillSpace.SpillFile createSpillFile() {
        return spillSpace.createFile();
    }
}
