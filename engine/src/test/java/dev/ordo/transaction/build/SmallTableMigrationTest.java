package dev.ordo.transaction.build;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations that both rewrite a small table and add members to it, which the transaction would otherwise scan for by itself. */
class SmallTableMigrationTest {
    private static final String REWRITE = "ALTER TABLE bookings ALTER price TYPE numeric(12, 3)";
    private static final String ADD_UNIQUE = "CREATE UNIQUE INDEX ON bookings (code)";
    private static final String ADD_FOREIGN_KEY = "ALTER TABLE bookings ADD FOREIGN KEY (trip_id) REFERENCES trips";
    private static final String ADD_CHECKS = "ALTER TABLE bookings ADD CHECK (price > 0), ALTER code SET NOT NULL";

    private final VirtualCluster cluster = new VirtualCluster(2);
    private final TestClient client = cluster.connect(1);
    private final TestClient other = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.execute("CREATE TABLE trips (id int PRIMARY KEY)");
        client.execute("CREATE TABLE bookings (id int PRIMARY KEY, trip_id int, code text, price int)");
        client.execute("INSERT INTO trips VALUES (1)");
        client.run("INSERT INTO bookings SELECT n, 1, 'c' || n, 100 FROM generate_series(1, 20) n");
        cluster.settle();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                REWRITE + ";" + ADD_UNIQUE + ";" + ADD_CHECKS + ";" + ADD_FOREIGN_KEY,
                ADD_UNIQUE + ";" + REWRITE,
                ADD_UNIQUE + ";" + ADD_CHECKS + ";" + ADD_FOREIGN_KEY + ";" + REWRITE,
                ADD_UNIQUE + ";" + ADD_FOREIGN_KEY
                        + "; ALTER TABLE bookings ALTER trip_id TYPE bigint USING trip_id * 1"
            })
    void migrationCommitsBesideWriters(String statements) {
        Arrays.stream(statements.split(";")).forEach(client::execute);
        other.run("UPDATE bookings SET code = 'moved' WHERE id = 1");
        other.run("INSERT INTO bookings VALUES (0, 1, 'c1', 7)");
        client.commit();
        cluster.settle();

        assertThat(client.run("SELECT id FROM bookings WHERE code IN ('c1', 'moved') ORDER BY code"))
                .containsExactly("0", "1");
        assertThat(cluster.getSite(2).dumpTables()).hasSize(1 + 2 * 21);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            23505 | code = 'c2'
            23502 | code = NULL
            23503 | trip_id = 2
            23514 | price = -1
            """)
    void violationOfAnEarlierMemberFailsTheCommit(String errorCode, String assignment) {
        client.execute(ADD_UNIQUE);
        client.execute(ADD_CHECKS);
        client.execute(ADD_FOREIGN_KEY);
        client.execute(REWRITE + " USING abs(price)");
        other.run("UPDATE bookings SET " + assignment + " WHERE id = 1");

        assertThat(catchError(client::commit).code()).isEqualTo(errorCode);
    }

    @Test
    void scanIsCertifiedAgainAfterARollbackOfTheRewrite() {
        client.execute(ADD_UNIQUE);
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        client.execute(REWRITE);
        client.getTransaction().rollbackToSavepoint(savepoint);
        other.run("INSERT INTO bookings VALUES (0, 1, 'new', 7)");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void readThroughTheNewIndexKeepsItsScanCertified() {
        client.execute(ADD_UNIQUE);
        client.execute("SELECT id FROM bookings WHERE code = 'new'");
        client.execute(REWRITE);
        other.run("INSERT INTO bookings VALUES (0, 1, 'new', 7)");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }
}
