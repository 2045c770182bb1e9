package dev.ordo.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import dev.ordo.acceptance.TestCluster;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.bulkimport.BulkImport;
import dev.ordo.sql.PostgresServer;
import dev.ordo.sql.auth.ScramVerifier;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    private Program loadSource(Connection postgres) throws Exception {
        Program source = createPostgresProgram(postgres);
        source.run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", getResourcePath("dump_source.sql"));
        return source;
    }

    private static void compareAnswers(Program source, Program target) throws Exception {
        for (String statement : STATEMENTS) {
            Program.Outcome expected = runStatement(source, statement);
            assertThat(expected.output()).as(statement).isNotBlank();
            assertThat(runStatement(target, statement)).as(statement).isEqualTo(expected);
        }
    }

    @Test
    void schemaAndDataMoveIn() throws Exception {
        try (Connection postgres = PostgresServer.connectToNewDatabase()) {
            Program source = loadSource(postgres);
            source.run("pg_dump", "-f", "dump.sql");
            program.run("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", "dump.sql");
            compareAnswers(source, program);
        }
    }

    @Test
    void importReadsTheSchemaAndTablesInAnyOrder(@TempDir Path directory) throws Exception {
        try (Connection postgres = PostgresServer.connectToNewDatabase()) {
            Program source = loadSource(postgres);
            List<BulkImport.Source> tables = new ArrayList<>();
            for (String table : List.of("rail.bookings", "rail.customers", "rail.seats", "rail.changes")) {
                String rows = source.run("psql", "-X", "-c", "COPY " + table + " TO STDOUT");
                tables.add(new BulkImport.Source(table, "", ByteSource.wrap(rows.getBytes(UTF_8))));
            }
            // PostgreSQL 17 and later also write this privilege.
            String schema = source.run("pg_dump", "--schema-only") + "GRANT SELECT, MAINTAIN ON rail.seats TO clerk;";
            Backup backup = BulkImport.createBackup(
                    directory.resolve("backup"), ScramVerifier.create(TestCluster.PASSWORD), schema, tables, _ -> {});

            try (TestCluster imported = TestCluster.restore(backup)) {
                Program target = createProgram(imported);
                runStatement(target, "SELECT nextval('rail.invoice_numbers')");
                compareAnswers(source, target);
            }
        }
    }
}
