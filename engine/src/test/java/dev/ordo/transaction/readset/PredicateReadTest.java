package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Filtered scans of statements that replay cannot repeat, beside a site that writes their table. */
class PredicateReadTest {
    private static final String CONDITION = " WHERE state = 'held' AND expiry <= 6000";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient seller = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.run("CREATE TABLE holds (id int PRIMARY KEY, expiry int, state text DEFAULT 'held')");
        client.run("CREATE TABLE reports (total bigint)");
        client.run("INSERT INTO holds SELECT i, i FROM generate_series(1, 12000) i");
        cluster.settle();
        seller.run("SELECT 1");
        cluster.getSite(1).submitDelayNanos = Duration.ofMillis(300).toNanos();
    }

    /** Commits the client's transaction, with change ordered before its validation or after it. */
    private void commitAfter(boolean isInFlight, String change) {
        CompletableFuture<Long> commit = isInFlight ? client.startCommit() : null;
        List.of(change.split(";")).forEach(seller::execute);
        seller.commit();
        cluster.settle();
        cluster.await(isInFlight ? commit : client.startCommit());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            false | UPDATE holds SET state = 'expired' %s | SELECT count(*) FROM holds WHERE state = 'expired'
            true  | UPDATE holds SET state = 'expired' %s | SELECT count(*) FROM holds WHERE state = 'expired'
            true  | DELETE FROM holds %s AND NOT EXISTS (SELECT FROM reports WHERE total = id) | SELECT 12000 - count(*) FROM holds
            true  | WITH old AS (DELETE FROM holds %s RETURNING id) INSERT INTO reports SELECT id FROM old | SELECT count(*) FROM reports
            false | CREATE TABLE expired AS SELECT * FROM holds %s | SELECT count(*) FROM expired
            """)
    void conflictsExactlyWithChangesOfItsMatches(boolean hasIndex, String statement, String countQuery) {
        if (hasIndex) {
            client.run("CREATE INDEX ON holds (state)");
        }
        int id = 1;
        for (boolean isInFlight : List.of(false, true)) {
            for (String change : List.of(
                    "DELETE FROM holds WHERE id = " + id++,
                    "UPDATE holds SET state = 'sold' WHERE id = " + id++,
                    "UPDATE holds SET expiry = 1 WHERE id = 7000 + " + id++,
                    "INSERT INTO holds VALUES (-" + id++ + ", 1)")) {
                client.execute(statement.formatted(CONDITION));
                assertThat(catchError(() -> commitAfter(isInFlight, change)).code())
                        .as(change)
                        .isEqualTo("40001");
            }
        }
        client.execute(statement.formatted(CONDITION));
        seller.run("UPDATE holds SET state = 'sold' WHERE id = 9000");
        cluster.settle();
        commitAfter(
                true,
                "DELETE FROM holds WHERE id = 9001; INSERT INTO holds VALUES (1, 9000); UPDATE holds SET expiry = 6001 WHERE id = 9002");

        assertThat(client.run(countQuery)).containsExactly("6000");
    }

    @Test
    void countsConsecutiveMatchesAsOneRange() {
        client.run("INSERT INTO holds SELECT i, 1 FROM generate_series(12001, 28000) i");
        String report = "INSERT INTO reports SELECT count(*) FROM holds" + CONDITION;
        client.execute(report);
        assertThat(catchError(() -> commitAfter(true, "DELETE FROM holds WHERE id = 27500"))
                        .code())
                .isEqualTo("40001");
        client.execute(report);
        commitAfter(true, "INSERT INTO holds VALUES (28001, 9000)");

        assertThat(client.run("SELECT total FROM reports")).containsExactly("21999");
    }

    @Test
    void replaysALaterUpdateOfAHotRow() {
        client.run("INSERT INTO reports VALUES (0)");
        cluster.settle();
        client.execute("SELECT count(*) FROM holds WHERE expiry <= 11000");
        client.execute("UPDATE reports SET total = total + 1");
        commitAfter(true, "UPDATE reports SET total = total + 1; DELETE FROM holds WHERE id = 12000");

        assertThat(client.run("SELECT total FROM reports")).containsExactly("2");
    }

    @Test
    void conflictsIfTheReplayOfAnEarlierStatementAddsAMatch() {
        client.executeHeld("INSERT INTO holds SELECT 0, 0 FROM reports");
        client.executeHeld("INSERT INTO reports SELECT count(*) FROM holds WHERE expiry <= 11000");

        assertThat(catchError(() -> commitAfter(true, "INSERT INTO reports VALUES (0)"))
                        .code())
                .isEqualTo("40001");
    }

    @Test
    void conflictsIfItsOwnDdlHasChangedTheMeaningOfTheCondition() {
        client.execute("ALTER TABLE holds RENAME id TO hold_id");
        client.execute("ALTER TABLE holds RENAME expiry TO id");
        client.execute("DELETE FROM holds WHERE id % 6000 = 1");

        assertThat(catchError(() -> commitAfter(true, "INSERT INTO holds VALUES (0, 1)"))
                        .code())
                .isEqualTo("40001");
    }

    @Test
    void fillsNullsAndSetsNotNullAsDjangoDoes() {
        client.run("UPDATE holds SET expiry = NULL WHERE id <= 3");
        Runnable migration = () -> List.of(
                        "ALTER TABLE holds ALTER expiry SET DEFAULT 0",
                        "UPDATE holds SET expiry = 0 WHERE expiry IS NULL",
                        "ALTER TABLE holds ALTER expiry SET NOT NULL",
                        "ALTER TABLE holds ALTER expiry DROP DEFAULT")
                .forEach(client::execute);
        for (String change :
                List.of("INSERT INTO holds VALUES (0, NULL)", "UPDATE holds SET state = 'sold' WHERE id = 1")) {
            migration.run();
            assertThat(catchError(() -> commitAfter(true, change)).code()).isEqualTo("40001");
        }
        migration.run();
        commitAfter(true, "INSERT INTO holds VALUES (-1, 5)");

        assertThat(client.run("SELECT id FROM holds WHERE expiry = 0")).containsExactly("0", "1", "2", "3");
    }
}
