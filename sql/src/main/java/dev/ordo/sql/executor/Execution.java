package dev.ordo.sql.executor;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogContext;
import dev.ordo.sql.catalog.CatalogEditor;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.CodeAuthors;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.SearchPathGuard;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.replay.PlanningLedger;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import dev.ordo.sql.type.WorkBudget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The state that a top-level statement shares with the functions and statements that it invokes. */
public final class Execution extends ForwardingContext implements CatalogContext {
    /** The most plan levels that nested calls may add up to. They fit a thread stack of 1 MiB. */
    public static final int MAX_DEPTH = 2000;

    private static final int MAX_REPLAY_DEPTH = 400;
    private static final int MODIFICATION_DEPTH = 4;

    private static final int RESERVATION_STEP_BYTES = 1 << 20;

    /** A character may take two bytes, and the next function makes a copy before that is charged. */
    private static final int HEAP_BYTES_PER_VALUE_BYTE = 4;

    private static final int HASH_TABLE_THRESHOLD_FACTOR = 5;

    /** More patterns may not fit the cache of compiled ones. */
    private static final int MAX_ROW_CONSTANT_ARRAY_LENGTH = 128;

    public static final int WORK_UNITS_PER_ROW = 256;

    /** A referential action or DDL runs as role for callerName, which lacks the privileges of role. */
    private record Delegation(
            Role role,
            String callerName,
            boolean isDdl,
            CallerPath callerPath,
            @Nullable Delegation outer) {}

    /** The search path of the caller of a delegation on a table in the schema with schemaOid. Work that keeps its privileges shares it. */
    private static final class CallerPath {
        final int schemaOid;

        /** The values of {@link Execution#pathScopeDepth} and {@link ProcedureCalls#atomicDepth} when the delegation began. */
        final int pathScopeDepth;

        final int atomicDepth;

        /** The schemas that callers and the routines of other roles have put into the search path. */
        Set<String> schemaNames;

        CallerPath(int schemaOid, int pathScopeDepth, int atomicDepth, Set<String> schemaNames) {
            this.schemaOid = schemaOid;
            this.pathScopeDepth = pathScopeDepth;
            this.atomicDepth = atomicDepth;
            this.schemaNames = schemaNames;
        }
    }

    private record Caller(String roleName, @Nullable Caller outer) {}

    private final StatementRunner runner;
    private final CatalogStore catalogStore;
    private final boolean isReplay;
    private KeyValueTransaction transaction;
    private Catalog catalog;
    private String sessionRoleName;
    private List<String> sessionSearchPath;

    /** The role and the search path that a routine or a constraint runs with in place of the session's. */
    private @Nullable String roleOverride;

    private @Nullable List<String> searchPathOverride;
    /** The roles that roleOverride has replaced. An error may reach each of them. */
    private @Nullable Caller callers;

    private @Nullable Delegation delegation;

    /** The number of running calls that have their own search path, or are in {@link #runDefinerTrigger}. No enclosing guard applies in them. */
    private int pathScopeDepth;

    /** In a build, the string constants that the current row has evaluated. As a pattern, such a text is not compiled for each row. */
    private @Nullable Set<String> rowConstants;

    private boolean isWriteAllowed = true;
    private boolean isWorkMetered;
    private int depth;
    private int catalogChangeCount;

    /** The value of catalogChangeCount at the last {@link #beginCatalogChange} of each oid. */
    private @Nullable Map<Integer, Integer> lastChangeByOid;

    private long memoryBytes;
    private long reservedBytes;
    private long reservedValueBytes;
    private @Nullable Object statementToken;

    /** The size of the values that functions have returned since the last row. */
    private long transientBytes;

    private @Nullable AccessControl accessControl;

    /** The innermost adaptive operator or probe that is running. */
    public @Nullable RowMonitor rowMonitor;

    /** The work that the innermost running statement does when it ends. */
    public @Nullable StatementEvents events;

    /** The state in which the innermost running modification began, if its checks or trigger conditions may need that. */
    public @Nullable KeyValueTransaction statementSnapshot;

    /** The number of trigger functions that are running. */
    public int triggerDepth;

    /** Null unless this is a first execution whose dataflow is recorded for partial replay. */
    public @Nullable StatementTrace trace;

    /** The root of the top-level plan, once it has started. */
    public @Nullable Operator rootOperator;

    public boolean isOutermostScanTaken;

    /** Null, or the scans of partitions that count as the outermost scan and are not open yet. */
    public @Nullable Set<Operator> outermostPartitionScans;

    /** Whether an index's own expressions are being evaluated, and not the body of a routine that they call. */
    public boolean isMaintainingIndex;

    private @Nullable SqlTimeZone overridingZone;
    private @Nullable Random seededRandom;
    private @Nullable ProcedureCalls procedureCalls;
    private @Nullable Boolean isRestoringDump;
    private @Nullable SchemaSharing schemaSharing;
    private @Nullable Map<Integer, long[]> keyHashesByIndexOid;

    public Execution(
            StatementRunner runner,
            CatalogStore catalogStore,
            KeyValueTransaction transaction,
            ExecutionContext context) {
        super(context);
        this.runner = runner;
        this.catalogStore = catalogStore;
        this.transaction = transaction;
        this.isReplay = context.isReplay();
        this.isWorkMetered = isReplay;
        this.catalog = catalogStore.load(transaction);
        context.checkRole(catalog);
        this.sessionRoleName = context.getRoleName();
        this.sessionSearchPath = context.getSearchPath();
    }

    public ProcedureCalls getProcedureCalls() {
        procedureCalls = procedureCalls != null ? procedureCalls : new ProcedureCalls();
        return procedureCalls;
    }

    /** Returns an execution for another attempt of the same top-level statement. */
    public Execution createSibling() {
        return new Execution(runner, catalogStore, transaction, context);
    }

    public StatementRunner getRunner() {
        return runner;
    }

    @Override
    public KeyValueTransaction getTransaction() {
        return transaction;
    }

    /** Returns what a STABLE function in a check or a trigger condition reads. */
    public KeyValueTransaction getStatementReader() {
        return statementSnapshot != null ? statementSnapshot : transaction;
    }

    /** Returns whether the session has turned check_function_bodies off, as every dump does before it empties the search path. */
    public boolean isRestoringDump() {
        if (isRestoringDump == null) {
            denyReplay("a value for a generated column");
            isRestoringDump =
                    "off".equals(context.callSiteFunction("current_setting", new Object[] {"check_function_bodies"}));
        }
        return isRestoringDump;
    }

    public void setTransaction(KeyValueTransaction newTransaction) {
        transaction = newTransaction;
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    /** Reads a row whose use the caller reports to the trace; see {@link StatementTrace#readRow}. */
    public byte @Nullable [] readTracedRow(KeyValueTransaction reader, byte[] key) {
        return trace == null ? reader.get(key) : trace.readRow(reader, key);
    }

    /** Takes over the catalog and the settings as later statements of the transaction have left them. */
    public void reloadSession() {
        keyHashesByIndexOid = null;
        catalog = catalogStore.load(ForwardingTransaction.withUnrecordedReads(transaction));
        accessControl = null;
        reloadSettings();
    }

    /** Call it before DDL or setval reads the catalog. The DDL that has called their function may have changed that. */
    public void prepareCatalogChange() {
        if (catalogChangeCount > 0 && !isReplay) {
            reloadCatalog();
        }
    }

    /** Announces setval on the sequence with oid, or DDL if oid is {@link CatalogEditor#ANY_OID}. */
    public void beginCatalogChange(int oid) {
        lastChangeByOid = lastChangeByOid != null ? lastChangeByOid : new HashMap<>();
        lastChangeByOid.put(oid, ++catalogChangeCount);
    }

    /** Returns the arguments of the calls of {@link #beginCatalogChange} after the first skippedCount. */
    public Set<Integer> listCatalogChanges(int skippedCount) {
        return lastChangeByOid == null || skippedCount == catalogChangeCount
                ? Set.of()
                : Set.copyOf(Maps.filterValues(lastChangeByOid, count -> count > skippedCount)
                        .keySet());
    }

    /** Returns the number of calls of {@link #beginCatalogChange}. */
    public int getCatalogChangeCount() {
        return catalogChangeCount;
    }

    /** Reads the catalog again after the statement may have changed it. */
    public void reloadCatalog() {
        keyHashesByIndexOid = null; // A rollback may have restored rows.
        catalog = catalogStore.load(transaction);
        accessControl = null;
    }

    @Override
    public String getRoleName() {
        return roleOverride != null ? roleOverride : sessionRoleName;
    }

    @Override
    public List<String> getSearchPath() {
        return searchPathOverride != null ? searchPathOverride : sessionSearchPath;
    }

    @Override
    public List<String> getExpandedSearchPath() {
        List<String> path = Catalog.expandSearchPath(getSearchPath(), getRoleName());
        return SearchPathGuard.addGuard(
                skipsSchemas()
                        ? path.stream()
                                .filter(getAccessControl()::maySearchSchema)
                                .toList()
                        : path,
                findSearchPathGuard());
    }

    @Override
    public @Nullable SearchPathGuard findSearchPathGuard() {
        Delegation current = delegation;
        return current != null
                        && current.role.name().equals(getRoleName())
                        && pathScopeDepth == current.callerPath.pathScopeDepth
                ? new SearchPathGuard(current.role.oid(), current.callerPath.schemaOid, current.callerPath.schemaNames)
                : null;
    }

    private void addCallerSchemas(Delegation target) {
        target.callerPath.schemaNames = Set.copyOf(Sets.union(
                target.callerPath.schemaNames,
                Set.copyOf(Catalog.expandSearchPath(getSearchPath(), target.role.name()))));
    }

    /**
     * Runs action, the call of a SECURITY DEFINER trigger function. If a referential action has fired it through no other routine, it has no guard: it
     * would run with the same role and path if that action ran as its caller.
     */
    public <T extends @Nullable Object> T runDefinerTrigger(Supplier<T> action) {
        Delegation current = delegation;
        if (current == null || current.isDdl || getProcedureCalls().atomicDepth != current.callerPath.atomicDepth) {
            return action.get();
        }
        pathScopeDepth++;
        try {
            return action.get();
        } finally {
            pathScopeDepth--;
        }
    }

    /** Returns whether the path has a schema without USAGE. Like the key of a cached plan, that depends on the role and the path. */
    private boolean skipsSchemas() {
        return catalog.findRole(getRoleName()) != null
                && !Catalog.expandSearchPath(getSearchPath(), getRoleName()).stream()
                        .allMatch(getAccessControl()::maySearchSchema);
    }

    /** Returns whether a routine has replaced the session's role or search path. */
    public boolean hasOverriddenSession() {
        return roleOverride != null || searchPathOverride != null;
    }

    /** Returns the privileges of the current role. */
    public AccessControl getAccessControl() {
        String roleName = getRoleName();
        if (accessControl == null || !accessControl.getRole().name().equals(roleName)) {
            accessControl = new AccessControl(catalog, catalog.getRole(roleName)).withSchemasOf(getSchemaRoleOid());
        }
        return accessControl;
    }

    /**
     * Runs action as another role and with another search path, and forbids it to write unless allowWrites. A null
     * newRoleName or newSearchPath keeps the current one.
     */
    public <T extends @Nullable Object> T runAs(
            @Nullable String newRoleName,
            @Nullable List<String> newSearchPath,
            boolean allowWrites,
            Supplier<T> action) {
        String outerRoleName = roleOverride;
        List<String> outerSearchPath = searchPathOverride;
        int outerScopeDepth = pathScopeDepth;
        boolean wasWriteAllowed = isWriteAllowed;
        Caller outerCallers = callers;
        callers = newRoleName != null ? new Caller(getRoleName(), outerCallers) : outerCallers;
        roleOverride = newRoleName != null ? newRoleName : outerRoleName;
        searchPathOverride = newSearchPath != null ? newSearchPath : outerSearchPath;
        pathScopeDepth += newSearchPath != null ? 1 : 0;
        isWriteAllowed &= allowWrites;
        boolean wasMaintainingIndex = isMaintainingIndex;
        isMaintainingIndex = false;
        try {
            return action.get();
        } finally {
            roleOverride = outerRoleName;
            callers = outerCallers;
            searchPathOverride = outerSearchPath;
            pathScopeDepth = outerScopeDepth;
            isWriteAllowed = wasWriteAllowed;
            isMaintainingIndex = wasMaintainingIndex;
        }
    }

    private record SchemaSharing(String roleName, int schemaRoleOid) {}

    /** Runs action, in which role has the access {@link AccessControl#withSchemasOf} schemaRoleOid. */
    public <T extends @Nullable Object> T runWithSchemasOf(int schemaRoleOid, Role role, Supplier<T> action) {
        SchemaSharing outer = schemaSharing;
        schemaSharing = new SchemaSharing(role.name(), schemaRoleOid);
        accessControl = null;
        try {
            return action.get();
        } finally {
            schemaSharing = outer;
            accessControl = null;
        }
    }

    /** Returns the schemaRoleOid that {@link #runWithSchemasOf} has given to the current role, or 0. */
    public int getSchemaRoleOid() {
        SchemaSharing sharing = schemaSharing;
        return sharing != null && sharing.roleName.equals(getRoleName()) ? sharing.schemaRoleOid : 0;
    }

    /** Runs action, a referential action or DDL on table that will change to role, so that {@link #findInvokerName} knows who has caused it. */
    public <T extends @Nullable Object> T runDelegated(Role role, Table table, boolean isDdl, Supplier<T> action) {
        if (isVersion5Replay()) {
            return action.get();
        }
        Delegation outer = delegation;
        boolean isCallerDelegated = outer != null && outer.role.name().equals(getRoleName());
        String callerName = (outer != null && isCallerDelegated) ? outer.callerName : getRoleName();
        if (!getAccessControl().canActAs(role.oid())) {
            Set<String> schemaNames = outer == null ? Set.of() : outer.callerPath.schemaNames;
            CallerPath path =
                    new CallerPath(table.schemaOid(), pathScopeDepth, getProcedureCalls().atomicDepth, schemaNames);
            delegation = new Delegation(role, callerName, isDdl, path, outer);
            addCallerSchemas(delegation);
        } else if (outer != null && isCallerDelegated) {
            delegation = new Delegation(role, callerName, isDdl, outer.callerPath, outer);
        }
        try {
            return action.get();
        } finally {
            delegation = outer;
        }
    }

    /**
     * Returns the role for routine, which is not SECURITY DEFINER, or null for the current one. A referential action lends its role only
     * to the routines of owners that have its privileges. Any other runs as it does in the caller's own statements. DDL raises 42501
     * instead, since its caller does not otherwise run that table's code.
     */
    public @Nullable String findInvokerName(Routine routine) {
        Delegation current = delegation;
        int ownerOid = routine.header().ownerOid();
        if (current == null
                || ownerOid == current.role.oid()
                || !current.role.name().equals(getRoleName())
                || new AccessControl(catalog, catalog.getRole(ownerOid)).canActAs(current.role.oid())) {
            return null;
        }
        if (current.isDdl) {
            throw SqlException.format(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "function %s cannot run as role \"%s\", whose privileges its owner lacks",
                            routine.name(),
                            current.role.name())
                    .withHint("Run the statement as that role.");
        }
        if (catalog.hasVersion5Semantics()) {
            denyReplay("a referential action with the code of another role");
        }
        return current.callerName;
    }

    /** Returns whether this is a replay that must give the result of cluster version 5. A first execution is free to differ. */
    public boolean isVersion5Replay() {
        return isReplay && catalog.hasVersion5Semantics();
    }

    /** Returns whether an error may show values of table: the current role can read all rows, and no policy restricts its callers. */
    public boolean mayShowRows(Table table) {
        for (Caller caller = isVersion5Replay() ? null : callers; caller != null; caller = caller.outer) {
            Role role = catalog.findRole(caller.roleName);
            if (role == null
                    || Partitions.listPathToRoot(
                                    catalog, catalog.findObject(table.oid()) instanceof Table stored ? stored : table)
                            .stream()
                            .anyMatch(new AccessControl(catalog, role)::isSubjectToPolicies)) {
                return false;
            }
        }
        return getAccessControl().canReadAllRows(table);
    }

    /** Runs action, which evaluates expressions of table, as the role from {@link CodeAuthors}. It can neither write nor leave a changed setting. */
    public <T> T runAsTableOwner(Table table, Supplier<T> action) {
        Runnable restoration = saveSettings();
        try {
            return runAs(
                    CodeAuthors.getExpressionRole(catalog, table).name(),
                    catalog.getDefinitionSearchPath(table.schemaOid()),
                    false,
                    action);
        } finally {
            restoration.run();
        }
    }

    /** Runs action, which cannot write, on reader: the state in which the calling statement began. */
    @SuppressWarnings("ReferenceEquality")
    public <T extends @Nullable Object> T runOnSnapshot(KeyValueTransaction reader, Supplier<T> action) {
        KeyValueTransaction outerTransaction = transaction;
        Catalog outerCatalog = catalog;
        transaction = reader;
        try {
            return action.get();
        } finally {
            transaction = outerTransaction;
            if (catalog != outerCatalog) {
                catalog = outerCatalog;
                accessControl = null;
            }
        }
    }

    /** Raises 0A000 inside a function that is not volatile or that a constraint calls. */
    public void checkWriteAllowed(String commandName) {
        if (!isWriteAllowed) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    commandName + " is not allowed in a non-volatile function or a constraint");
        }
    }

    /** Runs action levelCount levels deeper, and afterwards releases the depth and memory that it charged. */
    public <T extends @Nullable Object> T runNested(int levelCount, Supplier<T> action) {
        int outerDepth = depth;
        long outerMemoryBytes = memoryBytes;
        try {
            chargeDepth(levelCount);
            return action.get();
        } finally {
            depth = outerDepth;
            memoryBytes = outerMemoryBytes;
        }
    }

    public void chargeDepth(int levelCount) {
        if (depth + levelCount > MAX_DEPTH) {
            throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
                    .withDetail("Nested calls and their plans exceed maxDepth=" + MAX_DEPTH + " levels.");
        }
        if (depth + levelCount > MAX_REPLAY_DEPTH) {
            denyReplay("calls nested deeper than maxDepth=" + MAX_REPLAY_DEPTH + " plan levels");
        }
        depth += levelCount;
    }

    /** Charges for the large stack frames of a modification, at depths that no replay reaches. */
    public void chargeModificationDepth() {
        if (depth > MAX_REPLAY_DEPTH) {
            chargeDepth(MODIFICATION_DEPTH);
        }
    }

    /** Returns the plan levels of the running statements and calls, which is 0 while a client's statement is prepared. */
    public int getDepth() {
        return depth;
    }

    public void releaseDepth(int levelCount) {
        depth -= levelCount;
    }

    @Override
    public void chargeRows(int rowCount) {
        transientBytes = 0;
        context.chargeRows(rowCount);
        if (rowMonitor != null) {
            rowMonitor.addRows(rowCount);
        }
    }

    public void chargeTransientValue(Object value) {
        raiseTransientBytes(transientBytes + Values.estimateSize(value));
    }

    /** Makes the values of the current row count as at least byteCount. */
    public void raiseTransientBytes(long byteCount) {
        transientBytes = Math.max(transientBytes, byteCount);
        Values.checkMemory(transientBytes);
        reserveValue(0);
    }

    @Override
    public void reserveValue(long byteCount) {
        long valueBytes = transientBytes + byteCount;
        if (valueBytes > reservedValueBytes + RESERVATION_STEP_BYTES) {
            context.reserveMemory((valueBytes - reservedValueBytes) * HEAP_BYTES_PER_VALUE_BYTE);
            reservedValueBytes = valueBytes;
        }
    }

    /** Returns whether a structure of byteCount should move to a temporary file. That is never so in replay. */
    public boolean shouldSpill(long byteCount) {
        long thresholdBytes = context.getSpillThresholdBytes();
        // A statement with several large structures spills each sooner.
        return byteCount > (memoryBytes / 2 > thresholdBytes ? thresholdBytes / 8 : thresholdBytes);
    }

    /** The same for the rows of a hash join. Each of them then costs a random read, so they spill last. */
    public boolean shouldSpillHashTable() {
        return memoryBytes / HASH_TABLE_THRESHOLD_FACTOR > context.getSpillThresholdBytes();
    }

    /** Returns the heap of an array of arrayBytes, with its {@link ExecutionContext#estimatePaddingBytes padding}. */
    public long estimateArrayBytes(long arrayBytes) {
        return arrayBytes + context.estimatePaddingBytes(arrayBytes);
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Adds byteCount, which is negative for a release, to the memory that the statement holds. */
    public void chargeMemory(long byteCount) {
        memoryBytes += byteCount;
        // A release never throws, since cursors make it while a refused reservation ends their statement.
        if (byteCount > 0 && memoryBytes > reservedBytes + RESERVATION_STEP_BYTES) {
            Values.checkMemory(memoryBytes);
            context.reserveMemory(memoryBytes - reservedBytes);
            reservedBytes = memoryBytes;
        }
    }

    @Override
    public void reserveResult(long byteCount) {
        if (byteCount > RESERVATION_STEP_BYTES) {
            Values.checkMemory(byteCount);
            reserveValue(byteCount);
        }
    }

    @Override
    public void reservePadding(long byteCount) {
        if (!catalog.hasVersion5Semantics()) {
            reserveResult(byteCount);
        }
    }

    @Override
    public boolean isReplay() {
        return isReplay;
    }

    @Override
    public void chargeCost(long cost) {
        if (isReplay) {
            context.chargeCost(cost);
        }
    }

    /** Returns the result of planner, and charges a replay for it; see {@link PlanningLedger#chargePlanning}. */
    public <T> T chargePlanning(
            Object key, Object variant, int textLength, Supplier<T> planner, ToIntFunction<T> stepCounter) {
        PlanningLedger ledger = context.getPlanningLedger();
        if (ledger == null) {
            return planner.get();
        }
        ledger.selectScope(getRoleName(), getSearchPath());
        return ledger.chargePlanning(key, variant, catalog.getVersion(), textLength, this, planner, stepCounter);
    }

    /** Charges the work of processing value once to the budget, if there is one. */
    public void chargeValue(@Nullable Object value) {
        if (isWorkMetered) {
            context.chargeBudget(WorkBudget.estimateWork(value));
        }
        if (isReplay) {
            context.chargeCost(ValueCosts.estimateCost(value));
        }
    }

    /** Starts a row of a build. The context is told of its work, and of its memory whatever earlier rows have reserved. */
    public void beginMeteredRow() {
        isWorkMetered = true;
        rowConstants = new HashSet<>();
        memoryBytes = 0;
        reservedBytes = 0;
        reservedValueBytes = 0;
    }

    @Override
    public void chargeWork(long units) {
        if (units >= WORK_UNITS_PER_ROW) {
            context.chargeRows((int) Math.min(units / WORK_UNITS_PER_ROW, Integer.MAX_VALUE));
        }
    }

    @Override
    public boolean countsSearchedCharacters() {
        return isWorkMetered && !isReplay;
    }

    /** Reports that a constant of a plan has been evaluated. */
    void recordConstant(@Nullable Object value) {
        if (rowConstants == null) {
            return;
        }
        if (value instanceof String text) {
            rowConstants.add(text);
        } else if (value instanceof List<?> elements && elements.size() <= MAX_ROW_CONSTANT_ARRAY_LENGTH) {
            Iterables.addAll(rowConstants, Iterables.filter(elements, String.class));
        }
    }

    @Override
    public void chargeCacheableWork(String source, long units, boolean isCached) {
        if (isWorkMetered) {
            context.chargeBudget(rowConstants != null && rowConstants.contains(source) ? 0 : units);
        } else if (!isCached) {
            chargeWork(units);
        }
    }

    @Override
    public long resolveObjectOid(SqlType type, String name) {
        long oid = new ObjectNames(catalog, getExpandedSearchPath()).resolveListedOid(type, name);
        if (catalog.findObject((int) oid) instanceof SchemaObject object
                && !getAccessControl().hasSchemaUsage(object)) {
            getAccessControl().checkSchemaUsage(object);
        }
        if (catalog.findObject((int) oid) instanceof Sequence) {
            reportObjectUse(List.of((int) oid));
        } else {
            reportCatalogRead();
        }
        return oid;
    }

    @Override
    public @Nullable String findObjectName(SqlType type, long oid) {
        reportCatalogRead();
        return new ObjectNames(catalog, getExpandedSearchPath()).findName(type, oid);
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return overridingZone != null ? overridingZone : context.getTimeZone();
    }

    /** Returns whether the keys of an index are being computed, which must not depend on the session's IntervalStyle. */
    public boolean usesDefaultIntervalStyle() {
        return isMaintainingIndex && !catalog.hasVersion5Semantics();
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return usesDefaultIntervalStyle() ? IntervalStyle.POSTGRES : context.getIntervalStyle();
    }

    @Override
    public long nextRandomLong() {
        return seededRandom != null ? seededRandom.nextLong() : context.nextRandomLong();
    }

    /** Returns the result of condition, whose random values seed determines. */
    public boolean runWithRandomSeed(long seed, BooleanSupplier condition) {
        Random outerRandom = seededRandom;
        seededRandom = new Random(seed); // Its algorithm is the same in every JDK.
        try {
            return condition.getAsBoolean();
        } finally {
            seededRandom = outerRandom;
        }
    }

    /** Runs action as if the session had zone. */
    public void runInTimeZone(SqlTimeZone zone, Runnable action) {
        overridingZone = zone;
        try {
            action.run();
        } finally {
            overridingZone = null;
        }
    }

    @Override
    public List<@Nullable Object[]> readSiteRelation(String name) {
        return runSiteAction(() -> context.readSiteRelation(name));
    }

    /** Lets an execution whose context is this one pass its own role on. */
    @Override
    public <T extends @Nullable Object> T runSiteActionAs(String ownerName, Supplier<T> action) {
        return runAs(ownerName, null, true, action);
    }

    private <T extends @Nullable Object> T runSiteAction(Supplier<T> action) {
        return roleOverride == null ? action.get() : context.runSiteActionAs(roleOverride, action);
    }

    @Override
    public @Nullable Object callSiteFunction(String name, Object[] arguments) {
        if (searchPathOverride != null
                && name.equals("current_setting")
                && Ascii.equalsIgnoreCase((String) arguments[0], "search_path")
                && !catalog.hasVersion5Semantics()) {
            return String.join(", ", Lists.transform(searchPathOverride, Identifiers::quote));
        }
        Object result = this.<@Nullable Object>runSiteAction(() -> context.callSiteFunction(name, arguments));
        reloadSettings();
        return result;
    }

    /** The returned action restores the modes of SET CONSTRAINTS too. */
    @Override
    public Runnable saveSettings() {
        Runnable restoration = context.saveSettings();
        DeferredConstraints.Modes modes = getDeferredConstraints().getModes();
        return () -> {
            restoration.run();
            getDeferredConstraints().restoreModes(modes);
            reloadSettings();
        };
    }

    /** Makes a change of the session's role or search path apply to the rest of the statement. */
    private void reloadSettings() {

        if (searchPathOverride != null && !sessionSearchPath.equals(context.getSearchPath())) {
            throw SqlException.unsupported("changing search_path in a function that has its own");
        }
        boolean hasNewPath = !sessionSearchPath.equals(context.getSearchPath());
        sessionRoleName = context.getRoleName();
        sessionSearchPath = context.getSearchPath();
        for (Delegation target = hasNewPath ? delegation : null; target != null; target = target.outer) {
            // The condition of a trigger may not write, and runs as the current role, whoever has created it.
            if (!isWriteAllowed || !target.role.name().equals(getRoleName())) {
                addCallerSchemas(target);
            }
        }
    }

    @Override
    public Object getStatementToken() {
        if (statementToken == null) {
            statementToken = new Object();
        }
        return statementToken;
    }

    /** Returns true, once, if scan is one of {@link #outermostPartitionScans}. */
    public boolean takePartitionScan(Operator scan) {
        return outermostPartitionScans != null && outermostPartitionScans.remove(scan);
    }

    /** Returns true, once, if isFirstLeaf holds for the root of the top-level plan, so that no other row is in the scope of a scan. */
    public boolean takeOutermostScan(Predicate<Operator> isFirstLeaf) {
        if (isOutermostScanTaken || rootOperator == null) {
            return false;
        }
        isOutermostScanTaken = true;
        return isFirstLeaf.test(rootOperator);
    }

    @Override
    public Catalog getDisplayedCatalog() {
        ExportView view = getExportView();
        return view == null ? getCatalog() : view.qualifyDefinitions(getCatalog());
    }

    @Override
    public void reportObjectUse(List<Integer> oids) {
        if (!oids.isEmpty()) {
            context.reportObjectUse(oids);
            context.reportSearchPath(getSearchPath(), getRoleName());
        }
    }

    /** Returns the sorted hashes of the keys of each outdated index whose table the statement has searched. */
    public Map<Integer, long[]> getKeyHashesByIndexOid() {
        if (keyHashesByIndexOid == null) {
            keyHashesByIndexOid = new HashMap<>();
        }
        return keyHashesByIndexOid;
    }
}
