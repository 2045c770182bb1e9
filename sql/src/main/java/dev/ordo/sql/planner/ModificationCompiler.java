package dev.ordo.sql.planner;

import com.google.common.collect.Lists;
import dev.ordo.sql.analyzer.TargetTables;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.PolicyCommand;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.Modifications;
import dev.ordo.sql.executor.operator.RowCheck;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.partition.PartitionedTarget;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.function.SubscriptAssignments;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.planner.optimizer.ScalarFactory;
import dev.ordo.sql.type.CastContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles UPDATE and DELETE, and the clauses that INSERT has in common with them. The result has a row for each changed row, with
 * the columns of RETURNING.
 */
final class ModificationCompiler {
    final TargetRelation relation;
    final Table table;
    final FromCompiler.From targetFrom;
    final LogicalPlan.TableRows rows;
    final TableWriter writer;
    final PolicyCompiler policies;

    /** Whether the statement reads the target's columns, and so needs SELECT and its policies. */
    private boolean isTargetRead;

    /** Whether a view between the statement and the table has a subquery or calls a STABLE routine. */
    private final boolean hasSnapshotReaderInView;

    private final CompilerContext context;
    private final RangeScope outerScope;

    /** Those of the statement, and then those of ON CONFLICT DO UPDATE. */
    private final List<TableTriggers.Selection> statementTriggers = new ArrayList<>();

    /** @param restoredColumnNames the generated columns that get their values from the statement */
    ModificationCompiler(
            CompilerContext context,
            RangeScope outerScope,
            BoundFromItem.RelationRange range,
            List<String> restoredColumnNames) {
        this.relation = new TargetRelation(context, range.relationOid());
        this.context = context;
        this.outerScope = outerScope;
        Table definition = relation.table;
        this.table = TargetTables.omitGenerations(definition, restoredColumnNames);
        FromCompiler.From scan = FromCompiler.scanTable(context, range, definition);
        this.rows = (LogicalPlan.TableRows) scan.source();
        List<List<Scalar>> viewConditions = new ArrayList<>();
        int readerCount = context.getSnapshotReaderCount();
        CompiledRange targetRange = relation.applyViews(scan.ranges().getFirst(), viewConditions);
        this.hasSnapshotReaderInView =
                context.getSnapshotReaderCount() != readerCount && !context.catalog.hasVersion5Semantics();
        this.targetFrom = new FromCompiler.From(
                rows.filter(viewConditions.stream().flatMap(List::stream).toList()), List.of(targetRange));
        this.policies = new PolicyCompiler(context, definition, relation.getTableAccess());
        this.writer = restoredColumnNames.isEmpty()
                ? context.environment.getWriter(table)
                : TableCompiler.compileWriter(context.environment, definition, table, true);
        context.needsSnapshot |=
                table.isPartitioned() && context.getPartitionTree(definition).hasBeforeTriggers();
        context.isModifying = true;
        context.isWriting = true;
    }

    /** The result serves one operator, because its routing keeps that operator's copy for each partition. */
    Modifications.Target createTarget(RowCheck.Checks checks) {
        return new Modifications.Target(
                writer,
                rows.firstSlot,
                table.columns().size(),
                table.isPartitioned() ? new PartitionedTarget(context.getPartitionTree(rows.table)) : null,
                checks,
                context.referencedSlots.get(rows.getKeySlot()));
    }

    /** Gives the statement a snapshot if a STABLE routine in a trigger condition, or in a check if it writesRows, could see its changes. */
    void isolateConditions(boolean writesRows) {
        if (!context.catalog.hasVersion5Semantics()) {
            StableConditions conditions = context.environment.getStableConditions(
                    relation.table, writesRows ? StableConditions.Scope.CHECKS : StableConditions.Scope.TRIGGERS);
            context.needsSnapshot |= conditions == StableConditions.MAY_READ_TARGET;
            context.stableCallCount +=
                    conditions == StableConditions.NONE ? 0 : 1; // A volatile routine may write the other tables.
        }
    }

    void markTargetRead() {
        relation.checkPrivilege(Privilege.SELECT);
        isTargetRead = true;
    }

    /** Call it after the last clause that can read the target. */
    void restrictRows(PolicyCommand.Operation operation) {
        policies.restrictRows(rows, operation, isTargetRead);
    }

    /** As {@link PolicyCompiler#compileChecks}. Call it after the last clause that can read the target. */
    List<RowCheck> compileChecks(PolicyCommand.Operation operation, boolean isNewRow) {
        return policies.compileChecks(operation, isTargetRead, isNewRow);
    }

    CompiledQuery compileUpdate(BoundStatement.Update update) {
        relation.checkPrivilege(Privilege.UPDATE);
        isolateConditions(true);
        FromCompiler.From from = joinTarget(update.from());
        ExpressionCompiler expressions = new ExpressionCompiler(context, from.createScope(outerScope));
        LogicalPlan source =
                context.volatileConditions.filter(from.source(), expressions.compileConjuncts(update.where()));
        Map<Integer, Scalar> assignments = compileAssignments(update.assignments(), expressions);
        TableTriggers.Selection triggers = selectTriggers(TriggerEvent.UPDATE, assignments.keySet());
        List<NamedValue> returning = compileReturning(update.returning(), expressions);
        restrictRows(PolicyCommand.Operation.UPDATE);
        Modifications.Target target = createTarget(new RowCheck.Checks(
                List.of(),
                compileChecks(PolicyCommand.Operation.UPDATE, true),
                List.of(),
                relation.compileCheckOptions()));
        requireRowByRowEvaluation(assignments.values(), source, update.returning());
        CompiledQuery prepared = prepareInput(source, List.copyOf(assignments.values()), readWholeRow(), true);
        PhysicalPlan plan = context.planner.plan(prepared.source());
        return createResult(
                plan,
                new Modifications.Update(
                        plan.operator(),
                        target,
                        createAssignments(
                                assignments, keepEscrowExpressions(assignments, prepared.getValues()), triggers)),
                prepared,
                returning);
    }

    /**
     * Returns preparedValues, with the expressions of escrow columns in place of their buffered results where they depend on
     * the target's row alone. Replay evaluates those for two values of the column.
     */
    private List<Scalar> keepEscrowExpressions(Map<Integer, Scalar> assignments, List<Scalar> preparedValues) {
        List<Scalar> values = new ArrayList<>();
        assignments.forEach((columnIndex, expression) -> {
            Scalar prepared = preparedValues.get(values.size());
            boolean keepsExpression = table.columns().get(columnIndex).addsDifferences()
                    && !prepared.equals(expression)
                    && TableScan.countLocalFilters(List.of(expression), false) == 1
                    && LogicalPlan.unite(rows.outputs, LogicalPlan.collectSlots(List.of(expression)))
                            .equals(rows.outputs);
            values.add(keepsExpression ? expression : prepared);
        });
        return values;
    }

    CompiledQuery compileDelete(BoundStatement.Delete delete) {
        relation.checkPrivilege(Privilege.DELETE);
        isolateConditions(false);
        TableTriggers.Selection triggers = selectTriggers(TriggerEvent.DELETE, Set.of());
        FromCompiler.From from = joinTarget(delete.using());
        ExpressionCompiler expressions = new ExpressionCompiler(context, from.createScope(outerScope));
        LogicalPlan source =
                context.volatileConditions.filter(from.source(), expressions.compileConjuncts(delete.where()));
        List<NamedValue> returning = compileReturning(delete.returning(), expressions);
        restrictRows(PolicyCommand.Operation.DELETE);
        CompiledQuery prepared = prepareInput(source, List.of(), readWholeRow(), true);
        PhysicalPlan plan = context.planner.plan(prepared.source());
        return createResult(
                plan,
                new Modifications.Delete(plan.operator(), createTarget(RowCheck.Checks.NONE), triggers),
                prepared,
                returning);
    }

    private FromCompiler.From joinTarget(List<BoundFromItem> items) {
        // A join can produce a row of the target several times.
        context.needsSnapshot |= !items.isEmpty();
        context.changesRowsWithoutJoin |= items.isEmpty();
        return new FromCompiler(context, outerScope, null).compileItems(targetFrom, items);
    }

    TableTriggers.@Nullable Selection selectTriggers(TriggerEvent event, Set<Integer> columnIndexes) {
        TableTriggers.Selection triggers = writer.selectTriggers(event, columnIndexes);
        if (triggers != null) {
            context.needsSnapshot |= triggers.hasBeforeTriggers();
            if (triggers.hasStatementTriggers()) {
                statementTriggers.add(triggers);
            }
        }
        return triggers;
    }

    /** Makes the scan of the target produce all columns and the key, and returns their slots. */
    private BitSet readWholeRow() {
        context.referencedSlots.or(rows.outputs);
        return rows.outputs;
    }

    /** Returns the new value of each assigned column, by its index. */
    Map<Integer, Scalar> compileAssignments(
            List<BoundStatement.Assignment> assignments, ExpressionCompiler expressions) {
        relation.checkDistinctColumns(assignments.stream()
                .flatMap(assignment -> assignment.targets().stream())
                .toList());
        Map<Integer, Scalar> values = new TreeMap<>();
        for (BoundStatement.Assignment assignment : assignments) {
            List<BoundStatement.Target> targets = relation.mapTargets(assignment.targets());
            List<Scalar> fields = targets.size() == 1
                    ? List.of(compileValue(assignment.value(), targets.getFirst(), expressions))
                    : expandAssignedRow(expressions.compile(assignment.value()), targets);
            for (int i = 0; i < targets.size(); i++) {
                BoundStatement.Target column = targets.get(i);
                int index = table.getColumnIndex(column.columnId());
                Scalar value = context.scalars.createCast(fields.get(i), column.type(), CastContext.ASSIGNMENT);
                if (!column.subscripts().isEmpty()) {
                    Scalar container =
                            values.containsKey(index) ? values.get(index) : context.readColumn(rows.columns.get(index));
                    value = assignMember(container, expressions.compileAll(column.subscripts()), value);
                }
                values.put(index, value);
            }
        }
        return values;
    }

    /** Compiles value, which may be DEFAULT, for column. */
    Scalar compileValue(BoundExpression value, BoundStatement.Target column, ExpressionCompiler expressions) {
        return value instanceof BoundExpression.Default
                ? context.compileDefault(table, table.getColumn(column.columnId()))
                : expressions.compile(value);
    }

    /** Returns a copy of container, an array or a jsonb value, in which the member at subscripts is value. */
    static Scalar assignMember(Scalar container, List<Scalar> subscripts, Scalar value) {
        List<Scalar> arguments = LogicalPlan.concatenate(List.of(container, value), subscripts);
        return new Call(
                SubscriptAssignments.resolve(
                        arguments.stream().map(Scalar::getType).toList()),
                arguments);
    }

    /** Returns the field of row, a subquery, for each of targets. The subquery runs once for all of them. */
    private List<Scalar> expandAssignedRow(Scalar row, List<BoundStatement.Target> targets) {
        if (!row.isVolatile()) {
            return NamedValue.getValues(ScalarFactory.expandRecord(row));
        }
        // Assignments are evaluated in the order of the table's columns, which is that of their ids.
        int firstColumnId = Collections.min(Lists.transform(targets, BoundStatement.Target::columnId));
        int stateIndex = context.allocateState();
        return IntStream.range(0, targets.size())
                .mapToObj(i -> SpecialFormExpression.createFieldSelection(
                        targets.get(i).columnId() == firstColumnId
                                ? SpecialFormExpression.createStore(row, stateIndex)
                                : SpecialFormExpression.createLoad(row, stateIndex),
                        i))
                .toList();
    }

    Modifications.Assignments createAssignments(
            Map<Integer, Scalar> assignments, List<Scalar> values, TableTriggers.@Nullable Selection triggers) {
        return new Modifications.Assignments(
                assignments.keySet().stream().mapToInt(Integer::intValue).toArray(),
                PhysicalPlanner.toArray(values),
                writer.findKeptColumns(assignments.keySet()),
                Set.copyOf(assignments.keySet()),
                triggers);
    }

    /** Compiles RETURNING, the last clause that can read the target's columns. */
    List<NamedValue> compileReturning(List<OutputColumn> items, ExpressionCompiler expressions) {
        int readerCount = context.getSnapshotReaderCount();
        List<NamedValue> columns = expressions.compileColumns(items);
        context.needsSnapshot |=
                context.getSnapshotReaderCount() != readerCount || (hasSnapshotReaderInView && !items.isEmpty());
        if (context.referencedSlots.intersects(rows.outputs)) {
            markTargetRead();
        }
        return columns;
    }

    /**
     * Returns source and values such that they do not see the statement's writes: unless there is a snapshot or only one
     * row, all rows are computed before the first is written.
     */
    CompiledQuery prepareInput(LogicalPlan source, List<Scalar> values, BitSet keptSlots, boolean mayReadTarget) {
        CompiledQuery input = CompiledQuery.ofValues(source, values);
        if (!mayReadTarget
                || context.needsSnapshot
                || context.callsVolatileRoutine
                || context.planner.plan(source).isSingleRow()) {
            return input;
        }
        CompiledQuery projected = input.project(context);
        PhysicalPlan plan = context.planner.plan(projected.source());
        int[] slots = LogicalPlan.unite(keptSlots, LogicalPlan.collectSlots(projected.getValues())).stream()
                .toArray();
        Operator buffer = new Sort(plan.operator(), List.of(), slots, Sort.UNBOUNDED, Sort.UNBOUNDED, 0);
        return new CompiledQuery(
                new LogicalPlan.Planned(plan.withOperator(buffer), projected.source(), List.of(), new BitSet()),
                projected.columns());
    }

    /** Keeps {@link #prepareInput} from computing all rows first if laterClauses could observe that. */
    void requireRowByRowEvaluation(Collection<Scalar> values, LogicalPlan source, Object laterClauses) {
        context.needsSnapshot |= (values.stream().anyMatch(EvaluationOrder::hasSideEffects)
                        || context.volatileSources.hasSideEffects(source))
                && EvaluationOrder.mayDependOnOrder(laterClauses, context)
                && !source.equals(LogicalPlan.Planned.SINGLE_ROW);
    }

    CompiledQuery createResult(
            PhysicalPlan input, Operator operator, CompiledQuery prepared, List<NamedValue> returning) {
        BitSet outputs = (BitSet) rows.outputs.clone();
        if (operator instanceof Modifications.Insert insert) {
            outputs.set(insert.xmaxSlot());
        }
        Operator root = operator;
        for (TableTriggers.Selection triggers : statementTriggers.reversed()) {
            root = new Modifications.StatementTriggers(root, triggers);
        }
        return new CompiledQuery(
                new LogicalPlan.Planned(input.withOperator(root), prepared.source(), prepared.getValues(), outputs),
                returning);
    }
}
