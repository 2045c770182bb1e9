package dev.ordo.pgwire.role;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No role's code or objects get the privileges, or change the settings, of another role. {@code client} is an administrator. */
class RoleIsolationTest extends ServerFixture {
    private WireClient application;

    @BeforeEach
    void connectApplication() throws IOException {
        client.queryRows("CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE SCHEMA app AUTHORIZATION app");
        application = server.openSocket();
        application.logIn("app", "secret", Map.of());
    }

    @AfterEach
    void closeApplication() throws IOException {
        application.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON app.items (app.compute_key(id))",
                "BEGIN; CREATE INDEX ON app.items (app.compute_key(id)); COMMIT",
                "ALTER TABLE app.items ALTER note TYPE int USING 0"
            })
    void indexBuildRestoresTheSettings(String statement) throws IOException {
        application.queryRows("""
        CREATE TABLE items (id int, note text); INSERT INTO items VALUES (1);
        CREATE FUNCTION compute_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN PERFORM set_config('search_path', 'app, pg_catalog', false); RETURN id; END $$;
        CREATE INDEX ON items (compute_key(id))""");
        client.queryRows("SET search_path = pg_catalog");
        client.queryRows(statement);
        assertThat(client.queryRows("SHOW search_path")).containsExactly("pg_catalog");
    }

    @Test
    void formerOwnerKeepsNoPrivilege() throws IOException {
        client.queryRows("""
        CREATE TABLE payroll (id serial); ALTER TABLE payroll OWNER TO app;
        GRANT ALL ON payroll TO app; GRANT ALL ON payroll_id_seq TO app; GRANT ALL ON SCHEMA app TO app;
        ALTER TABLE payroll OWNER TO ordo; ALTER SCHEMA app OWNER TO ordo""");
        for (String statement :
                List.of("TABLE payroll", "SELECT nextval('payroll_id_seq')", "CREATE TABLE app.notes (id int)")) {
            assertThat(application.query(statement)).as(statement).contains("E:42501");
        }
    }

    @Test
    void siteFunctionsHaveThePrivilegesOfTheDefiner() throws IOException {
        client.queryRows("SELECT pg_create_logical_replication_slot('orders', 'pgoutput')");
        client.queryRows(
                "CREATE FUNCTION cancel_session(pid int) RETURNS boolean SECURITY DEFINER LANGUAGE sql AS 'SELECT pg_cancel_backend(pid)'");
        application.queryRows("""
        CREATE FUNCTION run_query(query text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql
        AS $$ DECLARE result text; BEGIN EXECUTE query INTO result; RETURN result; END $$""");
        assertThat(client.queryRows("SELECT app.run_query('SELECT query FROM pg_stat_activity WHERE pid = %d')"
                        .formatted(otherClient.processId)))
                .containsExactly("<insufficient privilege>");
        for (String call : List.of(
                "pg_drop_replication_slot('orders')",
                "pg_cancel_backend(" + otherClient.processId + ")",
                "set_config('log_min_duration_statement', '0', false)",
                "set_config('role', 'none', false)")) {
            assertThat(client.query("SELECT app.run_query($$SELECT " + call + "$$)"))
                    .as(call)
                    .contains("E:42501");
        }
        assertThat(application.queryRows("SELECT cancel_session(" + otherClient.processId + ")"))
                .containsExactly("t");
    }

    private void createRestrictedObjects() throws IOException {
        client.queryRows("""
        CREATE SCHEMA closed; CREATE SEQUENCE closed.numbers; GRANT USAGE ON closed.numbers TO app;
        CREATE TYPE closed.state AS ENUM ('open');
        CREATE TABLE closed.orders (id int); ALTER TABLE closed.orders OWNER TO app;
        CREATE FUNCTION decrypt(value int) RETURNS int IMMUTABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT value';
        REVOKE EXECUTE ON FUNCTION decrypt FROM PUBLIC;
        CREATE FUNCTION echo(value int DEFAULT decrypt(1)) RETURNS int LANGUAGE sql AS 'SELECT value';
        CREATE TABLE cards (id int DEFAULT nextval('closed.numbers') PRIMARY KEY, pin int DEFAULT decrypt(1), state closed.state);
        CREATE INDEX ON cards (decrypt(id)); INSERT INTO cards DEFAULT VALUES;
        CREATE TABLE checked (id int CHECK (decrypt(id) > 0)); GRANT INSERT, DELETE ON cards, checked TO app;
        CREATE VIEW pins AS SELECT id, decrypt(pin) AS pin FROM cards; GRANT SELECT ON pins, seats TO app;
        CREATE VIEW card_ids AS SELECT id FROM cards; GRANT SELECT, UPDATE ON card_ids TO app;
        CREATE SEQUENCE private_numbers;
        CREATE FUNCTION draw_number() RETURNS boolean SECURITY DEFINER LANGUAGE sql AS $$ SELECT nextval('private_numbers') > 0 $$""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT nextval('closed.numbers')",
                "SELECT nextval(('closed.' || 'numbers')::regclass)",
                "ALTER TABLE closed.orders ADD note text",
                "DROP TABLE closed.orders",
                "BEGIN; LOCK closed.orders",
                "SELECT NULL::closed.state",
                "CREATE TABLE states (state closed.state)",
                "TABLE pins",
                "SELECT echo()",
                "INSERT INTO cards VALUES (7)",
                "INSERT INTO checked VALUES (7)",
                "INSERT INTO cards VALUES (1, 1) ON CONFLICT (id) DO NOTHING",
                "SELECT id FROM pins FOR UPDATE",
                "SELECT * FROM (TABLE seats) AS s FOR SHARE",
                "SELECT draw_number(); SELECT lastval()"
            })
    void statementNeedsThePrivilegesThatPostgresChecks(String statement) throws IOException {
        createRestrictedObjects();
        assertThat(application.query(statement)).contains("E:42501");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM pins",
                "DELETE FROM cards",
                "INSERT INTO cards (pin, state) VALUES (1, 'open') ON CONFLICT DO NOTHING",
                "SELECT * FROM card_ids, seats FOR UPDATE OF card_ids",
                "WITH seats AS (TABLE seats) SELECT * FROM seats FOR UPDATE"
            })
    void statementNeedsNoPrivilegeOnObjectsThatItDoesNotUse(String statement) throws IOException {
        createRestrictedObjects();
        assertThat(application.query(statement)).noneMatch(message -> message.startsWith("E:"));
    }

    @Test
    void revokedMembershipEndsTheSessionsRole() throws IOException {
        client.queryRows("CREATE ROLE operators SUPERUSER; GRANT operators TO app");
        application.queryRows("SET ROLE operators; TABLE seats");
        client.queryRows("REVOKE operators FROM app");
        for (String statement :
                List.of("TABLE seats", "GRANT operators TO app", "SET log_min_duration_statement = 0")) {
            assertThat(application.query(statement)).as(statement).contains("E:42501");
        }
        assertThat(application.queryRows("RESET ROLE; SELECT current_user")).containsExactly("app");
    }
}
