package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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

    private static List<String> listCopiedColumns(WireClient session) throws IOException {
        return session.queryRows(
                "SELECT attname FROM pg_attribute WHERE attrelid = 'seats'::regclass AND attnum > 0 AND attgenerated = ''");
    }
}
