package dev.ordo.transaction.build;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that goes on after a build has failed or was rolled back depends on that build's result. */
class UndoneBuildTest {
    private static final String VALIDATION = "ALTER TABLE fares ADD CHECK (price >= 0)";
    private static final String SET_PRICE = "UPDATE fares SET price = $1 WHERE id = 1";
    private static final String REPORT = "INSERT INTO reports VALUES ('done')";

    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);
    private final TestClient writer = cluster.connect(1);

    @BeforeEach
    void createTables() {
        client.execute("CREATE TABLE reports (verdict text)");
        client.execute("CREATE TABLE fares (id int PRIMARY KEY, price int)");
        client.run("INSERT INTO fares SELECT generate_series(1, 1100), 0");
    }

    private void tryAndRollBack(String statement, boolean isValid) {
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        if (isValid) {
            client.execute(statement);
        } else {
            assertThat(catchError(() -> client.execute(statement)).code()).isEqualTo("23514");
        }
        client.getTransaction().rollbackToSavepoint(savepoint);
    }

    private void assertConflicts(String... statements) {
        assertThat(catchError(() -> {
                            for (String statement : statements) {
                                cluster.runFor(Duration.ofMillis(200));
                                client.execute(statement);
                            }
                            client.commit();
                        })
                        .code())
                .isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0  | -1 | ALTER TABLE fares ADD CHECK (price >= 0)
            -1 | 0  | ALTER TABLE fares ADD CHECK (price >= 0)
            0  | -1 | CREATE TABLE copied AS SELECT id FROM fares WHERE price >= 0
            """)
    void laterChangeOfTheResultConflicts(int earlierPrice, int laterPrice, String statement) {
        writer.run(SET_PRICE, earlierPrice);
        tryAndRollBack(statement, earlierPrice >= 0);
        writer.run(SET_PRICE, laterPrice);

        assertConflicts(REPORT, "SELECT price FROM fares WHERE id = 1");
    }

    @Test
    void changeAfterAHandledErrorConflicts() {
        writer.run(SET_PRICE, -1);
        client.execute("DO $$ BEGIN " + VALIDATION + "; EXCEPTION WHEN check_violation THEN " + REPORT + "; END $$");
        writer.run(SET_PRICE, 0);

        assertConflicts("SELECT price FROM fares WHERE id = 1");
    }

    @Test
    void readerConflictsWithAnErrorThatItsSnapshotDoesNotGive() {
        client.execute("SELECT min(price) FROM fares");
        writer.run(SET_PRICE, -1);
        tryAndRollBack(VALIDATION, false);

        assertConflicts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void transactionCommitsWithTheResultOfItsSnapshot(boolean isValid) {
        writer.run(SET_PRICE, isValid ? 0 : -1);
        tryAndRollBack("CREATE TABLE copied AS SELECT id FROM fares", true);
        tryAndRollBack(VALIDATION, isValid);
        client.execute(REPORT);

        assertThat(client.commit()).isPositive();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            23505 | CREATE UNIQUE INDEX ON fares (price)
            23503 | ALTER TABLE fares ADD FOREIGN KEY (price) REFERENCES classes
            23502 | ALTER TABLE fares ALTER price TYPE bigint USING nullif(price, 0), ALTER price SET NOT NULL
            22012 | ALTER TABLE fares ALTER price TYPE bigint USING 1 / price
            23505 | ALTER TABLE fares ALTER id TYPE bigint USING id / 2
            23514 | ALTER TABLE all_fares ATTACH PARTITION fares FOR VALUES FROM (0) TO (10)
            """)
    void snapshotConfirmsEachKindOfError(String errorCode, String statement) {
        client.run("CREATE TABLE classes (id int PRIMARY KEY)");
        client.run("CREATE TABLE all_fares (id int, price int) PARTITION BY RANGE (id)");
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        assertThat(catchError(() -> client.execute(statement)).code()).isEqualTo(errorCode);
        client.getTransaction().rollbackToSavepoint(savepoint);
        client.execute(REPORT);

        assertThat(client.commit()).isPositive();
    }

    @Test
    void readerCommitsBesideAChangeThatKeepsTheResult() {
        client.execute("SELECT min(price) FROM fares");
        writer.run(SET_PRICE, 7);
        tryAndRollBack(VALIDATION, true);

        assertThat(client.commit()).isPositive();
    }
}
