package dev.ordo.pgwire.portal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement commits only if its enum parameters still have the labels that the client sent. */
class EnumParameterTest extends ServerFixture {
    private static final String INSERT = "INSERT INTO members VALUES ($1)";
    private static final String REPLACE_GOLD =
            "ALTER TYPE tier RENAME VALUE 'gold' TO 'legacy'; ALTER TYPE tier RENAME VALUE 'silver' TO 'gold'";

    @BeforeEach
    void createMembers() throws IOException {
        client.queryRows("CREATE TYPE tier AS ENUM ('silver', 'gold'); CREATE TABLE members (tier tier, tiers tier[])");
    }

    @ParameterizedTest
    @CsvSource({
        "tier, gold, SELECT 1",
        "tiers, '{NULL,gold}', SELECT 1",
        "tier, gold, SELECT count(*) FROM pg_namespace"
    })
    void renameBeforeCommitAbortsTheBlock(String column, String value, String query) throws IOException {
        client.queryRows("BEGIN; " + query);
        client.pipeline("INSERT INTO members (" + column + ") VALUES ($1)", value)
                .sync();
        otherClient.queryRows(REPLACE_GOLD);
        assertThat(client.query("COMMIT")).contains("E:40001");
    }

    @Test
    void renameBetweenBindAndExecuteAbortsTheStatement() throws IOException {
        client.queryRows("BEGIN");
        client.parse("add", INSERT).bind("portal", "add", "gold").sync();
        otherClient.queryRows(REPLACE_GOLD);
        assertThat(client.execute("portal", 0).sync()).contains("E:40001");
    }

    @Test
    void autocommitStatementIsNotRetriedWithAnotherLabel() throws IOException {
        client.pipeline(INSERT, "gold").send();
        await().until(() -> !otherClient
                .queryRows("SELECT FROM pg_stat_activity WHERE query LIKE 'INSERT INTO members%'")
                .isEmpty());
        otherClient.queryRows(REPLACE_GOLD);
        assertThat(client.sync()).contains("E:40001");
    }

    @Test
    void changeOfOtherLabelsIsNoConflict() throws IOException {
        client.parse("add", INSERT).sync();
        otherClient.queryRows(REPLACE_GOLD);
        client.queryRows("BEGIN");
        client.bind("", "add", "gold").execute("", 0).sync();
        otherClient.queryRows(
                "ALTER TYPE tier RENAME VALUE 'legacy' TO 'old'; ALTER TYPE tier ADD VALUE 'bronze' BEFORE 'gold'");
        assertThat(client.queryRows("COMMIT; SELECT tier FROM members")).containsExactly("gold");
    }

    @Test
    void ownRenameKeepsTheBoundValue() throws IOException {
        client.queryRows("BEGIN");
        client.parse("add", INSERT).bind("portal", "add", "gold").sync();
        client.queryRows(REPLACE_GOLD);
        client.execute("portal", 0).sync();
        assertThat(client.queryRows("COMMIT; SELECT tier FROM members")).containsExactly("legacy");
    }

    @Test
    void literalIsReadAgainInReplay() throws IOException {
        client.queryRows("BEGIN; INSERT INTO members VALUES ('gold')");
        otherClient.queryRows(REPLACE_GOLD);
        assertThat(client.queryRows("COMMIT; SELECT tier FROM members")).containsExactly("gold");
    }
}
