package dev.ordo.sql.planner;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.PolicyCommand;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Merge;
import dev.ordo.sql.executor.operator.Modifications;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.RowCheck;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compiles one MERGE: a join of its source and its target, and a modification of one row for each clause. */
final class MergeCompiler {
    private final CompilerContext context;
    private final RangeScope outerScope;
    private final BoundStatement.Merge merge;
    private final ModificationCompiler modification;

    MergeCompiler(CompilerContext context, RangeScope outerScope, BoundStatement.Merge merge) {
        this.context = context;
        this.outerScope = outerScope;
        this.merge = merge;
        this.modification = new ModificationCompiler(context, outerScope, merge.table(), List.of());
    }

    CompiledQuery compile() {
        context.needsSnapshot = true;
        FromCompiler.From source = new FromCompiler(context, outerScope, null)
                .compileItems(FromCompiler.From.EMPTY, List.of(merge.source()));
        ExpressionCompiler expressions = new ExpressionCompiler(
                context,
                new RangeScope(outerScope, LogicalPlan.concatenate(modification.targetFrom.ranges(), source.ranges())));
        List<Scalar> conditions = expressions.compileConjuncts(merge.condition());
        List<Supplier<Merge.Clause>> clauseFactories = merge.clauses().stream()
                .map(clause -> compileClause(clause, source.createScope(outerScope), expressions))
                .toList();
        if (context.referencedSlots.intersects(modification.rows.outputs)
                || !hasAction(BoundStatement.Modification.class)) {
            modification.markTargetRead();
            modification.restrictRows(PolicyCommand.Operation.SELECT);
        }
        List<Merge.Clause> clauses = clauseFactories.stream().map(Supplier::get).toList();
        context.referencedSlots.or(modification.rows.outputs);
        LogicalPlan join = hasAction(BoundStatement.Insert.class)
                ? new LogicalPlan.OuterJoin(source.source(), modification.rows, conditions, false)
                : LogicalPlan.InnerJoin.create(List.of(source.source(), modification.rows), conditions);
        PhysicalPlan plan = context.planner.plan(join);
        Operator root = new Merge(plan.operator(), modification.createTarget(RowCheck.Checks.NONE), clauses);
        root = addStatementTriggers(root, BoundStatement.Delete.class, TriggerEvent.DELETE);
        root = addStatementTriggers(root, BoundStatement.Update.class, TriggerEvent.UPDATE);
        root = addStatementTriggers(root, BoundStatement.Insert.class, TriggerEvent.INSERT);
        return new CompiledQuery(
                new LogicalPlan.Planned(plan.withOperator(root), join, List.of(), new BitSet()), List.of());
    }

    private boolean hasAction(Class<?> actionClass) {
        return merge.clauses().stream().anyMatch(clause -> actionClass.isInstance(clause.action()));
    }

    /** The result adds the policies, which depend on whether any clause reads the target. */
    private Supplier<Merge.Clause> compileClause(
            BoundStatement.MergeClause clause, RangeScope sourceScope, ExpressionCompiler expressions) {
        Scalar condition = expressions.compileOptional(clause.condition());
        return switch (clause.action()) {
            case null -> () -> new Merge.Clause(clause.isMatched(), condition, List.of(), null);
            case BoundStatement.Insert insert -> {
                Operator operator = context.planner
                        .plan(new InsertCompiler(context, sourceScope, insert)
                                .compile()
                                .source())
                        .operator();
                yield () -> new Merge.Clause(
                        false,
                        condition,
                        List.of(),
                        operator instanceof Modifications.StatementTriggers triggers ? triggers.input() : operator);
            }
            case BoundStatement.Update update -> {
                context.checkPrivilege(modification.table, Privilege.UPDATE);
                Map<Integer, Scalar> values = modification.compileAssignments(update.assignments(), expressions);
                Set<Integer> triggerColumns = collectTriggerColumns(TriggerEvent.UPDATE);
                Modifications.Assignments assignments = modification
                        .createAssignments(
                                values,
                                List.copyOf(values.values()),
                                modification.writer.selectTriggers(TriggerEvent.UPDATE, triggerColumns))
                        .withTriggerColumns(context.catalog.hasVersion5Semantics() ? values.keySet() : triggerColumns);
                yield () -> new Merge.Clause(
                        true,
                        condition,
                        modification.compileChecks(PolicyCommand.Operation.UPDATE, false),
                        new Modifications.Update(
                                Operators.ValuesScan.SINGLE_ROW,
                                modification.createTarget(new RowCheck.Checks(
                                        List.of(),
                                        modification.compileChecks(PolicyCommand.Operation.UPDATE, true),
                                        List.of(),
                                        List.of())),
                                assignments));
            }
            default -> {
                context.checkPrivilege(modification.table, Privilege.DELETE);
                yield () -> new Merge.Clause(
                        true,
                        condition,
                        modification.compileChecks(PolicyCommand.Operation.DELETE, false),
                        new Modifications.Delete(
                                Operators.ValuesScan.SINGLE_ROW,
                                modification.createTarget(RowCheck.Checks.NONE),
                                selectTriggers(TriggerEvent.DELETE)));
            }
        };
    }

    private TableTriggers.@Nullable Selection selectTriggers(TriggerEvent event) {
        return modification.writer.selectTriggers(event, collectTriggerColumns(event));
    }

    /** As in PostgreSQL, UPDATE OF matches the columns that any clause assigns. */
    private Set<Integer> collectTriggerColumns(TriggerEvent event) {
        Set<Integer> columnIndexes = new HashSet<>();
        for (BoundStatement.MergeClause clause : merge.clauses()) {
            if (event == TriggerEvent.UPDATE && clause.action() instanceof BoundStatement.Update update) {
                context.budget.chargeSteps(1);
                update.assignments()
                        .forEach(assignment -> assignment
                                .targets()
                                .forEach(target ->
                                        columnIndexes.add(modification.table.getColumnIndex(target.columnId()))));
            }
        }
        return columnIndexes;
    }

    private Operator addStatementTriggers(Operator input, Class<?> actionClass, TriggerEvent event) {
        TableTriggers.Selection triggers = hasAction(actionClass) ? selectTriggers(event) : null;
        return triggers != null && triggers.hasStatementTriggers()
                ? new Modifications.StatementTriggers(input, triggers)
                : input;
    }
}
