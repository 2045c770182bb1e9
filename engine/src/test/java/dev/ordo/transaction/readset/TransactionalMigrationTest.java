package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration in one transaction, on a table that another site writes meanwhile. */
class TransactionalMigrationTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient migrator = cluster.connect(1);
    private final TestClient seller = cluster.connect(2);

    private void createTables(int rowCount) {
        migrator.run("CREATE TABLE vouchers (id int PRIMARY KEY)");
        migrator.run("CREATE TABLE orders (id int PRIMARY KEY, code int, note text)");
        migrator.run("INSERT INTO vouchers SELECT generate_series(1, 10)");
        migrator.run("INSERT INTO orders SELECT i, i FROM generate_series(1, $1::int) i", rowCount);
        cluster.settle();
        seller.run("SELECT 1");
        cluster.getSite(1).submitDelayNanos = Duration.ofMillis(300).toNanos();
    }

    private void changeOrders(int firstId) {
        seller.execute("DELETE FROM orders WHERE id = $1", firstId);
        seller.execute("UPDATE orders SET code = -code WHERE id = $1", firstId + 1);
        seller.run("INSERT INTO orders VALUES ($1, $1)", -firstId);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 12_000})
    void indexesTheRowsThatChangeBeforeAndDuringItsCommit(int rowCount) {
        createTables(rowCount);
        migrator.execute("ALTER TABLE orders ADD voucher_id int REFERENCES vouchers, ADD rank int DEFAULT 7");
        migrator.execute("CREATE INDEX ON orders (rank, code)");
        changeOrders(1);
        CompletableFuture<Long> commit = migrator.startCommit();
        changeOrders(3);
        assertThat(commit).isNotDone();
        cluster.await(commit);
        cluster.settle();

        String query = "SELECT code FROM orders WHERE rank = 7 AND code < 7 ORDER BY code";
        assertThat(seller.run("EXPLAIN " + query)).anyMatch(line -> line.contains("orders_rank_code_idx"));
        assertThat(seller.run(query)).containsExactly("-4", "-3", "-2", "-1", "5", "6");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE orders ADD UNIQUE (code)                    | 7    | 23505
            CREATE UNIQUE INDEX ON orders (abs(code)) WHERE id > 0  | -7   | 23505
            ALTER TABLE orders ADD FOREIGN KEY (code) REFERENCES vouchers | 11 | 23503
            ALTER TABLE orders ADD CHECK (code > 0)                 | 0    | 23514
            ALTER TABLE orders ALTER code SET NOT NULL              | NULL | 23502
            """)
    void checksConcurrentRowsAgainstItsConstraints(String statement, String invalidCode, String expectedState) {
        createTables(8);
        String invalidInsert = "INSERT INTO orders VALUES (20, " + invalidCode + ")";
        for (boolean isInFlight : List.of(false, true)) {
            migrator.execute(statement);
            CompletableFuture<Long> commit = isInFlight ? migrator.startCommit() : null;
            seller.run(invalidInsert);
            assertThat(catchError(() -> cluster.await(isInFlight ? commit : migrator.startCommit()))
                            .code())
                    .isEqualTo(expectedState);
            seller.run("DELETE FROM orders WHERE id = 20");
            cluster.settle();
        }

        migrator.execute(statement);
        seller.run("UPDATE orders SET code = 9 WHERE id = 1");
        CompletableFuture<Long> commit = migrator.startCommit();
        seller.run("INSERT INTO orders VALUES (21, 1)");
        cluster.await(commit);
        cluster.settle();
        assertThat(seller.run("SELECT id FROM orders WHERE code = 1")).containsExactly("21");
        assertThat(catchError(() -> seller.run(invalidInsert)).code()).isEqualTo(expectedState);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(-1, 11000)", "(-1, -5), (-2, -5)"})
    void findsConcurrentDuplicatesOfAnIndexInChunks(String rows) {
        createTables(12_000);
        migrator.execute("CREATE UNIQUE INDEX ON orders (code)");
        seller.run("INSERT INTO orders VALUES " + rows);

        assertThat(catchError(migrator::commit).code()).isEqualTo("23505");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0'; ALTER TABLE orders ADD CHECK (is_valid(code))",
                "ALTER TABLE orders ADD CONSTRAINT positive CHECK (code > 0); ALTER TABLE orders DROP CONSTRAINT positive",
                "ALTER TABLE orders ADD UNIQUE (code); DELETE FROM orders WHERE id = 9",
                "INSERT INTO vouchers VALUES (-3), (-4); ALTER TABLE orders ADD FOREIGN KEY (code) REFERENCES vouchers",
                "SELECT count(note) FROM orders",
                "SELECT count(*) FROM orders WHERE code = -3",
                "UPDATE orders SET note = 'x' WHERE id = 4"
            })
    void conflictsIfItsOutcomeCouldDependOnTheChangedRows(String statement) {
        createTables(10);
        migrator.execute("CREATE INDEX ON orders (code)");
        List.of(statement.split(";")).forEach(migrator::execute);
        changeOrders(3);

        assertThat(catchError(migrator::commit).code()).isEqualTo("40001");
    }

    @Test
    void leavesNoOrphanIfAForeignKeyIsCheckedThroughTheNewIndex() {
        createTables(5);
        seller.run("ALTER TABLE orders ADD FOREIGN KEY (code) REFERENCES vouchers");
        cluster.settle();
        migrator.execute("CREATE INDEX ON orders (code)");
        migrator.execute("DELETE FROM vouchers WHERE id = 9");
        seller.run("INSERT INTO orders VALUES (9, 9)");

        assertThat(catchError(migrator::commit).code()).isEqualTo("40001");
    }

    @Test
    void failsIfAConcurrentRowIsTooLongForTheIndex() {
        createTables(10);
        migrator.execute("CREATE INDEX notes ON orders (note)");
        seller.run("UPDATE orders SET note = repeat('x', 9000) WHERE id = 5");

        assertThat(catchError(migrator::commit).code()).isEqualTo("54000");
        assertThat(migrator.run("SELECT to_regclass('notes')")).containsExactly("null");
    }

    @Test
    void aSmallStepOfAnOnlineBuildIsReplayed() {
        createTables(10);
        String tag = migrator.execute(
                        "SCHEMA CHANGE START ONLINE ALTER TABLE orders ADD UNIQUE (code), ADD CHECK (code <> 0)")
                .getCommandTag();
        migrator.commit();
        String changeOid = tag.substring(tag.lastIndexOf(' ') + 1);
        migrator.executeHeld("SCHEMA CHANGE STEP " + changeOid + " ROWS 15");
        changeOrders(1);
        migrator.commit();
        migrator.run("SCHEMA CHANGE FINISH " + changeOid);

        assertThat(migrator.run("SELECT code FROM orders WHERE code < 5 ORDER BY code"))
                .containsExactly("-2", "-1", "3", "4");
    }

    @Test
    void conflictsIfItInsertsAKeyThatWasInsertedAndDeletedDuringItsCommit() {
        createTables(10);
        migrator.execute("INSERT INTO orders VALUES (50, 50)");
        migrator.execute("CREATE INDEX ON orders (code)");
        CompletableFuture<Long> commit = migrator.startCommit();
        seller.execute("INSERT INTO orders VALUES (50, 0)");
        seller.run("DELETE FROM orders WHERE id = 50");

        assertThat(catchError(() -> cluster.await(commit)).code()).isEqualTo("40001");
    }
}
