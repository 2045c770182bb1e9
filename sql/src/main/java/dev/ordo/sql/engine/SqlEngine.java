package dev.ordo.sql.engine;

import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.analyzer.Analyzer;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.MemberCopy;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.ddl.StagedLoads;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.expression.StatefulFunctions;
import dev.ordo.sql.executor.table.EntryConstraint;
import dev.ordo.sql.executor.table.ForeignKeyLink;
import dev.ordo.sql.executor.table.RowBuilder;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.sql.legacy.AmbiguousBodies;
import dev.ordo.sql.legacy.DefinitionMigration;
import dev.ordo.sql.legacy.TextDefinitionReader;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.planner.StatementPlanner;
import dev.ordo.sql.planner.TableCompiler;
import dev.ordo.sql.system.SystemFunctions;
import dev.ordo.sql.system.SystemRelations;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Prepares statements and caches their plans. A site has one instance, which is thread-safe. */
public final class SqlEngine {
    /** The cost in replay of searching one table for the name of a constraint. */
    private static final long CONSTRAINT_LOOKUP_COST = 500;

    private final CatalogStore catalogStore;
    private final AmbiguousBodies ambiguousBodies;
    private final PlanCache plans;
    private final SiteObjects siteObjects;

    /** Creates an engine whose statements can use siteObjects. */
    public SqlEngine(SiteObjects siteObjects) {
        FunctionRegistry functions = FunctionRegistry.getBuiltin()
                .extend(StatefulFunctions.createDefinitions(siteObjects.functions()))
                .extend(SystemFunctions.DEFINITIONS);
        this.catalogStore =
                new CatalogStore(SystemRelations.ALL, new TextDefinitionReader(functions, siteObjects)::attachTrees);
        this.ambiguousBodies = new AmbiguousBodies(functions, siteObjects);
        this.siteObjects = siteObjects;
        this.plans = new PlanCache(this, functions, siteObjects);
    }

    public SiteObjects getSiteObjects() {
        return siteObjects;
    }

    AmbiguousBodies getAmbiguousBodies() {
        return ambiguousBodies;
    }

    public CatalogStore getCatalogStore() {
        return catalogStore;
    }

    Execution createExecution(KeyValueTransaction transaction, ExecutionContext context) {
        return new Execution(plans, catalogStore, transaction, context);
    }

    PlanCache getPlans() {
        return plans;
    }

    /**
     * Prepares one statement that is not a {@code SessionStatement}. A repeated call is a cache lookup.
     *
     * @param declaredTypes the types of the first parameters; null where the type is to be inferred
     */
    public PreparedSql prepare(
            String text,
            List<? extends @Nullable SqlType> declaredTypes,
            KeyValueTransaction transaction,
            ExecutionContext context) {
        return plans.getStatement(text, declaredTypes, createExecution(transaction, context));
    }

    /** As {@link #prepare}, but as in PostgreSQL, a missing privilege on a relation or a routine fails only the execution. */
    public PreparedSql prepareForClient(
            String text,
            List<? extends @Nullable SqlType> declaredTypes,
            KeyValueTransaction transaction,
            ExecutionContext context) {
        try {
            return prepare(text, declaredTypes, transaction, context);
        } catch (SqlException e) {
            if (e.state() != SqlState.INSUFFICIENT_PRIVILEGE) {
                throw e;
            }
            return plans.describeStatement(text, declaredTypes, createExecution(transaction, context));
        }
    }

    /** Returns the query or modification that statement is, or from which it fills a new table. Otherwise returns null. */
    public static @Nullable DmlStatement findDml(PreparedSql statement) {
        return switch (statement.getStatement()) {
            case DmlStatement dml -> dml;
            case DdlStatement.CreateTableAs create -> create.query();
            default -> null;
        };
    }

    /** Returns the result of {@link StatementPlan#bindRowFilter} for the query of statement. */
    public @Nullable RowFilter bindRowFilter(
            PreparedSql statement,
            @Nullable Object[] parameters,
            int partitionStorageId,
            KeyValueTransaction transaction,
            ExecutionContext context) {
        Execution execution = createExecution(transaction, context);
        StatementPlan plan = switch (statement.getStatement()) {
            case DdlStatement.CreateTableAs create -> createPlanner(execution).planDml(create.query());
            case DdlStatement.Refresh refresh -> planRefreshQuery(refresh, execution);
            default -> ((CachedStatement) statement).getPlan(execution);
        };
        return plan == null ? null : plan.bindRowFilter(parameters, partitionStorageId, execution);
    }

    /** Returns null unless the role is the view's owner, because the query's filter may read current_user. */
    private @Nullable StatementPlan planRefreshQuery(DdlStatement.Refresh refresh, Execution execution) {
        Catalog catalog = execution.getCatalog();
        return catalog.findRelation(refresh.name(), execution.getExpandedSearchPath()) instanceof Table view
                        && view.materialization() != null
                        && catalog.getRole(view.header().ownerOid()).name().equals(execution.getRoleName())
                ? createPlanner(execution)
                        .planDml(view.materialization().query().decode(catalog, BoundQuery.class))
                : null;
    }

    /** Returns whether {@link #bindRowFilter} takes statement. */
    public static boolean mayHaveRowFilter(PreparedSql statement) {
        return findDml(statement) != null || statement.getStatement() instanceof DdlStatement.Refresh;
    }

    /** Opens an inserter for columnNames of table, or for all of its columns if the list is empty. */
    public RowInserter openInserter(
            QualifiedName table, List<String> columnNames, KeyValueTransaction transaction, ExecutionContext context) {
        Execution execution = createExecution(transaction, context);
        return createPlanner(execution).openInserter(table, columnNames, RowInserter.Scope.ALL, execution);
    }

    /** As {@link #openInserter}, for rows that have been dumped from a database. No trigger fires. */
    public RowInserter openImportInserter(
            QualifiedName table,
            List<String> columnNames,
            boolean checksForeignKeys,
            KeyValueTransaction transaction,
            ExecutionContext context) {
        Execution execution = createExecution(transaction, context);
        return createPlanner(execution)
                .openInserter(
                        table,
                        columnNames,
                        checksForeignKeys ? RowInserter.Scope.CONSTRAINTS : RowInserter.Scope.OWN_TABLE,
                        execution);
    }

    /** As {@link #openInserter}, for the next transaction of the staged load with loadOid. */
    public RowInserter openStagedInserter(
            int loadOid, List<String> columnNames, KeyValueTransaction transaction, ExecutionContext context) {
        Table table = getStagedLoads(transaction, context).resume(loadOid);
        Execution execution = createExecution(transaction, context);
        return createPlanner(execution).openInserter(table, columnNames, RowInserter.Scope.OWN_TABLE, execution);
    }

    /** Returns the commands that begin and finish a load of several transactions. */
    public StagedLoads getStagedLoads(KeyValueTransaction transaction, ExecutionContext context) {
        Execution execution = createExecution(transaction, context);
        return new StagedLoads(execution.getCatalog(), transaction, execution, new DdlServices(this, execution));
    }

    /** Compiles an encoded {@link TableBuild}, whose objects are in the catalog of transaction. */
    public RowBuilder openRowBuilder(byte[] encodedBuild, KeyValueTransaction transaction, ExecutionContext context) {
        Execution execution = createExecution(transaction, context);
        Catalog catalog = execution.getCatalog();
        TableBuild build = TableBuild.decode(encodedBuild, catalog);
        Environment environment = plans.createEnvironment(catalog, execution);
        return new RowBuilder(
                build,
                TableCompiler.compileWriter(environment, build.target(), false),
                tree -> TableCompiler.compileExpression(
                                environment,
                                build.source(),
                                tree.decodeExpression(catalog, build.source()),
                                execution.getAccessControl())
                        .value(),
                execution);
    }

    /** Returns whether a call of name has a meaning without any routine: that of a built-in function, a special form or a cast. */
    public boolean hasBuiltinFunction(String name) {
        return Analyzer.isBuiltinCall(name, plans.getFunctions());
    }

    private StatementPlanner createPlanner(Execution execution) {
        return new StatementPlanner(plans.getEnvironment(execution), execution, List.of(), null);
    }

    /**
     * Runs the pending checks of {@link ExecutionContext#getDeferredConstraints}. Call it with isCommit before a commit
     * and at the end of a replay, and without after SET CONSTRAINTS, to check those that are no longer deferred.
     */
    public void checkDeferredConstraints(KeyValueTransaction transaction, ExecutionContext context, boolean isCommit) {
        if (context.getDeferredConstraints().isEmpty()) {
            return;
        }
        Execution execution = createExecution(transaction, context);
        Environment environment = plans.getEnvironment(execution);
        for (DeferredConstraints.Check check : context.getDeferredConstraints().getChecks()) {
            ForeignKeyLink link = execution.getCatalog().findObject(check.tableOid()) instanceof Table table
                    ? environment.getWriter(table).findForeignKey(check.foreignKeyOid())
                    : null;
            if (link != null) {
                link.checkDeferred(check, isCommit, execution);
            }
        }
        for (byte[] prefix : context.getDeferredConstraints().getKeyChecks()) {
            EntryConstraint key = environment.findDeferrableKey(prefix);
            if (key != null && (isCommit || !context.getDeferredConstraints().isDeferred(key.getIndex()))) {
                key.checkPrefix(prefix, execution);
            }
        }
    }

    /** Returns a consumer of written keys and values, which throws for one that violates a deferrable key or exclusion. */
    public BiConsumer<byte[], byte[]> openDeferrableKeyChecker(
            KeyValueTransaction transaction, ExecutionContext context) {
        Execution execution = createExecution(transaction, context);
        Environment environment = plans.getEnvironment(execution);
        return (entryKey, entryValue) -> {
            EntryConstraint key = environment.findDeferrableKey(entryKey);
            if (key != null) {
                key.checkEntry(entryKey, entryValue, execution);
            }
        };
    }

    /** Checks the deferrable keys of a table on all of its rows, and its foreign keys if includesForeignKeys. */
    public void checkImportedRows(
            int tableOid, boolean includesForeignKeys, KeyValueTransaction transaction, ExecutionContext context) {
        Execution execution = createExecution(transaction, context);
        Table table = execution.getCatalog().getTable(tableOid);
        if (includesForeignKeys) {
            table.foreignKeys()
                    .forEach(key ->
                            new DdlServices(this, execution).validateForeignKey(execution.getCatalog(), table, key));
        }
        plans.getEnvironment(execution)
                .getWriter(table)
                .listEntryConstraints()
                .forEach(key -> key.checkAllEntries(execution));
    }

    /** Implements SET CONSTRAINTS, and runs the pending checks that it makes immediate. */
    public void setConstraintMode(
            SessionStatement.SetConstraints statement, KeyValueTransaction transaction, ExecutionContext context) {
        Execution execution = createExecution(transaction, context);
        List<Integer> oids = statement.names().stream()
                .flatMap(name -> resolveConstraints(name, statement.isDeferred(), execution).stream())
                .map(TableMember::oid)
                .toList();
        context.getDeferredConstraints().setMode(oids, statement.isDeferred());
        checkDeferredConstraints(transaction, context, false);
    }

    private static List<TableMember> resolveConstraints(QualifiedName name, boolean isDeferred, Execution execution) {
        Catalog catalog = execution.trackLookups(execution.getCatalog());
        for (Schema schema : catalog.getCandidateSchemas(name, execution.getExpandedSearchPath())) {
            List<Table> tables = catalog.getPossibleUsers(Table.class);
            catalog.recordConstraintLookup(schema, name.name());
            execution.chargeCost(tables.size() * CONSTRAINT_LOOKUP_COST);
            List<TableMember> constraints = new ArrayList<>();
            for (Table table : tables) {
                TableMember constraint = table.schemaOid() == schema.oid() ? table.findConstraint(name.name()) : null;
                if (constraint != null) {
                    constraints.add(constraint);
                    if (!catalog.hasVersion5Semantics()) {
                        MemberCopy.listAll(catalog, table, constraint.oid())
                                .forEach(copy -> constraints.add(copy.member()));
                    }
                }
            }
            if (isDeferred && !constraints.stream().allMatch(TableMember::isDeferrable)) {
                throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name + "\" is not deferrable");
            }
            if (!constraints.isEmpty()) {
                return constraints;
            }
        }
        throw new SqlException(SqlState.UNDEFINED_OBJECT, "constraint \"" + name + "\" does not exist");
    }

    /** Returns context with the names of the objects in the catalog of transaction, to format regclass and the like. */
    public ValueContext createValueContext(KeyValueTransaction transaction, ExecutionContext context) {
        return createExecution(transaction, context);
    }

    /** Returns catalog as a dump must show it. */
    public Catalog prepareForDump(Catalog catalog) {
        return ambiguousBodies.addSearchPaths(catalog);
    }

    /** Describes key, or the prefix of one, by the catalog of transaction. */
    public KeyDescription describeKey(byte[] key, KeyValueTransaction transaction, ExecutionContext context) {
        return KeyDescriber.describeKey(catalogStore.load(transaction), key, context);
    }

    /** Runs the {@link DefinitionMigration} on transaction. */
    public void migrateDefinitions(KeyValueTransaction transaction, boolean rejectsLostStars) {
        new DefinitionMigration(transaction, catalogStore.load(transaction)).migrateAll(rejectsLostStars);
    }
}
