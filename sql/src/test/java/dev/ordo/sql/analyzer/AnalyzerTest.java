package dev.ordo.sql.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.system.SystemRelations;
import dev.ordo.sql.type.ValueContext;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the properties of bound trees on which stored definitions rely. The comparison scripts check their meaning. */
class AnalyzerTest {
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createSchema() {
        database.executeScript("""
                CREATE TABLE trips (note text, id int PRIMARY KEY, code varchar(5), day date, starts_at timestamp);
                CREATE FUNCTION add_days(day date, day_count int DEFAULT 1) RETURNS date RETURN day + day_count""");
    }

    private BoundQuery analyzeQuery(String text, Dialect dialect, ValueContext literalContext) {
        AnalysisContext context = new AnalysisContext(
                new CatalogStore(SystemRelations.ALL).load(database.getTransaction()),
                FunctionRegistry.getBuiltin(),
                SiteObjects.NONE,
                null,
                List.of("public"),
                dialect,
                literalContext);
        return new Analyzer(context).analyzeQuery(Parser.parseQuery(text));
    }

    private static BoundExpression getFirstValue(BoundQuery query) {
        return ((BoundQuery.Select) query.body()).columns().getFirst().value();
    }

    private BoundExpression analyzeValue(String expression) {
        return getFirstValue(analyzeQuery("SELECT " + expression + " FROM trips", Dialect.STANDARD, null));
    }

    @Test
    void treeIsIndependentOfNamesAndColumnPositions() {
        BoundQuery before =
                analyzeQuery("SELECT add_days(day) AS result FROM trips t GROUP BY id", Dialect.STANDARD, null);
        database.executeScript("""
                ALTER TABLE trips DROP note; ALTER TABLE trips RENAME day TO first_day; ALTER TABLE trips ADD day date;
                ALTER TABLE trips RENAME TO journeys; ALTER FUNCTION add_days RENAME TO postpone""");

        assertThat(analyzeQuery(
                        "SELECT postpone(first_day) AS result FROM journeys t GROUP BY id", Dialect.STANDARD, null))
                .isEqualTo(before);
        assertThat(analyzeQuery("SELECT postpone(day) AS result FROM journeys t GROUP BY id", Dialect.STANDARD, null))
                .isNotEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            lower(code)                      | lower(trips.code::text)
            id BETWEEN 1 AND 2               | id >= 1 AND id <= 2
            id IN (1, 2)                     | id = ANY (ARRAY[1, 2])
            date('2020-01-02 23:00-11')      | date '2020-01-02'
            date(starts_at)                  | starts_at::date
            add_days(day)                    | public.add_days((trips).day)
            """)
    void spellingsOfOneExpressionHaveEqualTrees(String expression, String otherSpelling) {
        assertThat(analyzeValue(expression)).isEqualTo(analyzeValue(otherSpelling));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            nullif(day, starts_at)      | nullif(day::timestamp, starts_at)
            nullif(starts_at, now())    | nullif(starts_at::timestamptz, now())
            date('2020-01-02 23:00-11') | date(timestamptz '2020-01-02 23:00-11')
            """)
    void treeStatesTheMeaningOfAnotherDialectWithCasts(String expression, String standardSpelling) {
        BoundExpression value = getFirstValue(
                analyzeQuery("SELECT " + expression + " FROM trips", new Dialect(true, true, false, false), null));

        assertThat(value).isEqualTo(analyzeValue(standardSpelling)).isNotEqualTo(analyzeValue(expression));
    }

    @Test
    void treeHasNoFoldedConstantsAndNoDefaultArguments() {
        BoundExpression.RoutineCall call =
                (BoundExpression.RoutineCall) analyzeValue("add_days(date '2020-01-02' + 1)");

        assertThat(call.arguments())
                .singleElement()
                .extracting(BoundExpression.Argument::value)
                .isInstanceOf(BoundExpression.Call.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"date 'today'", "timestamptz '2020-01-02 03:04'", "date '01/02/2020'"})
    void onlyADefinitionFixesALiteralThatDependsOnTheSession(String literal) {
        assertThat(analyzeValue(literal)).isInstanceOf(BoundExpression.Cast.class);
        assertThat(getFirstValue(analyzeQuery("SELECT " + literal, Dialect.STANDARD, database)))
                .isInstanceOf(BoundExpression.Constant.class);
    }

    /** Each level of template repeats the inner level, whose copies share their nodes. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(true BETWEEN SYMMETRIC %s AND true)",
                "((%s, 1) IN ((true, 1), (false, 2)))",
                "CASE (%s, 1) WHEN (true, 1) THEN true WHEN (false, 1) THEN false END",
                "(ROW((ROW(%s, 1)).*) IS NULL)"
            })
    void treeOfExponentialSizeIsRefused(String template) {
        String expression =
                Stream.iterate("true", template::formatted).skip(30).findFirst().orElseThrow();

        assertThatThrownBy(() -> analyzeValue(expression)).hasMessageContaining("maxPlanningSteps");
    }

    @Test
    void nestedOperandsOfBetweenAreNotCopied() {
        String expression = "(".repeat(40) + "id > 0" + ") BETWEEN false AND true".repeat(40);
        database.execute("INSERT INTO trips (id) VALUES (1)");

        assertThat(database.query("SELECT " + expression + " FROM trips")).containsExactly("t");
    }
}
