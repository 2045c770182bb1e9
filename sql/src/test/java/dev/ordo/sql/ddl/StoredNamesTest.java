package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredNamesTest {
    private final TestDatabase database = new TestDatabase();

    @ParameterizedTest
    @ValueSource(strings = {"(SELECT id FROM shop.orders)", "shop.get_one()", "nextval('shop.numbers')"})
    void callerOfAStandardBodyNeedsPrivilegesButNoSchemaUsage(String body) {
        database.executeScript("""
                CREATE ROLE app; CREATE SCHEMA shop; CREATE TABLE shop.orders AS SELECT 1 AS id; CREATE SEQUENCE shop.numbers;
                CREATE FUNCTION shop.get_one() RETURNS int SECURITY DEFINER RETURN 1; REVOKE ALL ON FUNCTION shop.get_one FROM PUBLIC;
                CREATE FUNCTION get_id() RETURNS bigint RETURN %s; SET ROLE app""".formatted(body));
        assertThatThrownBy(() -> database.query("SELECT get_id()")).hasMessageContaining("permission denied");

        database.executeScript(
                "SET ROLE ordo; GRANT ALL ON shop.orders, shop.numbers TO app; GRANT ALL ON FUNCTION shop.get_one TO app; SET ROLE app");
        assertThat(database.query("SELECT get_id()")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"'fare'::pg_catalog.regtype", "regtype 'fare[]'", "'fare'::regproc", "'fare(fare)'::regprocedure"
            })
    void literalFollowsItsRenamedObject(String literal) {
        database.executeScript("""
                CREATE TYPE fare AS ENUM ('full'); CREATE FUNCTION fare(fare) RETURNS int RETURN 1; CREATE VIEW names AS SELECT %s AS name;
                ALTER TYPE fare RENAME TO tariff; ALTER FUNCTION fare RENAME TO tariff""".formatted(literal));
        assertThat(database.query("SELECT name::text FROM names").getFirst()).startsWith("tariff");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE trips", "ALTER TABLE trips DROP id"})
    void bodyThatACascadeHasLeftDoesNotPreventARename(String drop) {
        database.executeScript("""
                CREATE TABLE trips (id int); CREATE TABLE bookings (id int);
                CREATE PROCEDURE cancel(id int) BEGIN ATOMIC DELETE FROM bookings WHERE id IN (SELECT id FROM trips); END;
                %s CASCADE; ALTER TABLE bookings RENAME id TO booking_id""".formatted(drop));
        assertThat(database.query("SELECT proname FROM pg_proc")).isEmpty();
    }

    @Test
    void callerOfSuchABodyDoesNotPreventTheRenameEither() {
        database.executeScript("""
                CREATE TABLE trips (id int); CREATE TABLE bookings (id int);
                CREATE FUNCTION get_id() RETURNS int RETURN (SELECT bookings.id FROM bookings, trips);
                CREATE FUNCTION get_next_id() RETURNS int RETURN get_id() + 1;
                DROP TABLE trips CASCADE; ALTER TABLE bookings RENAME id TO booking_id""");
        assertThat(database.query("SELECT proname FROM pg_proc")).doesNotContain("get_id");
    }

    @Test
    void viewNamesARoutineWithARowTypeParameter() {
        database.executeScript("""
                CREATE TABLE trips (id int); CREATE FUNCTION get_id(trips) RETURNS int RETURN 1;
                CREATE VIEW names AS SELECT 'get_id(trips)'::regprocedure::oid::regproc AS name""");
        assertThat(database.query("SELECT name FROM names")).containsExactly("get_id");
    }

    @Test
    void regprocedureLiteralKeepsItsRowTypeParameter() {
        database.executeScript("""
                CREATE TABLE trips (id int); CREATE FUNCTION get_id(trips, text) RETURNS int RETURN 1;
                CREATE VIEW names AS SELECT 'get_id(trips, text)'::regprocedure::text AS name""");
        assertThat(database.query("SELECT name FROM names")).containsExactly("get_id(trips,text)");
        assertThat(database.query("SELECT pg_get_viewdef('names')").getFirst()).contains("get_id(trips,text)");

        database.executeScript("""
                ALTER TABLE trips RENAME TO "Tours"; ALTER FUNCTION get_id RENAME TO get_key;
                CREATE SCHEMA past; ALTER TABLE "Tours" SET SCHEMA past""");

        assertThat(database.query("SELECT name FROM names")).containsExactly("get_key(past.\"Tours\",text)");
    }

    @Test
    void laterOverloadsDoNotChangeABody() {
        database.executeScript("""
                SET search_path = '';
                CREATE FUNCTION public.f(value bigint) RETURNS text RETURN 'bigint';
                CREATE FUNCTION public.a() RETURNS text RETURN public.upper(public.f(5));
                CREATE FUNCTION public.f(value integer) RETURNS text RETURN 'integer';
                CREATE FUNCTION public.upper(text) RETURNS text RETURN 'captured'""");
        assertThat(database.query("SELECT public.a()")).containsExactly("BIGINT");
    }

    @Test
    void bodyKeepsABuiltInFunctionWhenTheSchemaOfItsCallIsRenamed() {
        database.executeScript("""
                CREATE SCHEMA extensions; CREATE FUNCTION get_code() RETURNS text RETURN extensions.reverse('xyz');
                ALTER SCHEMA extensions RENAME TO tools""");
        assertThat(database.query("SELECT get_code()")).containsExactly("zyx");
    }

    @Test
    void defaultDependsOnTheTableInItsUncastLiteral() {
        database.executeScript(
                "CREATE TABLE orders (id int); CREATE TABLE comments (subject regclass DEFAULT 'orders', note text DEFAULT '\"a b')");
        assertThat(database.query("SELECT classid::regclass FROM pg_depend WHERE refobjid = 'orders'::regclass"))
                .containsExactly("pg_attrdef");
    }

    @Test
    void cascadeFromAnUnrelatedColumnDropsNoRoutine() {
        database.executeScript("""
                CREATE TABLE rates (rate int, note text); INSERT INTO rates VALUES (7);
                CREATE FUNCTION get_rate() RETURNS int RETURN (SELECT max(rate) FROM rates)""");
        assertThatThrownBy(() -> database.execute("ALTER TABLE rates DROP note CASCADE, ALTER rate TYPE bigint"))
                .hasMessageContaining("cannot alter type");
        assertThat(database.query("SELECT get_rate()")).containsExactly("7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON codes (get_key(code))",
                "CREATE INDEX ON codes (code) WHERE wrap_key(code) > ''",
                "ALTER TABLE codes ADD key text GENERATED ALWAYS AS (wrap_key(code)) STORED"
            })
    void laterRoutineCannotChangeAResultThatATableHasStored(String statement) {
        database.executeScript("""
                CREATE FUNCTION get_key(code text) RETURNS text IMMUTABLE RETURN public.reverse(code);
                CREATE FUNCTION wrap_key(code text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT GET_KEY(code)';
                CREATE TABLE codes AS SELECT 'xyz' AS code;""" + statement);
        database.execute("CREATE FUNCTION reverse(code text) RETURNS text RETURN ''");
        assertThat(database.query("SELECT code FROM codes WHERE get_key(code) = 'zyx' AND wrap_key(code) > ''"))
                .containsExactly("xyz");
    }

    @Test
    void otherRoleCannotReplaceABuiltInFunctionThatABodyCallsWithASchema() {
        database.executeScript("""
                CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app;
                CREATE FUNCTION get_code(code text) RETURNS text RETURN public.reverse(code); SET ROLE app;
                CREATE FUNCTION reverse(code text) RETURNS text RETURN ''; SET ROLE ordo""");
        assertThat(database.query("SELECT get_code('xyz')")).containsExactly("zyx");
    }

    @Test
    void textLiteralThatSpellsANameIsNoDependency() {
        database.executeScript("""
                CREATE SEQUENCE numbers;
                CREATE TABLE events (source text CHECK (source <> 'public.numbers'), n bigint DEFAULT setval('numbers', 1),
                    is_number bool GENERATED ALWAYS AS (lower(source) = 'public.numbers') STORED);
                CREATE FUNCTION get_source(name text DEFAULT 'public.numbers') RETURNS text RETURN name""");
        assertThat(database.query("SELECT classid::regclass FROM pg_depend WHERE refobjid = 'numbers'::regclass"))
                .containsExactly("pg_attrdef");
    }

    @Test
    void returnedLabelFollowsItsRename() {
        database.executeScript("""
                CREATE TYPE deck AS ENUM ('lower'); CREATE FUNCTION get_deck() RETURNS deck RETURN 'lower';
                ALTER TYPE deck RENAME VALUE 'lower' TO 'main'""");
        assertThat(database.query("SELECT get_deck()")).containsExactly("main");
    }

    @Test
    void labelWhoseSpellingIsAPartitionKeyCannotBeRenamed() {
        database.executeScript("""
                CREATE TYPE state AS ENUM ('open'); CREATE TABLE seats (id int, state state) PARTITION BY RANGE (id);
                CREATE TABLE low_seats PARTITION OF seats DEFAULT PARTITION BY LIST ((state::text));
                CREATE TABLE open_seats PARTITION OF low_seats FOR VALUES IN ('open'); INSERT INTO seats VALUES (1, 'open')""");
        assertThatThrownBy(() -> database.execute("ALTER TYPE state RENAME VALUE 'open' TO 'free'"))
                .hasMessageContaining("partition key of \"low_seats\"");
    }

    @Test
    void printedRowOfUsingKeepsItsFieldNames() {
        database.execute(
                "CREATE VIEW merged AS SELECT to_jsonb(j.*) FROM (SELECT 1 AS i) a JOIN (SELECT 1 AS i) b USING (i) AS j");
        assertThat(database.query(
                        database.query("SELECT pg_get_viewdef('merged')").getFirst()))
                .containsExactly("{\"i\": 1}");
    }
}
