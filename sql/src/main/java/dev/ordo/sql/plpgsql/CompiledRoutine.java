package dev.ordo.sql.plpgsql;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.analyzer.Variables;
import dev.ordo.sql.bound.StandardBody;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.ProcedureCalls;
import dev.ordo.sql.executor.TriggerCall;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A parsed function, procedure or DO block. Thread-safe; its statements are planned when they first run. */
public final class CompiledRoutine {
    /** The stack that a call uses besides its statements, in levels of {@link Execution#MAX_DEPTH}. */
    private static final int CALL_DEPTH = 6;

    private final Routine routine;
    private final Compilation compilation;
    private final Step body;
    private final List<Variable> inputs = new ArrayList<>();
    private final List<Variable> outputs = new ArrayList<>();

    /** @param triggerTable the table whose trigger calls routine, if any */
    public CompiledRoutine(Routine routine, @Nullable Table triggerTable, Catalog catalog, PlanFactory planFactory) {
        this.routine = routine;
        // Declarations must not depend on the search path of the first caller.
        List<String> searchPath = Objects.requireNonNullElse(
                routine.searchPath(),
                List.of(catalog.getSchema(routine.schemaOid()).name(), "public"));
        this.compilation = new Compilation(catalog, searchPath, planFactory, routine);
        boolean isSql = routine.language() == Routine.Language.SQL;
        for (Routine.Parameter parameter : routine.parameters()) {
            if (parameter.mode().isInput() || !isSql) {
                Variable variable = compilation.declare(
                        Objects.requireNonNullElse(parameter.name(), ""),
                        routine.name(),
                        RowTypes.getParameterType(catalog, parameter));
                if (parameter.mode().isInput()) {
                    inputs.add(variable);
                }
                if (parameter.mode().isOutput() && !isSql) {
                    outputs.add(variable);
                }
            }
        }
        if (routine.isTriggerFunction()) {
            compilation.triggerVariables = new TriggerVariables(compilation, routine, triggerTable);
            inputs.addAll(compilation.triggerVariables.getVariables());
        }
        this.body = isSql ? compileSql() : new BlockParser(compilation, routine.body()).parseBody();
    }

    /** Raises the errors of routine's body, except for objects that a restore may create later. */
    public static void validate(Routine routine, Catalog catalog, PlanFactory planFactory) {
        try {
            var _ = new CompiledRoutine(routine, null, catalog, planFactory);
        } catch (SqlException e) {
            if (e.state() != SqlState.UNDEFINED_TABLE && e.state() != SqlState.UNDEFINED_OBJECT) {
                throw e.withPosition(0);
            }
        }
    }

    /** Runs the PL/pgSQL text of DO. */
    public static void runBlock(String text, PlanFactory planFactory, Execution execution) {
        try {
            ProcedureCalls.Continuation continuation =
                    execution.getProcedureCalls().takeContinuation(execution);
            if (continuation != null) {
                continuation.resumeCall(execution);
                return;
            }
            Compilation compilation =
                    new Compilation(execution.getCatalog(), execution.getExpandedSearchPath(), planFactory, null);
            Step block = execution.chargePlanning(
                    compilation, text, text.length(), () -> new BlockParser(compilation, text).parseBody(), _ -> 0);
            int levelCount = CALL_DEPTH + compilation.getNestingDepth();
            execution.<@Nullable Object>runNested(
                    levelCount,
                    () -> TransactionEnd.runProcedure(
                            block, new Activation(compilation, List.of(), Types.VOID, execution), levelCount));
        } catch (SqlException e) {
            throw addContext(e, "inline code block");
        }
    }

    private Step compileSql() {
        compilation.precedence = Variables.Precedence.COLUMN;
        StandardBody standardBody = routine.findStandardBody(compilation.catalog);
        List<EmbeddedSql> statements = standardBody != null
                ? standardBody.statements().stream()
                        .map(statement -> compilation.embed(statement, ""))
                        .toList()
                : Parser.parseScript(routine.body()).stream()
                        .map(parsed -> compilation.embed(parsed.statement(), parsed.text()))
                        .toList();
        return activation -> {
            for (int i = 0; i < statements.size(); i++) {
                boolean isLast = i == statements.size() - 1;
                boolean isResult = isLast && !activation.resultType.isSameAs(Types.VOID);
                QueryRows result =
                        statements.get(i).run(activation, !isResult || routine.returnsSet() ? Long.MAX_VALUE : 1);
                if (isResult || (isLast && hasOnlyVoidColumn(result.rowType()))) {
                    addResults(result, activation);
                }
            }
            return Step.Jump.RETURN;
        };
    }

    private static void addResults(QueryRows result, Activation activation) {
        result.requireColumns(
                SqlState.INVALID_FUNCTION_DEFINITION, "the final statement of the function returns no rows");
        for (@Nullable Object[] row : result.rows()) {
            activation.addResult(result.convertRow(row, activation.resultType, activation.execution));
        }
    }

    private static boolean hasOnlyVoidColumn(@Nullable SqlType rowType) {
        return rowType != null
                && rowType.fields().size() == 1
                && rowType.fields().getFirst().type().isSameAs(Types.VOID);
    }

    /** Calls the routine with its input arguments. The result of a set-returning one is the list of its values. */
    public @Nullable Object call(SqlType resultType, @Nullable Object[] arguments, Execution execution) {
        String roleName = routine.isSecurityDefiner()
                ? execution.getCatalog().getRole(routine.header().ownerOid()).name()
                : execution.findInvokerName(routine);
        try {
            return execution.<@Nullable Object>runAs(
                    roleName,
                    routine.searchPath(),
                    routine.volatility() == Routine.Volatility.VOLATILE,
                    () -> execution.<@Nullable Object>runNested(CALL_DEPTH + compilation.getNestingDepth(), () -> {
                        Activation activation = createActivation(resultType, arguments, execution);
                        return routine.isProcedure()
                                        && routine.language() == Routine.Language.PLPGSQL
                                        && roleName == null
                                        && routine.searchPath() == null
                                ? TransactionEnd.runProcedure(
                                        body, activation, CALL_DEPTH + compilation.getNestingDepth())
                                : runAtomically(activation);
                    }));
        } catch (SqlException e) {
            throw addContext(e, "function " + routine.name());
        }
    }

    private @Nullable Object runAtomically(Activation activation) {
        ProcedureCalls calls = activation.execution.getProcedureCalls();
        calls.atomicDepth++;
        try {
            return collectResult(activation, activation.runBody(body));
        } finally {
            calls.atomicDepth--;
        }
    }

    /** Calls a trigger function, and returns its record or null. */
    public @Nullable Object callTrigger(TriggerCall call, Execution execution) {
        SqlType rowType = requireNonNull(compilation.triggerVariables).rowType;
        @Nullable Object[] values = TriggerVariables.listValues(call);
        return routine.isSecurityDefiner()
                ? execution.<@Nullable Object>runDefinerTrigger(() -> call(rowType, values, execution))
                : call(rowType, values, execution);
    }

    private Activation createActivation(SqlType resultType, @Nullable Object[] arguments, Execution execution) {
        execution.chargeRows(1);
        Activation activation = new Activation(compilation, outputs, resultType, execution);
        for (int i = 0; i < arguments.length; i++) {
            activation.setValue(inputs.get(i), arguments[i]);
        }
        return activation;
    }

    private @Nullable Object collectResult(Activation activation, Step.@Nullable Jump jump) {
        if (routine.returnsSet()) {
            return activation.results;
        }
        if (!outputs.isEmpty()) {
            return activation.collectOutputs();
        }
        if (activation.resultType.isSameAs(Types.VOID) && routine.language() != Routine.Language.SQL) {
            return "";
        }
        if (jump == null) {
            throw new SqlException(
                    SqlState.FUNCTION_EXECUTED_NO_RETURN_STATEMENT, "control reached end of function without RETURN");
        }
        return activation.results.isEmpty() ? null : activation.results.getFirst();
    }

    /** Names the innermost routine in error, whose position refers to a text that the client did not send. */
    private static SqlException addContext(SqlException error, String description) {
        return error.withPosition(0).withContext(error.context() == null ? description : error.context());
    }
}
