package dev.ordo.sql.planner;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.StatefulFunctions;
import dev.ordo.sql.executor.expression.Subquery;
import dev.ordo.sql.executor.partition.PartitionTree;
import dev.ordo.sql.executor.partition.TableOid;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.planner.optimizer.LogicalPlan;
import dev.ordo.sql.planner.optimizer.NamedValue;
import dev.ordo.sql.planner.optimizer.PlanningContext;
import dev.ordo.sql.planner.optimizer.ScalarFactory;
import dev.ordo.sql.replay.PlanningBudget;
import dev.ordo.sql.rewrite.ViewExpander;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the compilers of one statement share. */
final class CompilerContext extends PlanningContext {
    final Environment environment;

    final PlanDependencies dependencies = new PlanDependencies(catalog);
    final QueryCompiler queries = new QueryCompiler(this);

    /** The slots that hold the working tables of recursive queries. */
    final BitSet workingTableSlots = new BitSet();

    /** For a locking cursor, the key slots of all tables, which sorts must keep. */
    final BitSet cursorKeySlots = new BitSet();

    final List<Subquery> subqueries = new ArrayList<>();

    /** The role whose privileges the tree being compiled needs. If null, none are checked, and the plan must never run. */
    @Nullable
    AccessControl access;

    /** The statement's own role, with which a view that has security_invoker runs. */
    final @Nullable AccessControl invokerAccess;

    /** Whether the statement is a referential action, which must reach the rows that policies hide from the owner. */
    boolean isReferentialAction;

    /** The tables whose policies are being compiled. */
    final Set<Integer> activePolicyTableOids = new HashSet<>();

    /** Whether the owners of the definitions that the statement uses need their privileges. */
    boolean checksDefinitions = true;

    /** Whether the statement is the query of a cursor that skips the locked rows which have changed since it was opened. */
    boolean isLockingCursor;

    boolean locksRows;
    boolean hasInnerLock;
    int tableScanCount;

    /** Whether the statement contains INSERT, UPDATE or DELETE. */
    boolean isModifying;

    /** Whether it contains an UPDATE without FROM, or a DELETE without USING. */
    boolean changesRowsWithoutJoin;

    boolean hasModifyingCommonTable;
    boolean isWriting;
    boolean callsRoutine;
    int stableCallCount;
    /** Grows with each subquery, and each reference to an inlined WITH query, whose result depends on its plan. */
    int planDependentCount;

    boolean callsVolatileRoutine;
    boolean needsSnapshot;

    private final Map<List<Object>, Integer> subqueryIds = new HashMap<>();
    private int definitionNesting;

    CompilerContext(Environment environment, @Nullable AccessControl access, LongConsumer memoryReservation) {
        super(
                environment.getCatalog(),
                environment.getFunctions(),
                new PlanningBudget(environment.isReplay(), memoryReservation));
        this.environment = environment;

        this.access = access;
        this.invokerAccess = access;
    }

    void checkPrivilege(SchemaObject object, Privilege privilege) {
        if (access != null && !access.hasPrivilege(object, privilege)) {
            throw AccessControl.createPermissionError(object);
        }
    }

    /** Runs action, which compiles a part of the stored definition of object, with the privileges of its owner. */
    <T> T compileDefinition(SchemaObject object, Supplier<T> action) {
        if (access == null || !checksDefinitions) {
            return compileDefinitionAs(null, action);
        }
        return compileDefinitionAs(
                object instanceof View view && view.isOptionOn(View.SECURITY_INVOKER)
                        ? invokerAccess
                        : new AccessControl(
                                catalog, catalog.getRole(object.header().ownerOid())),
                action);
    }

    /** Returns tree with its views expanded, and records what it depends on. */
    <T> T expandViews(T tree, PlanningBudget expansionBudget) {
        dependencies.addTree(tree);
        return !dependencies.hasView()
                ? tree
                : new ViewExpander(
                                catalog,
                                view -> dependencies.addTree(view.query().decode(catalog, BoundQuery.class)),
                                expansionBudget)
                        .expand(tree);
    }

    <T> T compileDefinitionAs(@Nullable AccessControl definitionAccess, Supplier<T> action) {
        AccessControl outerAccess = access;
        access = definitionAccess;
        definitionNesting++;
        T result = action.get();
        definitionNesting--;
        access = outerAccess;
        return result;
    }

    @Override
    public boolean isInDefinition() {
        return definitionNesting > 0;
    }

    /** Compiles expression, which is stored in object and reads no columns. */
    Scalar compileStored(SchemaObject object, BoundExpression expression) {
        dependencies.addTree(expression);
        return compileDefinition(object, () -> new ExpressionCompiler(this, RangeScope.EMPTY).compile(expression));
    }

    /** Compiles expression, which is stored in the table of rows and reads its columns. */
    Scalar compileStored(LogicalPlan.TableRows rows, BoundExpression expression) {
        RangeScope scope = RangeScope.ofTable(BoundExpression.ColumnReference.TABLE_RANGE_ID, rows);
        Scalar value = compileDefinition(rows.table, () -> new ExpressionCompiler(this, scope).compile(expression));
        dependsOnLiterals |= ScalarFactory.hasLiteral(value); // Only a literal can match that of an index.
        return value;
    }

    /** Returns the value that column of table gets when a statement gives none. */
    Scalar compileDefault(Table table, Column column) {
        BoundExpression expression =
                column.defaultValue() == null ? null : column.defaultValue().decodeExpression(catalog, table);
        if (expression == null) {
            return new Scalar.Constant(column.type(), null);
        }
        boolean isIdentity = column.identity() != Column.Identity.NONE;
        Scalar value = compileStored(
                table, isIdentity && expression instanceof BoundExpression.Cast cast ? cast.operand() : expression);
        return scalars.createCast(
                isIdentity && value instanceof Call nextval ? StatefulFunctions.omitPrivilegeCheck(nextval) : value,
                column.type(),
                CastContext.ASSIGNMENT);
    }

    @Override
    public Scalar compileKey(LogicalPlan.TableRows rows, Index.Key key) {
        return key.expression() == null
                ? rows.columns.get(rows.table.getColumnIndex(key.columnId())).value()
                : compileStored(rows, key.expression().decodeExpression(catalog, rows.table));
    }

    @Override
    public Scalar compilePredicate(LogicalPlan.TableRows rows, Index index) {
        return compileStored(rows, requireNonNull(index.predicate()).decodeExpression(catalog, rows.table));
    }

    @Override
    protected TableLayout getLayout(Table table) {
        return environment.getLayout(table);
    }

    @Override
    protected PartitionTree getPartitionTree(Table table) {
        return environment.getPartitionTree(table);
    }

    Scalar readTableOid(LogicalPlan.TableRows rows) {
        referencedSlots.set(rows.getKeySlot());
        return new TableOid(
                new Scalar.Slot(Types.BYTEA, rows.getKeySlot(), rows.alias),
                rows.table.oid(),
                rows.table.isPartitioned() ? getPartitionTree(rows.table) : null);
    }

    /** Records that the statement reads column, and returns its value. */
    Scalar readColumn(NamedValue column) {
        column.value().collectSlots(referencedSlots);
        return column.value();
    }

    /** Returns a number that is the same for equal subqueries in one scope, so that a plan need not retain either. */
    int getSubqueryId(RangeScope scope, BoundExpression subquery) {
        return subqueryIds.computeIfAbsent(List.of(scope, subquery), _ -> subqueryIds.size());
    }

    /** Returns how many subqueries and calls of stable routines have been compiled. Neither sees the statement's writes. */
    int getSnapshotReaderCount() {
        return subqueries.size() + stableCallCount;
    }
}
