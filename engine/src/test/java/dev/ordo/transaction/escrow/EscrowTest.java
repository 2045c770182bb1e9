package dev.ordo.transaction.escrow;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Escrow columns. In most tests, another site sells 3 seats between a transaction's statements and its commit. */
class EscrowTest {
    private static final String LOAD = "SELECT * FROM stock WHERE id = 1";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient other = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.run(
                "CREATE TABLE stock (id int PRIMARY KEY, sold int, capacity int, price int, CONSTRAINT bound CHECK (sold BETWEEN 0 AND capacity))");
        client.run("CREATE TABLE copies (value int)");
        client.run("INSERT INTO stock VALUES (1, 10, 20, 5), (2, 0, 20, 5)");
        client.run("ALTER TABLE stock ALTER COLUMN sold SET (escrow = true)");
        cluster.settle();
        other.run("SELECT 1");
    }

    /** Returns the first row of query after the commit, or the SQLSTATE of its failure. */
    private String commitAfterUpdate(String statements, String concurrentUpdate, String query) {
        Arrays.stream(statements.replace("LOAD", LOAD).split(";")).forEach(client::execute);
        other.run(concurrentUpdate);
        try {
            client.commit();
        } catch (SqlException e) {
            return e.code();
        }
        return client.run(query).getFirst();
    }

    private String commitAfterSale(String statements, String query) {
        return commitAfterUpdate(statements, "UPDATE stock SET sold = sold + 3 WHERE id = 1", query);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            14    | LOAD; UPDATE stock SET sold = 11, capacity = 20, price = 5 WHERE id = 1
            14    | LOAD FOR UPDATE; UPDATE stock SET sold = sold + 1 WHERE id = 1 AND sold < capacity
            13    | LOAD; UPDATE stock SET sold = 10, price = 6 WHERE id = 1
            15    | LOAD; UPDATE stock SET sold = 11 WHERE id = 1; LOAD; UPDATE stock SET sold = 12 WHERE id = 1
            14    | LOAD; UPDATE stock SET sold = CASE WHEN id = 1 THEN 11 ELSE sold END
            14    | LOAD; INSERT INTO stock VALUES (1, 11, 20, 5) ON CONFLICT (id) DO UPDATE SET sold = excluded.sold
            15    | UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold; UPDATE stock SET sold = 12 WHERE id = 1
            2     | UPDATE stock SET sold = 2 WHERE id = 1
            2     | SELECT price FROM stock WHERE id = 1; UPDATE stock SET sold = 2 WHERE id = 1
            2     | SELECT sold FROM stock WHERE id = 2; UPDATE stock SET sold = 2 WHERE id = 1
            3     | UPDATE stock SET sold = 2 WHERE id = 1; LOAD; UPDATE stock SET sold = 3 WHERE id = 1
            40001 | LOAD; UPDATE stock SET sold = 18 WHERE id = 1
            40001 | LOAD; UPDATE stock SET sold = 11 WHERE id = 1 AND sold = 10
            40001 | LOAD; UPDATE stock SET sold = 11 WHERE id = 1 AND sold = 13; INSERT INTO copies VALUES (1)
            40001 | LOAD AND sold < 12; UPDATE stock SET sold = 11 WHERE id = 1
            40001 | SELECT capacity - sold FROM stock WHERE id = 1; UPDATE stock SET sold = 11 WHERE id = 1
            40001 | SELECT sold FROM stock WHERE id = 2 UNION ALL SELECT sold + 0 FROM stock; INSERT INTO copies VALUES (1)
            40001 | LOAD; UPDATE stock SET sold = (SELECT max(sold) + 1 FROM stock) WHERE id = 1
            40001 | LOAD; UPDATE stock SET sold = NULL WHERE id = 1
            40001 | LOAD; DELETE FROM stock WHERE id = 1; INSERT INTO stock VALUES (1, 11, 20, 5)
            40001 | LOAD; UPDATE stock SET id = 3 WHERE id = 1; UPDATE stock SET sold = 11 WHERE id = 3
            """)
    void addsTheDifferenceOrAborts(String expected, String statements) {
        assertThat(commitAfterSale(statements, "SELECT sold FROM stock WHERE id = 1"))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE stock SET price = 6",
                "UPDATE stock SET sold = NULL",
                "DELETE FROM stock",
                "ALTER TABLE stock ALTER sold TYPE numeric"
            })
    void certifiesEverythingElse(String update) {
        assertThat(commitAfterUpdate("LOAD; UPDATE stock SET sold = 11 WHERE id = 1", update, LOAD))
                .isEqualTo("40001");
    }

    @Test
    void copiesTheCurrentValueInSqlAndTheReadValueFromTheClient() {
        assertThat(commitAfterSale(
                        "LOAD; INSERT INTO copies VALUES (10); INSERT INTO copies SELECT sold FROM stock WHERE id = 1",
                        "SELECT min(value), max(value) FROM copies"))
                .isEqualTo("10,13");
    }

    @Test
    void maintainsIndexesAndGeneratedColumns() {
        client.run("CREATE INDEX ON stock (sold)");
        client.run("ALTER TABLE stock ADD free int GENERATED ALWAYS AS (capacity - sold) STORED");
        cluster.settle();
        assertThat(commitAfterSale(
                        "SELECT sold FROM stock WHERE sold > 5; UPDATE stock SET sold = 11 WHERE id = 1",
                        "SELECT count(*), min(sold), min(free) FROM stock WHERE sold > 5"))
                .isEqualTo("1,14,6");
    }

    @Test
    void keepsTheDifferenceAcrossASavepoint() {
        client.execute(LOAD);
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        client.execute("UPDATE stock SET sold = 7 WHERE id = 2");
        client.getTransaction().rollbackToSavepoint(savepoint);
        assertThat(commitAfterSale("UPDATE stock SET sold = 11 WHERE id = 1", "SELECT sum(sold) FROM stock"))
                .isEqualTo("14");
    }

    @Test
    void certifiesAReadThatWasRolledBack() {
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        client.execute(LOAD);
        client.getTransaction().rollbackToSavepoint(savepoint);
        assertThat(commitAfterSale("UPDATE stock SET sold = 11 WHERE id = 1", LOAD))
                .isEqualTo("40001");
    }

    @Test
    void treatsAWriteAsBlindWhileTheReadIsHeld() {
        client.executeHeld(LOAD);
        assertThat(commitAfterSale("UPDATE stock SET sold = 11 WHERE id = 1", LOAD))
                .isEqualTo("40001");
    }

    @Test
    void addsDecimalsExactlyAndDetectsOverflow() {
        client.run("CREATE TABLE totals (amount numeric(6, 2), hits bigint)");
        client.run("ALTER TABLE totals ALTER amount SET (escrow = unchecked), ALTER hits SET (escrow = 'unchecked')");
        client.run("INSERT INTO totals VALUES (0.10, 0)");
        cluster.settle();
        String query = "SELECT * FROM totals";
        String update = "UPDATE totals SET amount = amount + 0.2, hits = hits + 1";
        assertThat(commitAfterUpdate(query + "; UPDATE totals SET amount = 1.15, hits = 1", update, query))
                .isEqualTo("1.35,2");
        assertThat(commitAfterUpdate(query + "; UPDATE totals SET hits = " + Long.MAX_VALUE, update, query))
                .isEqualTo("40001");
    }

    @Test
    void sellsExactlyTheCapacityFromAllSites() {
        client.run("UPDATE stock SET sold = 0, capacity = 300");
        cluster.settle();
        List<TestClient> sellers = List.of(client, other, cluster.connect(3));
        List<CompletableFuture<Long>> commits = new ArrayList<>();
        while (true) {
            TestClient seller = sellers.get(commits.size() % 3);
            int sold = Integer.parseInt(readRows(seller.execute("SELECT sold FROM stock WHERE id = 1 FOR UPDATE"))
                    .getFirst());
            if (sold == 300) {
                seller.rollback();
                break;
            }
            seller.execute("UPDATE stock SET sold = $1 WHERE id = 1", sold + 1);
            commits.add(seller.startCommit());
            cluster.runFor(Duration.ofMillis(2));
        }
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(commits.subList(0, 290)).allMatch(commit -> commit.state() == Future.State.SUCCESS);
        assertThat(commits)
                .filteredOn(commit -> commit.state() == Future.State.SUCCESS)
                .hasSize(300);
    }

    @Test
    void keepsAnEscrowColumnWithItsCheck() {
        assertThat(client.notices).anyMatch(notice -> notice.endsWith("are: sold >= 0 AND sold <= capacity"));
        for (String action : List.of(
                "ALTER price SET (escrow = true)",
                "DROP CONSTRAINT bound",
                "DROP capacity",
                "ALTER id SET (escrow = unchecked)")) {
            assertThat(catchError(() -> client.run("ALTER TABLE stock " + action))
                            .code())
                    .as(action)
                    .isEqualTo("42P16");
        }
        assertThat(catchError(() -> client.run("ALTER TABLE stock ALTER sold TYPE float8"))
                        .code())
                .isEqualTo("42804");
        assertThat(catchError(() -> client.run("ALTER TABLE stock ALTER sold SET (escrow = maybe)"))
                        .code())
                .isEqualTo("22023");
        client.run("CREATE FUNCTION is_small(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 < 9'");
        client.run("ALTER TABLE copies ADD CHECK (is_small(value)), ALTER value SET (escrow)");
        assertThat(catchError(() -> client.run("DROP FUNCTION is_small CASCADE"))
                        .code())
                .isEqualTo("42P16");

        client.run("ALTER TABLE stock ALTER sold RESET (escrow), DROP CONSTRAINT bound");
        cluster.settle();
        assertThat(commitAfterSale("LOAD; UPDATE stock SET sold = 11 WHERE id = 1", LOAD))
                .isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            overwrite | 14 2027-01-02 | LOAD; UPDATE stock SET sold = 11, updated_at = '2027-01-02' WHERE id = 1
            overwrite | 14 2027-01-02 | LOAD FOR UPDATE; UPDATE stock SET sold = 11, price = 5, updated_at = '2027-01-02' WHERE id = 1 RETURNING *
            overwrite | 14 2027-01-03 | LOAD FOR UPDATE; UPDATE stock SET sold = 11 WHERE id = 1
            overwrite | 13 2027-01-03 | SELECT updated_at FROM stock; INSERT INTO copies VALUES (1)
            overwrite | 40001         | LOAD; UPDATE stock SET sold = 11 WHERE id = 1 AND updated_at IS NULL
            overwrite | 40001         | SELECT updated_at + 1 FROM stock; INSERT INTO copies VALUES (1)
            false     | 40001         | LOAD; UPDATE stock SET sold = 11, updated_at = '2027-01-02' WHERE id = 1
            """)
    void overwriteColumnTakesTheLastWrite(String option, String expected, String statements) {
        client.run("ALTER TABLE stock ADD updated_at date, ALTER updated_at SET (escrow = %s)".formatted(option));
        cluster.settle();

        assertThat(commitAfterUpdate(
                        statements,
                        "UPDATE stock SET sold = sold + 3, updated_at = '2027-01-03' WHERE id = 1",
                        "SELECT sold || ' ' || updated_at FROM stock WHERE id = 1"))
                .isEqualTo(expected);
    }
}
