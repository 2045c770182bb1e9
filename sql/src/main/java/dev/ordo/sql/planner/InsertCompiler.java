package dev.ordo.sql.planner;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DmlStatement.Overriding;
import dev.ordo.sql.ast.PolicyCommand;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Modifications;
import dev.ordo.sql.executor.operator.RowCheck;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.planner.optimizer.EvaluationOrder;
import dev.ordo.sql.planner.optimizer.Implications;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlanner;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compiles one INSERT. */
final class InsertCompiler {
    private final CompilerContext context;
    private final RangeScope outerScope;
    private final ExpressionCompiler expressions;
    private final BoundStatement.Insert insert;
    private final ModificationCompiler modification;
    private final Table table;
    private final List<BoundStatement.Target> targets;

    InsertCompiler(CompilerContext context, RangeScope outerScope, BoundStatement.Insert insert) {
        this.context = context;
        this.outerScope = outerScope;
        this.expressions = new ExpressionCompiler(context, outerScope);
        this.insert = insert;
        this.modification = new ModificationCompiler(
                context,
                outerScope,
                insert.table(),
                context.catalog.findObject(insert.table().relationOid()) instanceof Table named
                        ? listRestoredColumnNames(named, insert)
                        : List.of());
        this.table = modification.table;
        modification.relation.checkDistinctColumns(insert.targets());
        this.targets = modification.relation.mapTargets(insert.targets());
    }

    /** Returns the generated columns of table to which insert gives values. The analyzer allows that only in a restore. */
    private static List<String> listRestoredColumnNames(Table table, BoundStatement.Insert insert) {
        List<String> names = new ArrayList<>();
        if (insert.source() != null && insert.source().body() instanceof BoundQuery.Values values) {
            for (int i = 0; i < insert.targets().size(); i++) {
                Column column = table.getColumn(insert.targets().get(i).columnId());
                if (column.generation() != null
                        && !(values.rows().getFirst().get(i) instanceof BoundExpression.Default)) {
                    names.add(column.name());
                }
            }
        }
        return names;
    }

    CompiledQuery compile() {
        modification.relation.checkPrivilege(Privilege.INSERT);
        modification.isolateConditions(true);
        TableTriggers.Selection triggers = modification.selectTriggers(TriggerEvent.INSERT, Set.of());
        int tableScanCount = context.tableScanCount;
        BoundQuery source = insert.source();
        CompiledQuery input =
                source == null ? new CompiledQuery(LogicalPlan.Planned.SINGLE_ROW, List.of()) : compileSource(source);
        // A common table or a function may read the table too.
        boolean mayReadTarget = context.tableScanCount != tableScanCount || tableScanCount > 1 || context.callsRoutine;
        int stableCallCount = context.stableCallCount;
        List<Scalar> values = compileRowValues(input);
        mayReadTarget |= context.stableCallCount != stableCallCount && !context.catalog.hasVersion5Semantics();
        if (source != null
                && !(source.body() instanceof BoundQuery.Values)
                && !EvaluationOrder.isPreserved(input.getValues(), values)) {
            input = input.project(context);
            values = compileRowValues(input);
        }
        modification.requireRowByRowEvaluation(
                values, input.source(), Arrays.asList(insert.returning(), insert.onConflict()));
        CompiledQuery prepared = modification.prepareInput(input.source(), values, new BitSet(), mayReadTarget);
        int readerCount = context.getSnapshotReaderCount();
        Modifications.ConflictAction onConflict =
                insert.onConflict() == null ? null : compileOnConflict(insert.onConflict());
        context.needsSnapshot |= context.getSnapshotReaderCount() != readerCount;
        Scalar.Slot xmax = context.createSlot(Types.INT8, "xmax");
        CompiledRange systemColumns = new CompiledRange(
                insert.table().id(),
                List.of(new NamedValue("xmax", xmax)),
                List.of(BoundExpression.ColumnReference.XMAX_COLUMN_ID),
                null,
                null);
        List<NamedValue> returning = modification.compileReturning(
                insert.returning(),
                new ExpressionCompiler(
                        context,
                        modification.targetFrom.createScope(new RangeScope(outerScope, List.of(systemColumns)))));
        boolean updatesRows = onConflict != null && onConflict.assignments() != null;
        RowCheck.Checks checks = new RowCheck.Checks(
                modification.compileChecks(PolicyCommand.Operation.INSERT, true),
                updatesRows ? modification.compileChecks(PolicyCommand.Operation.UPDATE, true) : List.of(),
                updatesRows ? modification.compileChecks(PolicyCommand.Operation.UPDATE, false) : List.of(),
                modification.relation.compileCheckOptions());
        PhysicalPlan plan = context.planner.plan(prepared.source());
        return modification.createResult(
                plan,
                new Modifications.Insert(
                        plan.operator(),
                        modification.createTarget(checks),
                        PhysicalPlanner.toArray(prepared.getValues()),
                        onConflict,
                        xmax.getIndex(),
                        triggers),
                prepared,
                returning);
    }

    /** Returns the rows to insert, cast to the types of the targets. */
    private CompiledQuery compileSource(BoundQuery source) {

        if (source.body() instanceof BoundQuery.Values values
                && source.with() == null
                && source.orderBy().isEmpty()
                && source.limit() == null
                && source.offset() == null) {
            List<List<Scalar>> rows = values.rows().stream()
                    .map(row -> IntStream.range(0, row.size())
                            .mapToObj(i -> compileValue(row.get(i), targets.get(i)))
                            .toList())
                    .toList();
            return rows.size() > 1
                    ? context.queries.scanValues(rows)
                    : CompiledQuery.ofValues(LogicalPlan.Planned.SINGLE_ROW, rows.getFirst());
        }
        CompiledQuery query = context.queries.compile(source, outerScope, QueryPosition.REPEATED);
        return query.withValues(IntStream.range(0, targets.size())
                .mapToObj(i -> context.scalars.createCast(
                        query.columns().get(i).value(), targets.get(i).type(), CastContext.ASSIGNMENT))
                .toList());
    }

    private Scalar compileValue(BoundExpression value, BoundStatement.Target target) {
        return value instanceof BoundExpression.Default && isOverridden(table.getColumn(target.columnId()))
                ? new Scalar.Constant(target.type(), null)
                : modification.compileValue(value, target, expressions);
    }

    private boolean isOverridden(Column column) {
        return column.identity() != Column.Identity.NONE && insert.overriding() == Overriding.USER_VALUE;
    }

    /** Returns the value of each column of the table. input has those of the targets. */
    private List<Scalar> compileRowValues(CompiledQuery input) {
        List<Scalar> values = new ArrayList<>();
        for (Column column : table.columns()) {
            Scalar value = null;
            for (int index = 0; index < input.columns().size() && !isOverridden(column); index++) {
                BoundStatement.Target target = targets.get(index);
                if (target.columnId() == column.id()) {
                    Scalar inputValue = input.columns().get(index).value();
                    value = target.subscripts().isEmpty()
                            ? inputValue
                            : ModificationCompiler.assignMember(
                                    value != null ? value : new Scalar.Constant(column.type(), null),
                                    expressions.compileAll(target.subscripts()),
                                    inputValue);
                }
            }
            values.add(value != null ? value : context.compileDefault(table, column));
        }
        return values;
    }

    private Modifications.ConflictAction compileOnConflict(BoundStatement.OnConflict clause) {
        List<IndexLayout> arbiters = findArbiters(clause);
        if (arbiters.stream().anyMatch(arbiter -> arbiter.getIndex().isDeferrable())) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters");
        }
        boolean hasTarget = !clause.keys().isEmpty() || clause.constraintOid() != 0;
        if (hasTarget) {
            modification.markTargetRead();
        }
        if (clause.assignments().isEmpty()) {
            return new Modifications.ConflictAction(arbiters, hasTarget, null, null, 0);
        }
        if (arbiters.stream().anyMatch(arbiter -> arbiter.getExclusion() != null)) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "ON CONFLICT DO UPDATE not supported with exclusion constraints");
        }
        modification.relation.checkPrivilege(Privilege.UPDATE);
        int firstExcludedSlot = context.budget.allocateSlots(table.columns().size());
        CompiledRange excluded = modification.relation.applyViews(
                CompiledRange.ofRelation(
                        clause.excludedRangeId(), NamedValue.createColumns(table, "excluded", firstExcludedSlot)),
                new ArrayList<>());
        ExpressionCompiler action = new ExpressionCompiler(
                context,
                new RangeScope(
                        outerScope, LogicalPlan.concatenate(modification.targetFrom.ranges(), List.of(excluded))));
        Map<Integer, Scalar> assignments = modification.compileAssignments(clause.assignments(), action);
        Scalar condition = action.compileOptional(clause.where());
        return new Modifications.ConflictAction(
                arbiters,
                hasTarget,
                modification.createAssignments(
                        assignments,
                        List.copyOf(assignments.values()),
                        modification.selectTriggers(TriggerEvent.UPDATE, assignments.keySet())),
                condition,
                firstExcludedSlot);
    }

    private List<IndexLayout> findArbiters(BoundStatement.OnConflict clause) {
        List<IndexLayout> candidates = modification.writer.getIndexes().stream()
                .filter(layout -> layout.getIndex().kind() != Index.Kind.PLAIN)
                .filter(layout ->
                        clause.constraintOid() == 0 || layout.getIndex().oid() == clause.constraintOid())
                .toList();
        if (clause.keys().isEmpty()) {
            return candidates;
        }
        List<IndexLayout> uniqueIndexes = candidates.stream()
                .filter(layout -> layout.getIndex().isDeclaredUnique())
                .toList();
        List<IndexLayout> arbiters = inferArbiters(clause, uniqueIndexes, true);
        if (arbiters.isEmpty()) {
            // A unique index on the widened result of a NULLIF makes that result unique too.
            arbiters = inferArbiters(
                    BoundTrees.transform(
                            clause, node -> node instanceof BoundExpression.NullIf nullIf ? nullIf.widen() : node),
                    uniqueIndexes,
                    true);
        }
        if (arbiters.isEmpty()) {
            checkPredicateParameters(clause, uniqueIndexes);
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
        return arbiters;
    }

    /** Raises 0A000 if the value of a parameter of clause might select one of uniqueIndexes. A plan is compiled without those values. */
    private void checkPredicateParameters(BoundStatement.OnConflict clause, List<IndexLayout> uniqueIndexes) {
        if (!context.catalog.hasVersion5Semantics()
                && !BoundTrees.findAll(clause.keyPredicate(), BoundExpression.Parameter.class)
                        .isEmpty()
                && !inferArbiters(clause, uniqueIndexes, false).isEmpty()) {
            throw SqlException.unsupported("a parameter in the index predicate of ON CONFLICT")
                    .withHint("Write the predicate with literals, as in the index.");
        }
    }

    private List<IndexLayout> inferArbiters(
            BoundStatement.OnConflict clause, List<IndexLayout> uniqueIndexes, boolean checksPredicate) {
        // The keys are compiled on their own slots, since naming a column here does not read it.
        LogicalPlan.TableRows keyRows = new LogicalPlan.TableRows(table, modification.rows.alias, context);
        ExpressionCompiler inference = new ExpressionCompiler(
                context,
                new RangeScope(
                        null,
                        List.of(modification.relation.applyViews(
                                CompiledRange.ofTable(insert.table().id(), keyRows), new ArrayList<>()))));
        Set<Scalar> keys = new HashSet<>(inference.compileAll(clause.keys()));
        List<Scalar> known = inference.compileConjuncts(clause.keyPredicate());
        return uniqueIndexes.stream()
                .filter(layout -> hasKeys(layout.getIndex(), keyRows, keys)
                        && (!checksPredicate || isPredicateImplied(layout.getIndex(), keyRows, known)))
                .toList();
    }

    private boolean hasKeys(Index index, LogicalPlan.TableRows keyRows, Set<Scalar> keys) {
        return index.isValid()
                && keys.equals(index.keys().stream()
                        .map(key -> context.compileKey(keyRows, key))
                        .collect(Collectors.toSet()));
    }

    private boolean isPredicateImplied(Index index, LogicalPlan.TableRows keyRows, List<Scalar> known) {
        return index.predicate() == null
                || LogicalPlan.splitConjuncts(context.compilePredicate(keyRows, index)).stream()
                        .allMatch(required -> isImplied(known, required));
    }

    private boolean isImplied(List<Scalar> known, Scalar required) {
        return known.stream().anyMatch(fact -> Implications.implies(fact, required))
                || (!known.isEmpty() && new ArbiterPredicates(context).isImplied(known, required));
    }
}
