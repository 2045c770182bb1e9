package dev.ordo.acceptance;

import static dev.ordo.acceptance.Jdbc.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.ordo.bench.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Roles are changed at site 1 and used at site 2. */
class RolesTest {
    private static TestCluster cluster;
    private static Connection administrator;
    private static Connection remoteAdministrator;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(3);
        administrator = cluster.connect(1);
        // Once this client is attached at site 2, its commits return only after that site has applied them.
        remoteAdministrator = cluster.connect(2);
        execute(remoteAdministrator, "CREATE TABLE notes (id serial PRIMARY KEY, body text)");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        administrator.close();
        remoteAdministrator.close();
        cluster.close();
    }

    private static Connection connect(String user, String password) throws SQLException, IOException {
        return new Endpoint(cluster.getCluster().getEndpoint(List.of(2)).url(), user, password).connect("roles");
    }

    private static String getErrorState(ThrowingCallable action) {
        return catchThrowableOfType(SQLException.class, action).getSQLState();
    }

    @Test
    void appliesChangesToOpenConnectionsAtOtherSites() throws Exception {
        execute(administrator, "CREATE USER clerk PASSWORD 'first'");
        assertThat(getErrorState(() -> connect("clerk", "wrong"))).isEqualTo("28P01");
        try (Connection clerk = connect("clerk", "first")) {
            assertThat(getErrorState(() -> execute(clerk, "SELECT id FROM notes")))
                    .isEqualTo("42501");
            assertThat(getErrorState(() -> execute(clerk, "SET ROLE ordo"))).isEqualTo("42501");
            assertThat(getErrorState(() -> execute(clerk, "SELECT ordo_set_replay(false)")))
                    .isEqualTo("42501");

            execute(administrator, "GRANT SELECT ON notes TO clerk");
            execute(clerk, "SELECT id FROM notes");
            execute(administrator, "REVOKE SELECT ON notes FROM clerk");
            assertThat(getErrorState(() -> execute(clerk, "SELECT id FROM notes")))
                    .isEqualTo("42501");

            execute(clerk, "ALTER ROLE clerk PASSWORD 'second'");
            assertThat(getErrorState(() -> connect("clerk", "first"))).isEqualTo("28P01");
            connect("clerk", "second").close();

            execute(administrator, "DROP ROLE clerk");
            assertThat(getErrorState(() -> execute(clerk, "SELECT id FROM notes")))
                    .isEqualTo("42704");
        }
    }

    @Test
    void logsLoginsAndDefinitionsWithUserAndAddress() throws Exception {
        execute(remoteAdministrator, "CREATE USER auditor SUPERUSER PASSWORD 'audit-secret'");
        assertThat(getErrorState(() -> connect("auditor\nforged", "wrong"))).isEqualTo("28P01");
        try (Connection auditor = connect("auditor", "audit-secret")) {
            execute(auditor, "CREATE TABLE audited (id int)");
            execute(auditor, "GRANT SELECT ON audited TO PUBLIC");
            execute(auditor, "DROP TABLE audited");
        }
        execute(remoteAdministrator, "DROP ROLE auditor");

        Path logFile = cluster.getDirectory().resolve("site-2.log");
        assertTimeoutPreemptively(Duration.ofSeconds(30), () -> {
            while (!Files.readString(logFile).contains("DROP ROLE auditor")) {
                Thread.sleep(20);
            }
        });
        assertThat(Files.readString(logFile).replaceAll(" pid=\\d+,", ""))
                .containsSubsequence(
                        "event=ddl, address=127.0.0.1, user=\"ordo\", statement: CREATE USER auditor SUPERUSER PASSWORD $1",
                        "event=login_failed, address=127.0.0.1, user=\"auditor forged\"",
                        "event=login, address=127.0.0.1, user=\"auditor\"",
                        "user=\"auditor\", statement: CREATE TABLE audited",
                        "user=\"auditor\", statement: GRANT SELECT ON audited",
                        "user=\"auditor\", statement: DROP TABLE audited")
                .doesNotContain("audit-secret");
    }

    @Test
    void keepsLastAdministrator() {
        for (String option : List.of("NOSUPERUSER", "NOLOGIN", "PASSWORD NULL")) {
            assertThat(getErrorState(() -> execute(administrator, "ALTER ROLE ordo " + option)))
                    .isEqualTo("55000");
        }
    }

    @Test
    void writesNoPlaintextPasswordToDisk() throws Exception {
        String password = "Zq7-kestrel-41xV";
        String conditionalCreation = """
                DO $$ BEGIN
                    IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = 'service') THEN
                        CREATE USER service PASSWORD '%s';
                    END IF;
                    INSERT INTO notes (body) VALUES ('Jm3-' || 'osprey-92bT');
                END $$""".formatted(password);
        execute(administrator, conditionalCreation);
        execute(administrator, conditionalCreation);
        execute(administrator, "ALTER ROLE service PASSWORD '" + password + "'");
        assertThat(getErrorState(() -> execute(administrator, "CREATE USER service PASSWORD '" + password + "'")))
                .isEqualTo("42710");
        connect("service", password).close();

        assertThat(findFilesContaining("Jm3-osprey-92bT"))
                .as("files with a row's text")
                .isNotEmpty();
        assertThat(findFilesContaining(password)).isEmpty();
    }

    private static List<Path> findFilesContaining(String text) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.getDirectory())) {
            return paths.filter(Files::isRegularFile)
                    .filter(path -> readFile(path).contains(text))
                    .toList();
        }
    }

    private static String readFile(Path path) {
        try {
            return Files.readString(path, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
