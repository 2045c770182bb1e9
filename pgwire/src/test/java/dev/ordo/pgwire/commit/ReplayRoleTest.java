package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement runs again only as a role that its session's user still has, under the same name. */
class ReplayRoleTest extends ServerFixture {
    private static final String SCHEMA = """
            CREATE ROLE clerk; CREATE ROLE staff IN ROLE clerk; CREATE ROLE guest; CREATE ROLE auditor SUPERUSER;
            CREATE USER app PASSWORD 'long enough secret' IN ROLE staff, guest;
            CREATE TABLE vault (id int PRIMARY KEY, secret text); INSERT INTO vault VALUES (1, 'old');
            CREATE TABLE copies (secret text);
            GRANT ALL ON vault, copies TO clerk""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            E:42501 | clerk | secret          | REVOKE staff FROM app
            E:42501 | clerk | secret          | REVOKE clerk FROM staff
            E:42501 | clerk | secret          | DROP ROLE staff
            E:42704 | clerk | secret          | ALTER ROLE clerk RENAME TO former; ALTER ROLE auditor RENAME TO clerk
            E:40001 | clerk | initcap(secret) | REVOKE staff FROM app
            """)
    void lostRoleReadsNoNewRow(String expected, String roleName, String expression, String ddl) throws IOException {
        assertThat(commitBeside(roleName, expression, ddl)).contains(expected);
        assertThat(client.queryRows("TABLE copies")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            clerk | REVOKE guest FROM app
            clerk | REVOKE staff FROM app; GRANT clerk TO app
            clerk | ALTER ROLE guest RENAME TO visitor
            app   | ALTER TABLE vault ADD note text
            """)
    void keptRoleIsReplayed(String roleName, String ddl) throws IOException {
        assertThat(commitBeside(roleName, "secret", ddl)).contains("C:COMMIT");
        assertThat(client.queryRows("TABLE copies")).containsExactly("new");
    }

    /** Returns the response to the COMMIT of a block that has copied the secret as roleName before ddl. */
    private List<String> commitBeside(String roleName, String expression, String ddl) throws IOException {
        client.queryRows(SCHEMA);
        try (WireClient member = server.openSocket()) {
            member.logIn("app", "long enough secret", Map.of());
            member.queryRows("SET ROLE guest; RESET ROLE");
            member.queryRows(
                    "BEGIN; SET LOCAL ROLE %s; INSERT INTO copies SELECT %s FROM vault WHERE id = 1; RESET ROLE"
                            .formatted(roleName, expression));
            client.queryRows(ddl + "; UPDATE vault SET secret = 'new'");
            return member.query("COMMIT");
        }
    }
}
