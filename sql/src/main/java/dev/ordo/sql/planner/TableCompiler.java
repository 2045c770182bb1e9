package dev.ordo.sql.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.table.ForeignKeyLink;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.PartitionConstraint;
import dev.ordo.sql.executor.table.PartitionRouter;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles the definition of a table: its checks, generated columns, indexes, foreign keys and triggers. */
public final class TableCompiler {
    /**
     * An expression whose slots are the columns of a table's row.
     *
     * @param parsesInterval whether it casts a text to an interval, which depends on IntervalStyle
     */
    public record CompiledExpression(Scalar value, boolean isImmutable, boolean parsesInterval) {}

    private TableCompiler() {}

    /**
     * Creates the writer of table.
     *
     * @param isForStatements false for a writer that fills new storage. Its table need not be in the catalog; it has no
     *     foreign keys or triggers, and checks deferrable keys at once
     */
    public static TableWriter compileWriter(Environment environment, Table table, boolean isForStatements) {
        return compileWriter(environment, table, table, isForStatements);
    }

    /** As the other overload. restoredTable is table without the expressions of the generated columns that a restore fills. */
    static TableWriter compileWriter(
            Environment environment, Table table, Table restoredTable, boolean isForStatements) {
        Catalog catalog = environment.getCatalog();
        CompilerContext context = createContext(environment, table);
        LogicalPlan.TableRows rows = new LogicalPlan.TableRows(table, table.name(), context);
        TableLayout layout = new TableLayout(table);
        List<IndexLayout> indexes = table.indexes().stream()
                .map(index -> new IndexLayout(
                        layout,
                        index,
                        index.keys().stream()
                                .map(key -> context.compileKey(rows, key))
                                .toList(),
                        index.predicate() == null ? null : context.compilePredicate(rows, index)))
                .toList();
        List<TableWriter.Check> checks = table.checks().stream()
                .sorted(Comparator.comparing(CheckConstraint::name))
                .map(check -> new TableWriter.Check(
                        check.name(),
                        context.compileStored(rows, check.condition().decodeExpression(catalog, table))))
                .toList();
        List<TableWriter.Generation> generations = new ArrayList<>();
        for (int i = 0; i < table.columns().size(); i++) {
            Column column = table.columns().get(i);
            if (column.generation() != null) {
                generations.add(new TableWriter.Generation(
                        i,
                        context.compileStored(rows, column.generation().decodeExpression(catalog, table)),
                        restoredTable.columns().get(i).generation() == null));
            }
        }
        List<ForeignKeyLink> outgoingKeys = new ArrayList<>();
        List<ForeignKeyLink> incomingKeys = new ArrayList<>();
        if (isForStatements) {
            table.foreignKeys()
                    .forEach(key -> outgoingKeys.add(
                            new ForeignKeyLink(catalog, key, table, catalog.getTable(key.referencedTableOid()))));
            Partitions.listReferencingKeys(catalog, table)
                    .forEach(key -> incomingKeys.add(
                            new ForeignKeyLink(catalog, key, catalog.getTable(key.tableOid()), table)));
        }
        return new TableWriter(
                catalog,
                layout,
                indexes,
                checks,
                generations,
                outgoingKeys,
                incomingKeys,
                isForStatements ? compileTriggers(environment, restoredTable) : null,
                table.partition() == null
                        ? null
                        : new PartitionConstraint(
                                table.oid(),
                                Suppliers.memoize(() -> Partitions.listPathToRoot(catalog, table).stream()
                                        .skip(1)
                                        .map(ancestor -> compileRouter(environment, ancestor, table))
                                        .toList())),
                isForStatements);
    }

    /** Creates the router of the partitioned table for the rows of rowTable, which is in its hierarchy. */
    static PartitionRouter compileRouter(Environment environment, Table table, Table rowTable) {
        CompilerContext context = createContext(environment, table);
        LogicalPlan.TableRows rows =
                new LogicalPlan.TableRows(Partitions.alignColumns(table, rowTable), table.name(), context);
        return new PartitionRouter(
                table,
                requireNonNull(table.partitionKey()).keys().stream()
                        .map(key -> context.compileKey(rows, key))
                        .toArray(Scalar[]::new),
                context.catalog.getPartitionMap(table.oid()));
    }

    /** Returns null if table has no enabled trigger. */
    private static @Nullable TableTriggers compileTriggers(Environment environment, Table table) {
        Catalog catalog = environment.getCatalog();
        List<TableTriggers.BoundTrigger> triggers = table.triggers().stream()
                .filter(Trigger::isEnabled)
                .map(trigger -> new TableTriggers.BoundTrigger(
                        trigger,
                        catalog.getObject(trigger.routineOid(), Routine.class),
                        // A condition that cannot be compiled fails only the statements that evaluate it.
                        trigger.condition() == null
                                ? null
                                : Suppliers.memoize(() -> compileCondition(environment, table, trigger))))
                .toList();
        return triggers.isEmpty()
                ? null
                : new TableTriggers(table, catalog.getSchema(table.schemaOid()).name(), triggers);
    }

    private static Scalar compileCondition(Environment environment, Table table, Trigger trigger) {
        CompilerContext context = createContext(environment, table);
        return context.compileStored(
                table,
                requireNonNull(trigger.condition())
                        .decodeExpression(context.catalog, context.catalog.getTable(table.oid())));
    }

    /** Compiles expression of a DDL statement on the rows of table, if any. The role of access needs EXECUTE unless that is null. */
    public static CompiledExpression compileExpression(
            Environment environment,
            @Nullable Table table,
            BoundExpression expression,
            @Nullable AccessControl access) {
        CompilerContext context = new CompilerContext(environment, access, _ -> {});
        RangeScope scope = table == null
                ? RangeScope.EMPTY
                : RangeScope.ofTable(
                        BoundExpression.ColumnReference.TABLE_RANGE_ID,
                        new LogicalPlan.TableRows(table, table.name(), context));
        Scalar value = new ExpressionCompiler(context, scope).compile(expression);
        return new CompiledExpression(value, context.isImmutable, context.parsesInterval);
    }

    private static CompilerContext createContext(Environment environment, Table table) {
        Catalog catalog = environment.getCatalog();
        return new CompilerContext(
                environment,
                new AccessControl(catalog, catalog.getRole(table.header().ownerOid())),
                _ -> {});
    }
}
