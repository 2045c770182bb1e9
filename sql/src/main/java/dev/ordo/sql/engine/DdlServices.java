package dev.ordo.sql.engine;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.analyzer.AnalysisContext;
import dev.ordo.sql.analyzer.Analyzer;
import dev.ordo.sql.analyzer.Dialect;
import dev.ordo.sql.analyzer.RoutineParameters;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CodeAuthors;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Namesakes;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.executor.table.ForeignKeyLink;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.planner.StatementPlanner;
import dev.ordo.sql.planner.TableCompiler;
import dev.ordo.sql.plpgsql.CompiledRoutine;
import dev.ordo.sql.replay.PlanningBudget;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements {@link DdlSupport} for one statement. */
final class DdlServices implements DdlSupport {
    /** Two zones that never have the same date, hour or minute. */
    private static final List<String> DISTANT_ZONE_NAMES = List.of("UTC-13:45", "UTC+11:30");

    private final SqlEngine engine;
    private final Execution execution;
    private final int initialChangeCount;

    DdlServices(SqlEngine engine, Execution execution) {
        this.engine = engine;
        this.execution = execution;
        this.initialChangeCount = execution.getCatalogChangeCount();
    }

    @Override
    public Set<Integer> listNestedCatalogChanges() {
        return execution.listCatalogChanges(initialChangeCount);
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
    public BoundExpression analyzeExpression(
            Catalog catalog,
            @Nullable Table table,
            Expression expression,
            ExpressionKind kind,
            @Nullable SqlType targetType) {
        AnalysisContext context = createAnalysisContext(catalog, true);
        return checkExpression(
                context, table, kind, new Analyzer(context).analyzeExpression(table, kind, expression, targetType));
    }

    @Override
    public boolean hasSessionDependentLiteral(
            Catalog catalog, Table table, Expression expression, ExpressionKind kind, SqlType targetType) {
        // Without a session, such a literal remains a cast of its text.
        BoundExpression bound = new Analyzer(
                        createAnalysisContext(catalog, true).withoutLiteralContext())
                .analyzeExpression(table, kind, expression, targetType);
        return BoundTrees.findAll(bound, BoundExpression.Cast.class).stream()
                .anyMatch(cast ->
                        cast.operand() instanceof BoundExpression.Constant(SqlType type, String _) && type.isUnknown());
    }

    @Override
    public BoundExpression analyzeQualifiedExpression(
            Catalog catalog, Table table, Expression expression, ExpressionKind kind, @Nullable SqlType targetType) {
        AnalysisContext context = createAnalysisContext(catalog, false);
        return checkExpression(
                context, table, kind, new Analyzer(context).analyzeExpression(table, kind, expression, targetType));
    }

    /** With usesSession, names follow the search path and the privileges of the session. */
    private AnalysisContext createAnalysisContext(Catalog catalog, boolean usesSession) {
        Environment environment = getEnvironment(catalog);
        return new AnalysisContext(
                catalog,
                environment.getFunctions(),
                environment.getSiteObjects(),
                usesSession ? new AccessControl(catalog, catalog.getRole(execution.getRoleName())) : null,
                usesSession ? execution.getExpandedSearchPath() : List.of(),
                Dialect.STANDARD,
                execution);
    }

    /** Returns expression, or raises the errors that only its compilation finds. */
    private BoundExpression checkExpression(
            AnalysisContext context, @Nullable Table table, ExpressionKind kind, BoundExpression expression) {
        if (kind != ExpressionKind.POLICY
                && !TableCompiler.compileExpression(
                                getEnvironment(context.catalog()), table, expression, context.access())
                        .isImmutable()
                && kind == ExpressionKind.IMMUTABLE) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "functions in an index or generation expression must be marked IMMUTABLE");
        }
        return expression;
    }

    @Override
    public BoundStatement analyzeStatement(Catalog catalog, DmlStatement statement, @Nullable Routine routine) {
        RoutineParameters parameters = routine == null ? null : new RoutineParameters(catalog, routine);
        BoundStatement bound = new Analyzer(
                        createAnalysisContext(catalog, true),
                        parameters == null ? List.of() : parameters.getTypes(),
                        parameters,
                        new PlanningBudget(false, execution::reserveWorkingMemory))
                .analyzeStatement(statement);
        if (routine == null && bound instanceof BoundQuery query) {
            createPlanner(catalog).describeQuery(query);
        }
        return bound;
    }

    @Override
    public RowExpression compileExpression(Catalog catalog, Table table, BoundExpression expression) {
        TableCompiler.CompiledExpression compiled = TableCompiler.compileExpression(
                getEnvironment(catalog), table, expression, execution.getAccessControl());
        return new EvaluableExpression(compiled, execution);
    }

    private record EvaluableExpression(TableCompiler.CompiledExpression compiled, Execution execution)
            implements RowExpression {
        @Override
        public boolean isVolatile() {
            return compiled.value().isVolatile();
        }

        @Override
        public boolean isImmutable() {
            return compiled.isImmutable();
        }

        @Override
        public boolean parsesInterval() {
            return compiled.parsesInterval();
        }

        @Override
        public @Nullable Object evaluate(@Nullable Object[] row) {
            return compiled.value().evaluate(Frame.forRow(execution, row));
        }
    }

    @Override
    public Catalog loadCatalog() {
        execution.reloadCatalog();
        return execution.getCatalog();
    }

    @Override
    public void runQuery(Catalog catalog, Query query, Consumer<@Nullable Object[]> consumer) {
        runPlan(createPlanner(catalog).planDml(query), consumer);
    }

    @Override
    public void runQueryAsOwner(Catalog catalog, Table view, BoundQuery query, Consumer<@Nullable Object[]> consumer) {
        runAsTableOwner(catalog, view, () -> {
            runPlan(createPlanner(catalog).planDml(query), consumer);
            return true;
        });
    }

    private void runPlan(StatementPlan plan, Consumer<@Nullable Object[]> consumer) {
        try (StatementResult result = plan.execute(new Object[0], execution)) {
            for (@Nullable Object[] row = result.nextRow(); row != null; row = result.nextRow()) {
                consumer.accept(row);
            }
        }
    }

    @Override
    public void validateRoutine(Catalog catalog, Routine routine) {
        CompiledRoutine.validate(routine, catalog, engine.getPlans());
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
        TableWriter writer = TableCompiler.compileWriter(getEnvironment(catalog), table.withPartition(null), false);
        Role role = CodeAuthors.getExpressionRole(catalog, table);
        return row -> runAsRole(
                catalog, table, role, () -> writer.insertRow(writer.checkRow(Frame.forRow(execution, row.clone()))));
    }

    /** The functions in a table's definition are its owner's choice, so they get neither the privileges of another role nor a lasting effect on its settings. */
    <T extends @Nullable Object> T runAsTableOwner(Catalog catalog, Table table, Supplier<T> action) {
        return runAsRole(catalog, table, CodeAuthors.getExpressionRole(catalog, table), action);
    }

    /** As {@link #runAsTableOwner}, for an action that evaluates only index. An administrator may restore it although no role suits all authors. */
    private <T extends @Nullable Object> T runForIndex(Catalog catalog, Table table, Index index, Supplier<T> action) {
        Role role = !CodeAuthors.hasExpressionRole(catalog, table)
                        && execution.getAccessControl().getRole().isSuperuser()
                        && execution.isRestoringDump()
                ? CodeAuthors.findRestoringRole(catalog, table, index)
                : null;
        return role != null ? runAsRole(catalog, table, role, action) : runAsTableOwner(catalog, table, action);
    }

    private <T extends @Nullable Object> T runAsRole(Catalog catalog, Table table, Role role, Supplier<T> action) {
        AccessControl caller = execution.getAccessControl();
        SchemaObject substitute = caller.canActAs(role.oid())
                ? null
                : new Namesakes(catalog, table).findSubstitute(execution.getSearchPath(), role);
        if (substitute != null) {
            throw SqlException.format(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "the functions of \"%s\" cannot run as its owner while search_path selects \"%s\" of another role",
                    table.name(),
                    catalog.getQualifiedName(substitute));
        }
        int ownerOid = table.header().ownerOid();
        // A restore grants USAGE last, so another role than the owner would not find the functions of a quoted body.
        int schemaRoleOid =
                role.oid() != ownerOid && caller.canActAs(ownerOid) && caller.canActAs(role.oid()) ? ownerOid : 0;
        Runnable settingsRestoration = execution.saveSettings();
        try {
            return execution.<T>runDelegated(
                    role,
                    table,
                    true,
                    () -> execution.<T>runWithSchemasOf(
                            schemaRoleOid, role, () -> execution.<T>runAs(role.name(), null, true, action)));
        } catch (SqlException e) {
            // A renamed enum label rebuilds the indexes of any owner.
            throw e.detail() == null || caller.canActAs(role.oid()) || caller.canReadAllRows(table)
                    ? e
                    : e.withDetail(null);
        } finally {
            settingsRestoration.run();
        }
    }

    @Override
    public byte @Nullable [] backfillIndex(
            Catalog catalog, Table table, Index index, byte @Nullable [] startKey, int rowCount) {
        TableWriter writer = compileIndexWriter(catalog, table, index);
        return this.<byte @Nullable []>runForIndex(
                catalog,
                TableBuild.ofMembers(table, List.of(index), List.of()).target().withPartition(table.partition()),
                index,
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
    public void validatePartitionBounds(Catalog catalog, Table partition) {
        TableWriter writer = TableCompiler.compileWriter(
                getEnvironment(catalog), TableBuild.ofPartitionBounds(partition).target(), false);
        Role role = CodeAuthors.getExpressionRole(
                catalog, TableBuild.ofPartitionBounds(partition).target());
        scanRows(
                catalog,
                partition,
                row -> runAsRole(catalog, partition, role, () -> writer.checkRow(Frame.forRow(execution, row))));
    }

    @Override
    public void checkUnreferenced(Catalog catalog, Table partition, ForeignKey foreignKey) {
        execution.reloadCatalog();
        ForeignKeyLink link =
                new ForeignKeyLink(catalog, foreignKey, catalog.getTable(foreignKey.tableOid()), partition);
        scanRows(catalog, partition, row -> link.checkUnreferenced(row, execution));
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
    public void checkAmbiguousBodies(Catalog oldCatalog, Catalog catalog) {
        engine.getAmbiguousBodies().checkCalls(oldCatalog, catalog, execution.getAccessControl());
    }

    private TableWriter compileIndexWriter(Catalog catalog, Table table, Index index) {
        List<Index> indexes = Stream.concat(table.indexes().stream().filter(table::isClustered), Stream.of(index))
                .toList();
        return TableCompiler.compileWriter(getEnvironment(catalog), table.withIndexes(indexes), false);
    }

    @Override
    public boolean dependsOnTimeZone(
            Catalog catalog, Table table, Index index, byte @Nullable [] startKey, int rowCount) {
        IndexLayout layout =
                compileIndexWriter(catalog, table, index).getIndexes().getLast();
        Set<HashCode> digests = new HashSet<>();
        for (String zoneName : DISTANT_ZONE_NAMES) {
            Hasher hasher = Hashing.murmur3_128().newHasher();
            execution.runInTimeZone(
                    SqlTimeZone.parse(zoneName),
                    () -> this.<byte @Nullable []>runForIndex(
                            catalog,
                            table,
                            index,
                            () -> scanEntries(
                                    table,
                                    startKey,
                                    rowCount,
                                    (key, value) -> layout.hashEntry(key, value, hasher, execution))));
            digests.add(hasher.hash());
        }
        return digests.size() > 1;
    }
}
