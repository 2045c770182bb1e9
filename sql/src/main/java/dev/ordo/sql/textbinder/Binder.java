package dev.ordo.sql.textbinder;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Subquery;
import dev.ordo.sql.executor.plan.ReplayProfile;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.replay.PlanningLedger;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the binders of one statement share. */
public final class Binder {
    private static final int MAX_DEPTH = 400;
    private static final int ADAPTIVE_PLANS_VERSION = 3;
    private static final int MAX_SLOTS = 100_000;
    private static final int MAX_STEPS = 4_000_000;
    private static final int SLOTS_PER_STEP = 4;
    private static final int PLAN_BYTES_PER_STEP = 128;
    private static final int RESERVATION_STEP_BYTES = 128 << 10;

    public final Environment environment;
    public final Catalog catalog;
    public final Coercions coercions = new Coercions(this);
    public final PhysicalPlanner planner = new PhysicalPlanner(this);
    final QueryBinder queries = new QueryBinder(this);
    final SubqueryIdentities subqueryIdentities = new SubqueryIdentities(this);
    public final VolatileSources volatileSources = new VolatileSources(this);

    /** The type of each parameter, unknown until a use determines it. */
    final List<SqlType> parameterTypes;

    /** The slots that some expression reads. Scans decode no other columns. */
    public final BitSet referencedSlots = new BitSet();

    /** The slots that hold common tables, which do not vary between the rows of their query. */
    public final BitSet commonTableSlots = new BitSet();

    /** The slots of the common tables whose rows come from INSERT, UPDATE or DELETE. */
    public final BitSet modifyingTableSlots = new BitSet();

    /** The columns that each column of a USING join takes its value from. */
    final IdentityHashMap<NamedValue, List<NamedValue>> mergedColumnSources = new IdentityHashMap<>();

    /** The slots that hold the working tables of recursive queries. */
    final BitSet workingTableSlots = new BitSet();

    /** Those of {@link #workingTableSlots} whose recursive term is being bound or planned. */
    public final BitSet activeWorkingTableSlots = new BitSet();

    /** The name in the first call of each routine, by oid. */
    final Map<Integer, String> routineSpellings = new HashMap<>();

    final List<Subquery> subqueries = new ArrayList<>();
    public final Map<Scalar, SemiJoin> semiJoins = new HashMap<>();
    final Set<View.Dependency> dependencies = new LinkedHashSet<>();
    final Map<Integer, Integer> relationOids = new TreeMap<>();
    final Map<Integer, String> starExpansions = new TreeMap<>();

    AccessControl access;
    public List<String> searchPath;

    @Nullable
    Variables variables;

    /** Grows with each construct whose evaluation must not be repeated or omitted. */
    public int volatileCount;

    /** The views and subqueries that are about to be bound under an outer locking clause. */
    final IdentityHashMap<Query, LockedTables.Parent> lockingParents = new IdentityHashMap<>();

    /** The query whose result gets the versions of its locked rows as a last column. */
    @Nullable
    Query lockingCursorQuery;

    /** Null unless there is a {@link #lockingCursorQuery}. */
    @Nullable
    LockableRows lockableRows;

    /** Null in replay, and after planning. */
    public @Nullable VerifiedIndexes verifiedIndexes;

    @Nullable
    DmlStatement outermostStatement;

    boolean readsLockingView;

    /** Whether an outer locking clause would reach the LIMIT, OFFSET or ORDER BY of a view. */
    boolean readsLimitedView;

    /** Whether the statement is the query of a new or stored view. */
    boolean isViewQuery;

    /** Whether the statement's text must have the types that it has when it is stored in a view or table. */
    boolean usesDefinitionTypes;

    public final NullIfBinder nullIfs = new NullIfBinder(this);

    /** Whether DDL has just received the statement, which it binds for a description and has not stored yet. */
    boolean isNewDefinition;

    int tableScanCount;
    boolean isImmutable = true;
    /** Whether the statement contains INSERT, UPDATE or DELETE. */
    boolean isModifying;

    boolean isWriting;
    /** Whether an index definition that was considered has a literal, which only a literal can match. */
    public boolean dependsOnLiterals;

    boolean callsRoutine;
    int stableCallCount;
    boolean callsVolatileRoutine;
    boolean needsSnapshot;

    /** Reserves the memory of a growing plan. */
    LongConsumer memoryReservation = _ -> {};

    private int slotCount;
    private int stateCount;
    private int depth;
    private int peakDepth;
    private int stepCount;
    private int definitionNesting;
    private long viewTextLength;
    private long reservedBytes;
    private @Nullable String deniedConstruct;
    private final List<Integer> rowTypeOids = new ArrayList<>();
    private @Nullable NameRecorder nameRecorder;

    Binder(
            Environment environment,
            Role role,
            List<String> searchPath,
            List<SqlType> parameterTypes,
            @Nullable Variables variables) {
        this.environment = environment;
        this.catalog = environment.getCatalog();
        this.access = new AccessControl(catalog, role);
        if (variables != null && variables.isInStandardBody()) {
            this.access = access.withSchemaUsageOfOwner(
                    requireNonNull(variables.findCalledRoutine()),
                    () -> !usesOldBehavior("a body's name in a schema without USAGE"));
        }
        this.searchPath = searchPath;
        this.parameterTypes = new ArrayList<>(parameterTypes);
        this.variables = variables;
    }

    /** Makes this binder record what names denote. It then checks no privileges, so what it binds must never run. */
    NameRecorder startRecordingNames() {
        access = createUncheckedAccess();
        nameRecorder = new NameRecorder(this);
        return nameRecorder;
    }

    /** Returns what the names in statement denote, whatever the privileges are. */
    ResolvedNames resolveNames(DmlStatement statement) {
        isViewQuery = true;
        usesDefinitionTypes = variables == null && !isNewDefinition;
        NameRecorder recorder = startRecordingNames();
        return recorder.createResult(queries.bindStatement(statement, Scope.EMPTY, true)
                .resolveUnknowns(this)
                .columns());
    }

    private AccessControl createUncheckedAccess() {
        Role role = access.getRole();
        return new AccessControl(catalog, new Role(role.oid(), role.name(), true, false, false, null, List.of()));
    }

    /** Returns the recorder of the text being bound, if its names are recorded. */
    Optional<NameRecorder> findNameRecorder() {
        return isInStatementText() ? Optional.ofNullable(nameRecorder) : Optional.empty();
    }

    /** Allocates count consecutive slots that are not yet referenced, and returns the first. */
    public int allocateSlots(int count) {
        slotCount += count;
        checkLimit(slotCount, MAX_SLOTS, "maxColumnCount");
        return slotCount - count;
    }

    /** Allocates a slot for a computed value. */
    public Scalar.Slot createSlot(SqlType type, String name) {
        int index = allocateSlots(1);
        referencedSlots.set(index);
        return new Scalar.Slot(type, index, name);
    }

    /** Keeps the statement, which uses construct, from being replayed. Its first execution is not affected. */
    public void denyReplay(String construct) {
        if (environment.isReplay()) {
            throw ReplayDeniedException.forConstruct(construct);
        }
        deniedConstruct = construct;
    }

    /** As {@link #denyReplay}, for a construct whose result was another before clusterVersion. */
    void denyReplayBefore(int clusterVersion, String construct) {
        if (environment.getClusterVersion() < clusterVersion) {
            denyReplay(construct);
        }
    }

    /** As {@link ValueContext#usesOldBehavior}, for a construct that is corrected in planning. */
    public boolean usesOldBehavior(String construct) {
        if (environment.isReplay()) {
            return environment.getClusterVersion() < ValueContext.CORRECTED_CLUSTER_VERSION;
        }
        denyReplayBefore(ValueContext.CORRECTED_CLUSTER_VERSION, construct);
        return false;
    }

    /** Ignores a relationOid of 0, which stands for a type of no relation. */
    void addRowType(int relationOid) {
        if (relationOid != 0) {
            rowTypeOids.add(relationOid);
        }
    }

    ReplayProfile createReplayProfile(Operator root) {
        return new ReplayProfile(
                stepCount + slotCount / SLOTS_PER_STEP,
                deniedConstruct != null ? deniedConstruct : ReplayProfile.findDeniedOperator(root, subqueries),
                rowTypeOids.stream().distinct().toList());
    }

    /** Returns whether the plans of cluster version 3, which adapt to the rows, are in use. All sites must plan alike, since a plan determines the order of rows. */
    public boolean hasAdaptivePlans() {
        return environment.getClusterVersion() >= ADAPTIVE_PLANS_VERSION;
    }

    /** Returns whether a plan of source with filters may be run as a trial, abandoned and run again. */
    public boolean isRestartable(LogicalPlan source, List<Scalar> filters) {
        return hasAdaptivePlans()
                && !LogicalPlan.unite(source.dependencies, LogicalPlan.collectSlots(filters))
                        .intersects(commonTableSlots)
                && isRepeatable(filters)
                && switch (source) {
                    case LogicalPlan.TableRows _ -> true;
                    case LogicalPlan.InnerJoin join ->
                        isRepeatable(join.conditions)
                                && join.inputs.stream().allMatch(input -> isRestartable(input, List.of()));
                    case LogicalPlan.OuterJoin join ->
                        isRestartable(join.left, join.conditions) && isRestartable(join.right, List.of());
                    case LogicalPlan.Projection projection -> isRestartable(projection.input, projection.expressions);
                    default -> false;
                };
    }

    /** A subquery with a volatile part counts as stable if it is uncorrelated, because it runs once. */
    private boolean isRepeatable(List<Scalar> expressions) {
        return expressions.stream()
                .noneMatch(expression ->
                        expression.isVolatile() || (volatileCount > 0 && JoinPlanner.hasSubquery(expression)));
    }

    public int allocateState() {
        return stateCount++;
    }

    int getSlotCount() {
        return slotCount;
    }

    /** Returns an upper bound of the nesting of the plan. */
    int getPlanDepth() {
        return peakDepth;
    }

    /** Runs action levelCount levels deeper. */
    public <T> T descend(int levelCount, Supplier<T> action) {
        depth += levelCount;
        peakDepth = Math.max(peakDepth, depth);
        checkLimit(depth, MAX_DEPTH, "maxDepth");
        chargeSteps(1);
        T result = action.get();
        depth -= levelCount;
        return result;
    }

    /** Accounts for levelCount operators that were planned earlier and will run below the current level. */
    void reserveDepth(int levelCount) {
        peakDepth += levelCount;
        checkLimit(peakDepth, Execution.MAX_DEPTH, "maxDepth");
    }

    public void chargeSteps(int count) {
        stepCount += count;
        if (stepCount + slotCount / SLOTS_PER_STEP > PlanningLedger.MAX_STEP_COUNT) {
            denyReplay("a plan that exceeds maxPlanningSteps=" + PlanningLedger.MAX_STEP_COUNT);
        }
        checkLimit(stepCount, MAX_STEPS, "maxPlanningSteps");
        if (estimatePlanBytes() > reservedBytes + RESERVATION_STEP_BYTES) {
            reservedBytes = estimatePlanBytes();
            memoryReservation.accept(reservedBytes);
        }
    }

    /** Accounts for the literals of an expanded view, which take no planning steps. */
    void recordViewExpansion(View view) {
        viewTextLength += view.queryText().length();
    }

    /** Returns the size of the plan, which may refer to this binder but must not retain its first execution. */
    long finishPlanning() {
        verifiedIndexes = null;
        memoryReservation = _ -> {};
        return estimatePlanBytes();
    }

    private long estimatePlanBytes() {
        return (long) (stepCount + slotCount / SLOTS_PER_STEP) * PLAN_BYTES_PER_STEP + viewTextLength * Character.BYTES;
    }

    private static void checkLimit(int value, int limit, String limitName) {
        if (value > limit) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "statement is too complex: it exceeds " + limitName + "=" + limit);
        }
    }

    /** As in PostgreSQL, a stored definition needs USAGE on a routine's schema only when it is created. */
    void checkExecutePrivilege(Routine routine) {
        // Any role can mark a body as a standard one, but gains nothing by a routine that it could copy from pg_proc.
        boolean isStoredCall = definitionNesting > 0 || (isInStandardBody() && isCopyable(routine));
        if (!isStoredCall
                || !access.hasPrivilege(routine, Privilege.EXECUTE)
                || (!access.hasSchemaUsage(routine) && usesOldBehavior("a stored call in a schema without USAGE"))) {
            access.checkPrivilege(routine, Privilege.EXECUTE);
        }
    }

    /** Binds the stored definition of a view or table, with its owner's privileges and its own search path. */
    <T> T bindDefinition(SchemaObject object, List<String> definitionSearchPath, Supplier<T> action) {
        AccessControl outerAccess = access;
        List<String> outerSearchPath = searchPath;
        Variables outerVariables = variables;
        if (isViewQuery) {
            access = createUncheckedAccess(); // The query is not run, and a restore grants privileges last.
        } else if (nameRecorder == null) {
            access = new AccessControl(catalog, catalog.getRole(object.header().ownerOid()));
        }
        searchPath = definitionSearchPath;
        variables = null;
        definitionNesting++;
        T result = action.get();
        definitionNesting--;
        access = outerAccess;
        searchPath = outerSearchPath;
        variables = outerVariables;
        return result;
    }

    /** Returns whether the text being bound is the statement's own. */
    boolean isInStatementText() {
        return definitionNesting == 0;
    }

    /** Returns whether construct, which earlier releases accepted, is refused. A stored definition keeps its meaning. */
    boolean refusesConstruct(String construct) {
        return isInStatementText() && nameRecorder == null && !isInStandardBody() && !usesOldBehavior(construct);
    }

    /** Returns whether a copy of routine would behave alike. Its defaults are stored calls, which need no USAGE. */
    private boolean isCopyable(Routine routine) {
        return !routine.isSecurityDefiner()
                && routine.parameters().stream()
                        .map(Routine.Parameter::defaultValue)
                        .allMatch(value -> value == null
                                || NameRewriter.findReferences(catalog, value).isEmpty());
    }

    /** Returns whether the text being bound is in a function, whose results an index of an earlier release may have as its keys. */
    boolean isInIndexableFunction() {
        Routine routine = variables instanceof RoutineParameters parameters
                ? parameters.routine()
                : variables == null ? null : variables.findCalledRoutine();
        return routine != null && !routine.isProcedure() && !routine.isTriggerFunction();
    }

    private boolean isInStandardBody() {
        return variables != null && variables.isInStandardBody();
    }

    void addDependency(int oid, int columnId) {
        if (isInStatementText() && catalog.findObject(oid) != null) {
            dependencies.add(new View.Dependency(oid, columnId));
        }
    }

    /** Checks USAGE on the schema of the object with oid, if the statement's own text names it. */
    void checkSchemaUsage(int oid) {
        if (isInStatementText()
                && catalog.findObject(oid) instanceof SchemaObject object
                && !access.hasSchemaUsage(object)
                && !(object instanceof EnumDefinition && isInStandardBody())
                && !usesOldBehavior(AccessControl.UNCHECKED_PRIVILEGE)) {
            access.checkSchemaUsage(object);
        }
    }

    /** Checks a privilege of grantee that the replay of an entry below cluster version 4 does not check. */
    void checkVersionedPrivilege(AccessControl grantee, SchemaObject object, Privilege privilege) {
        if (!grantee.hasPrivilege(object, privilege) && !usesOldBehavior(AccessControl.UNCHECKED_PRIVILEGE)) {
            throw AccessControl.createPermissionError(object);
        }
    }

    /** Records that the statement reads column, and returns its value. */
    Scalar readColumn(NamedValue column) {
        column.value().collectSlots(referencedSlots);
        findNameRecorder().ifPresent(recorder -> recorder.recordColumn(column));
        if (column.tableOid() != 0) {
            addDependency(column.tableOid(), column.columnId());
        }
        return column.value();
    }

    SqlType resolveType(TypeName typeName) {
        SqlType type = catalog.getType(typeName, searchPath);
        denyReplayBefore(Types.getMinClusterVersion(type), "the type " + type.name());
        if (type.isSameAs(Types.TRIGGER)) {
            denyReplayBefore(3, "the type trigger");
        }
        SqlType baseType = type.scalarType();
        if (baseType.kind() == TypeKind.ENUM) {
            checkSchemaUsage(baseType.oid());
            addDependency(baseType.oid(), 0);
        }
        return type;
    }

    /** Returns the slots of source that an operator which holds its rows has to save. */
    public int[] getReferencedOutputs(LogicalPlan source) {
        return LogicalPlan.intersect(source.outputs, referencedSlots).stream().toArray();
    }

    @FormatMethod
    static SqlException createError(SqlState state, String format, Object... arguments) {
        return new SqlException(state, String.format(Locale.ROOT, format, arguments));
    }

    /** Returns how many subqueries and calls of stable routines have been bound. Neither sees the statement's writes. */
    int getSnapshotReaderCount() {
        return subqueries.size() + stableCallCount;
    }

    /** Describes the text that has been bound, whose result has columns. */
    DdlSupport.QueryDescription describeQuery(List<NamedValue> columns) {
        return new DdlSupport.QueryDescription(
                columns.stream().map(NamedValue::toResultColumn).toList(),
                List.copyOf(dependencies),
                relationOids,
                starExpansions,
                coercions.dateTimeLiterals);
    }
}
