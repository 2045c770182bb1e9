package dev.ordo.sql.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.ddl.SchemaChangeDriver;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and migrates the keyspaces in {@code legacy/}, which the earlier releases have written. */
class EarlierDefinitionsTest {
    private static final String INSERT = "INSERT INTO trips (id, day, departs_at) VALUES ";

    private final TestDatabase database = new TestDatabase();

    private void loadKeyspace(String release) throws IOException {
        try (InputStream input =
                new GZIPInputStream(getClass().getResourceAsStream("/legacy/" + release + ".keyspace"))) {
            new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .map(Splitter.on(' ')::splitToList)
                    .forEach(entry -> database.getTransaction()
                            .put(
                                    HexFormat.of().parseHex(entry.getFirst()),
                                    HexFormat.of().parseHex(entry.getLast())));
        }
    }

    private Catalog loadCatalog() {
        return database.getEngine().getCatalogStore().load(database.getTransaction());
    }

    private void migrateDefinitions() {
        database.getEngine().migrateDefinitions(database.getTransaction(), true);
        assertThat(loadCatalog().listUnmigratedObjects()).isEmpty();
    }

    private void migrateWithEditedText(String text, String replacement) {
        for (SchemaObject object : loadCatalog().listUnmigratedObjects()) {
            byte[] key = CatalogKeys.encodeObjectKey(object.oid());
            String json = new String(database.getTransaction().get(key), StandardCharsets.UTF_8);
            database.getTransaction().put(key, json.replace(text, replacement).getBytes(StandardCharsets.UTF_8));
        }
        // This engine has not cached the former text.
        new SqlEngine(SiteObjects.NONE).migrateDefinitions(database.getTransaction(), true);
    }

    private void rebuildIndex(String name) {
        rebuildIndex(name, " AUTOMATIC");
    }

    private void rebuildIndex(String name, String option) {
        String oid = database.query("SELECT '" + name + "'::regclass::oid").getFirst();
        SchemaChangeDriver driver =
                SchemaChangeDriver.create(Parser.parseStatement("SCHEMA CHANGE REBUILD " + oid + option));
        for (String text = driver.getNextStatement(); text != null; text = driver.getNextStatement()) {
            try {
                driver.handleCommit(database.execute(text).tag());
            } catch (SqlException e) {
                driver.handleError(e);
            }
        }
        driver.getResult();
    }

    private void assertDuplicate(String statement) {
        assertThatThrownBy(() -> database.execute(statement)).hasMessageContaining("duplicate key");
    }

    /** Each result is that of the release itself. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            0.1.0; TABLE days;    2024-01-31 00:00:00
            0.2.0; TABLE days;    2024-01-31 00:00:00
            0.3.0; TABLE days;    2024-01-31
            0.2.0; TABLE returns; Bern
            0.3.0; TABLE returns; Chur
            0.1.0; TABLE seats;   7
            0.2.0; TABLE slices;  6
            """)
    void viewKeepsItsMeaningInTheMigrationAndInItsPrintedText(String release, String query, String expectedRow)
            throws IOException {
        loadKeyspace(release);
        assertThat(database.query(query)).containsExactly(expectedRow);
        migrateDefinitions();
        database.execute("ALTER TABLE routes RENAME origin TO start");
        assertThat(database.query(query)).containsExactly(expectedRow);
        assertThat(database.query(database.query("SELECT pg_get_viewdef($1::text)", query.substring("TABLE ".length()))
                        .getFirst()))
                .containsExactly(expectedRow);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
    void tablesAndRoutinesKeepTheirMeaning(String release) throws IOException {
        loadKeyspace(release);
        String query = "SELECT price, get_fare(), left(mask('a'), 4) FROM half_fares WHERE id = 1";
        assertThat(database.query(query)).containsExactly("15|1|0cc1");
        migrateDefinitions();
        database.executeScript(
                "ALTER TYPE fare RENAME VALUE 'half' TO 'reduced'; ALTER FUNCTION add_fee RENAME TO add_charge");
        assertThat(database.query(query)).containsExactly("15|1|0cc1");
        assertThat(database.query("INSERT INTO trips DEFAULT VALUES RETURNING id, kind, total"))
                .containsExactly("3|reduced|20");
        assertThatThrownBy(() -> database.execute("UPDATE trips SET cents = 95"))
                .hasMessageContaining("cheap");
        assertThat(database.query("EXPLAIN SELECT id FROM trips WHERE lower(code) = 'a' AND kind = 'reduced'"))
                .anyMatch(line -> line.contains("by_code"));
        for (String drop : List.of(
                "ALTER TABLE trips DROP CONSTRAINT trips_pkey", "DROP SEQUENCE numbers", "DROP FUNCTION add_charge")) {
            assertThatThrownBy(() -> database.execute(drop)).hasMessageContaining("other objects depend on it");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0"})
    void triggerKeepsItsCondition(String release) throws IOException {
        loadKeyspace(release);
        migrateDefinitions();
        database.executeScript("INSERT INTO routes VALUES ('Thun'); DELETE FROM routes");
        assertThat(database.query("SELECT origin FROM routes")).containsExactly("Bern");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
    void unmigratedTableIsEncodedAsItIsStored(String release) throws IOException {
        loadKeyspace(release);
        assertThat(loadCatalog().getObjects(Table.class))
                .hasSize(3)
                .allSatisfy(table -> assertThat(CatalogCodec.encode(table))
                        .isEqualTo(database.getTransaction().get(CatalogKeys.encodeObjectKey(table.oid()))));
    }

    @Test
    void quotedBodyIsCorrectedOnlyByTheMigration() throws IOException {
        loadKeyspace("0.3.0");
        String query = "SELECT get_day(), format_day('2024-12-30')";
        assertThat(database.query(query)).containsExactly("2020-01-03|2024-12-30 00:00:00");
        migrateDefinitions();
        assertThat(database.query(query)).containsExactly("2020-01-02|2024-12-30");
    }

    @Test
    void bodyWithoutItsTableWorksOnceThatIsCreatedAgain() throws IOException {
        loadKeyspace("0.3.0");
        migrateDefinitions();
        assertThatThrownBy(() -> database.execute("SELECT count_dropped()")).hasMessageContaining("does not exist");
        database.execute("CREATE TABLE dropped AS TABLE fares");
        assertThat(database.query("SELECT count_dropped()")).containsExactly("1");
    }

    @Test
    void definitionThatDoesNotBindKeepsItsTextAndFailsOnlyItsUses() throws IOException {
        loadKeyspace("0.3.0");
        migrateWithEditedText("add_fee(", "lost_fee(");

        assertThat(database.query("SELECT count(*) FROM trips")).containsExactly("2");
        assertThat(database.query("SELECT pg_get_viewdef('half_fares')").getFirst())
                .contains("lost_fee(cents)");
        assertThatThrownBy(() -> database.execute("TABLE half_fares")).hasMessageContaining("lost_fee");
        assertThatThrownBy(() -> database.execute("UPDATE trips SET cents = 95"))
                .hasMessageContaining("lost_fee");
        database.executeScript(
                "DROP VIEW half_fares; ALTER TABLE trips DROP CONSTRAINT cheap; UPDATE trips SET cents = 95");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            0.1.0; by_local_time; departs_at AT TIME ZONE 'MSK' = '2013-06-01 16:00'; (9, NULL, '2013-06-01 12:00+00')
            0.2.0; by_year;       format_year(day) = '2,024';                         (9, '2024-01-01', NULL)
            0.3.0; by_day;        format_day(day) = '2024-12-30';                     (9, '2024-12-30', NULL)
            """)
    void indexWithAChangedFunctionIsExactBeforeAndAfterItsRebuild(
            String release, String name, String condition, String duplicate) throws IOException {
        loadKeyspace(release);
        migrateDefinitions();
        database.execute("DROP INDEX " + (name.equals("by_year") ? "by_day" : "by_year"));
        String query = "SELECT id FROM trips WHERE " + condition;
        for (boolean isRebuilt : new boolean[] {false, true}) {
            assertThat(database.query(query)).containsExactly("1");
            assertThat(database.query("EXPLAIN " + query).toString().contains(name))
                    .isEqualTo(isRebuilt);
            assertDuplicate(INSERT + duplicate);
            assertDuplicate(INSERT + "(8, '2001-01-01', now()), " + duplicate);
            assertThat(database.query(
                            INSERT + duplicate + " ON CONFLICT ((" + condition.substring(0, condition.indexOf(" ="))
                                    + ")) DO UPDATE SET code = 'C' RETURNING id"))
                    .containsExactly("1");
            rebuildIndex(name);
        }
    }

    @Test
    void insertionReadsFewRowsWhileAUniqueIndexIsOutdated() throws IOException {
        loadKeyspace("0.3.0");
        database.executeScript(
                "DROP INDEX by_year; INSERT INTO trips (id, day) SELECT n, '1990-01-01'::date + n FROM generate_series(101, 1100) n");
        assertThat(database.query("SELECT object_name FROM ordo_outdated_definitions"))
                .contains("by_day");
        migrateDefinitions();
        long startRowCount = database.getChargedRowCount();
        database.execute(INSERT + "(9, '2001-01-01', NULL)");
        long readRowCount = database.getChargedRowCount() - startRowCount;
        ExpectedFailure.assertStillFails(
                "less than", () -> assertThat(readRowCount).isLessThan(100));
    }

    @Test
    void migrationReusesTheTreesThatWereBoundInAdvance() throws IOException {
        loadKeyspace("0.3.0");
        Catalog stored = loadCatalog();
        View view = stored.getObjects(View.class).getFirst();
        AtomicInteger bindingCount = new AtomicInteger();
        StoredTree query = StoredTree.ofText(view.query().findSource(), () -> {
            bindingCount.incrementAndGet();
            return view.query().decode(stored);
        });
        Catalog catalog = stored.withUnstoredObject(new View(view.header(), view.columns(), query, view.options()));

        TextDefinitions.bindAll(catalog, () -> false);

        assertThat(bindingCount).hasValue(1);
        new DefinitionMigration(database.getTransaction(), catalog).migrateAll(false);
        assertThat(bindingCount).hasValue(1);
    }

    @Test
    void formerOwnerOfRelease020KeepsNoPrivilege() throws IOException {
        loadKeyspace("0.2.0-privileges");
        migrateDefinitions();
        List<String> rows = database.query("SELECT 'granted' WHERE has_table_privilege('app', 'salaries', 'SELECT')");
        ExpectedFailure.assertStillFails("granted", () -> assertThat(rows).isEmpty());
    }

    @Test
    void viewOfRelease020CallsItsOriginalFunction() throws IOException {
        loadKeyspace("0.2.0-privileges");
        migrateDefinitions();
        List<String> rows = database.query("TABLE masked_cards");
        List<String> expectedRows = database.query("SELECT pg_catalog.md5(number) FROM cards");
        ExpectedFailure.assertStillFails("captured", () -> assertThat(rows).isEqualTo(expectedRows));
    }

    @Test
    void bodyThatNeverWasValidStillFails() throws IOException {
        loadKeyspace("0.3.0");
        migrateWithEditedText("FROM public.dropped", "+ cents FROM public.fares dropped");
        assertThatThrownBy(() -> database.execute("SELECT count_dropped()")).hasMessageContaining("GROUP BY");
    }

    @Test
    void printedBodyParsesItsLiteralInEachSession() throws IOException {
        loadKeyspace("0.3.0");
        migrateWithEditedText("md5(secret)", "md5(date('2020-01-02')::text)");
        String query = "SELECT pg_get_functiondef('mask'::regproc)";
        String definition = database.query(query).getFirst();
        database.execute(definition);
        assertThat(database.query(query)).containsExactly(definition);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            to_char(day, 'YYYY');                         false
            nullif(lower(trim(day::text)), '');           false
            regexp_replace(day::text, '[^0-9]+', '', 'g'); false
            substring(day::text, 1, 4);                   false
            regexp_replace(day::text, '2|20', '');        true
            substring(day::text from '2|20');             true
            nullif(day, '2000-01-01'::timestamp)::text;   true
            date('2020-01-02 23:00-11')::text;            true
            format_day(day);                              true
            """)
    void indexIsRebuiltOnlyIfItsRoutineMayHaveChanged(String expression, boolean isRebuilt) throws IOException {
        loadKeyspace("0.3.0");
        migrateWithEditedText("to_char(day, 'Y,YYY')", expression);
        assertThat(database.query("SELECT object_name FROM ordo_outdated_definitions")
                        .contains("by_year"))
                .isEqualTo(isRebuilt);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT day::timestamptz::text; TimeZone
            SELECT format_day(day);        search_path
            """)
    void onlyAClientRebuildsAnIndexThatDependsOnItsSettings(String body, String setting) throws IOException {
        loadKeyspace("0.3.0");
        migrateDefinitions();
        database.executeScript(
                "CREATE SCHEMA extra; CREATE FUNCTION extra.format_day(date) RETURNS text RETURN 'other'");
        database.execute("CREATE OR REPLACE FUNCTION format_year(day date) RETURNS text IMMUTABLE LANGUAGE sql AS '"
                + body + "'");
        assertThatThrownBy(() -> rebuildIndex("by_year")).hasMessageContaining(setting);
        assertThat(database.query("SELECT object_name FROM ordo_outdated_definitions"))
                .contains("by_year");
        rebuildIndex("by_year", "");
        assertThat(database.query("SELECT object_name FROM ordo_outdated_definitions"))
                .doesNotContain("by_year");
    }

    @Test
    void indexOnMskIsNotReadBeforeTheMigration() throws IOException {
        loadKeyspace("0.1.0");
        assertThat(database.query("SELECT id FROM trips WHERE departs_at AT TIME ZONE 'MSK' = '2013-06-01 16:00'"))
                .containsExactly("1");
    }

    @Test
    void indexWithDuplicatesStaysOutdatedUntilTheyAreRemoved() throws IOException {
        loadKeyspace("0.2.0");
        migrateDefinitions();
        database.execute("CREATE OR REPLACE FUNCTION format_year(day date) RETURNS text IMMUTABLE RETURN 'any'");
        assertThatThrownBy(() -> rebuildIndex("by_year")).hasMessageContaining("could not create unique index");
        assertThat(database.query("SELECT id FROM trips WHERE format_year(day) = 'any'"))
                .containsExactly("1", "2");
        assertDuplicate(INSERT + "(9, '2001-01-01', NULL)");
        database.execute("DELETE FROM trips WHERE id = 1");
        assertDuplicate(INSERT + "(9, '2001-01-01', NULL)");
        rebuildIndex("by_year");
        assertThat(database.query("SELECT id FROM trips WHERE format_year(day) = 'any'"))
                .containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ambiguousBodyRefusesASearchPathThatChangesItsTable(boolean isMigrated) throws IOException {
        loadKeyspace("0.2.0");
        if (isMigrated) {
            migrateDefinitions();
        }
        database.executeScript(
                "CREATE SCHEMA extra; CREATE TABLE extra.fares AS SELECT 2 AS cents; SET search_path = extra, public");
        assertThatThrownBy(() -> database.query("SELECT get_fare()")).hasMessageContaining("changes the meaning");
        database.execute(
                "CREATE OR REPLACE FUNCTION public.get_fare() RETURNS int LANGUAGE sql AS 'SELECT cents FROM fares'");
        assertThat(database.query("SELECT get_fare()")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE FUNCTION md5(varchar) RETURNS text RETURN 'captured'",
                "CREATE FUNCTION spare(varchar) RETURNS text RETURN 'captured'; ALTER FUNCTION spare RENAME TO md5",
                "CREATE FUNCTION extra.md5(varchar) RETURNS text RETURN 'captured'; ALTER FUNCTION extra.md5 SET SCHEMA public",
                "CREATE FUNCTION extra.md5(varchar) RETURNS text RETURN 'captured'; SET search_path = extra, public; SELECT mask('a')"
            })
    void otherRoleCannotCaptureACallInAnAmbiguousBody(String script) throws IOException {
        loadKeyspace("0.2.0");
        migrateDefinitions();
        database.executeScript("""
                CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; CREATE SCHEMA extra AUTHORIZATION clerk;
                SET ROLE clerk; CREATE FUNCTION md5(int) RETURNS text RETURN 'unrelated'""");
        assertThatThrownBy(() -> database.executeScript(script)).hasMessageContaining("routine \"mask\"");
    }

    @Test
    void dumpGivesAnAmbiguousBodyItsSearchPath() throws IOException {
        loadKeyspace("0.2.0");
        assertThat(database.getEngine().prepareForDump(loadCatalog()).getObjects(Routine.class))
                .filteredOn(routine -> List.of("public").equals(routine.searchPath()))
                .extracting(Routine::name)
                .containsExactly("get_fare");
    }

    @Test
    void migratedBodyFollowsARenameOfItsReturnedLabel() throws IOException {
        loadKeyspace("0.3.0");
        String definition =
                "[%d,-1],\"returnRelationOid\":0,\"returnsSet\":false,\"language\":\"SQL\",\"body\":\"/* SQL-standard body */ %s\"";
        int fareTypeOid = 16384;
        migrateWithEditedText(
                definition.formatted(23, "SELECT cents FROM public.fares"),
                definition.formatted(fareTypeOid, "SELECT 'half'"));
        database.execute("ALTER TYPE fare RENAME VALUE 'half' TO 'reduced'");
        assertThat(database.query("SELECT get_fare()")).containsExactly("reduced");
    }

    /** Release 0.3.0 stores {@code r.*} in a subquery as column names without {@code r}. */
    private void migrateLateralSubquery(String subquery) throws IOException {
        loadKeyspace("0.3.0");
        migrateWithEditedText(
                "SELECT r.origin FROM public.routes r (destination, origin)",
                "SELECT s.origin FROM public.routes r, LATERAL (" + subquery + ") s");
    }

    @Test
    void viewThatHasLostTheTableOfAStarFailsAndIsListed() throws IOException {
        migrateLateralSubquery("SELECT origin, destination FROM (SELECT 'Zug'::text AS origin) z");
        assertThatThrownBy(() -> database.query("TABLE returns")).hasMessageContaining("may have lost the table name");
        assertThat(database.query("SELECT object_name, problem FROM ordo_outdated_definitions"))
                .contains("returns|invalid definition");
        database.execute(
                "CREATE OR REPLACE VIEW returns AS SELECT s.origin FROM routes r, LATERAL (SELECT r.* FROM (SELECT 'Zug'::text AS origin) z) s");
        assertThat(database.query("TABLE returns")).containsExactly("Bern");
    }

    @ParameterizedTest
    @ValueSource(strings = {"z.origin, r.destination", "z.origin, destination", "destination, origin", "origin"})
    void selectListThatNoStarProducesKeepsItsMeaning(String columns) throws IOException {
        migrateLateralSubquery("SELECT " + columns + " FROM (SELECT 'Zug'::text AS origin) z");
        assertThat(database.query("TABLE returns")).containsExactly("Zug");
    }

    @Test
    void starOfAnOuterTableKeepsItsColumnsIfAnInnerTableHasAllOfThem() throws IOException {
        migrateLateralSubquery(
                "SELECT origin, destination FROM (SELECT 'Zug'::text AS origin, 'Thun'::text AS destination) z");
        ExpectedFailure.assertStillFails(
                "Zug", () -> assertThat(database.query("TABLE returns")).containsExactly("Bern"));
    }

    /** Loads the keyspace of 0.2.0, makes its view {@code returns} select the one column of queryText, and migrates it. */
    private void migrateView(String queryText) throws IOException {
        loadKeyspace("0.2.0");
        migrateWithEditedText(
                "SELECT (r).origin FROM public.routes r (destination, origin)",
                "SELECT item::text AS origin FROM (" + queryText + ") items (item)");
    }

    /** Release 0.2.0 stores date('2020-01-02') in this form, if the session's time zone is Asia/Tokyo. */
    @Test
    void storedDateOfALiteralIgnoresTheTimeZone() throws IOException {
        migrateView("SELECT date('2020-01-02 00:00:00+09') AS day");
        assertThat(database.query("TABLE returns")).containsExactly("2020-01-02");
    }

    @Test
    void storedCastOfNullIfMatchesItsGroupingKey() throws IOException {
        migrateView("SELECT nullif(day, now())::date AS day FROM public.trips GROUP BY nullif(day, now())");
        assertThat(database.query("TABLE returns")).containsExactlyInAnyOrder("2023-12-30", "2024-12-30");
    }

    /** Earlier releases select such a field by the table's own name for it. */
    @ParameterizedTest
    @ValueSource(strings = {"(r).origin", "((r)).origin", "(r.*).origin", "(r).*"})
    void storedSelectionIgnoresColumnAliasesAlsoAfterARestore(String selection) throws IOException {
        migrateView("SELECT origin FROM (SELECT " + selection + " FROM public.routes r (destination, origin)) s");
        database.execute("CREATE VIEW restored AS "
                + database.query("SELECT pg_get_viewdef('returns')").getFirst());
        database.execute("ALTER TABLE routes RENAME origin TO start");
        assertThat(database.query("TABLE returns UNION ALL TABLE restored")).containsExactly("Bern", "Bern");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT setval('numbers', 5);                                      'public.numbers'
            SELECT currval('numbers');                                        'public.numbers'
            SELECT add_fee(1);                                                public.add_fee
            SELECT cents FROM jsonb_populate_record(NULL::fares, '{}');       public.fares
            SELECT 'get_day'::regproc;                                        'public.get_day'
            """)
    void dumpQualifiesTheNamesOfAnEarlierView(String queryText, String expectedName) throws IOException {
        migrateView(queryText);
        database.execute("SET search_path = ''");
        assertThat(database.query("SELECT pg_get_viewdef('public.returns')").getFirst())
                .contains(expectedName);
    }

    @Test
    void bodyWithTheWiderTypeOfNullIfFollowsARenamedColumn() throws IOException {
        loadKeyspace("0.3.0");
        migrateWithEditedText(
                "pg_catalog.md5(secret)", "nullif(day, localtimestamp)::time::text FROM public.trips WHERE id = 1");
        database.execute("ALTER TABLE trips RENAME day TO starts_on");
        assertThat(database.query("SELECT mask('a')")).containsExactly("00:00:00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            nullif(date '2024-01-31', timestamp '2024-02-01')::text | 2024-01-31 00:00:00
            date('2020-01-02 23:00-11')::text                       | 2020-01-03
            """)
    void standardBodyKeepsTheResultOfEarlierReleases(String expression, String expectedResult) throws IOException {
        loadKeyspace("0.3.0");
        migrateWithEditedText("pg_catalog.md5(secret)", expression);
        assertThat(database.query("SELECT mask('a')")).containsExactly(expectedResult);
    }

    /** An index can contain these values through an immutable function. */
    @Test
    void toCharOfAFloatKeepsTheResultsOfEarlierReleases() {
        assertThat(database.query("SELECT to_char(52.5::real, '90.00000') || to_char(-0.01::float8, '0.9')"))
                .containsExactly(" 52.50000 0.0");
    }

    @Test
    void toCharOfAFloatHasTheDigitsOfPostgres() {
        ExpectedFailure.assertStillFails(
                " 0.100000001",
                () -> assertThat(database.query("SELECT to_char(0.1::real, '0.999999999')"))
                        .containsExactly(" 0.10000"));
    }

    @Test
    void unmarkedAtomicBodyKeepsItsTable() throws IOException {
        loadKeyspace("0.2.0");
        migrateDefinitions();
        database.executeScript("""
                CREATE ROLE clerk; CREATE SCHEMA extra; CREATE TABLE extra.fares AS SELECT 2 AS cents;
                ALTER TABLE extra.fares OWNER TO clerk; SET search_path = extra, public""");
        assertThatThrownBy(() -> database.query("SELECT get_fare()")).hasMessageContaining("changes the meaning");
        database.execute("SET search_path = public, extra");
        assertThat(database.query("SELECT get_fare()")).containsExactly("1");
    }

    @Test
    void newQuotedBodyDoesNotPreventAnotherRolesOverload() throws IOException {
        loadKeyspace("0.2.0");
        migrateDefinitions();
        database.executeScript("""
                CREATE OR REPLACE FUNCTION mask(secret varchar) RETURNS text LANGUAGE sql AS 'SELECT md5(secret)';
                CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk;
                SET ROLE clerk; CREATE FUNCTION md5(varchar) RETURNS text RETURN 'overload'""");
        assertThat(database.query("SELECT mask('a')")).containsExactly("overload");
    }

    @Test
    void systemViewListsWhatNeedsAttention() throws IOException {
        loadKeyspace("0.2.0");
        migrateDefinitions();
        rebuildIndex("by_day");
        assertThat(database.query("SELECT object_name, problem FROM ordo_outdated_definitions"))
                .contains("by_year|outdated index", "get_fare()|ambiguous body")
                .noneMatch(row -> row.startsWith("by_day"));
    }
}
