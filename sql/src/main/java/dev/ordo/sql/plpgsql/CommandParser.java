package dev.ordo.sql.plpgsql;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.parser.TokenStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles the PL/pgSQL statements that contain no other statements. */
final class CommandParser {
    /** A static or dynamic SQL statement. */
    @FunctionalInterface
    interface RowSource {
        QueryRows run(Activation activation, long maxRowCount);
    }

    /** {@code INTO [STRICT] targets}. */
    private record Into(List<Target> targets, boolean isStrict) {}

    private final FragmentParser fragments;
    private final Compilation compilation;
    private final TokenStream tokens;

    CommandParser(FragmentParser fragments) {
        this.fragments = fragments;
        this.compilation = fragments.compilation;
        this.tokens = fragments.tokens;
    }

    /** Parses one statement, up to but excluding its semicolon. */
    Step parseCommand() {
        Token second = tokens.peek(1);
        if (second.is(":=") || second.is("=") || (fragments.isAtVariable() && (second.is(".") || second.is("[")))) {
            Target target = fragments.parseTarget();
            tokens.expectAny(":=", "=");
            EmbeddedSql value = fragments.parseExpression();
            return Step.of(activation -> target.assign(value.evaluate(activation), activation));
        }
        if (tokens.isAtAny("commit", "rollback")) {
            boolean isCommit = tokens.next().is("commit");
            if (tokens.accept("and")) {
                tokens.accept("no");
                tokens.expect("chain");
            }
            return TransactionEnd.createStep(isCommit);
        }
        if (tokens.accept("null")) {
            return _ -> null;
        }
        if (tokens.accept("return")) {
            return parseReturn();
        }
        if (tokens.accept("raise")) {
            return new ErrorStatements(fragments).parseRaise();
        }
        if (tokens.accept("assert")) {
            return new ErrorStatements(fragments).parseAssert();
        }
        if (tokens.accept("get")) {
            return new ErrorStatements(fragments).parseGetDiagnostics();
        }
        if (tokens.accept("perform")) {
            return createExecution(fragments.embed("SELECT " + fragments.readText())::run, null, true, false);
        }
        return tokens.accept("execute") ? parseExecute() : parseSql();
    }

    private Step parseReturn() {
        if (tokens.isAtAny("next", "query")) {
            if (!compilation.returnsSet()) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH, "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
            }
            return tokens.next().is("next") ? parseResult(!compilation.hasOutputParameters()) : parseReturnQuery();
        }
        Step result = compilation.returnsValue() ? parseResult(true) : _ -> null;
        if (!tokens.isAt(";")) {
            throw new SqlException(SqlState.DATATYPE_MISMATCH, "RETURN cannot have a parameter in this function");
        }
        return Step.ofAll(List.of(result, _ -> Step.Jump.RETURN));
    }

    private Step parseResult(boolean hasExpression) {
        EmbeddedSql value = hasExpression ? fragments.parseExpression() : null;
        boolean returnsSet = compilation.returnsSet();
        TriggerVariables trigger = compilation.triggerVariables;
        if (trigger != null && value != null) {
            return Step.of(activation ->
                    activation.addResult(trigger.convertResult(value.evaluate(activation), activation.execution)));
        }
        return Step.of(activation -> activation.addResult(
                value == null ? activation.collectOutputs() : evaluateResult(value, returnsSet, activation)));
    }

    private static @Nullable Object evaluateResult(EmbeddedSql value, boolean returnsSet, Activation activation) {
        Object result = value.evaluate(activation).convertResult(activation.resultType, activation.execution);
        int fieldCount = activation.resultType.fields().size();
        return result == null && returnsSet && fieldCount > 0 ? Arrays.asList(new Object[fieldCount]) : result;
    }

    private Step parseReturnQuery() {
        RowSource query = parseRowSource(";");
        return Step.of(activation -> {
            QueryRows result = query.run(activation, Long.MAX_VALUE);
            result.requireColumns(SqlState.SYNTAX_ERROR, "the query of RETURN QUERY returns no rows");
            for (@Nullable Object[] row : result.rows()) {
                result.checkExactConversion(row, activation.resultType, activation.execution);
                activation.addResult(result.convertRow(row, activation.resultType, activation.execution));
            }
            activation.rowCount = result.rows().size();
            activation.setFound(activation.rowCount > 0);
        });
    }

    /** Parses a query, or {@code EXECUTE text [USING values]}, up to terminator. */
    RowSource parseRowSource(String terminator) {
        if (!tokens.accept("execute")) {
            return fragments.embed(fragments.readText(terminator))::run;
        }
        return createDynamicSql(fragments.parseExpression("using", terminator), parseUsing(terminator));
    }

    private List<EmbeddedSql> parseUsing(String terminator) {
        return tokens.accept("using") ? tokens.parseList(() -> fragments.parseExpression(",", terminator)) : List.of();
    }

    private Step parseExecute() {
        EmbeddedSql text = fragments.parseExpression("into", "using");
        List<EmbeddedSql> arguments = parseUsing("into");
        Into into = parseInto();
        return createExecution(
                createDynamicSql(text, arguments.isEmpty() ? parseUsing(";") : arguments), into, false, false);
    }

    private static RowSource createDynamicSql(EmbeddedSql textExpression, List<EmbeddedSql> arguments) {
        return (activation, maxRowCount) -> {
            Execution execution = activation.execution;
            execution.denyReplay("EXECUTE");
            String text = textExpression.evaluate(activation).format(execution);
            if (text == null) {
                throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
            }
            execution.chargeWork(text.length() * 32L);
            execution.reserveParserMemory(text);

            List<TypedValue> values = arguments.stream()
                    .map(argument -> argument.evaluate(activation))
                    .toList();
            @Nullable
            Object[] parameters =
                    values.stream().<@Nullable Object>map(TypedValue::value).toArray();
            QueryRows result = new QueryRows(null, List.of(), 0);
            List<ParsedStatement> statements = Parser.parseScript(text);
            long keptRowCount =
                    statements.size() > 1 && maxRowCount == QueryRows.ON_DEMAND ? Long.MAX_VALUE : maxRowCount;
            for (ParsedStatement parsed : statements) {
                if (parsed.parameterCount() > parameters.length) {
                    throw new SqlException(
                            SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parsed.parameterCount());
                }
                StatementPlan plan = execution
                        .getRunner()
                        .getPlan(
                                parsed.text(),
                                values.stream().map(TypedValue::type).toList(),
                                execution);
                result = execution
                        .getProcedureCalls()
                        .runAtomically(() -> QueryRows.collect(
                                plan, QueryRows.createRowType(plan), parameters, keptRowCount, true, execution));
            }
            return result;
        };
    }

    private @Nullable Into parseInto() {
        if (!tokens.accept("into")) {
            return null;
        }
        boolean isStrict = tokens.accept("strict");
        return new Into(tokens.parseList(fragments::parseTarget), isStrict);
    }

    private Step parseSql() {
        StringBuilder text = new StringBuilder();
        Into into = null;
        while (!tokens.isAt(";")) {
            int mark = tokens.getMark();
            text.append(fragments.readText("into")).append('\n');
            if (tokens.getMark() > mark
                    && (tokens.getTokensFrom(mark).getLast().is("insert")
                            || tokens.getTokensFrom(mark).getLast().is("merge"))
                    && tokens.accept("into")) {
                text.append("INTO ");
            } else if (tokens.isAt("into")) {
                into = parseInto();
            }
        }
        EmbeddedSql sql = fragments.embed(text.toString());
        Statement statement = sql.getStatement();
        if (statement instanceof Statement.Call call) {
            return createCall(sql, call);
        }
        boolean isModification = statement instanceof DmlStatement && !(statement instanceof Query);
        if (into != null) {
            // A query that calls a volatile function is computed in full unless it has a limit.
            if (!into.isStrict && statement instanceof Query query && query.limit() == null) {
                Query firstRow = new Query(
                        query.with(),
                        query.body(),
                        query.orderBy(),
                        new Expression.IntegerLiteral(1),
                        query.offset(),
                        query.locking());
                return createExecution(compilation.embed(firstRow, text.toString())::run, into, true, false);
            }
            return createExecution(sql::run, into, true, isModification);
        }
        return createExecution(
                (activation, maxRowCount) -> {
                    QueryRows result = sql.run(activation, maxRowCount);
                    if (result.rowType() != null) {
                        throw new SqlException(SqlState.SYNTAX_ERROR, "query has no destination for result data")
                                .withHint("If you want to discard the results of a SELECT, use PERFORM instead.");
                    }
                    return result;
                },
                null,
                isModification,
                false);
    }

    /** Returns the step that calls a procedure and stores its output parameters in the variables passed for them. */
    private Step createCall(EmbeddedSql sql, Statement.Call call) {
        Variable lastVariable = compilation.lastVariable;
        return Step.of(activation -> {
            QueryRows result = sql.run(activation, 1);
            if (result.rowType() == null) {
                return;
            }
            List<Routine> candidates = activation
                    .execution
                    .getCatalog()
                    .getRoutines(call.name(), activation.execution.getExpandedSearchPath());
            if (candidates.size() != 1) {
                throw SqlException.unsupported("CALL in PL/pgSQL of an overloaded procedure with output parameters");
            }
            List<Routine.Parameter> parameters = candidates.getFirst().parameters();
            int fieldIndex = 0;
            for (int i = 0; i < parameters.size(); i++) {
                if (parameters.get(i).mode().isOutput()) {
                    Target target = findOutputTarget(
                            findArgument(call, i, parameters.get(i).name()),
                            lastVariable,
                            activation.execution.getCatalog());
                    if (target == null) {
                        throw new SqlException(
                                SqlState.SYNTAX_ERROR,
                                "argument " + (i + 1) + " of CALL is an output parameter, so it must be a variable");
                    }
                    if (target.variable().isConstant()) {
                        activation.execution.denyReplay("a constant as an output argument");
                    }
                    target.variable().checkAssignable();
                    target.assign(result.getRow(0).getField(fieldIndex++), activation);
                }
            }
        });
    }

    /** Returns the variable, positional parameter or field of a record that argument is, or null. */
    private static @Nullable Target findOutputTarget(
            @Nullable Expression argument, @Nullable Variable lastVariable, Catalog catalog) {
        Variable variable = argument instanceof Expression.ColumnReference reference
                ? Variable.find(lastVariable, reference.table(), reference.name())
                : null;
        String fieldName = null;
        if (variable == null && !catalog.hasVersion5Semantics()) {
            if (argument instanceof Expression.Parameter(int number)) {
                variable = Variable.findParameter(lastVariable, number);
            } else if (argument instanceof Expression.ColumnReference reference && reference.table() != null) {
                variable = Variable.find(lastVariable, null, reference.table());
                fieldName = reference.name();
            }
        }
        return variable == null ? null : new Target(variable, fieldName, List.of());
    }

    /** Returns the argument of call for the parameter at index, which is called name, or null if it is omitted. */
    private static @Nullable Expression findArgument(Statement.Call call, int index, @Nullable String name) {
        for (Expression argument : call.arguments()) {
            if (argument instanceof Expression.NamedArgument named
                    && named.name().equals(name)) {
                return named.value();
            }
        }
        return index < call.arguments().size() ? call.arguments().get(index) : null;
    }

    /** @param isSingleRow whether several rows are an error even without STRICT */
    private static Step createExecution(RowSource source, @Nullable Into into, boolean setsFound, boolean isSingleRow) {
        long maxRowCount = into == null ? Long.MAX_VALUE : into.isStrict || isSingleRow ? 2 : 1;
        return Step.of(activation -> {
            QueryRows result = source.run(activation, maxRowCount);
            activation.rowCount = result.rowCount();
            if (setsFound) {
                activation.setFound(result.rowCount() > 0);
            }
            if (into == null) {
                return;
            }
            TypedValue row = result.getRow(0);
            if (result.rows().size() > 1) {
                throw new SqlException(SqlState.TOO_MANY_ROWS, "query returned more than one row");
            }
            if (into.isStrict && result.rows().isEmpty()) {
                throw new SqlException(SqlState.NO_DATA_FOUND, "query returned no rows");
            }
            Target.assignRow(into.targets, row, activation);
        });
    }
}
