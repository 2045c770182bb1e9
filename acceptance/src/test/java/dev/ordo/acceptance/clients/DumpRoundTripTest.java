package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.acceptance.TestCluster;
import dev.ordo.sql.PostgresServer;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a dump of Ordo into Ordo and into PostgreSQL. */
class DumpRoundTripTest extends SingleSiteFixture {
    @BeforeAll
    void createObjects() throws Exception {
        program.run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", getResourcePath("dump_round_trip.sql"));
    }

    private static void checkRestoredObjects(Program target) throws Exception {
        assertThat(target.run("psql", "-XqAt", "-c", """
                        SELECT * FROM empty_trips;
                        SELECT book_trip('north'), compute_fare(), email FROM customers;
                        INSERT INTO trips VALUES (2) RETURNING currency, countries;
                        CALL merge_reports();
                        SELECT * FROM report_totals ORDER BY id;
                        SELECT total, cmd, with_check FROM doubled_count, pg_policies;
                        SELECT count(*) FROM pg_class WHERE relforcerowsecurity OR cardinality(reloptions) = 2""").lines())
                .containsExactly(
                        "north", "1|100|a@example.com", "EUR|{DE,FR}", "1|0|1", "|1|1", "2|UPDATE|(id > 0)", "2");
    }

    @Test
    void restoresIntoAnotherCluster() throws Exception {
        String dumpPath = cluster.getDirectory().resolve("dump.sql").toString();
        program.run("pg_dump", "--file", dumpPath);
        try (TestCluster restored = TestCluster.start(1)) {
            Program target = createProgram(restored);
            target.run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", dumpPath);
            checkRestoredObjects(target);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"custom", "directory", "tar"})
    void restoresAnArchiveIntoPostgres(String format) throws Exception {
        program.run("pg_dump", "--format", format, "--file", format);
        try (Connection postgres = PostgresServer.connectToNewDatabase()) {
            Program target = createPostgresProgram(postgres);
            target.run("pg_restore", "--exit-on-error", "--dbname", postgres.getCatalog(), format);
            checkRestoredObjects(target);
        }
    }
}
