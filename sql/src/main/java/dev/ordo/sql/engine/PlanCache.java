package dev.ordo.sql.engine;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.analyzer.Variables;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SearchPathGuard;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.StatementRunner;
import dev.ordo.sql.executor.TriggerCall;
import dev.ordo.sql.executor.plan.DmlPlan;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.planner.StatementPlanner;
import dev.ordo.sql.plpgsql.CompiledRoutine;
import dev.ordo.sql.plpgsql.PlanFactory;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans statements, and keeps the plans of the most recently used versions of the catalog. */
final class PlanCache implements StatementRunner, PlanFactory {
    private static final int MAX_CATALOG_COUNT = 6;

    /** The bound on each of a catalog's three caches. */
    private static final long MAX_CACHE_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 64, 64 << 20);

    private static final long BYTES_PER_CHARACTER = 30;
    private static final long BYTES_PER_ENTRY = 1000;

    /** Longer statements are rarely repeated, so they are not cached. */
    private static final int MAX_CACHED_LENGTH = 64 << 10;

    private record Key(
            String text,
            List<? extends @Nullable SqlType> types,
            String roleName,
            List<String> searchPath,
            @Nullable SearchPathGuard guard) {
        Key(String text, List<? extends @Nullable SqlType> types, Execution execution) {
            this(text, types, execution.getRoleName(), execution.getSearchPath(), execution.findSearchPathGuard());
        }

        @Override
        public int hashCode() {
            return text.hashCode() * 31 + roleName.hashCode() + searchPath.hashCode();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key
                    && text.equals(key.text)
                    && types.equals(key.types)
                    && roleName.equals(key.roleName)
                    && searchPath.equals(key.searchPath)
                    && Objects.equals(guard, key.guard);
        }
    }

    /** A routine keeps one plan for each statement, so callers whose plans differ need their own copies. */
    private record RoutineKey(
            int oid,
            int triggerTableOid,
            String roleName,
            List<String> searchPath,
            @Nullable SearchPathGuard guard) {}

    /** A routine, with the size of its body and of the plans that its statements have made so far. */
    private record CachedRoutine(CompiledRoutine compiled, long byteCount) {}

    private sealed interface TemplatePlan {
        record Usable(Statement statement, List<SqlType> parameterTypes, StatementPlan plan) implements TemplatePlan {}

        record Unusable() implements TemplatePlan {}
    }

    /** @param maxWorkingBytes the limit under which all of its plans were made, so that a hit implies that a miss would succeed */
    private record Generation(
            Environment environment,
            long maxWorkingBytes,
            int schemaRoleOid,
            Cache<Key, CachedStatement> statements,
            Cache<Key, TemplatePlan> templates,
            Cache<RoutineKey, CachedRoutine> routines) {}

    final StatisticsCache statistics = new StatisticsCache();

    private final SqlEngine engine;
    private final SiteObjects siteObjects;
    private final FunctionRegistry functions;

    /** Most recently created first. */
    private volatile List<Generation> generations = List.of();

    PlanCache(SqlEngine engine, FunctionRegistry functions, SiteObjects siteObjects) {
        this.engine = engine;
        this.siteObjects = siteObjects;
        this.functions = functions;
    }

    FunctionRegistry getFunctions() {
        return functions;
    }

    Environment getEnvironment(Execution execution) {
        return getGeneration(execution).environment;
    }

    /** Creates an environment that is not cached, for a catalog in the middle of a DDL statement. */
    Environment createEnvironment(Catalog catalog, Execution execution) {
        return new Environment(catalog, functions, siteObjects, execution.isReplay());
    }

    @SuppressWarnings("ReferenceEquality")
    private Generation getGeneration(Execution execution) {
        List<Generation> known = generations;
        for (int i = 0; i < known.size(); i++) {
            Environment environment = known.get(i).environment;
            if (environment.getCatalog() == execution.getCatalog()
                    && environment.isReplay() == execution.isReplay()
                    && known.get(i).maxWorkingBytes == execution.getMaxWorkingBytes()
                    && known.get(i).schemaRoleOid == execution.getSchemaRoleOid()) {
                return known.get(i);
            }
        }
        Generation generation = new Generation(
                createEnvironment(execution.getCatalog(), execution),
                execution.getMaxWorkingBytes(),
                execution.getSchemaRoleOid(),
                createCache((key, statement) -> estimateTextBytes(key.text) + statement.getPlanBytes()),
                createCache((key, template) -> estimateTextBytes(key.text)
                        + (template instanceof TemplatePlan.Usable usable ? usable.plan.estimateHeapBytes() : 0)),
                createCache((_, routine) -> routine.byteCount));
        // Of two threads that race here, one loses its cached plans and nothing else.
        generations = Stream.concat(Stream.of(generation), known.stream())
                .limit(MAX_CATALOG_COUNT)
                .toList();
        return generation;
    }

    private static <K, V> Cache<K, V> createCache(ToLongBiFunction<K, V> byteCounter) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(MAX_CACHE_BYTES)
                .<K, V>weigher((key, value) -> Ints.saturatedCast(byteCounter.applyAsLong(key, value)))
                .build();
    }

    private static long estimateTextBytes(String text) {
        return BYTES_PER_ENTRY + BYTES_PER_CHARACTER * text.length();
    }

    CachedStatement getStatement(String text, List<? extends @Nullable SqlType> declaredTypes, Execution execution) {
        return execution.isReplay()
                ? execution.chargePlanning(
                        text,
                        declaredTypes,
                        text.length(),
                        () -> loadStatement(text, declaredTypes, execution),
                        CachedStatement::getPlanningStepCount)
                : loadStatement(text, declaredTypes, execution);
    }

    private CachedStatement loadStatement(
            String text, List<? extends @Nullable SqlType> declaredTypes, Execution execution) {
        Generation generation = getGeneration(execution);
        CachedStatement statement = generation.statements.getIfPresent(new Key(text, declaredTypes, execution));
        if (statement == null && declaredTypes.isEmpty()) {
            statement = instantiateTemplate(text, generation, execution);
        }
        if (statement == null) {
            statement = createStatement(text, declaredTypes, execution);
            if (!statement.isDdl() && text.length() <= MAX_CACHED_LENGTH) {
                generation.statements.put(new Key(text, new ArrayList<>(declaredTypes), execution), statement);
            }
        }
        return statement;
    }

    /** Returns text with the plan of its template, or null if it needs a plan of its own. */
    private @Nullable CachedStatement instantiateTemplate(String text, Generation generation, Execution execution) {
        StatementTemplate template = StatementTemplate.create(text);
        if (template == null) {
            return null;
        }
        Key key = new Key(template.text(), template.types(), execution);
        TemplatePlan planned = generation.templates.getIfPresent(key);
        if (planned == null) {
            planned = planTemplate(template, execution);
            generation.templates.put(key, planned);
        }
        return planned instanceof TemplatePlan.Usable usable
                ? new CachedStatement(
                        engine,
                        text,
                        usable.statement,
                        List.of(),
                        template.instantiate(usable.plan, usable.parameterTypes),
                        execution)
                : null;
    }

    private TemplatePlan planTemplate(StatementTemplate template, Execution execution) {
        try {
            Statement statement = Parser.parseStatement(template.text()).statement();
            List<SqlType> types =
                    inferTypes(statement, template.types(), known -> createPlanner(known, null, execution));
            StatementPlanner planner = createPlanner(types, null, execution);
            StatementPlan plan = plan(statement, planner);
            return plan instanceof DmlPlan && !planner.dependsOnLiterals()
                    ? new TemplatePlan.Usable(statement, types, plan)
                    : new TemplatePlan.Unusable();
        } catch (SqlException _) {
            // Either a literal was syntax, or the original has the error too and reports it at the right position.
            return new TemplatePlan.Unusable();
        }
    }

    /** Returns types without unknowns. Plans are made from the result, so they are the same when it is declared. */
    private List<SqlType> inferTypes(
            Statement statement, List<SqlType> types, Function<List<SqlType>, StatementPlanner> planners) {
        if (!types.contains(Types.UNKNOWN)) {
            return List.copyOf(types);
        }
        return planners.apply(types).inferParameterTypes(statement).stream()
                .map(type -> type.isUnknown() ? Types.TEXT : type)
                .toList();
    }

    private CachedStatement createStatement(
            String text, List<? extends @Nullable SqlType> declaredTypes, Execution execution) {
        return createStatement(text, declaredTypes, types -> createPlanner(types, null, execution), execution);
    }

    /** Describes text although the role may not execute it. The result has no valid plan, so its execution checks the privileges. */
    CachedStatement describeStatement(
            String text, List<? extends @Nullable SqlType> declaredTypes, Execution execution) {
        CachedStatement statement = createStatement(
                text,
                declaredTypes,
                types -> createPlanner(types, null, execution).omitObjectPrivileges(),
                execution);
        statement.discardPlan();
        return statement;
    }

    private CachedStatement createStatement(
            String text,
            List<? extends @Nullable SqlType> declaredTypes,
            Function<List<SqlType>, StatementPlanner> planners,
            Execution execution) {
        ParsedStatement parsed = Parser.parseStatement(text);
        if (parsed.parameterCount() > 0xFFFF) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parsed.parameterCount());
        }
        List<SqlType> types = new ArrayList<>();
        for (int i = 0; i < Math.max(parsed.parameterCount(), declaredTypes.size()); i++) {
            SqlType declared = i < declaredTypes.size() ? declaredTypes.get(i) : null;
            // The labels of an enum may have changed since the type was declared.
            types.add(
                    declared == null
                            ? Types.UNKNOWN
                            : !declared.fields().isEmpty()
                                    ? declared
                                    : Objects.requireNonNullElse(
                                            execution.getCatalog().findType(declared.oid()), declared));
        }
        types = inferTypes(parsed.statement(), types, planners);
        return new CachedStatement(
                engine,
                text,
                parsed.statement(),
                types,
                plan(parsed.statement(), planners.apply(types)).withSourceText(parsed.text()),
                execution);
    }

    StatementPlanner createPlanner(List<SqlType> parameterTypes, @Nullable Variables variables, Execution execution) {
        return new StatementPlanner(getEnvironment(execution), execution, parameterTypes, variables);
    }

    /** Plans statement without caching it. */
    @Override
    public StatementPlan plan(
            Statement statement, List<SqlType> parameterTypes, @Nullable Variables variables, Execution execution) {
        Routine routine = variables == null ? null : variables.findCalledRoutine();
        if (routine != null && routine.hasAmbiguousBody()) {
            engine.getAmbiguousBodies()
                    .checkStatement(execution.getCatalog(), routine, statement, execution.getExpandedSearchPath());
        }
        return plan(statement, createPlanner(parameterTypes, variables, execution));
    }

    @Override
    public StatementPlan plan(BoundStatement statement, Execution execution) {
        return createPlanner(List.of(), null, execution).planDml(statement);
    }

    private StatementPlan plan(Statement statement, StatementPlanner planner) {
        return switch (statement) {
            case DmlStatement dml -> planner.planDml(dml);
            case Statement.Call call -> planner.planCall(call);
            case Statement.Explain explain ->
                new UtilityPlans.Explain(
                        planner.planDml(explain.statement()),
                        explain.analyze(),
                        planner.isTopLevel()
                                ? new ReplannedQuery.Planner(this, explain::statement, planner.getParameterTypes())
                                : null);
            case Statement.Do block -> new UtilityPlans.Do(block.body(), this);
            case DdlStatement ddl -> new UtilityPlans.Ddl(ddl, engine);
            case SessionStatement.SetVariable set when !set.values().isEmpty() -> new UtilityPlans.SetVariable(set);
            case SessionStatement.SetConstraints set -> new UtilityPlans.SetConstraints(set, engine);
            case SessionStatement.Copy copy
            when !copy.isFrom() && copy.table() != null && planner.isTopLevel() ->
                planner.planCopyOut(copy.table(), copy.columns());
            case SessionStatement.DeclareCursor cursor
            when planner.isTopLevel() ->
                planner.planLockingCursor((Query) cursor.query().statement());
            case SessionStatement _ ->
                throw SqlException.unsupported("a transaction or session command in this context");
        };
    }

    @Override
    public StatementPlan getPlan(String text, List<SqlType> parameterTypes, Execution execution) {
        StatementPlan plan = getStatement(text, parameterTypes, execution).findValidPlan(execution);
        // A session with another catalog or role may have replaced the plan of the cached statement.
        return plan != null
                ? plan
                : requireNonNull(
                        createStatement(text, parameterTypes, execution).findValidPlan(execution));
    }

    @Override
    public StatementPlan getPlanWithoutPolicies(String text, List<SqlType> parameterTypes, Execution execution) {
        // No client can send a text with a NUL, so none gets this plan from the cache.
        Key key = new Key('\0' + text, parameterTypes, execution);
        CachedStatement statement = execution.chargePlanning(
                key.text,
                parameterTypes,
                text.length(),
                () -> getGeneration(execution)
                        .statements
                        .get(
                                key,
                                _ -> createStatement(
                                        text,
                                        parameterTypes,
                                        types -> createPlanner(types, null, execution)
                                                .omitPolicies(),
                                        execution)),
                CachedStatement::getPlanningStepCount);
        return requireNonNull(statement.findValidPlan(execution));
    }

    @Override
    public @Nullable Object callRoutine(
            Routine routine, SqlType resultType, @Nullable Object[] arguments, Execution execution) {
        return execution
                .chargePlanning(
                        routine.oid(),
                        routine,
                        routine.getBodyLength(),
                        () -> loadRoutine(routine, null, execution),
                        _ -> 0)
                .call(resultType, arguments, execution);
    }

    @Override
    public @Nullable Object callTrigger(TriggerCall call, Execution execution) {
        Routine function = call.function();
        return execution
                .chargePlanning(
                        List.of(function.oid(), "trigger", call.table().oid()),
                        function,
                        function.getBodyLength(),
                        () -> loadRoutine(function, call.table(), execution),
                        _ -> 0)
                .callTrigger(call, execution);
    }

    private CompiledRoutine loadRoutine(Routine routine, @Nullable Table triggerTable, Execution execution) {
        Catalog catalog = execution.getCatalog();
        // The calling statement may have replaced or dropped the routine since it was planned.
        if (!routine.equals(catalog.findObject(routine.oid()))
                || (triggerTable != null && !triggerTable.equals(catalog.findObject(triggerTable.oid())))) {
            return compileRoutine(routine, triggerTable, this, execution);
        }
        Cache<RoutineKey, CachedRoutine> routines = getGeneration(execution).routines;
        RoutineKey key = new RoutineKey(
                routine.oid(),
                triggerTable == null ? 0 : triggerTable.oid(),
                execution.getRoleName(),
                execution.getSearchPath(),
                execution.findSearchPathGuard());
        return routines.get(
                        key,
                        _ -> new CachedRoutine(
                                compileRoutine(
                                        routine, triggerTable, new WeighingFactory(this, routines, key), execution),
                                BYTES_PER_ENTRY + BYTES_PER_CHARACTER * routine.getBodyLength()))
                .compiled;
    }

    private static CompiledRoutine compileRoutine(
            Routine routine, @Nullable Table triggerTable, PlanFactory factory, Execution execution) {
        execution.reserveParserMemory(routine.body());
        return new CompiledRoutine(routine, triggerTable, execution.getCatalog(), factory);
    }

    /** Adds the size of each plan to the entry of routines with key. */
    private record WeighingFactory(PlanFactory planner, Cache<RoutineKey, CachedRoutine> routines, RoutineKey key)
            implements PlanFactory {
        @Override
        public StatementPlan plan(
                Statement statement, List<SqlType> parameterTypes, @Nullable Variables variables, Execution execution) {
            return addWeight(planner.plan(statement, parameterTypes, variables, execution));
        }

        @Override
        public StatementPlan plan(BoundStatement statement, Execution execution) {
            return addWeight(planner.plan(statement, execution));
        }

        private StatementPlan addWeight(StatementPlan plan) {
            routines.asMap()
                    .computeIfPresent(
                            key,
                            (_, cached) ->
                                    new CachedRoutine(cached.compiled, cached.byteCount + plan.estimateHeapBytes()));
            return plan;
        }
    }
}
