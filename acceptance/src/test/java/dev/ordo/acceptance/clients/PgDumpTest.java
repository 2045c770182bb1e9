package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.PostgresServer;
import java.net.URI;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restores a real PostgreSQL's dump, and compares the answers of both servers. */
class PgDumpTest extends SingleSiteFixture {
    private static final List<String> STATEMENTS = List.of(
            "SELECT * FROM rail.customers ORDER BY id",
            "SELECT * FROM rail.bookings ORDER BY id",
            "SELECT * FROM rail.revenue ORDER BY email",
            "SELECT rail.count_bookings(7), nextval('rail.invoice_numbers'), obj_description('rail.customers'::regclass)",
            "INSERT INTO rail.customers (email) VALUES ('new@example.com') RETURNING id, profile",
            "INSERT INTO rail.bookings (customer_id, price) VALUES (1, 10) RETURNING id, travel_class, state, tax",
            "INSERT INTO rail.customers (email) VALUES ('new@example.com')",
            "INSERT INTO rail.bookings (customer_id) VALUES (999)",
            "UPDATE rail.bookings SET state = 'lost'",
            "BEGIN; UPDATE rail.seats SET number = 1; COMMIT",
            "UPDATE rail.seats SET number = 3 - number",
            "SELECT description FROM rail.changes ORDER BY id");

    private static Program.Outcome runStatement(Program client, String statement) throws Exception {
        return client.attempt("psql", "-X", "-At", "-v", "VERBOSITY=sqlstate", "-c", statement);
    }

    @Test
    void schemaAndDataMoveIn() throws Exception {
        try (Connection postgres = PostgresServer.connectToNewDatabase()) {
            URI url = URI.create(postgres.getMetaData().getURL().substring("jdbc:".length()));
            Program source = new Program(
                    cluster.getDirectory(),
                    Map.of(
                            "PGHOST", url.getHost(),
                            "PGPORT", Integer.toString(url.getPort()),
                            "PGUSER", "ordo",
                            "PGDATABASE", postgres.getCatalog()));
            source.run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", getResourcePath("dump_source.sql"));
            source.run("pg_dump", "-f", "dump.sql");
            program.run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", "dump.sql");
            for (String statement : STATEMENTS) {
                Program.Outcome expected = runStatement(source, statement);
                assertThat(expected.output()).as(statement).isNotBlank();
                assertThat(runStatement(program, statement)).as(statement).isEqualTo(expected);
            }
        }
    }
}
