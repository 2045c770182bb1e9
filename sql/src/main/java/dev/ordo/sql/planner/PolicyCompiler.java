package dev.ordo.sql.planner;

import dev.ordo.sql.ast.PolicyCommand.Operation;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Policy;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.RowSecuritySetting;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.expression.StatefulFunctions;
import dev.ordo.sql.executor.operator.RowCheck;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compiles the row security policies that apply to one use of a table. */
final class PolicyCompiler {
    private final CompilerContext context;
    private final Table table;
    private final @Nullable AccessControl access;

    /** Empty unless isRestricted. */
    private final List<Policy> policies;

    private final boolean isRestricted;

    PolicyCompiler(CompilerContext context, Table table, @Nullable AccessControl access) {
        this.access = access;
        this.context = context;
        this.table = table;
        this.isRestricted = access != null && !context.isReferentialAction && access.isSubjectToPolicies(table);
        this.policies = access == null || !isRestricted
                ? List.of()
                : RowSecurity.of(table).policies().stream()
                        .filter(policy -> policy.roleOids().stream().anyMatch(access::isMemberOf))
                        .toList();
    }

    /** Limits rows to those that the policies of operation, and with isRead those of SELECT, allow. */
    void restrictRows(LogicalPlan.TableRows rows, Operation operation, boolean isRead) {
        if (!isRestricted) {
            return;
        }
        List<Scalar> conditions = new ArrayList<>(List.of(createSettingCheck()));
        for (BoundExpression condition : combinePolicies(operation, isRead, false)) {
            conditions.addAll(
                    compileCondition(rows, condition, expressions -> expressions.compileConjuncts(condition)));
        }
        rows.policyConditions = List.copyOf(conditions);
    }

    /** Returns the checks of a row that operation has written if isNewRow, and otherwise of one that it is about to change. */
    List<RowCheck> compileChecks(Operation operation, boolean isRead, boolean isNewRow) {
        if (!isRestricted) {
            return List.of();
        }
        int readerCount = context.getSnapshotReaderCount();
        LogicalPlan.TableRows row = new LogicalPlan.TableRows(table, table.name(), context);
        List<Scalar> conditions = new ArrayList<>(List.of(createSettingCheck()));
        for (BoundExpression condition : combinePolicies(operation, isRead, isNewRow)) {
            conditions.add(compileCondition(row, condition, expressions -> expressions.compile(condition)));
        }
        context.needsSnapshot |= context.getSnapshotReaderCount() != readerCount;
        String message = (isNewRow
                        ? "new row violates row-level security policy"
                        : "target row violates row-level security policy (USING expression)")
                + " for table \"" + table.name() + "\"";
        return List.of(new RowCheck(
                row.firstSlot, SpecialFormExpression.createAnd(conditions), SqlState.INSUFFICIENT_PRIVILEGE, message));
    }

    private List<BoundExpression> combinePolicies(Operation operation, boolean isRead, boolean isNewRow) {
        List<BoundExpression> conditions = listConditions(operation, isNewRow);
        if (isRead && operation != Operation.SELECT) {
            conditions.addAll(listConditions(Operation.SELECT, false));
        }
        return conditions.stream()
                .distinct()
                .map(condition ->
                        context.expandViews(isNewRow ? inlineGenerations(condition) : condition, context.budget))
                .toList();
    }

    /** Returns each restrictive condition, and the disjunction of the permissive ones. */
    private List<BoundExpression> listConditions(Operation operation, boolean prefersCheck) {
        List<BoundExpression> restrictive = new ArrayList<>();
        List<BoundExpression> permissive = new ArrayList<>();
        for (Policy policy : policies) {
            StoredTree tree = prefersCheck && policy.check() != null ? policy.check() : policy.condition();
            if (tree != null && (policy.operation() == Operation.ALL || policy.operation() == operation)) {
                (policy.isPermissive() ? permissive : restrictive).add(tree.decodeExpression(context.catalog, table));
            }
        }
        if (permissive.isEmpty()) {
            return new ArrayList<>(List.of(new BoundExpression.Constant(Types.BOOL, false)));
        }
        restrictive.add(permissive.size() == 1 ? permissive.getFirst() : new BoundExpression.Or(permissive));
        return restrictive;
    }

    /** A new row is checked before its generated columns are computed. */
    private BoundExpression inlineGenerations(BoundExpression condition) {
        return BoundTrees.transform(condition, node -> {
            if (node instanceof BoundExpression.WholeRow row
                    && row.rangeId() == BoundExpression.ColumnReference.TABLE_RANGE_ID
                    && table.columns().stream().anyMatch(column -> column.generation() != null)) {
                throw SqlException.unsupported("a policy that checks a whole row with a generated column");
            }
            StoredTree generation = node instanceof BoundExpression.ColumnReference column
                            && column.rangeId() == BoundExpression.ColumnReference.TABLE_RANGE_ID
                    ? table.getColumn(column.columnId()).generation()
                    : null;
            return generation == null ? node : generation.decodeExpression(context.catalog, table);
        });
    }

    /** As in PostgreSQL, condition needs the privileges of the role to which it applies. */
    private <T> T compileCondition(
            LogicalPlan.TableRows rows, BoundExpression condition, Function<ExpressionCompiler, T> compiler) {
        boolean hasSubquery = !BoundTrees.findAll(condition, BoundQuery.class).isEmpty();
        if (hasSubquery && !context.activePolicyTableOids.add(table.oid())) {
            throw SqlException.format(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "infinite recursion detected in policy for relation \"%s\"",
                    table.name());
        }
        T result = context.compileDefinitionAs(
                access,
                () -> compiler.apply(new ExpressionCompiler(
                        context, RangeScope.ofTable(BoundExpression.ColumnReference.TABLE_RANGE_ID, rows))));
        if (hasSubquery) {
            context.activePolicyTableOids.remove(table.oid());
        }
        return result;
    }

    /** Returns a condition that fails if row_security is off, as it is in pg_dump, which must not omit rows unnoticed. */
    private Scalar createSettingCheck() {
        if (context.functions.getOverloads("current_setting").isEmpty()) {
            return new Scalar.Constant(Types.BOOL, true); // The engine has no site, and so no settings.
        }
        ResolvedFunction function =
                StatefulFunctions.toStable(context.functions.resolveFunction("current_setting", List.of(Types.TEXT)));
        Scalar check = new RowSecuritySetting(
                context.scalars.createCall(function, List.of(new Scalar.Constant(Types.TEXT, "row_security"))),
                table.name());
        return SpecialFormExpression.createOnce(check, context.allocateState());
    }
}
