package dev.ordo.release;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.statemachine.catalog.CatalogCertifier;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A built-in function with the name of a user's routine gives no index wrong keys. */
class HiddenRoutineTest {
    private static final String INSERT_STATION = "INSERT INTO public.stations VALUES ('Zürich')";

    private static TestClient createStations(int clusterVersion) {
        return createStations(new VirtualCluster(1, clusterVersion));
    }

    private static TestClient createStations(VirtualCluster cluster) {
        TestClient client = cluster.connect(1);
        client.run(
                "CREATE FUNCTION unaccent(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT replace($1, 'ü', 'ue'); $$");
        client.run(
                "CREATE FUNCTION search_key(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT unaccent($1); $$");
        client.run("CREATE TABLE stations (name text)");
        client.run("CREATE UNIQUE INDEX ON stations (search_key(name))");
        return client;
    }

    @Test
    void bodyKeepsTheUsersRoutineUnderAnEmptySearchPath() {
        TestClient client = createStations(6);
        client.run(INSERT_STATION);
        client.searchPath = List.of();
        assertThat(catchError(() -> client.run(INSERT_STATION)).code()).isEqualTo("23505");
        assertThat(client.run("SELECT public.search_key('ü'), unaccent('ü')")).containsExactly("ue,u");
    }

    @Test
    void bodyCallsTheBuiltinFunctionAtVersion5() {
        TestClient client = createStations(5);
        client.searchPath = List.of();
        assertThat(client.run("SELECT public.search_key('ü')")).containsExactly("u");
    }

    @Test
    void routineOfAnotherRoleOutsideTheSearchPathDoesNotRun() {
        TestClient client = createStations(6);
        client.run("CREATE ROLE tenant");
        client.run("ALTER FUNCTION unaccent OWNER TO tenant");
        client.searchPath = List.of();
        assertThat(catchError(() -> client.run(INSERT_STATION)).code()).isEqualTo("42725");
    }

    @Test
    void routineOfAnotherSchemaChangesNoCallUnderAUsualSearchPath() {
        TestClient client = createStations(6);
        client.run("CREATE SCHEMA sales");
        client.run("ALTER FUNCTION search_key SET SCHEMA sales");
        client.searchPath = List.of("sales");
        assertThat(client.run("SELECT search_key('ü')")).containsExactly("u");
        client.searchPath = List.of();
        assertThat(catchError(() -> client.run("SELECT sales.search_key('ü')")).code())
                .isEqualTo("42725");
    }

    @Test
    void wrapperWithTheNameOfTheBuiltinFunctionDoesNotCallItself() {
        TestClient client = new VirtualCluster(1, 6).connect(1);
        client.run("CREATE SCHEMA util");
        for (String type : List.of("text", "varchar")) {
            client.run("CREATE FUNCTION util.unaccent(%s) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1)'"
                    .formatted(type));
        }
        client.run("CREATE FUNCTION util.fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1)'");

        for (List<String> path : List.of(List.of("public"), List.<String>of())) {
            client.searchPath = path;
            assertThat(client.run("SELECT util.unaccent('ü'::text), util.unaccent('ü'::varchar), util.fold('ü')"))
                    .containsExactly("u,u,u");
        }
    }

    @ParameterizedTest
    @CsvSource({"util, public", "public, sales"})
    void wrapperWithAnOverloadOrAHelperDoesNotCallItself(String schemaName, String pathName) {
        TestClient client = new VirtualCluster(1, 6).connect(1);
        client.run("CREATE SCHEMA util");
        client.searchPath = List.of(pathName);
        for (String definition : List.of(
                "hash_token(text) RETURNS bytea AS $$ SELECT digest($1, 'md5') $$",
                "digest(text, text) RETURNS bytea AS 'SELECT %1$s.hash_token($1)'",
                "unaccent(text) RETURNS text AS 'SELECT unaccent($1)'",
                "unaccent(text[]) RETURNS text[] AS 'SELECT array_agg(%1$s.unaccent(word)) FROM unnest($1) word'")) {
            client.run(("CREATE FUNCTION %1$s." + definition + " LANGUAGE sql").formatted(schemaName));
        }

        for (List<String> path : List.of(List.of(pathName), List.<String>of())) {
            client.searchPath = path;
            assertThat(client.run("SELECT (%1$s.unaccent(ARRAY['ü']))[1], length(%1$s.digest('a', 'md5'))"
                            .formatted(schemaName)))
                    .containsExactly("u,16");
        }
    }

    @Test
    void routineThatCallsAnotherBuiltinOverloadKeepsItsPrecedence() {
        TestClient client = createStations(6);
        client.run(
                "CREATE OR REPLACE FUNCTION unaccent(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT unaccent('unaccent', replace($1, 'ü', 'ue')) $$");
        client.run(INSERT_STATION);
        client.searchPath = List.of();
        assertThat(catchError(() -> client.run(INSERT_STATION)).code()).isEqualTo("23505");
    }

    private static TestClient createStationsOutsidePublic(VirtualCluster cluster) {
        TestClient client = createStations(cluster);
        client.run("CREATE SCHEMA sales");
        client.run("ALTER FUNCTION unaccent SET SCHEMA sales");
        client.run("ALTER FUNCTION search_key SET SCHEMA sales");
        return client;
    }

    @Test
    void routineOutsidePublicNeedsTheSearchPath() {
        TestClient client = createStationsOutsidePublic(new VirtualCluster(1, 6));
        client.run("CREATE FUNCTION sales.digest(date) RETURNS text RETURN 'summary'");
        client.run(
                "CREATE FUNCTION sales.hash_token(text) RETURNS bytea LANGUAGE sql AS $$ SELECT digest($1, 'md5') $$");
        assertThat(client.run("SELECT sales.search_key('ü')")).containsExactly("u");
        client.searchPath = List.of();
        assertThat(catchError(() -> client.run(INSERT_STATION)).code()).isEqualTo("42725");
        assertThat(client.run("SELECT length(sales.hash_token('a'))")).containsExactly("16");
    }

    @Test
    void partitionKeyOutsidePublicKeepsItsFunction() {
        VirtualCluster cluster = new VirtualCluster(1, 5);
        TestClient client = createStationsOutsidePublic(cluster);
        client.run("DROP TABLE stations");
        client.run("CREATE TABLE stops (name text) PARTITION BY LIST (sales.search_key(name))");
        client.run("CREATE TABLE main_stops PARTITION OF stops FOR VALUES IN ('Zurich')");
        client.run("INSERT INTO stops VALUES ('Zürich')");
        // The virtual sites announce version 5 until finalizeUpgrade.
        assertThatThrownBy(() -> client.queryOnWorker("SELECT ordo_finalize_upgrade()"))
                .hasMessageContaining("not all sites support");
        client.rollback();
        cluster.finalizeUpgrade();

        client.run("INSERT INTO stops VALUES ('Zürich')");
        client.searchPath = List.of();
        client.run("INSERT INTO public.main_stops VALUES ('Zürich')");
        client.searchPath = List.of("public");
        client.run("CREATE TABLE depots (name text, key text GENERATED ALWAYS AS (sales.search_key(name)) STORED)");
        client.searchPath = List.of();
        assertThat(catchError(() -> client.run("INSERT INTO public.depots VALUES ('Zürich')"))
                        .code())
                .isEqualTo("42725");
    }

    @Test
    void writersWithDifferentSearchPathsComputeTheSameKey() {
        TestClient client = createStationsOutsidePublic(new VirtualCluster(1, 6));
        client.run(INSERT_STATION);
        client.searchPath = List.of("sales");
        client.run(INSERT_STATION + " ON CONFLICT DO NOTHING");
        List<String> rows = client.run("SELECT count(name) FROM public.stations");

        ExpectedFailure.assertStillFails("\"2\"", () -> assertThat(rows).containsExactly("1"));
    }

    @Test
    void overloadKeepsCallingTheUsersRoutineUnderAnEmptySearchPath() {
        TestClient client = createStations(6);
        client.run("CREATE FUNCTION unaccent(text, int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1)'");
        client.searchPath = List.of();
        assertThat(client.run("SELECT public.unaccent('ü', 1)")).containsExactly("ue");
    }

    @ParameterizedTest
    @CsvSource({"pg_catalog, Zurich", "public, Zuerich"})
    void finalizationRequiresAQualifiedCallInAPartitionKey(String schemaName, String key) {
        VirtualCluster cluster = new VirtualCluster(1, 5);
        TestClient client = createStations(cluster);
        client.run("CREATE TABLE stops (name text) PARTITION BY LIST (search_key(name))");
        client.run("CREATE TABLE main_stops PARTITION OF stops FOR VALUES IN ('%s')".formatted(key));
        client.run("CREATE TABLE depots (name text, key text GENERATED ALWAYS AS (search_key(name)) STORED)");
        client.searchPath = List.of(schemaName);
        client.run("INSERT INTO public.stops VALUES ('Zürich')");
        client.searchPath = List.of("public");
        String listCalls = "SELECT object_name FROM ordo_outdated_definitions WHERE problem = 'ambiguous call'";
        String finalization = "SELECT ordo_finalize_upgrade()";

        assertThat(client.run(listCalls)).containsExactlyInAnyOrder("stops", "depots");
        assertThatThrownBy(() -> client.queryOnWorker(finalization)).hasMessageContaining("public.search_key");

        client.run(
                "CREATE OR REPLACE FUNCTION search_key(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT %s.unaccent($1) -- unaccent(text)'"
                        .formatted(schemaName));
        assertThat(client.run(listCalls)).isEmpty();
        // The virtual sites announce version 5 until finalizeUpgrade.
        assertThatThrownBy(() -> client.queryOnWorker(finalization)).hasMessageContaining("not all sites support");
        cluster.finalizeUpgrade();
        assertThat(client.run("SELECT name FROM stops WHERE search_key(name) = '%s'".formatted(key)))
                .containsExactly("Zürich");
    }

    @Test
    void generatedValueKeepsItsFunctionAtTheFinalization() {
        VirtualCluster cluster = new VirtualCluster(1, 5);
        TestClient client = createStations(cluster);
        client.run("CREATE TABLE depots (name text, key text GENERATED ALWAYS AS (search_key(name)) STORED)");
        client.searchPath = List.of("pg_catalog");
        client.run("INSERT INTO public.depots VALUES ('Zürich')");
        cluster.finalizeUpgrade();
        List<String> rows = client.run("SELECT key, public.search_key(name) FROM public.depots");

        ExpectedFailure.assertStillFails(
                "Zurich,Zuerich", () -> assertThat(rows).containsExactly("Zurich,Zurich"));
    }

    @Test
    void finalizationRebuildsAnIndexThatHasKeysOfTheBuiltinFunction() {
        VirtualCluster cluster = new VirtualCluster(1, 5);
        TestClient client = createStations(cluster);
        client.searchPath = List.of();
        client.run(INSERT_STATION);
        client.searchPath = List.of("public");

        cluster.finalizeUpgrade();
        await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
            cluster.runFor(Duration.ofMillis(100));
            return client.run("TABLE ordo_outdated_definitions").isEmpty();
        });
        assertThat(catchError(() -> client.run(INSERT_STATION)).code()).isEqualTo("23505");
    }

    @Test
    void finalizationRebuildsAnIndexThatReachesTheBuiltinFunctionThroughAView() {
        VirtualCluster cluster = new VirtualCluster(1, 5);
        TestClient client = createStations(cluster);
        client.run("CREATE VIEW known_names AS SELECT search_key('Zürich') AS key");
        client.run(
                "CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT key || $1 FROM public.known_names;'");
        client.run("CREATE TABLE stops (name text)");
        client.run("CREATE UNIQUE INDEX stop_key ON stops (get_key(name))");
        String insertion = "INSERT INTO public.stops VALUES ('HB')";
        client.searchPath = List.of();
        client.run(insertion);
        client.searchPath = List.of("public");

        cluster.finalizeUpgrade();
        await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(() -> {
            cluster.runFor(Duration.ofMillis(100));
            return client.run("TABLE ordo_outdated_definitions").isEmpty();
        });
        assertThat(catchError(() -> client.run(insertion)).code()).isEqualTo("23505");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {"regexp_replace(name, 'a|ab', ''); stop_key", "lower(name);"})
    void indexIsOutdatedIfAViewOfItsRoutineHasACorrectedCall(String key, @Nullable String outdatedName) {
        TestClient client = new VirtualCluster(1, 5).connect(1);
        client.run("CREATE VIEW known_names AS SELECT " + key + " AS key FROM (VALUES ('abc')) AS names (name)");
        client.run(
                "CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT key || $1 FROM known_names;'");
        client.run("CREATE TABLE stops (name text)");
        client.run("CREATE INDEX stop_key ON stops (get_key(name))");

        assertThat(client.run("SELECT object_name FROM ordo_outdated_definitions"))
                .isEqualTo(Stream.ofNullable(outdatedName).toList());
    }

    @Test
    void finalizationOutdatesAnIndexWhoseRoutineANewFunctionHides() {
        VirtualCluster cluster = new VirtualCluster(1, 4);
        TestClient client = cluster.connect(1);
        client.run("""
                CREATE FUNCTION daterange(first_day date, end_day date) RETURNS SETOF date IMMUTABLE LANGUAGE sql
                AS $$ SELECT first_day + n FROM generate_series(0, end_day - first_day - 1) n; $$""");
        client.run("""
                CREATE FUNCTION count_nights(arrival date, departure date) RETURNS bigint IMMUTABLE LANGUAGE sql
                AS $$ SELECT count(*) FROM daterange(arrival, departure); $$""");
        client.run("CREATE TABLE stays (arrival date, departure date)");
        client.run("CREATE UNIQUE INDEX stay_key ON stays (arrival, count_nights(arrival, departure))");
        String insertion = "INSERT INTO stays VALUES ('2027-03-01', '2027-03-04')";
        client.run(insertion);
        assertThat(client.run("SELECT object_name FROM ordo_outdated_definitions"))
                .containsExactly("stay_key");

        cluster.finalizeUpgrade();
        assertThat(catchError(() -> client.run(insertion)).code()).isEqualTo("23505");
        assertThat(
                        client.run(
                                "SELECT count(*) FROM stays WHERE arrival = '2027-03-01' AND count_nights(arrival, departure) = 1"))
                .containsExactly("1");
        assertThat(client.run("SELECT object_name FROM ordo_outdated_definitions"))
                .containsExactly("stay_key");
    }

    @Test
    void emptiedIndexTakesNoStorageIdThatASiteHasReserved() {
        VirtualCluster cluster = new VirtualCluster(1, 5);
        TestClient client = cluster.connect(1);
        client.run("CREATE FUNCTION host(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1;'");
        client.run("CREATE FUNCTION host_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT host($1);'");
        client.run("CREATE TABLE stays (id int)");
        client.run("CREATE INDEX ON stays (host_key(id))");
        cluster.finalizeUpgrade();

        Index index = cluster.getSite(1)
                .engine
                .getCatalog()
                .getObjects(Table.class)
                .getFirst()
                .indexes()
                .getFirst();
        assertThat(index.isOutdated()).isTrue();
        assertThat(index.storageId()).isGreaterThanOrEqualTo(CatalogCertifier.INITIAL_STORAGE_ID_LIMIT);
    }
}
