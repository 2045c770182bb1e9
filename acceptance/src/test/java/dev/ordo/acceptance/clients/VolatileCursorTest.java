package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.PostgresServer;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class VolatileCursorTest extends SingleSiteFixture {
    private static String runScript(Program client) throws Exception {
        return client.run(
                "psql", "-X", "-a", "-v", "VERBOSITY=sqlstate", "-f", getResourcePath("volatile_cursors.sql"));
    }

    @Test
    void functionsRunAtFetchAsInPostgres() throws Exception {
        try (Connection postgres = PostgresServer.connectToNewDatabase()) {
            assertThat(runScript(program)).contains("(2 rows)").isEqualTo(runScript(createPostgresProgram(postgres)));
        }
    }
}
