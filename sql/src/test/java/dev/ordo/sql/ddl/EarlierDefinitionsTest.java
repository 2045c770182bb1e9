package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogEditor;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.parser.Parser;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions as release 0.1.0 has stored them. */
class EarlierDefinitionsTest {
    private static final String LOCAL_TIME = "departs_at AT TIME ZONE 'MSK'";

    private final TestDatabase database = new TestDatabase();

    private <T extends CatalogObject> void editObject(Class<T> kind, UnaryOperator<T> edit) {
        Catalog catalog = new CatalogStore(List.of()).load(database.getTransaction());
        new CatalogEditor(database.getTransaction(), catalog)
                .put(edit.apply(catalog.getObjects(kind).getFirst()));
    }

    @Test
    void viewNamesTheColumnOfAFunctionAfterTheFunction() {
        database.executeScript(
                "CREATE FUNCTION list_seats() RETURNS TABLE (seat int) LANGUAGE sql AS 'SELECT 7'; CREATE VIEW seats AS SELECT 0 AS list_seats");
        editObject(View.class, view -> view.withQueryText("SELECT list_seats.list_seats FROM public.list_seats()"));

        assertThat(database.query("SELECT * FROM seats")).containsExactly("7");
    }

    /** Release 0.2.0 stores date('2020-01-02') in this form, if the session's time zone is Asia/Tokyo. */
    @Test
    void storedDateOfALiteralIgnoresTheTimeZone() {
        String expression = "date('2020-01-02 00:00:00+09')";
        database.executeScript("""
                CREATE VIEW season AS SELECT current_date AS day; CREATE TABLE trips (id int, day date DEFAULT current_date)""");
        editObject(View.class, view -> view.withQueryText("SELECT " + expression + " AS day"));
        editObject(Table.class, table -> table.mapExpressions(_ -> Parser.parseExpression(expression)));
        String insert = "INSERT INTO trips VALUES (1) RETURNING day";

        assertThat(database.query("SELECT day FROM season")).containsExactly("2020-01-02");
        assertThat(database.query(insert)).containsExactly("2020-01-02");
    }

    /** An index of release 0.2.0 can have those results as its keys, also through another function. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            nullif(day, starts_at)::text       | 2024-01-31 00:00:00
            date('2020-01-02 23:00-11')::text  | 2020-01-03
            """)
    void functionKeepsTheResultOfEarlierReleases(String expression, String expectedResult) {
        database.executeScript("""
                CREATE FUNCTION get_standard(day date, starts_at timestamp) RETURNS text IMMUTABLE RETURN '';
                CREATE FUNCTION get_quoted(day date, starts_at timestamp) RETURNS text LANGUAGE sql AS $$SELECT %s$$;
                CREATE FUNCTION get_procedural(day date, starts_at timestamp) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN %<s; END$$""".formatted(expression));
        editObject(Routine.class, routine -> routine.withBody(Routine.STANDARD_BODY_MARKER + "SELECT " + expression));

        for (String name : List.of("get_standard", "get_quoted", "get_procedural")) {
            assertThat(database.query("SELECT " + name + "('2024-01-31', '2024-02-01')"))
                    .containsExactly(expectedResult);
        }
    }

    @Test
    void bodyWithTheWiderTypeOfNullIfFollowsARenamedColumn() {
        database.executeScript("""
                CREATE TABLE trips (day date); INSERT INTO trips VALUES ('2024-01-31');
                CREATE FUNCTION get_hour() RETURNS text RETURN (SELECT nullif(day, localtimestamp)::time FROM trips);
                ALTER TABLE trips RENAME day TO starts_on""");
        assertThat(database.query("SELECT get_hour()")).containsExactly("00:00:00");
    }

    /** The first body gives what release 0.2.0 has computed for the second. */
    @Test
    void indexFindsARowWhoseFunctionResultWasCorrected() {
        database.executeScript("""
                CREATE FUNCTION format_year(day date) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT to_char(day, 'Y","YYY')$$;
                CREATE TABLE trips (day date); CREATE INDEX ON trips (format_year(day)); INSERT INTO trips VALUES ('2024-12-30')""");
        editObject(Routine.class, routine -> routine.withBody("SELECT to_char(day, 'Y,YYY')"));

        List<String> counts = database.query("SELECT count(*) || ' rows' FROM trips WHERE format_year(day) = '2,024'");
        ExpectedFailure.assertStillFails("0 rows", () -> assertThat(counts).containsExactly("1 rows"));
    }

    @Test
    void storedCastOfNullIfMatchesItsGroupingKey() {
        database.executeScript(
                "CREATE TABLE trips AS SELECT date '2024-01-31' AS day; CREATE VIEW days AS SELECT day FROM trips");
        editObject(
                View.class,
                view -> view.withQueryText(
                        "SELECT nullif(day, now())::date AS day FROM public.trips GROUP BY nullif(day, now())"));

        assertThat(database.query("SELECT day FROM days")).containsExactly("2024-01-31");
    }

    @Test
    void storedNullIfKeepsTheWiderType() {
        database.execute("CREATE VIEW days AS SELECT localtimestamp AS day");
        editObject(View.class, view -> view.withQueryText("SELECT nullif(date '2024-01-31', localtimestamp) AS day"));

        assertThat(database.query("SELECT day FROM days")).containsExactly("2024-01-31 00:00:00");
    }

    @Test
    void viewSelectsAFieldByItsColumnAlias() {
        database.executeScript("""
                CREATE TABLE routes (origin text, destination text); INSERT INTO routes VALUES ('Bern', 'Chur');
                CREATE VIEW returns AS SELECT (r).origin FROM routes r (destination, origin)""");
        assertThat(database.query("SELECT * FROM returns")).containsExactly("Chur");
    }

    /** Earlier releases select such a field by the table's own name for it. */
    @ParameterizedTest
    @ValueSource(strings = {"(r).origin", "((r)).origin", "(r.*).origin", "(r).*"})
    void storedSelectionIgnoresColumnAliasesAlsoAfterARestore(String selection) {
        String query = "SELECT origin FROM (SELECT " + selection + " FROM public.routes r (destination, origin)) s";
        database.executeScript("""
                CREATE TABLE routes (origin text, destination text); INSERT INTO routes VALUES ('Bern', 'Chur');
                CREATE VIEW returns AS SELECT '' AS origin; CREATE FUNCTION get_origin() RETURNS text RETURN ''""");
        editObject(View.class, view -> view.withQueryText(query));
        editObject(Routine.class, routine -> routine.withBody(Routine.STANDARD_BODY_MARKER + query));
        String check = "SELECT origin || get_origin() FROM returns";
        assertThat(database.query(check)).containsExactly("BernBern");

        Catalog catalog = database.getEngine().qualifyDefinitions(database.getTransaction(), database);
        database.execute("CREATE OR REPLACE VIEW returns AS "
                + catalog.getObjects(View.class).getFirst().queryText());
        database.execute("CREATE OR REPLACE FUNCTION get_origin() RETURNS text LANGUAGE sql AS $$"
                + catalog.getObjects(Routine.class).getFirst().body() + "$$");
        assertThat(database.query(check)).containsExactly("BernBern");

        database.execute("ALTER TABLE routes RENAME origin TO start");
        assertThat(database.query(check)).containsExactly("BernBern");
    }

    @Test
    void definitionThatARenameHasGivenColumnAliasesCanBeCreatedAgain() {
        database.executeScript("""
                CREATE TABLE routes (origin text, destination text); INSERT INTO routes VALUES ('Bern', 'Chur');
                CREATE VIEW starts AS SELECT (r).origin FROM routes r;
                ALTER TABLE routes RENAME origin TO start; ALTER TABLE routes RENAME destination TO origin;
                ALTER TABLE routes RENAME start TO destination""");
        database.execute("CREATE VIEW copied_starts AS "
                + database.query("SELECT pg_get_viewdef('starts')").getFirst());

        assertThat(database.query("TABLE starts UNION ALL TABLE copied_starts")).containsExactly("Bern", "Bern");
    }

    /** Creates a trip, and an index on LOCAL_TIME whose entry has the offset UTC+3. */
    private void createOutdatedIndex() {
        database.executeScript("""
                CREATE TABLE trips (id int PRIMARY KEY, departs_at timestamptz);
                CREATE UNIQUE INDEX ON trips ((departs_at AT TIME ZONE 'UTC-3'));
                INSERT INTO trips VALUES (1, '2013-06-01 12:00+00')""");
        editObject(Table.class, table -> table.mapExpressions(_ -> Parser.parseExpression(LOCAL_TIME)));
    }

    @Test
    void uniqueIndexOnMskRefusesDuplicates() {
        createOutdatedIndex();

        List<String> insertedIds =
                database.query("INSERT INTO trips SELECT 2, departs_at FROM trips ON CONFLICT DO NOTHING RETURNING id");

        assertThat(insertedIds).isEmpty();
    }

    @Test
    void indexOnMskIsUsedOnlyOnceItIsRebuilt() {
        createOutdatedIndex();
        String query = "SELECT id FROM trips WHERE " + LOCAL_TIME + " = '2013-06-01 16:00'";

        assertThat(database.query(query)).containsExactly("1");
        database.execute("CREATE INDEX rebuilt ON trips ((" + LOCAL_TIME + "))");
        assertThat(database.query("EXPLAIN " + query)).anyMatch(line -> line.contains("rebuilt"));
    }

    /** Creates two trips whose entries in a unique index on keyText have the offset UTC+3, and are an hour apart. */
    private void createOutdatedIndex(String keyText) {
        database.executeScript("""
                CREATE FUNCTION convert_time(t timestamptz, z text) RETURNS timestamp IMMUTABLE LANGUAGE sql AS 'SELECT t AT TIME ZONE z';
                CREATE FUNCTION get_local_time(t timestamptz, z text) RETURNS timestamp IMMUTABLE LANGUAGE sql AS 'SELECT convert_time(t, z)';
                CREATE TABLE trips (id int PRIMARY KEY, departs_at timestamptz, zone_name text DEFAULT 'MSK');
                CREATE UNIQUE INDEX ON trips ((departs_at AT TIME ZONE 'UTC-3'));
                INSERT INTO trips VALUES (1, '2013-06-01 12:00+00'), (2, '2013-06-01 13:00+00')""");
        editObject(
                Table.class,
                table -> table.mapExpressions(expression ->
                        expression.text().contains("UTC-3") ? Parser.parseExpression(keyText) : expression));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {LOCAL_TIME, "departs_at AT TIME ZONE zone_name", "public.get_local_time(departs_at, zone_name)"})
    void outdatedIndexGivesCorrectRowsAndConflicts(String keyText) {
        createOutdatedIndex(keyText);
        assertThat(database.query("SELECT id FROM trips WHERE " + keyText + " = '2013-06-01 16:00'"))
                .containsExactly("1");
        assertThatThrownBy(() -> database.execute("INSERT INTO trips VALUES (3, '2013-06-01 13:00+00')"))
                .hasMessageContaining("duplicate key");
        database.executeScript("""
                DELETE FROM trips WHERE id = 1;
                INSERT INTO trips VALUES (4, '2013-06-01 11:00+00'), (5, '2013-06-01 12:00+00')""");
        assertThatThrownBy(() -> database.execute("UPDATE trips SET departs_at = '2013-06-01 13:00+00' WHERE id = 4"))
                .hasMessageContaining("duplicate key");
    }

    @Test
    void recentTimeDoesNotScanTheTableOfAnOutdatedIndex() {
        createOutdatedIndex(LOCAL_TIME);
        database.execute("INSERT INTO trips SELECT i, to_timestamp(1800000000 + i) FROM generate_series(10, 500) i");
        database.execute("INSERT INTO trips VALUES (3, '2026-06-01 13:00+00')");
        assertThat(database.getChargedRowCount()).isLessThan(10);
    }

    /** Creates a function as {@code RETURN md5(secret)} was stored, and a role that may create functions. */
    private void createUnmarkedBody() {
        database.executeScript("""
                CREATE FUNCTION mask(secret varchar) RETURNS text LANGUAGE sql AS 'SELECT md5(secret)';
                CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; CREATE SCHEMA extra AUTHORIZATION clerk;
                SET ROLE clerk""");
        editObject(Routine.class, routine -> routine.withBodyStatus(null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE FUNCTION md5(varchar) RETURNS text RETURN 'captured'",
                "CREATE FUNCTION spare(varchar) RETURNS text RETURN 'captured'; ALTER FUNCTION spare RENAME TO md5",
                "CREATE FUNCTION extra.md5(varchar) RETURNS text RETURN 'captured'; ALTER FUNCTION extra.md5 SET SCHEMA public"
            })
    void otherRoleCannotCaptureACallInAnUnmarkedBody(String script) {
        createUnmarkedBody();
        database.execute("CREATE FUNCTION md5(int) RETURNS text RETURN 'unrelated'");
        assertThatThrownBy(() -> database.executeScript(script)).hasMessageContaining("would denote another function");
    }

    @Test
    void callersSearchPathCannotCaptureACallInAnUnmarkedBody() {
        createUnmarkedBody();
        database.executeScript(
                "CREATE FUNCTION extra.md5(varchar) RETURNS text RETURN 'captured'; SET search_path = extra, public");
        assertThatThrownBy(() -> database.query("SELECT mask('a')")).hasMessageContaining("changes the meaning");
    }

    /** Creates get_fare() as an earlier release has, and lets a table of the role clerk hide the one that it reads. */
    private void hideTableOfUnmarkedBody(String options) {
        database.executeScript("""
                CREATE TABLE fares AS SELECT 1 AS cents; CREATE FUNCTION get_fare() RETURNS int LANGUAGE sql %s;
                CREATE ROLE clerk; CREATE SCHEMA extra; CREATE TABLE extra.fares AS SELECT 2 AS cents;
                ALTER TABLE extra.fares OWNER TO clerk; SET search_path = extra, public""".formatted(options));
        editObject(Routine.class, routine -> routine.withBodyStatus(null));
    }

    @ParameterizedTest
    @ValueSource(strings = {"AS 'SELECT (SELECT cents FROM fares)'", "SECURITY DEFINER AS 'SELECT cents FROM fares'"})
    void unmarkedBodyReadsAnotherTableOnlyOnceItIsDefinedAsAString(String options) {
        hideTableOfUnmarkedBody(options);
        assertThatThrownBy(() -> database.query("SELECT get_fare()")).hasMessageContaining("changes the meaning");
        database.execute("SET search_path = public, extra");
        assertThat(database.query("SELECT get_fare()")).containsExactly("1");

        database.executeScript("CREATE OR REPLACE FUNCTION get_fare() RETURNS int LANGUAGE sql " + options
                + "; SET search_path = extra, public");
        assertThat(database.query("SELECT get_fare()")).containsExactly("2");
    }

    @Test
    void unmarkedAtomicBodyKeepsItsTable() {
        hideTableOfUnmarkedBody("AS 'SELECT cents FROM fares'");
        List<String> results = database.query("SELECT get_fare()");
        ExpectedFailure.assertStillFails(
                "not to contain", () -> assertThat(results).doesNotContain("2"));
    }

    @Test
    void newQuotedBodyDoesNotPreventAnotherRolesOverload() {
        createUnmarkedBody();
        database.executeScript("""
                SET ROLE ordo; CREATE OR REPLACE FUNCTION mask(secret varchar) RETURNS text LANGUAGE sql AS 'SELECT md5(secret)';
                SET ROLE clerk; CREATE FUNCTION md5(varchar) RETURNS text RETURN 'overload'""");
        assertThat(database.query("SELECT mask('a')")).containsExactly("overload");
    }

    @Test
    void correctIndexOnAZoneColumnIsUsed() {
        database.executeScript("""
                CREATE TABLE trips (id int PRIMARY KEY, station_id int, departs_at timestamptz, zone_name text);
                CREATE INDEX ON trips (station_id, (departs_at AT TIME ZONE 'CET'));
                INSERT INTO trips SELECT i, i, '2013-06-01', 'CET' FROM generate_series(1, 500) i""");
        editObject(
                Table.class,
                table -> table.mapExpressions(_ -> Parser.parseExpression("departs_at AT TIME ZONE zone_name")));
        assertThat(database.query("SELECT id FROM trips WHERE station_id = 5")).containsExactly("5");
        assertThat(database.query("DELETE FROM trips WHERE station_id = 6 RETURNING id"))
                .containsExactly("6");
        assertThat(database.getChargedRowCount()).isLessThan(10);
    }

    @Test
    void snapshotFromBeforeARepairDoesNotReadTheVerifiedIndex() {
        createOutdatedIndex(LOCAL_TIME);
        String query = "SELECT id FROM trips WHERE " + LOCAL_TIME + " = '2013-06-01 16:00'";
        database.executeScript("BEGIN; DELETE FROM trips WHERE id = 2");
        database.setSnapshotSeqno(100);
        assertThat(database.query(query)).containsExactly("1");

        database.execute("ROLLBACK");
        database.setSnapshotSeqno(1);
        assertThatThrownBy(() -> database.query(query)).hasMessageContaining("corrected after the snapshot");
    }

    @Test
    void onlyAStoredDefinitionSubscriptsASliceWithoutParentheses() {
        String query = "SELECT (ARRAY[5, 6, 7])[2:3][1] AS seat";
        assertThatThrownBy(() -> database.execute(query)).hasMessageContaining("a slice of several dimensions");
        database.execute("CREATE VIEW seats AS SELECT ((ARRAY[5, 6, 7])[2:3])[1] AS seat");
        assertThat(database.query("SELECT * FROM seats")).containsExactly("6");
        editObject(View.class, view -> view.withQueryText(query));
        assertThat(database.query("SELECT * FROM seats")).containsExactly("6");
    }

    /** An index can contain these values through an immutable function. */
    @Test
    void toCharOfAFloatKeepsTheResultsOfEarlierReleases() {
        assertThat(database.query("SELECT to_char(52.5::real, '90.00000') || to_char(-0.01::float8, '0.9')"))
                .containsExactly(" 52.50000 0.0");
    }

    @Test
    void dumpQualifiesTheSequenceOfSetval() {
        database.executeScript("CREATE SEQUENCE numbers; CREATE VIEW restart AS SELECT 1::bigint");
        editObject(View.class, view -> view.withQueryText("SELECT setval('numbers', 5)"));

        Catalog catalog = database.getEngine().qualifyDefinitions(database.getTransaction(), database);

        assertThat(catalog.getObjects(View.class).getFirst().queryText()).contains("'public.numbers'");
    }

    @Test
    void dumpQualifiesRowTypesSequencesAndOverloadsOfBuiltInFunctions() {
        database.executeScript("""
                CREATE FUNCTION round(float8, int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT 1';
                CREATE SEQUENCE numbers; CREATE TABLE rooms (rate float8 CHECK (true)); CREATE VIEW report AS SELECT 1.0 AS rate""");
        editObject(
                View.class,
                view -> view.withQueryText(
                        "SELECT round(rate, 2) + currval('numbers') FROM jsonb_populate_record(NULL::rooms, '{}')"));
        editObject(
                Table.class,
                table -> table.mapExpressions(_ -> Parser.parseExpression("round(rate, 2) > round(1.5, 0)")));

        Catalog catalog = database.getEngine().qualifyDefinitions(database.getTransaction(), database);

        assertThat(catalog.getObjects(View.class).getFirst().queryText())
                .contains("public.round", "public.numbers", "public.rooms");
        assertThat(catalog.getObjects(Table.class)
                        .getFirst()
                        .checks()
                        .getFirst()
                        .condition()
                        .text())
                .isEqualTo("public.round(rate, 2) > pg_catalog.round(1.5, 0)");
    }

    @Test
    void dumpQualifiesABodyInTheFormOfReturnAndARegprocLiteral() {
        database.executeScript("""
                CREATE FUNCTION get_total() RETURNS int LANGUAGE sql AS 'SELECT get_rate() * (SELECT n FROM nights)';
                CREATE FUNCTION get_rate() RETURNS int RETURN 1; CREATE TABLE nights (n int); CREATE VIEW handlers AS SELECT 1""");
        editObject(Routine.class, routine -> routine.withBodyStatus(null));
        editObject(View.class, view -> view.withQueryText("SELECT 'get_rate'::regproc"));

        Catalog catalog = database.getEngine().qualifyDefinitions(database.getTransaction(), database);

        assertThat(catalog.getObjects(Routine.class).getFirst().body()).contains("public.get_rate", "public.nights");
        assertThat(catalog.getObjects(View.class).getFirst().queryText()).contains("'public.get_rate'");
    }
}
