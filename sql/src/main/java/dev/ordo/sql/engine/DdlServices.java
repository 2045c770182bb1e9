package dev.ordo.sql.engine;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.executor.table.ForeignKeyLink;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.planner.TableCompiler;
import dev.ordo.sql.plpgsql.CompiledRoutine;
import dev.ordo.sql.textbinder.RoutineParameters;
import dev.ordo.sql.textbinder.StatementPlanner;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements {@link DdlSupport} for one statement. */
final class DdlServices implements DdlSupport {
    private final SqlEngine engine;
    private final Execution execution;

    DdlServices(SqlEngine engine, Execution execution) {
        this.engine = engine;
        this.execution = execution;
    }

    /** Returns the environment of catalog, and makes the execution see the statement's changes so far. */
    private Environment getEnvironment(Catalog catalog) {
        execution.reloadCatalog();
        return engine.getPlans().createEnvironment(catalog, execution);
    }

    private StatementPlanner createPlanner(Catalog catalog) {
        return new StatementPlanner(getEnvironment(catalog), execution, List.of(), null);
    }

    @Override
    public DdlSupport withUnrecordedReads() {
        return new DdlServices(
                engine,
                engine.createExecution(
                        ForwardingTransaction.withUnrecordedReads(execution.getTransaction()), execution));
    }

    @Override
    public RowExpression bindExpression(
            Catalog catalog,
            @Nullable Table table,
            Expression expression,
            ExpressionKind kind,
            @Nullable SqlType targetType) {
        return dev.ordo.sql.textbinder.TableCompiler.bindExpression(
                getEnvironment(catalog), table, expression, kind, targetType, execution);
    }

    @Override
    public ResolvedNames resolveExpressionNames(
            Catalog catalog,
            @Nullable Table table,
            Expression expression,
            ExpressionKind kind,
            @Nullable SqlType targetType,
            List<String> searchPath) {
        return dev.ordo.sql.textbinder.TableCompiler.resolveNames(
                getEnvironment(catalog), table, expression, kind, targetType, searchPath, execution);
    }

    @Override
    public ResolvedNames resolveQueryNames(Catalog catalog, Query query, List<String> searchPath) {
        return execution.bindWithStoredPath(
                searchPath, () -> createPlanner(catalog).resolveNames(query));
    }

    @Override
    public ResolvedNames resolveBodyNames(
            Catalog catalog, DmlStatement statement, Routine routine, List<String> searchPath) {
        return execution.bindWithStoredPath(
                searchPath, () -> createBodyPlanner(catalog, routine).resolveNames(statement));
    }

    @Override
    public ResolvedNames resolveNewNames(
            Catalog catalog, DmlStatement statement, @Nullable Routine routine, List<String> searchPath) {
        return execution.bindWithStoredPath(
                searchPath,
                () -> (routine == null ? createPlanner(catalog) : createBodyPlanner(catalog, routine))
                        .resolveNewNames(statement));
    }

    private StatementPlanner createBodyPlanner(Catalog catalog, Routine routine) {
        RoutineParameters parameters = new RoutineParameters(catalog, routine);
        return new StatementPlanner(getEnvironment(catalog), execution, parameters.getTypes(), parameters);
    }

    @Override
    public Catalog loadCatalog() {
        execution.reloadCatalog();
        return execution.getCatalog();
    }

    @Override
    public QueryDescription describeQuery(Catalog catalog, Query query, boolean isStored) {
        return createPlanner(catalog).describeQuery(query, isStored);
    }

    @Override
    public void runQuery(Catalog catalog, Query query, Consumer<@Nullable Object[]> consumer) {
        try (StatementResult result = new dev.ordo.sql.planner.StatementPlanner(
                        getEnvironment(catalog), execution, List.of(), null)
                .planDml(query)
                .execute(new Object[0], execution)) {
            for (@Nullable Object[] row = result.nextRow(); row != null; row = result.nextRow()) {
                consumer.accept(row);
            }
        }
    }

    @Override
    public void validateRoutine(Catalog catalog, Routine routine) {
        CompiledRoutine.validate(routine, catalog, engine.getPlans()::plan);
    }

    @Override
    public void scanRows(Catalog catalog, Table table, Consumer<@Nullable Object[]> consumer) {
        scanRowBatch(catalog, table, null, Integer.MAX_VALUE, consumer);
    }

    @Override
    public byte @Nullable [] scanRowBatch(
            Catalog catalog,
            Table table,
            byte @Nullable [] startKey,
            int rowCount,
            Consumer<@Nullable Object[]> consumer) {
        TableLayout layout = new TableLayout(table);
        return scanEntries(table, startKey, rowCount, (key, value) -> consumer.accept(layout.decodeRow(key, value)));
    }

    /** Passes up to rowCount stored rows to consumer, and returns the key to continue at, or null after the last. */
    private byte @Nullable [] scanEntries(
            Table table, byte @Nullable [] startKey, int rowCount, BiConsumer<byte[], byte[]> consumer) {
        byte[] prefix = TableLayout.encodePrefix(table.storageId());
        try (KeyValueCursor cursor = execution
                .getTransaction()
                .scan(startKey == null ? prefix : startKey, KeyCodec.getPrefixEnd(prefix), false)) {
            for (int i = 0; cursor.next(); i++) {
                if (i == rowCount) {
                    return cursor.getKey();
                }
                execution.chargeRows(1);
                consumer.accept(cursor.getKey(), cursor.getValue());
            }
        }
        return null;
    }

    @Override
    public byte @Nullable [] findLastRowKey(Table table) {
        byte[] prefix = TableLayout.encodePrefix(table.storageId());
        try (KeyValueCursor cursor = execution.getTransaction().scan(prefix, KeyCodec.getPrefixEnd(prefix), true)) {
            return cursor.next() ? cursor.getKey() : null;
        }
    }

    @Override
    public boolean hasMoreRowsThan(Table table, int rowCount) {
        return scanEntries(table, null, rowCount, (_, _) -> {}) != null;
    }

    @Override
    public Consumer<@Nullable Object[]> openRowWriter(Catalog catalog, Table table) {
        TableWriter writer = TableCompiler.compileWriter(getEnvironment(catalog), table, false);
        return row -> runAsTableOwner(
                catalog, table, () -> writer.insertRow(writer.checkRow(Frame.forRow(execution, row.clone()))));
    }

    /** The functions in a table's definition are its owner's choice, so they get neither the privileges of another role nor a lasting effect on its settings. */
    <T extends @Nullable Object> T runAsTableOwner(Catalog catalog, Table table, Supplier<T> action) {
        Runnable settingsRestoration = execution.saveSettings();
        try {
            return execution.runAs(catalog.getRole(table.header().ownerOid()).name(), null, true, action);
        } finally {
            settingsRestoration.run();
        }
    }

    @Override
    public byte @Nullable [] backfillIndex(
            Catalog catalog, Table table, Index index, byte @Nullable [] startKey, int rowCount) {
        List<Index> indexes = Stream.concat(table.indexes().stream().filter(table::isClustered), Stream.of(index))
                .toList();
        TableWriter writer = TableCompiler.compileWriter(getEnvironment(catalog), table.withIndexes(indexes), false);
        return this.<byte @Nullable []>runAsTableOwner(
                catalog,
                table,
                () -> scanEntries(
                        table,
                        startKey,
                        rowCount,
                        (key, value) -> writer.backfillEntry(writer.getIndexes().getLast(), key, value, execution)));
    }

    @Override
    public Consumer<@Nullable Object[]> openForeignKeyChecker(Catalog catalog, Table table, ForeignKey foreignKey) {
        Table parent = foreignKey.referencedTableOid() == table.oid()
                ? table
                : catalog.getTable(foreignKey.referencedTableOid());
        ForeignKeyLink link = new ForeignKeyLink(catalog, foreignKey, table, parent);
        return row -> link.validateRow(row, execution);
    }

    @Override
    public void validateForeignKey(Catalog catalog, Table table, ForeignKey foreignKey) {
        scanRows(catalog, table, openForeignKeyChecker(catalog, table, foreignKey));
    }

    @Override
    public void deleteStorage(int storageId) {
        byte[] prefix = TableLayout.encodePrefix(storageId);
        execution.getTransaction().deleteRange(prefix, KeyCodec.getPrefixEnd(prefix));
    }

    @Override
    public boolean fireTruncateTriggers(Table table, TriggerTiming timing) {
        execution.reloadCatalog();
        Catalog catalog = execution.getCatalog();
        TableTriggers triggers = catalog.findObject(table.oid()) instanceof Table current
                ? engine.getPlans().getEnvironment(execution).getWriter(current).getTriggers()
                : null;
        if (triggers != null) {
            triggers.fireForTruncate(timing, execution);
        }
        return !catalog.getVersion().equals(execution.getCatalog().getVersion());
    }

    @Override
    public List<TableIndex> listVerifiedIndexes(Catalog catalog) {
        return engine.listVerifiedIndexes(catalog);
    }
}
