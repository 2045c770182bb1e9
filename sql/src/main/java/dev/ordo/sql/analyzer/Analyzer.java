package dev.ordo.sql.analyzer;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.replay.PlanningBudget;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Analyzes one statement or expression, and holds the state that the analyzers of its parts share. */
public final class Analyzer {
    final AnalysisContext context;
    final Catalog catalog;
    final PlanningBudget budget;
    final TypeCoercions coercions = new TypeCoercions(this);
    final QueryAnalyzer queries = new QueryAnalyzer(this);

    /** The type of each parameter, unknown until a use determines it. */
    final List<SqlType> parameterTypes;

    @Nullable
    Variables variables;

    boolean dependsOnLiterals;

    private int nextId = BoundExpression.ColumnReference.TABLE_RANGE_ID + 1;

    /** Creates an analyzer for text without parameters. */
    public Analyzer(AnalysisContext context) {
        this(context, List.of(), null, new PlanningBudget());
    }

    /**
     * @param parameterTypes the type of each parameter, or unknown where it is to be inferred
     * @param variables null outside a routine
     */
    public Analyzer(
            AnalysisContext context,
            List<SqlType> parameterTypes,
            @Nullable Variables variables,
            PlanningBudget budget) {
        this.context = context;
        this.catalog = context.catalog();
        this.parameterTypes = new ArrayList<>(parameterTypes);
        this.variables = variables;
        this.budget = budget;
    }

    public BoundStatement analyzeStatement(DmlStatement statement) {

        return queries.analyzeStatement(statement, Scope.EMPTY, true);
    }

    /** Analyzes a query that may change no rows, as that of a view. */
    public BoundQuery analyzeQuery(Query query) {
        return queries.analyzeQuery(query, Scope.EMPTY);
    }

    public BoundExpression.RoutineCall analyzeCall(Statement.Call call) {
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(this, Scope.EMPTY, "CALL arguments");
        CallResolver resolver =
                new CallResolver(expressions, new Expression.FunctionCall(call.name(), call.arguments()));
        if (!(resolver.resolve(true).call() instanceof BoundExpression.RoutineCall procedureCall)) {
            throw SqlException.format(SqlState.WRONG_OBJECT_TYPE, "%s is not a procedure", call.name());
        }
        return procedureCall;
    }

    /**
     * Analyzes an expression in the definition of table, which need not be in the catalog, or the default of a routine's parameter.
     * The result has an assignment cast to targetType unless that is null.
     */
    public BoundExpression analyzeExpression(
            @Nullable Table table,
            DdlSupport.ExpressionKind kind,
            Expression expression,
            @Nullable SqlType targetType) {
        Scope scope = Scope.EMPTY;
        if (table != null && kind == DdlSupport.ExpressionKind.TRIGGER_CONDITION) {
            variables = new TriggerRows(table);
        } else if (table != null && kind != DdlSupport.ExpressionKind.DEFAULT) {
            scope = Scope.of(RangeVariable.ofRelation(
                    BoundExpression.ColumnReference.TABLE_RANGE_ID, table.name(), null, table));
        }
        BoundExpression bound = new ExpressionAnalyzer(this, scope, "a table definition").analyze(expression);
        BoundExpression value = targetType == null
                ? coercions.resolveUnknown(bound)
                : coercions.assign(bound, targetType, "expression");
        if (kind != DdlSupport.ExpressionKind.POLICY
                && !BoundTrees.findAll(value, BoundQuery.class).isEmpty()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot use subquery in a default, check, generation, index expression or trigger condition");
        }
        return value;
    }

    /** Returns whether a call of name has a meaning if no routine has that name. */
    public static boolean isBuiltinCall(String name, FunctionRegistry functions) {
        return !functions.getOverloads(name).isEmpty()
                || CallAnalyzer.SPECIAL_FORM_NAMES.contains(name)
                || Types.findByName(name) != null;
    }

    /** Returns the parameter types as the analysis has determined them. */
    public List<SqlType> getParameterTypes() {
        return List.copyOf(parameterTypes);
    }

    /** Returns whether a literal would mean something else than the parameter in its place. */
    public boolean dependsOnLiterals() {
        return dependsOnLiterals;
    }

    /** Returns an id for a query, range or common table that no visible one has. */
    int allocateId() {
        return nextId++;
    }

    /** Runs action, which analyzes a statement. Nothing outside that can refer to its ids, so they are reused afterwards. */
    <T> T analyzeNested(Supplier<T> action) {
        int firstId = nextId;
        T result = budget.descend(PlanningBudget.QUERY_DEPTH, action);
        nextId = firstId;
        return result;
    }

    /** Accounts for copyCount further occurrences of tree. They share their nodes, but later passes visit each. */
    void chargeCopies(Object tree, int copyCount) {
        BoundTrees.forEachNode(tree, _ -> budget.chargeSteps(copyCount));
    }

    /** Checks USAGE on the schema of the object with oid, if it has one. */
    void checkSchemaUsage(int oid) {
        AccessControl access = context.access();
        if (access != null && catalog.findObject(oid) instanceof SchemaObject object) {
            access.checkSchemaUsage(object);
        }
    }

    Relation resolveRelation(QualifiedName name) {
        Relation relation = catalog.getRelation(name, context.searchPath());
        checkSchemaUsage(relation.oid());
        return relation;
    }

    SqlType resolveType(TypeName typeName) {
        SqlType type = catalog.getType(typeName, context.searchPath());
        if (type.scalarType().kind() == TypeKind.ENUM) {
            checkSchemaUsage(type.scalarType().oid());
        }
        return type;
    }
}
