package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of an enum or a role aborts the certified transactions that have used it, and no others. */
class EnumAndRoleConflictTest extends ServerFixture {
    private static final String ENUM_SCHEMA = """
            CREATE TYPE state AS ENUM ('new');
            CREATE TYPE tier AS ENUM ('gold');
            CREATE TABLE orders (state state);
            CREATE TABLE histories (states state[]);
            CREATE TABLE parts (id int, state state) PARTITION BY LIST (id);
            CREATE TABLE part_1 PARTITION OF parts DEFAULT;
            CREATE TABLE members (tier tier);
            CREATE TABLE notes (note text DEFAULT 'new'::state::text);
            CREATE TABLE labels (label text CHECK (label::state IS NOT NULL));
            CREATE TABLE numbers AS SELECT generate_series(1, 1001) AS number;
            INSERT INTO orders VALUES ('new');
            CREATE VIEW first_states AS SELECT enum_first(NULL::state)::text AS label;
            CREATE VIEW outer_states AS TABLE first_states;
            CREATE FUNCTION convert_variable(label text) RETURNS void LANGUAGE plpgsql AS
              'DECLARE converted state; BEGIN converted := label; END';
            CREATE FUNCTION convert_result(label text) RETURNS state LANGUAGE plpgsql AS 'BEGIN RETURN label; END';
            CREATE FUNCTION convert_output(label text, OUT number int, OUT converted state) LANGUAGE plpgsql AS
              'BEGIN converted := label; END';
            CREATE FUNCTION convert_field(label text) RETURNS void LANGUAGE plpgsql AS
              'DECLARE converted orders; BEGIN converted.state := label; END';
            CREATE FUNCTION get_label(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT enum_first(NULL::public.state)::text';
            CREATE FUNCTION get_nested_label(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.get_label($1); END';
            CREATE FUNCTION get_standard_label() RETURNS text IMMUTABLE RETURN 'new'::state::text;
            CREATE FUNCTION get_tier() RETURNS text LANGUAGE plpgsql AS 'DECLARE best tier := ''gold''; BEGIN RETURN best; END';
            CREATE TABLE codes (id int, label text GENERATED ALWAYS AS (get_label(id)) STORED)""";

    private static final String RENAME_LABEL = "ALTER TYPE state RENAME VALUE 'new' TO 'open'";

    private static final String ROLE_SCHEMA = """
            CREATE ROLE readers; CREATE ROLE staff IN ROLE readers; CREATE ROLE clerk IN ROLE staff;
            CREATE ROLE guest; CREATE ROLE author IN ROLE readers;
            CREATE TABLE prices (price int);
            GRANT SELECT ON prices TO readers;
            CREATE VIEW public_prices AS TABLE prices;
            CREATE FUNCTION count_prices() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM prices';
            ALTER VIEW public_prices OWNER TO author;
            ALTER FUNCTION count_prices OWNER TO author""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE orders",
                "SELECT to_json(orders) FROM orders",
                "INSERT INTO histories VALUES ('{new}')",
                "INSERT INTO parts VALUES (1, 'new')",
                "INSERT INTO notes DEFAULT VALUES",
                "INSERT INTO labels VALUES ('new')",
                "INSERT INTO codes VALUES (1)",
                "SELECT 'new'::state::text",
                "SELECT lower('NEW')::state IS NULL",
                "SELECT '{new}'::state[]::text",
                "SELECT enum_range(NULL::state)::text",
                "TABLE outer_states",
                "SELECT convert_variable('new')",
                "SELECT convert_result('new') IS NULL",
                "SELECT convert_output('new') IS NULL",
                "SELECT convert_field('new')",
                "SELECT get_label(1)",
                "SELECT get_nested_label(1)",
                "SELECT get_standard_label()",
                "SELECT json_populate_record(NULL::orders, '{\"state\": \"new\"}')::text",
                "SELECT count(*) FROM json_to_record('{\"label\": \"new\"}') AS (label state)",
                "DO 'DECLARE converted state; BEGIN converted := lower(''NEW''); END'",
                "DO 'DECLARE converted state[]; BEGIN converted := lower(''{NEW}''); END'",
                "DO 'DECLARE converted orders.state%TYPE; BEGIN converted := lower(''NEW''); END'",
                "DO 'BEGIN EXECUTE ''SELECT ''''new''''::state''; END'",
                "CREATE TABLE copies AS TABLE orders",
                "CREATE INDEX ON numbers (get_nested_label(number))"
            })
    void userOfAnEnumAborts(String statement) throws IOException {
        client.queryRows(ENUM_SCHEMA);
        client.queryRows("BEGIN; " + statement + "; ROLLBACK"); // The next execution finds its plans in the cache.
        assertThat(commitBeside(statement, RENAME_LABEL)).contains("E:40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {RENAME_LABEL, "ALTER TYPE state ADD VALUE 'paid'", "ALTER TYPE state RENAME TO phase"})
    void userOfAnotherEnumCommits(String ddl) throws IOException {
        client.queryRows(ENUM_SCHEMA);
        assertThat(commitBeside("INSERT INTO members VALUES (get_tier()::tier)", ddl))
                .contains("C:COMMIT");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            E:40001  | SET LOCAL ROLE clerk; TABLE prices                    | REVOKE staff FROM clerk
            E:40001  | SET LOCAL ROLE clerk; TABLE prices                    | REVOKE readers FROM staff
            E:40001  | SET LOCAL ROLE clerk; TABLE prices                    | DROP ROLE staff
            E:40001  | SET LOCAL ROLE clerk; SELECT current_user             | ALTER ROLE clerk RENAME TO cashier
            E:40001  | SELECT set_config('role', 'clerk', true); TABLE prices | REVOKE readers FROM staff
            E:40001  | TABLE public_prices                                   | REVOKE readers FROM author
            E:40001  | SELECT count_prices()                                 | REVOKE readers FROM author
            E:40001  | SELECT pg_has_role('clerk', 'readers', 'member')      | REVOKE readers FROM staff
            E:40001  | SELECT 'guest'::regrole::oid                          | ALTER ROLE guest RENAME TO visitor
            E:40001  | GRANT clerk TO guest                                  | GRANT guest TO staff
            C:COMMIT | SET LOCAL ROLE clerk; TABLE prices                    | GRANT clerk TO guest
            C:COMMIT | SET LOCAL ROLE clerk; TABLE prices                    | DROP ROLE guest
            C:COMMIT | SET LOCAL ROLE staff; TABLE prices                    | REVOKE staff FROM clerk
            C:COMMIT | SELECT count_prices()                                 | REVOKE readers FROM staff
            """)
    void changeOfARoleAbortsOnlyItsUsers(String expected, String statements, String ddl) throws IOException {
        client.queryRows(ROLE_SCHEMA);
        assertThat(commitBeside(statements + "; RESET ROLE", ddl)).contains(expected);
    }

    /** Returns the response to the COMMIT of statements and of an update that cannot be replayed. */
    private List<String> commitBeside(String statements, String ddl) throws IOException {
        client.queryRows("BEGIN; " + statements);
        client.queryRows("UPDATE seats SET sold = sold + pg_backend_pid()");
        otherClient.queryRows(ddl);
        List<String> response = client.query("COMMIT");
        if (response.contains("E:40001")) {
            // A site that the replay oracle has halted answers with 40001 too.
            assertThat(client.lastReport.get('M')).startsWith("could not serialize access");
        }
        return response;
    }
}
