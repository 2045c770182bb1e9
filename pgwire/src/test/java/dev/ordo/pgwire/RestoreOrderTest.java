package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** pg_dump writes owners first, then rows, and grants last. */
class RestoreOrderTest extends ServerFixture {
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
        List<String> dumpedColumns = client.queryRows(
                "SELECT attname FROM pg_attribute WHERE attrelid = 'seats'::regclass AND attnum > 0 AND attgenerated = ''");
        ExpectedFailure.assertStillFails("sold", () -> assertThat(dumpedColumns).contains("sold"));
    }
}
