package dev.ordo.sql.function;

import static dev.ordo.sql.type.SampleValues.CONTEXT;
import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.BPCHAR;
import static dev.ordo.sql.type.Types.BYTEA;
import static dev.ordo.sql.type.Types.CHAR;
import static dev.ordo.sql.type.Types.DATE;
import static dev.ordo.sql.type.Types.FLOAT4;
import static dev.ordo.sql.type.Types.FLOAT8;
import static dev.ordo.sql.type.Types.INT2;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.INT8;
import static dev.ordo.sql.type.Types.INTERVAL;
import static dev.ordo.sql.type.Types.NUMERIC;
import static dev.ordo.sql.type.Types.TEXT;
import static dev.ordo.sql.type.Types.TIME;
import static dev.ordo.sql.type.Types.TIMESTAMP;
import static dev.ordo.sql.type.Types.TIMESTAMPTZ;
import static dev.ordo.sql.type.Types.UNKNOWN;
import static dev.ordo.sql.type.Types.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.ordo.sql.PostgresServer;
import dev.ordo.sql.bound.FunctionId;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.WireFormat;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SampleValues;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TimeField;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Evaluates every literal, cast and built-in overload on sample values, here and in PostgreSQL 15.
 * The type and the text, or the SQLSTATE, must agree.
 */
class PostgresComparisonTest {
    private static final FunctionRegistry REGISTRY = FunctionRegistry.getBuiltin();
    private static final int MAX_CALLS_PER_OVERLOAD = 250;
    /** The calls whose results are known to differ; docs/reference/types-and-functions.md lists them. */
    private static final Pattern KNOWN_DIFFERENCES = Pattern.compile(String.join(
            "|",
            // The hash values are internal to PostgreSQL.
            "^.hashtext",
            // PostgreSQL 15 wraps around, or overflows in an intermediate result.
            "^.(make_interval|overlay|right).*(214748364[78]|1e15|1e308|NaN|Infinity)",
            "^.age.*infinity",
            "inet. - '-9223372036854775808",
            "^.age.*00:30:00.5Z.*01:30:00",
            "^.age.*01:30:00.*00:30:00.5Z",
            // Ordo validates the other arguments even if the value is infinite.
            "^.(date_bin|date_trunc|timezone).*infinity",
            "^.extract.*infinity'::.date",
            // Both refuse the input, with different SQLSTATEs.
            "^'(\\^a\\.|%s-%L %%)'::.text.::.time",
            "^.make_timestamptz.*'[1a]'::.text",
            // PostgreSQL keeps the sign of a float's negative zero, and omits the fraction beyond 15 digits.
            "^.to_char.*'(-0|1e15|1e308)'::.float8"));
    /** StrictMath and the C library can differ in the last bit. */
    private static final Pattern TRANSCENDENTAL_CALL = Pattern.compile("^.(pow|power|atan2|cbrt|cos|sin)\"|\\^");

    private static final List<String> UNITS = Stream.concat(
                    Arrays.stream(TimeField.values()).map(TimeField::name), Stream.of("x"))
            .toList();
    private static final List<String> DATE_TEMPLATES = List.of(
            "YYYY-MM-DD\"T\"HH24:MI:SS.US", "FMDay, FMDDth Mon YY HH12:MI am", "MONTH dy Q IW DDD TZ OF", "HH24:MI");
    private static final List<String> NUMBER_TEMPLATES =
            List.of("999", "0000", "FM999,990.00", "99G999D99", "S990.9", "FM99.99");

    private final List<String> mismatches = new ArrayList<>();
    private Connection connection;
    private int comparedCount;
    private int gapCount;

    @BeforeEach
    void connect() throws Exception {
        connection = PostgresServer.connectToNewDatabase();
        try (var statement = connection.createStatement()) {
            statement.execute("CREATE EXTENSION pgcrypto; CREATE EXTENSION unaccent");
        }
        assertThat(queryPostgres("set_config('TimeZone', 'Europe/Berlin', false)"))
                .isEqualTo("text [Europe/Berlin]");
    }

    @AfterEach
    void checkMismatches() throws SQLException {
        if (connection == null) {
            return; // The test was skipped.
        }
        connection.close();
        System.out.println(
                "compared " + comparedCount + ", unsupported " + gapCount + ", mismatches " + mismatches.size());
        mismatches.forEach(System.out::println);
        assertThat(mismatches.size()).isZero();
        assertThat(gapCount).isLessThan(comparedCount / 10);
    }

    @Test
    void literalsAndBinaryOutputAgree() {
        for (SqlType type : SampleValues.listTypes()) {
            for (String literal : SampleValues.listLiterals(type)) {
                compare(
                        toSql(type, literal),
                        () -> describe(type, Stream.of(TextFormat.parse(type, literal, CONTEXT))));
                String sendFunction =
                        type.isArray() ? "array_send" : "(SELECT typsend FROM pg_type WHERE oid = " + type.oid() + ")";
                String name = type.isArray()
                        ? sendFunction
                        : queryPostgres(sendFunction).replaceAll(".*\\[|]", "");
                compare(name + "(" + toSql(type, literal) + ")", () -> {
                    ByteWriter out = new ByteWriter();
                    WireFormat.encode(type, true, TextFormat.parse(type, literal, CONTEXT), out, CONTEXT);
                    return describe(BYTEA, Stream.of((Object) out.toByteArray()));
                });
            }
        }
    }

    @Test
    void castsAgree() {
        List<SqlType> targets = new ArrayList<>(SampleValues.listTypes());
        targets.add(Types.applyModifiers(NUMERIC, List.of(7, 2)));
        Stream.of(VARCHAR, BPCHAR, TIMESTAMP, INTERVAL)
                .forEach(type -> targets.add(Types.applyModifiers(type, List.of(2))));
        // "char" holds one raw byte in PostgreSQL, and converts to and from integer.
        targets.remove(CHAR);
        for (SqlType source :
                targets.stream().filter(type -> type.modifier() < 0).toList()) {
            for (SqlType target : targets) {
                for (String literal : SampleValues.listValidLiterals(source)) {
                    compare(
                            toSql(source, literal) + "::" + toSqlName(target),
                            () -> describe(
                                    target,
                                    Stream.of(Casts.resolve(source, target, CastContext.EXPLICIT)
                                            .apply(TextFormat.parse(source, literal, CONTEXT), CONTEXT))));
                }
            }
        }
    }

    @Test
    void operatorsOnMixedTypesAgree() {
        List<SqlType> types = List.of(
                INT2,
                INT4,
                INT8,
                NUMERIC,
                FLOAT4,
                FLOAT8,
                TEXT,
                VARCHAR,
                BPCHAR,
                DATE,
                TIME,
                TIMESTAMP,
                TIMESTAMPTZ,
                INTERVAL,
                BOOL,
                INT4.arrayType(),
                UNKNOWN);
        for (String symbol : List.of("+", "-", "*", "/", "%", "=", "<", "||")) {
            for (List<SqlType> pair : Lists.cartesianProduct(types, types)) {
                compareCall(
                        symbol,
                        pair,
                        pair.stream()
                                .map(type -> type.isUnknown()
                                        ? "1"
                                        : SampleValues.listValidLiterals(type).get(1))
                                .toList());
            }
        }
    }

    @Test
    void overloadsAgree() {
        for (String name : REGISTRY.listNames()) {
            if (FunctionId.ORDERED_SET_NAMES.contains(name)
                    || name.equals("gen_random_bytes")
                    || name.equals("unaccent")) {
                continue; // They need WITHIN GROUP, are random, or take a regdictionary. ScriptedComparisonTest
                // compares them.
            }
            for (FunctionDefinition overload : REGISTRY.getOverloads(name)) {
                // The one-argument age depends on the current date.
                for (int count = Math.max(name.equals("age") ? 2 : 1, overload.requiredCount());
                        count <= overload.parameterTypes().size() + (overload.isVariadic() ? 1 : 0);
                        count++) {
                    compareOverload(overload, count, INT4);
                    if (overload.parameterTypes().contains(Types.ANYRANGE)
                            || overload.parameterTypes().contains(Types.ANYMULTIRANGE)) {
                        compareOverload(overload, count, NUMERIC);
                    }
                }
            }
        }
    }

    private void compareOverload(FunctionDefinition overload, int argumentCount, SqlType element) {
        List<SqlType> types = new ArrayList<>();
        List<List<String>> domains = new ArrayList<>();
        for (int i = 0; i < argumentCount; i++) {
            SqlType declared = overload.getParameterType(i);
            SqlType type = switch (declared.name()) {
                case "anyenum" -> declared;
                case "anyarray", "anycompatiblearray" -> element.arrayType();
                case "anyrange" -> Types.findBySubtype(element);
                case "anymultirange" -> Types.findBySubtype(Types.findBySubtype(element));
                default -> declared.kind() == TypeKind.PSEUDO ? element : declared;
            };
            types.add(type);
            domains.add(listArguments(overload, type));
        }
        List<List<String>> calls = Lists.cartesianProduct(domains);
        if (REGISTRY.isAggregate(overload.name())) {
            for (int rowCount = 1; rowCount <= Math.min(calls.size(), 8); rowCount++) {
                compareAggregate(overload.name(), types, calls.subList(0, rowCount));
            }
            return;
        }
        Random random = new Random(1);
        for (int i = 0; i < Math.min(calls.size(), MAX_CALLS_PER_OVERLOAD); i++) {
            compareCall(
                    overload.name(),
                    types,
                    calls.get(calls.size() <= MAX_CALLS_PER_OVERLOAD ? i : random.nextInt(calls.size())));
        }
    }

    private static List<String> listArguments(FunctionDefinition overload, SqlType type) {
        List<String> literals = SampleValues.listValidLiterals(type);
        return switch (overload.name()) {
            case "extract", "date_part", "date_trunc" -> type.equals(TEXT) ? UNITS : literals;
            case "to_char" ->
                !type.equals(TEXT)
                        ? literals
                        : overload.getParameterType(0).category() == 'N' ? NUMBER_TEMPLATES : DATE_TEMPLATES;
            case "to_date", "to_timestamp" -> type.equals(TEXT) ? List.of() : literals;
            // Large arguments would make PostgreSQL produce gigabytes.
            case "generate_series" ->
                literals.stream()
                        .filter(literal -> type.equals(INTERVAL)
                                ? literal.contains("mon")
                                : literal.length() <= 3 || literal.startsWith("202"))
                        .toList();
            case "repeat", "lpad", "rpad" ->
                literals.stream().filter(literal -> literal.length() < 10).toList();
            default -> literals;
        };
    }

    @Test
    void templatesParseAsInPostgres() {
        for (List<String> arguments : List.of(
                List.of("05 Dec 2000", "DD Mon YYYY"),
                List.of("20270107", "YYYYMMDD"),
                List.of("2027-02-30", "YYYY-MM-DD"),
                List.of("x", "YYYY"),
                List.of("7.1.27 1:05 PM", "DD.MM.YY HH:MI AM"),
                List.of("2027-01-07T13:00:01.5 -03", "YYYY-MM-DD\"T\"HH24:MI:SS.MS TZH"))) {
            compareCall("to_date", List.of(TEXT, TEXT), arguments);
            compareCall("to_timestamp", List.of(TEXT, TEXT), arguments);
        }
    }

    private void compareCall(String name, List<SqlType> types, List<String> literals) {
        boolean isOperator = !Character.isLetter(name.charAt(0));
        List<String> arguments = toSql(types, literals);
        String sql = !isOperator
                ? '"' + name + "\"(" + String.join(", ", arguments) + ")"
                : (arguments.size() == 2 ? arguments.getFirst() : "") + " " + name + " " + arguments.getLast();
        compare(sql, () -> {
            ResolvedFunction function = !isOperator
                    ? REGISTRY.resolveFunction(name, types)
                    : types.size() == 2
                            ? REGISTRY.resolveOperator(name, types.get(0), types.get(1))
                            : REGISTRY.resolvePrefixOperator(name, types.get(0));
            Object[] values = parseArguments(function, types, literals);
            return describe(
                    function.returnType(),
                    function.body() instanceof FunctionBody.SetReturning rows
                            ? Streams.stream(rows.iterate(CONTEXT, values))
                            : Stream.of(((FunctionBody.Scalar) function.body()).apply(CONTEXT, values)));
        });
    }

    private void compareAggregate(String name, List<SqlType> types, List<List<String>> rows) {
        String values = rows.stream()
                .map(row -> "(" + String.join(", ", toSql(types, row)) + ")")
                .collect(Collectors.joining(", "));

        compare(
                name + (types.size() == 1 ? "(column1)" : "(column1, column2)") + " FROM (VALUES " + values + ") v",
                () -> {
                    ResolvedFunction function = REGISTRY.resolveFunction(name, types);
                    FunctionBody.Accumulator accumulator =
                            ((FunctionBody.Aggregate) function.body()).createAccumulator();
                    rows.forEach(row -> accumulator.add(CONTEXT, parseArguments(function, types, row)));
                    return describe(function.returnType(), Stream.of(accumulator.getResult(CONTEXT)));
                });
    }

    private static Object[] parseArguments(ResolvedFunction function, List<SqlType> types, List<String> literals) {
        Object[] values = new Object[types.size()];
        Arrays.setAll(
                values,
                i -> Casts.resolve(types.get(i), function.argumentTypes().get(i), CastContext.IMPLICIT)
                        .apply(TextFormat.parse(types.get(i), literals.get(i), CONTEXT), CONTEXT));
        return values;
    }

    private static boolean isWithinOneUlp(String expected, String actual) {
        if (!expected.startsWith("float8 [") || !actual.startsWith("float8 [")) {
            return false;
        }
        double expectedValue = Double.parseDouble(expected.substring(8, expected.length() - 1));
        return Math.abs(expectedValue - Double.parseDouble(actual.substring(8, actual.length() - 1)))
                <= Math.ulp(expectedValue);
    }

    private void compare(String sql, Supplier<String> evaluation) {
        if (KNOWN_DIFFERENCES.matcher(sql).find()) {
            return;
        }
        String actual;
        try {
            actual = evaluation.get();
        } catch (SqlException e) {
            actual = e.code();
        } catch (RuntimeException e) {
            actual = e.toString();
        }
        String expected = queryPostgres(sql);
        comparedCount++;
        if (actual.equals("0A000") && !expected.equals(actual)) {
            gapCount++;
        } else if (!actual.equals(expected)
                && !(TRANSCENDENTAL_CALL.matcher(sql).find() && isWithinOneUlp(expected, actual))) {
            mismatches.add(sql + " => expected " + expected + ", actual " + actual);
        }
    }

    private String queryPostgres(String expression) {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT " + expression)) {
            List<String> texts = new ArrayList<>();
            while (rows.next()) {
                texts.add(rows.getString(1));
            }
            return rows.getMetaData().getColumnTypeName(1) + " " + texts;
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    private static String describe(SqlType type, Stream<Object> values) {
        return type.name() + " "
                + values.map(value -> value == null ? null : TextFormat.format(type, value, CONTEXT))
                        .toList();
    }

    private static List<String> toSql(List<SqlType> types, List<String> literals) {
        return Streams.zip(types.stream(), literals.stream(), PostgresComparisonTest::toSql)
                .toList();
    }

    private static String toSql(SqlType type, String literal) {
        return "'" + literal.replace("'", "''") + "'" + (type.isUnknown() ? "" : "::" + toSqlName(type));
    }

    private static String toSqlName(SqlType type) {
        return type.modifier() < 0 ? '"' + type.name() + '"' : type.toString();
    }
}
