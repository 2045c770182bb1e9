package dev.ordo.sql.planner;

import dev.ordo.sql.analyzer.TargetTables;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.UpdatableView;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.RowCheck;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The relation that a modification names: a table, or an updatable view with the views and the table below it. */
final class TargetRelation {
    final Table table;
    private final CompilerContext context;

    /** Outermost first. */
    private final List<UpdatableView> views;

    /** The role that needs the privileges on each of views, and then that for the table. */
    private final List<@Nullable AccessControl> accesses = new ArrayList<>();

    TargetRelation(CompilerContext context, int relationOid) {
        this.context = context;
        this.views = context.catalog.findObject(relationOid) instanceof View view
                ? TargetTables.getUpdatableView(context.catalog, view, context.functions)
                        .listLevels()
                : List.of();
        this.table = views.isEmpty()
                ? context.catalog.getTable(relationOid)
                : views.getFirst().getTable(context.catalog);
        accesses.add(context.access);
        for (UpdatableView level : views) {
            if (level.view().isOptionOn(View.SECURITY_BARRIER)) {
                throw SqlException.unsupported("changing rows through the security_barrier view \""
                        + level.view().name() + "\"");
            }
            context.dependencies.addObject(level.source().relationOid());
            accesses.add(context.compileDefinition(level.view(), () -> Optional.ofNullable(context.access))
                    .orElse(null));
        }
    }

    /** Returns the role whose policies apply to the table. */
    @Nullable
    AccessControl getTableAccess() {
        return accesses.getLast();
    }

    void checkPrivilege(Privilege privilege) {
        for (int i = 0; i < accesses.size(); i++) {
            AccessControl access = accesses.get(i);
            Relation relation = i < views.size() ? views.get(i).view() : table;
            if (access != null && !access.hasPrivilege(relation, privilege)) {
                throw AccessControl.createPermissionError(relation);
            }
        }
    }

    /** Returns targets as columns of the table. */
    List<BoundStatement.Target> mapTargets(List<BoundStatement.Target> targets) {
        return views.isEmpty()
                ? targets
                : targets.stream()
                        .map(target -> new BoundStatement.Target(
                                table.oid(), getTableColumn(target).id(), target.subscripts(), target.type()))
                        .toList();
    }

    private Column getTableColumn(BoundStatement.Target target) {
        View view = views.getFirst().view();
        Column column = views.getFirst().findTableColumn(context.catalog, target.columnId());
        if (column == null) {
            throw SqlException.format(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot assign to the computed column \"%s\" of view \"%s\"",
                    view.getColumn(target.columnId()).name(),
                    view.name());
        }
        return column;
    }

    /** Raises 42601 if two of targets, which are columns of the view, are one column of the table. */
    void checkDistinctColumns(List<BoundStatement.Target> targets) {
        Map<Integer, Integer> viewIdsByTableId = new HashMap<>();
        for (BoundStatement.Target target : views.isEmpty() ? List.<BoundStatement.Target>of() : targets) {
            Column column = getTableColumn(target);
            if (viewIdsByTableId.computeIfAbsent(column.id(), _ -> target.columnId()) != target.columnId()) {
                throw SqlException.format(
                        SqlState.SYNTAX_ERROR, "multiple assignments to same column \"%s\"", column.name());
            }
        }
    }

    /** Returns the range of the relation, given that of the table, and adds the condition of each view to conditions, innermost first. */
    CompiledRange applyViews(CompiledRange tableRange, List<List<Scalar>> conditions) {
        if (views.isEmpty()) {
            return tableRange;
        }
        // Only the statement's own references count as reads of the row.
        BitSet unreadSlots = LogicalPlan.subtract(
                LogicalPlan.collectSlots(NamedValue.getValues(tableRange.columns())), context.referencedSlots);
        CompiledRange range = tableRange;
        for (int i = views.size() - 1; i >= 0; i--) {
            UpdatableView level = views.get(i);
            BoundQuery.Select select = context.expandViews(
                    new BoundQuery.Select(
                            false,
                            List.of(),
                            level.select().columns(),
                            List.of(),
                            level.select().where(),
                            List.of(),
                            List.of(),
                            null),
                    context.budget);
            ExpressionCompiler expressions = new ExpressionCompiler(
                    context,
                    new RangeScope(
                            null,
                            List.of(new CompiledRange(
                                    level.source().id(), range.columns(), range.columnIds(), range.table(), null))));
            range = context.compileDefinitionAs(accesses.get(i + 1), () -> {
                conditions.add(expressions.compileConjuncts(select.where()));
                Supplier<List<NamedValue>> columnCompiler = () -> expressions.compileColumns(select.columns());
                CompiledQuery row = new CompiledQuery(
                        LogicalPlan.Planned.SINGLE_ROW,
                        context.catalog.hasVersion5Semantics()
                                ? columnCompiler.get()
                                : context.budget.stackDepth(Execution.MAX_DEPTH, columnCompiler));
                return CompiledRange.ofRelation(
                        tableRange.id(),
                        FromCompiler.withOrigin(row, level.view()).columns());
            });
        }
        context.referencedSlots.andNot(unreadSlots);
        return range;
    }

    /** Returns the checks of WITH CHECK OPTION, innermost first. */
    List<RowCheck> compileCheckOptions() {
        if (views.stream().noneMatch(level -> level.view().options().containsKey(View.CHECK_OPTION))) {
            return List.of();
        }
        int readerCount = context.getSnapshotReaderCount();
        LogicalPlan.TableRows row = new LogicalPlan.TableRows(table, table.name(), context);
        List<List<Scalar>> conditions = new ArrayList<>();
        applyViews(CompiledRange.ofTable(0, row), conditions);
        context.needsSnapshot |= context.getSnapshotReaderCount() != readerCount;
        List<RowCheck> checks = new ArrayList<>();
        boolean isCascaded = false;
        for (UpdatableView level : views) {
            String option = level.view().options().get(View.CHECK_OPTION);
            List<Scalar> conjuncts = conditions.removeLast();
            if ((isCascaded || option != null) && !conjuncts.isEmpty()) {
                checks.addFirst(new RowCheck(
                        row.firstSlot,
                        SpecialFormExpression.createAnd(conjuncts),
                        SqlState.WITH_CHECK_OPTION_VIOLATION,
                        "new row violates check option for view \""
                                + level.view().name() + "\""));
            }
            isCascaded |= "cascaded".equals(option);
        }
        return checks;
    }
}
