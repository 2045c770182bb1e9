package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements use the session's request id. */
class RequestIdOwnerTest extends ServerFixture {
    @BeforeEach
    void setRequestId() throws IOException {
        client.queryRows("""
                CREATE PROCEDURE set_tenant() LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', 'a', false); END $$;
                CREATE PROCEDURE sell_none() LANGUAGE plpgsql AS $$ BEGIN PERFORM 1 FROM seats; DELETE FROM seats WHERE id = 7; END $$;
                CREATE FUNCTION purge_none() RETURNS void LANGUAGE sql AS 'DELETE FROM seats WHERE id = 7'""");
        client.queryRows("SET ordo.request_id = 'sale'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CALL set_tenant()",
                "DO $$ BEGIN PERFORM 1 FROM seats; END $$",
                "ANALYZE seats",
                "BEGIN; LOCK TABLE seats; COMMIT",
                "CREATE TABLE IF NOT EXISTS seats (id int)",
                "EXPLAIN DELETE FROM seats",
                "SELECT purge_none()"
            })
    void statementWithoutWritesLeavesTheId(String statement) throws IOException {
        client.queryRows(statement);

        assertThat(client.queryRows("SHOW ordo.request_id; SELECT ordo_resolve_request('sale')"))
                .containsExactly("sale", "aborted");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH sale AS (UPDATE seats SET sold = 1 WHERE id = 7 RETURNING id) SELECT count(*) FROM sale",
                "CALL sell_none()",
                "CREATE TABLE notes (id int)"
            })
    void updateUsesTheId(String statement) throws IOException {
        client.queryRows(statement);

        assertThat(client.queryRows("SHOW ordo.request_id; SELECT ordo_resolve_request('sale')"))
                .containsExactly("", "committed");
    }
}
