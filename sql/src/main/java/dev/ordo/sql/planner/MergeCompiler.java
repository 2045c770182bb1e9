package dev.ordo.sql.planner;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.operator.Merge;
import dev.ordo.sql.executor.operator.Modifications;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.PhysicalPlan;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
        List<Merge.Clause> clauses = merge.clauses().stream()
                .map(clause -> new Merge.Clause(
                        clause.isMatched(),
                        expressions.compileOptional(clause.condition()),
                        compileAction(clause.action(), source.createScope(outerScope), expressions)))
                .toList();
        if (context.referencedSlots.intersects(modification.rows.outputs)
                || !hasAction(BoundStatement.Modification.class)) {
            context.checkPrivilege(modification.table, Privilege.SELECT);
        }
        context.referencedSlots.or(modification.rows.outputs);
        LogicalPlan join = hasAction(BoundStatement.Insert.class)
                ? new LogicalPlan.OuterJoin(source.source(), modification.rows, conditions, false)
                : LogicalPlan.InnerJoin.create(List.of(source.source(), modification.rows), conditions);
        PhysicalPlan plan = context.planner.plan(join);
        Operator root = new Merge(plan.operator(), modification.target, clauses);
        root = addStatementTriggers(root, BoundStatement.Delete.class, TriggerEvent.DELETE);
        root = addStatementTriggers(root, BoundStatement.Update.class, TriggerEvent.UPDATE);
        root = addStatementTriggers(root, BoundStatement.Insert.class, TriggerEvent.INSERT);
        return new CompiledQuery(
                new LogicalPlan.Planned(plan.withOperator(root), join, List.of(), new BitSet()), List.of());
    }

    private boolean hasAction(Class<?> actionClass) {
        return merge.clauses().stream().anyMatch(clause -> actionClass.isInstance(clause.action()));
    }

    private @Nullable Operator compileAction(
            BoundStatement.@Nullable Modification action, RangeScope sourceScope, ExpressionCompiler expressions) {
        return switch (action) {
            case null -> null;
            case BoundStatement.Insert insert -> {
                Operator operator = context.planner
                        .plan(new InsertCompiler(context, sourceScope, insert)
                                .compile()
                                .source())
                        .operator();
                yield operator instanceof Modifications.StatementTriggers triggers ? triggers.input() : operator;
            }
            case BoundStatement.Update update -> {
                context.checkPrivilege(modification.table, Privilege.UPDATE);
                Map<Integer, Scalar> assignments = modification.compileAssignments(update.assignments(), expressions);
                yield new Modifications.Update(
                        Operators.ValuesScan.SINGLE_ROW, modification.createTarget(modification.target.writer()),
                        modification.createAssignments(
                                assignments, List.copyOf(assignments.values()), selectTriggers(TriggerEvent.UPDATE)));
            }
            default -> {
                context.checkPrivilege(modification.table, Privilege.DELETE);
                yield new Modifications.Delete(
                        Operators.ValuesScan.SINGLE_ROW, modification.createTarget(modification.target.writer()), selectTriggers(TriggerEvent.DELETE));
            }
        };
    }

    /** As in PostgreSQL, UPDATE OF matches the columns that any clause assigns. */
    private TableTriggers.@Nullable Selection selectTriggers(TriggerEvent event) {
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
        return modification.target.writer().selectTriggers(event, columnIndexes);
    }

    private Operator addStatementTriggers(Operator input, Class<?> actionClass, TriggerEvent event) {
        TableTriggers.Selection triggers = hasAction(actionClass) ? selectTriggers(event) : null;
        return triggers != null && triggers.hasStatementTriggers()
                ? new Modifications.StatementTriggers(input, triggers)
                : input;
    }
}
