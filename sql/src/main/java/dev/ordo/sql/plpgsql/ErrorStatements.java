package dev.ordo.sql.plpgsql;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.parser.TokenStream;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compiles RAISE, ASSERT, GET DIAGNOSTICS and exception handlers. */
final class ErrorStatements {
    /**
     * The SQLSTATE prefixes that no handler catches. They report the state of the site or a limit that protects it, so
     * they need not recur in a replay.
     */
    private static final List<String> UNCATCHABLE_PREFIXES = List.of("08", "25", "40", "53", "54", "57", "58", "XX");

    /** The cost of a caught error, for each handler and for each write of the transaction. */
    private static final long HANDLER_COST = 1000;

    private static final String OTHERS = "others";

    private record Handler(List<String> codes, Step body) {
        boolean matches(String code) {
            return codes.stream()
                    .anyMatch(listed -> listed.equals(OTHERS)
                            ? !code.equals(SqlState.ASSERT_FAILURE.code())
                            : listed.equals(code)
                                    || (listed.endsWith("000") && code.startsWith(listed.substring(0, 2))));
        }
    }

    private final FragmentParser fragments;
    private final TokenStream tokens;

    ErrorStatements(FragmentParser fragments) {
        this.fragments = fragments;
        this.tokens = fragments.tokens;
    }

    /** Parses the WHEN clauses after EXCEPTION, and returns body under their protection. */
    Step parseHandlers(Step body, Supplier<Step> statementParser) {
        Variable state = fragments.compilation.declare("sqlstate", null, Types.TEXT);
        Variable message = fragments.compilation.declare("sqlerrm", null, Types.TEXT);
        List<Handler> handlers = new ArrayList<>();
        while (tokens.accept("when")) {
            List<String> codes = new ArrayList<>();
            do {
                codes.add(tokens.accept(OTHERS) ? OTHERS : parseCondition());
            } while (tokens.accept("or"));
            tokens.expect("then");
            handlers.add(new Handler(codes, statementParser.get()));
        }
        return activation -> {
            Execution execution = activation.execution;
            int savepoint = execution.getTransaction().createSavepoint();
            Runnable settingsRestoration = execution.saveSettings();
            int heldCount = activation.getHeldCount();
            List<Activation.OpenCursor> outerCursors = activation.getCursors();
            try {
                return execution.getProcedureCalls().<Step.@Nullable Jump>runAtomically(() -> body.run(activation));
            } catch (SqlException e) {
                Handler handler = handlers.stream()
                        .filter(candidate -> candidate.matches(e.code())
                                && UNCATCHABLE_PREFIXES.stream()
                                        .noneMatch(e.state().code()::startsWith))
                        .findFirst()
                        .orElseThrow(() -> e);
                execution.chargeCost(HANDLER_COST
                        * (handlers.size() + execution.getTransaction().createSavepoint()));
                execution.getTransaction().rollbackToSavepoint(savepoint);
                execution.reloadCatalog();
                if (e.mayDependOnAnyObject()) {
                    execution.reportCatalogRead();
                }

                settingsRestoration.run();
                activation.releaseRows(heldCount);
                activation.retainCursors(outerCursors::contains);
                activation.values[state.index()] = e.code();
                activation.values[message.index()] = e.getMessage();
                return runHandler(handler.body, e, activation);
            }
        };
    }

    private static Step.@Nullable Jump runHandler(Step body, SqlException error, Activation activation) {
        SqlException outerError = activation.caughtError;
        activation.caughtError = error;
        try {
            return body.run(activation);
        } catch (TransactionEnd end) {
            throw end.wrapRemainder(rest -> resumed -> runHandler(rest, error, resumed));
        } finally {
            activation.caughtError = outerError;
        }
    }

    private String parseCondition() {
        return toCode(tokens.accept("sqlstate") ? tokens.expectString() : tokens.expectLabel());
    }

    /** Returns the SQLSTATE that condition is or names. */
    private static String toCode(String condition) {
        if (condition.length() == 5
                && condition.chars().allMatch(c -> (c >= '0' && c <= '9') || (c >= 'A' && c <= 'Z'))) {
            return condition;
        }
        SqlState state = SqlState.findByConditionName(condition);
        if (state == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "unrecognized exception condition \"" + condition + "\"");
        }
        return state.code();
    }

    Step parseRaise() {
        if (tokens.isAt(";")) {
            return activation -> {
                throw getCaughtError(activation);
            };
        }
        String severity = tokens.isAtAny("debug", "log", "info", "notice", "warning", "exception")
                ? tokens.next().text().toUpperCase(Locale.ROOT)
                : "EXCEPTION";
        Map<String, Function<Activation, @Nullable String>> options = new LinkedHashMap<>();
        if (tokens.peek().kind() == Token.Kind.STRING) {
            options.put("message", parseMessage());
        } else if (!tokens.isAt("using")) {
            String name = tokens.peek(tokens.isAt("sqlstate") ? 1 : 0).text();
            parseCondition();
            options.put("errcode", _ -> name);
        }
        for (boolean hasOption = tokens.accept("using"); hasOption; hasOption = tokens.accept(",")) {
            String name = tokens.expectAny(
                    "message", "detail", "hint", "errcode", "column", "constraint", "datatype", "table", "schema");
            tokens.expectAny("=", ":=");
            EmbeddedSql value = fragments.parseExpression(",");
            if (options.put(name, activation -> value.evaluate(activation).format(activation.execution)) != null) {
                throw tokens.createSyntaxError("RAISE option already specified: " + name);
            }
        }
        return Step.of(activation -> {
            SqlException report = createReport(severity, options, activation);
            if (severity.equals("EXCEPTION")) {
                throw report;
            }
            activation.execution.sendNotice(severity, report);
        });
    }

    private Function<Activation, @Nullable String> parseMessage() {
        String format = tokens.expectString();
        List<String> literals = new ArrayList<>();
        StringBuilder literal = new StringBuilder();
        for (int i = 0; i < format.length(); i++) {
            if (format.charAt(i) != '%' || format.startsWith("%%", i)) {
                i += format.charAt(i) == '%' ? 1 : 0;
                literal.append(format.charAt(i));
            } else {
                literals.add(literal.toString());
                literal.setLength(0);
            }
        }
        literals.add(literal.toString());
        List<EmbeddedSql> arguments =
                tokens.accept(",") ? tokens.parseList(() -> fragments.parseExpression(",", "using")) : List.of();
        if (arguments.size() != literals.size() - 1) {
            throw tokens.createSyntaxError(
                    "too " + (arguments.size() < literals.size() ? "few" : "many") + " parameters specified for RAISE");
        }
        return activation -> {
            activation.execution.chargeCost(format.length());
            StringBuilder message = new StringBuilder(literals.getFirst());
            for (int i = 0; i < arguments.size(); i++) {
                message.append(Objects.requireNonNullElse(
                                arguments.get(i).evaluate(activation).format(activation.execution), "<NULL>"))
                        .append(literals.get(i + 1));
                Values.checkLength(message.length());
            }
            return message.toString();
        };
    }

    private static SqlException createReport(
            String severity, Map<String, Function<Activation, @Nullable String>> options, Activation activation) {
        Map<String, String> values = new HashMap<>();
        options.forEach((name, option) -> {
            String value = option.apply(activation);
            if (value == null) {
                throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
            }
            values.put(name, value);
        });
        SqlState state = switch (severity) {
            case "EXCEPTION" -> SqlState.RAISE_EXCEPTION;
            case "WARNING" -> SqlState.WARNING;
            default -> SqlState.SUCCESSFUL_COMPLETION;
        };
        String condition = values.getOrDefault("errcode", state.code());
        return new SqlException(state, values.getOrDefault("message", condition))
                .withCode(toCode(condition))
                .withDetail(values.get("detail"))
                .withHint(values.get("hint"))
                .withColumn(values.get("column"))
                .withConstraint(values.get("constraint"))
                .withTable(values.get("table"))
                .withSchema(values.get("schema"));
    }

    private static SqlException getCaughtError(Activation activation) {
        if (activation.caughtError == null) {
            throw new SqlException(
                    SqlState.STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER,
                    "the statement cannot be used outside an exception handler");
        }
        return activation.caughtError;
    }

    Step parseAssert() {
        EmbeddedSql condition = fragments.parseExpression(",");
        EmbeddedSql message = tokens.accept(",") ? fragments.parseExpression() : null;
        return Step.of(activation -> {
            if (!condition.isTrue(activation)) {
                String text =
                        message == null ? null : message.evaluate(activation).format(activation.execution);
                throw new SqlException(SqlState.ASSERT_FAILURE, Objects.requireNonNullElse(text, "assertion failed"));
            }
        });
    }

    Step parseGetDiagnostics() {
        tokens.acceptAny("current", "stacked");
        tokens.expect("diagnostics");
        return Step.ofAll(tokens.parseList(() -> {
            Target target = fragments.parseTarget();
            tokens.expectAny("=", ":=");
            if (tokens.accept("row_count")) {
                return Step.of(
                        activation -> target.assign(new TypedValue(Types.INT8, activation.rowCount), activation));
            }
            Function<SqlException, @Nullable String> field = switch (tokens.expectLabel()) {
                case "returned_sqlstate" -> SqlException::code;
                case "message_text" -> SqlException::getMessage;
                case "pg_exception_detail" -> SqlException::detail;
                case "pg_exception_hint" -> SqlException::hint;
                case "pg_exception_context" -> SqlException::context;
                case "column_name" -> SqlException::columnName;
                case "constraint_name" -> SqlException::constraintName;
                case "table_name" -> SqlException::tableName;
                case "schema_name" -> SqlException::schemaName;
                default -> throw tokens.createUnsupportedError("this item of GET DIAGNOSTICS");
            };
            return Step.of(activation -> target.assign(
                    new TypedValue(Types.TEXT, Objects.requireNonNullElse(field.apply(getCaughtError(activation)), "")),
                    activation));
        }));
    }
}
