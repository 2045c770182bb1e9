package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.partition.PartitionTree;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.replay.PlanningBudget;
import dev.ordo.sql.type.SqlType;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of the planning of one statement, as far as the choice of operators needs it. */
public abstract class PlanningContext {
    public final Catalog catalog;
    public final FunctionRegistry functions;
    public final PlanningBudget budget;
    public final ScalarFactory scalars;
    public final PhysicalPlanner planner;
    public final VolatileSources volatileSources;
    public final VolatileConditions volatileConditions;
    public final WidenedDates widenedDates;
    final Selectivities selectivities;

    /** The slots that some expression reads. Scans decode no other columns. */
    public final BitSet referencedSlots = new BitSet();

    /** The slots that hold common tables, which do not vary between the rows of their query. */
    public final BitSet commonTableSlots = new BitSet();

    /** The slots of the common tables whose rows come from INSERT, UPDATE or DELETE. */
    public final BitSet modifyingTableSlots = new BitSet();

    /** The slots of the working tables whose recursive term is being planned. */
    public final BitSet activeWorkingTableSlots = new BitSet();

    public final Map<Scalar, SemiJoin> semiJoins = new HashMap<>();

    /** Grows with each construct whose evaluation must not be repeated or omitted. */
    public int volatileCount;

    /** Whether the plan could differ if the statement had literals in place of its parameters. */
    public boolean dependsOnLiterals;

    /** Whether all expressions so far depend on their operands alone. */
    public boolean isImmutable = true;

    /** Whether a text is cast to an interval at run time, which depends on IntervalStyle. */
    public boolean parsesInterval;

    /** Null unless a long query is planned again; see {@link TableStatistics}. */
    public @Nullable Function<Table, TableStatistics> statisticsSource;

    private int stateCount;

    @SuppressWarnings("this-escape")
    protected PlanningContext(Catalog catalog, FunctionRegistry functions, PlanningBudget budget) {
        this.catalog = catalog;
        this.functions = functions;
        this.budget = budget;
        this.scalars = new ScalarFactory(this);
        this.planner = new PhysicalPlanner(this);
        this.volatileSources = new VolatileSources(this);
        this.volatileConditions = new VolatileConditions(this);
        this.widenedDates = new WidenedDates(this);
        this.selectivities = new Selectivities(this);
    }

    /** Returns whether a stored definition is being compiled, whose constants must not depend on the session. */
    public abstract boolean isInDefinition();

    protected abstract TableLayout getLayout(Table table);

    protected abstract PartitionTree getPartitionTree(Table table);

    /** Returns the value of an index key on rows. */
    public abstract Scalar compileKey(LogicalPlan.TableRows rows, Index.Key key);

    /** Returns the predicate of the partial index on rows. */
    public abstract Scalar compilePredicate(LogicalPlan.TableRows rows, Index index);

    /** Allocates a slot for a computed value. */
    public Scalar.Slot createSlot(SqlType type, String name) {
        int index = budget.allocateSlots(1);
        referencedSlots.set(index);
        return new Scalar.Slot(type, index, name);
    }

    public int allocateState() {
        return stateCount++;
    }

    /** Accounts for levelCount operators that were planned earlier and will run below the current level. */
    public void reserveDepth(int levelCount) {
        budget.reserveDepth(levelCount, Execution.MAX_DEPTH);
    }

    /** Returns the slots of source that an operator which holds its rows has to save. */
    public int[] getReferencedOutputs(LogicalPlan source) {
        return LogicalPlan.intersect(source.outputs, referencedSlots).stream().toArray();
    }

    /** Returns whether two plans of source can return different rows, so that a statement must run only one of them. */
    public boolean isPlanDependent(LogicalPlan source) {
        return source.isPlanDependent && !catalog.hasVersion5Semantics();
    }

    /** Returns whether a plan of source with filters may be run as a cost probe, abandoned and run again. */
    boolean isRestartable(LogicalPlan source, List<Scalar> filters) {
        return !LogicalPlan.unite(source.dependencies, LogicalPlan.collectSlots(filters))
                        .intersects(commonTableSlots)
                && isRepeatable(filters)
                && switch (source) {
                    case LogicalPlan.TableRows rows -> isRepeatable(rows.policyConditions);
                    case LogicalPlan.InnerJoin join ->
                        isRepeatable(join.conditions)
                                && (join.inputs.size() == 1 || !planner.isOrderFixed())
                                && join.inputs.stream().allMatch(input -> isRestartable(input, List.of()));
                    case LogicalPlan.OuterJoin join ->
                        !planner.isOrderFixed()
                                && isRestartable(join.left, join.conditions)
                                && isRestartable(join.right, List.of());
                    case LogicalPlan.Projection projection -> isRestartable(projection.input, projection.expressions);
                    default -> false;
                };
    }

    /** A subquery with a volatile part counts as stable if it is uncorrelated, because it runs once. The rows that a
     * subquery or a join reads differ between openings, and so would the choice of an adaptive operator above it. */
    private boolean isRepeatable(List<Scalar> expressions) {
        return expressions.stream()
                .noneMatch(expression -> expression.isVolatile()
                        || ((volatileCount > 0 || planner.isOrderFixed()) && JoinPlanner.hasSubquery(expression)));
    }
}
