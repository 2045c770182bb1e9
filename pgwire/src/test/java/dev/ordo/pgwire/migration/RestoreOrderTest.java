package dev.ordo.pgwire.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** pg_dump writes owners first, then rows, and grants last. */
class RestoreOrderTest extends ServerFixture {
    private static final String BEGIN_DUMP = "SET synchronize_seqscans TO off; BEGIN READ ONLY";

    @Test
    void tableAcceptsRowsBeforeItsOwnerMayUseItsSchema() throws IOException {
        client.queryRows("""
                CREATE ROLE app; CREATE SCHEMA shop;
                CREATE FUNCTION shop.is_email(text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$ SELECT $1 LIKE '%@%' $$;
                CREATE TABLE customers (email text CHECK (shop.is_email(email)));
                ALTER TABLE customers OWNER TO app""");
        assertThat(client.query("INSERT INTO customers VALUES ('a@example.com')"))
                .contains("C:INSERT 0 1");
        assertThat(client.query("INSERT INTO customers VALUES ('a')")).contains("E:23514");
        assertThat(client.query("SET ROLE app; ALTER TABLE customers ADD CHECK (shop.is_email(email))"))
                .contains("E:42501");
    }

    @Test
    void triggerFromBeforeAGeneratedColumnIsRestored() throws IOException {
        client.queryRows("""
                CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
                CREATE TRIGGER touch BEFORE UPDATE ON seats FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION keep_row();
                ALTER TABLE seats ADD coach int GENERATED ALWAYS AS (id / 100) STORED;
                SELECT set_config('search_path', '', false)""");
        String definition = client.queryRows("SELECT pg_get_triggerdef(oid) FROM pg_trigger")
                .getFirst();
        client.queryRows("DROP TRIGGER touch ON public.seats");

        assertThat(client.query(definition)).contains("C:CREATE TRIGGER");
    }

    @Test
    void checkOnTheWholeRowHasColumnNumberZero() throws IOException {
        client.queryRows("ALTER TABLE seats ADD CHECK (NOT seats IS NULL)");

        assertThat(client.queryRows("SELECT conkey FROM pg_constraint WHERE contype = 'c'"))
                .contains("{0}");
        assertThat(client.queryRows("SELECT column_name FROM information_schema.constraint_column_usage"))
                .contains("id");
    }

    @Test
    void dumpOmitsTheConstraintsOfAnUnfinishedSchemaChange() throws IOException {
        String query =
                "SELECT conname FROM pg_constraint UNION ALL SELECT relchecks::text FROM pg_class WHERE relname = 'seats'";
        List<String> expectedNames = client.queryRows(query);
        client.queryRows("SCHEMA CHANGE START ONLINE ALTER TABLE seats ADD CHECK (sold < 0)");
        assertThat(client.queryRows("SELECT unnest(object_names) FROM ordo_schema_changes"))
                .hasSize(1);
        assertThat(client.queryRows(query)).isEqualTo(expectedNames);

        client.queryRows(BEGIN_DUMP);

        assertThat(client.queryRows(query)).isEqualTo(expectedNames);
    }

    @Test
    void dumpedDefinitionsNameTheirSchemas() throws IOException {
        client.queryRows("""
                CREATE SEQUENCE numbers;
                CREATE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2)';
                CREATE VIEW report AS SELECT round(1::float8, 2), nextval(CAST('numbers' AS regclass))
                    FROM jsonb_populate_record(NULL::seats, '{}');
                SET search_path = ''""");
        assertThat(client.queryRows("SELECT pg_get_viewdef('public.report'::regclass)")
                        .getFirst())
                .contains("public.round", "public.numbers", "public.seats");
    }

    @Test
    void dumpedColumnsHaveTheValuesFromBeforeAnUnvalidatedExpression() throws IOException {
        client.queryRows("ALTER TABLE seats ALTER sold SET EXPRESSION AS (id + 5) NOT VALID");
        assertThat(listCopiedColumns(client)).containsExactly("id");
        client.queryRows(BEGIN_DUMP);
        assertThat(listCopiedColumns(client)).contains("sold");
        assertThat(client.query("COPY public.seats (id, sold) TO stdout")).contains("C:COPY 1");
        assertThat(client.queryRows("SELECT pg_get_triggerdef(oid) FROM pg_trigger"))
                .containsExactly("ALTER TABLE seats ALTER COLUMN sold SET EXPRESSION AS ((id + 5)) NOT VALID");
    }

    @Test
    void dumpOmitsAColumnWhoseValuesTheRestoreComputes() throws IOException {
        client.queryRows("ALTER TABLE seats ALTER sold SET EXPRESSION AS (id - 1) NOT VALID");
        client.queryRows(BEGIN_DUMP);
        assertThat(listCopiedColumns(client)).containsExactly("id");
    }

    @Test
    void dumpHasTheValuesOfRowsOnWhichTheExpressionFails() throws IOException {
        client.queryRows("ALTER TABLE seats ALTER sold SET EXPRESSION AS (1 / (id - 1)) NOT VALID");
        client.queryRows(BEGIN_DUMP);
        assertThat(listCopiedColumns(client)).containsExactly("id", "sold");
    }

    @Test
    void dumpEvaluatesAnExpressionAsTheTablesOwner() throws IOException {
        client.queryRows("""
                CREATE ROLE app; ALTER TABLE seats OWNER TO app;
                CREATE FUNCTION check_role(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
                    AS $$ BEGIN RETURN (current_user <> 'app')::int; END $$;
                ALTER TABLE seats ALTER sold SET EXPRESSION AS (check_role(id)) NOT VALID""");
        client.queryRows(BEGIN_DUMP);
        assertThat(listCopiedColumns(client)).containsExactly("id");
    }

    @Test
    void initialCopyOfASubscriberHasTheGeneratedColumnsOfThePrimaryKey() throws IOException {
        client.queryRows("""
                DROP TABLE seats;
                CREATE TABLE seats (id int, coach int GENERATED ALWAYS AS (id / 100) STORED,
                    bay int GENERATED ALWAYS AS (id / 4) STORED, PRIMARY KEY (coach, id))""");
        try (WireClient subscriber = server.openSocket()) {
            subscriber.logIn("ordo", TestServer.PASSWORD, Map.of("replication", "database"));
            assertThat(listCopiedColumns(subscriber)).containsExactly("id", "coach");
            assertThat(subscriber.query("COPY public.seats (id, coach) TO STDOUT"))
                    .contains("C:COPY 0");
        }
    }

    @Test
    void indexOnAStandardBodyIsBuiltBeforeItsOwnerMayUseItsSchema() throws IOException {
        client.queryRows("""
                CREATE ROLE app; CREATE SCHEMA shop; ALTER TABLE seats OWNER TO app; CREATE TYPE shop.class AS ENUM ('1');
                CREATE FUNCTION shop.negate(n int) RETURNS int IMMUTABLE RETURN -n;
                CREATE FUNCTION shop.rank(n int) RETURNS int IMMUTABLE RETURN shop.negate(n) + (CAST('1' AS shop.class) IS NULL)::int""");
        assertThat(client.query("CREATE UNIQUE INDEX ON seats (shop.rank(id))")).contains("C:CREATE INDEX");
    }

    @Test
    void standardBodyNeedsUsageOnlyWhenItIsCreated() throws IOException {
        client.queryRows("""
                CREATE ROLE app; CREATE SCHEMA shop; GRANT CREATE ON SCHEMA public TO app;
                CREATE FUNCTION shop.count_seats() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM seats);
                CREATE FUNCTION read_count() RETURNS bigint RETURN shop.count_seats()""");
        client.queryRows("""
                SET ROLE app;
                CREATE FUNCTION forge_count() RETURNS bigint LANGUAGE sql AS '/* SQL-standard body */ SELECT shop.count_seats()'""");
        assertThat(client.queryRows("SELECT read_count()")).containsExactly("1");
        assertThat(client.query("SELECT forge_count()")).contains("E:42501");
        assertThat(client.query("CREATE FUNCTION copy_count() RETURNS bigint RETURN shop.count_seats()"))
                .contains("E:42501");
    }

    @Test
    void viewOnAViewIsCreatedBeforeItsOwnerMayReadTheTable() throws IOException {
        client.queryRows(
                "CREATE ROLE app; CREATE VIEW free_seats AS SELECT id FROM seats; ALTER VIEW free_seats OWNER TO app");
        assertThat(client.query("CREATE VIEW totals AS SELECT count(*) FROM free_seats"))
                .contains("C:CREATE VIEW");
        assertThat(client.query("SELECT * FROM totals")).contains("E:42501");
        assertThat(client.query("CREATE TABLE copied AS SELECT * FROM totals")).contains("E:42501");
    }

    @Test
    void membersOfAPartitionDependOnThoseOfItsParent() throws IOException {
        client.queryRows("""
                CREATE TABLE sales (id int PRIMARY KEY, seat_id int REFERENCES seats) PARTITION BY LIST (id);
                CREATE TABLE archived_sales PARTITION OF sales DEFAULT; CREATE INDEX ON sales (seat_id);
                CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
                CREATE TRIGGER touch BEFORE INSERT ON sales FOR EACH ROW EXECUTE FUNCTION keep_row()""");

        assertThat(client.queryRows(
                        "SELECT classid::regclass, refclassid::regclass FROM pg_depend WHERE deptype = 'P'"))
                .containsExactlyInAnyOrder(
                        "pg_class|pg_class",
                        "pg_class|pg_class",
                        "pg_constraint|pg_constraint",
                        "pg_constraint|pg_constraint",
                        "pg_trigger|pg_trigger");
        assertThat(client.queryRows("""
                SELECT tgrelid::regclass FROM pg_trigger t
                JOIN pg_depend ON objid = t.oid AND refobjid = tgparentid AND deptype = 'P'""")).containsExactly("archived_sales");
        assertThat(client.queryRows("SELECT refobjid::regclass FROM pg_depend WHERE deptype = 'S'"))
                .hasSize(5)
                .containsOnly("archived_sales");
    }

    @Test
    void partitionKeyAndTriggerDependOnTheirFunctions() throws IOException {
        client.queryRows("""
                CREATE FUNCTION negate(n int) RETURNS int IMMUTABLE RETURN -n;
                CREATE TABLE sales (id int) PARTITION BY LIST (negate(id));
                CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
                CREATE TRIGGER touch BEFORE INSERT ON sales FOR EACH ROW EXECUTE FUNCTION keep_row()""");

        assertThat(client.queryRows(
                        "SELECT classid::regclass, proname FROM pg_depend JOIN pg_proc p ON p.oid = refobjid"))
                .containsExactlyInAnyOrder("pg_class|negate", "pg_trigger|keep_row");
    }

    @Test
    void checkDependsOnTheTableWhoseRowTypeItNames() throws IOException {
        client.queryRows("CREATE TABLE orders (seat jsonb CHECK ((jsonb_populate_record(NULL::seats, seat)).id > 0))");
        assertThat(client.queryRows(
                        "SELECT classid::regclass FROM pg_depend WHERE refobjid = 'seats'::regclass AND deptype = 'n'"))
                .containsExactly("pg_constraint");
    }

    @ParameterizedTest
    @ValueSource(strings = {"seats.id", "number", "1"})
    void viewIsDefinedAfterThePrimaryKeyThatItGroupsBy(String key) throws IOException {
        client.queryRows("CREATE VIEW totals AS SELECT id AS number, sold FROM seats GROUP BY " + key);
        assertThat(client.queryRows(
                        "SELECT refclassid::regclass FROM pg_depend WHERE classid = 'pg_rewrite'::regclass"))
                .containsOnlyOnce("pg_constraint");
    }

    @Test
    void dumpedTypeLiteralNamesItsSchema() throws IOException {
        client.queryRows(
                "CREATE TYPE fare AS ENUM ('full'); CREATE VIEW kinds AS SELECT 'fare'::regtype AS kind, '23'::regtype AS number; SET search_path = ''");
        assertThat(client.queryRows("SELECT pg_get_viewdef('public.kinds'::regclass)")
                        .getFirst())
                .contains("'public.fare'");
    }

    @Test
    void dumpedDefaultNeedsNoExtension() throws IOException {
        client.queryRows("CREATE TABLE tickets (id uuid DEFAULT uuid_generate_v4())");
        client.queryRows(BEGIN_DUMP);
        assertThat(client.queryRows("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef"))
                .containsExactly("gen_random_uuid()");
    }

    @Test
    void primaryKeyIsAddedOnlineIfARewriteLacksMemory() throws IOException {
        client.queryRows("CREATE TABLE documents (id int NOT NULL, content text)");
        client.queryRows("INSERT INTO documents SELECT n, repeat('x', 100000) FROM generate_series(1, 100) n");
        server.engine.limitMemory(4 << 20);
        assertThat(client.query("ALTER TABLE documents ADD PRIMARY KEY (id)")).contains("C:ALTER TABLE");
    }

    @Test
    void placeholderOfAViewHasTheUnlimitedTypeOfACharArray() throws IOException {
        client.queryRows(
                "ALTER TABLE seats ADD currency char(3); CREATE VIEW currencies AS SELECT array_agg(currency) FROM seats");
        assertThat(
                        client.queryRows(
                                "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'currencies'::regclass"))
                .containsExactly("bpchar[]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(WITH seats AS (SELECT * FROM seats) SELECT count(*) FROM seats)",
                "(jsonb_populate_record(NULL::seats, '{\"id\": 1}')).id"
            })
    void standardBodyRunsUnderTheEmptySearchPathOfARestore(String body) throws IOException {
        client.queryRows("CREATE FUNCTION get_one() RETURNS bigint RETURN " + body);
        client.queryRows("SET search_path = ''");
        assertThat(client.queryRows("SELECT public.get_one()")).containsExactly("1");
    }

    @Test
    void ownerRestoresDumpedValuesIntoATableThatHasTheExpression() throws IOException {
        String copy = "COPY public.seats (id, sold) FROM stdin";
        client.queryRows(
                "ALTER TABLE seats ALTER sold SET EXPRESSION AS (id + 5) NOT VALID; CREATE ROLE app; GRANT INSERT ON seats TO app");
        assertThat(client.query(copy)).contains("E:42P10");
        client.queryRows("SELECT pg_catalog.set_config('search_path', '', false)");
        assertThat(client.add('Q', copy).copyData("2\t1\n").add('c').readUntilReady())
                .contains("C:COPY 1");
        assertThat(client.queryRows("SELECT sold FROM public.seats WHERE id = 2"))
                .containsExactly("1");
        assertThat(client.query("SET ROLE app; " + copy)).contains("E:42P10");
    }

    @Test
    void cleanRestoreDropsTheTriggerThatStandsForAnExpression() throws IOException {
        assertThat(client.query("DROP TRIGGER ordo_expression_2 ON seats")).contains("C:DROP TRIGGER");
    }

    @Test
    void ownerRestoresDumpedInsertionsIntoATableThatHasTheExpression() throws IOException {
        client.queryRows("ALTER TABLE seats ALTER sold SET EXPRESSION AS (id + 5) NOT VALID; SET search_path = ''");
        List<String> answer = client.query("INSERT INTO public.seats VALUES (2, 1)");
        assertThat(answer).contains("C:INSERT 0 1");
        client.queryRows("INSERT INTO public.seats (sold, id) VALUES (2, 3), (3, 4) ON CONFLICT DO NOTHING");
        client.queryRows("INSERT INTO public.seats VALUES (5, DEFAULT)");
        assertThat(client.queryRows("SELECT sold FROM public.seats WHERE id > 1 ORDER BY id"))
                .containsExactly("1", "2", "3", "10");
        assertThat(client.query("RESET search_path; INSERT INTO public.seats VALUES (6, 1)"))
                .contains("E:428C9");
    }

    @Test
    void restoreComputesAValueThatAnUnvalidatedCheckRefuses() throws IOException {
        client.queryRows("""
                ALTER TABLE seats ADD new_sold numeric, ALTER new_sold SET EXPRESSION AS (sold::numeric) NOT VALID;
                ALTER TABLE seats ADD CHECK (new_sold IS NOT DISTINCT FROM sold) NOT VALID; SET search_path = ''""");
        assertThat(client.add('Q', "COPY public.seats (id, sold, new_sold) FROM stdin")
                        .copyData("2\t1\t\\N\n")
                        .add('c')
                        .readUntilReady())
                .contains("C:COPY 1");
        client.queryRows("INSERT INTO public.seats VALUES (3, 2, NULL)");
        assertThat(client.queryRows("SELECT new_sold FROM public.seats WHERE id > 1 ORDER BY id"))
                .containsExactly("1", "2");
    }

    private static List<String> listCopiedColumns(WireClient session) throws IOException {
        return session.queryRows(
                "SELECT attname FROM pg_attribute WHERE attrelid = 'seats'::regclass AND attnum > 0 AND attgenerated = ''");
    }
}
