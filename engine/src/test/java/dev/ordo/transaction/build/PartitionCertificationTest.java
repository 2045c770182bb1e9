package dev.ordo.transaction.build;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of a table's partitions beside the transactions that use it. */
class PartitionCertificationTest {
    private static final String CREATE_PARTITION = "CREATE TABLE day3 PARTITION OF bookings FOR VALUES FROM (3) TO (4)";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient seller = cluster.connect(1);
    private final TestClient operator = cluster.connect(2);

    @BeforeEach
    void createTables() {
        seller.execute("CREATE TABLE bookings (day int, id int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)");
        seller.execute("CREATE TABLE day1 PARTITION OF bookings FOR VALUES FROM (1) TO (2)");
        seller.execute("CREATE TABLE day2 PARTITION OF bookings FOR VALUES FROM (2) TO (3)");
        seller.run("CREATE TABLE other_days PARTITION OF bookings DEFAULT");
        cluster.settle();
    }

    @Test
    void saleThatCannotBeReplayedSurvivesChangesOfOtherPartitions() {
        seller.execute("INSERT INTO bookings VALUES (2, 1)");
        seller.execute("INSERT INTO bookings SELECT 2, 1 + count(*) OVER () FROM bookings WHERE day >= 2 AND day < 3");
        operator.run("DROP TABLE day1");
        operator.run(CREATE_PARTITION);
        seller.commit();
        assertThat(seller.run("SELECT count(*) FROM day2")).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"day = 3", "day > 1", "id = 7"})
    void rowOfANewPartitionConflictsWithAScan(String condition) {
        seller.execute("INSERT INTO day2 SELECT 2, count(*) OVER () FROM bookings WHERE " + condition);
        seller.execute("INSERT INTO day2 VALUES (2, 5)");
        operator.run(CREATE_PARTITION);
        operator.run("INSERT INTO bookings VALUES (3, 7)");
        assertThat(catchError(seller::commit).code()).isEqualTo("40001");
    }

    @Test
    void rowForTheDefaultPartitionIsRoutedAgain() {
        seller.execute("INSERT INTO bookings VALUES (3, 1)");
        operator.run(CREATE_PARTITION);
        seller.commit();
        assertThat(seller.run("SELECT tableoid::regclass::text FROM bookings")).containsExactly("day3");
    }

    @ParameterizedTest
    @CsvSource({"1, 40001", "1100, 23514"})
    void newPartitionIsCheckedAgainstLaterRowsOfTheDefaultPartition(int rowCount, String errorCode) {
        operator.run("INSERT INTO bookings SELECT 9, generate_series(1, %d)".formatted(rowCount));
        operator.execute(CREATE_PARTITION);
        seller.run("INSERT INTO bookings VALUES (3, 1)");
        assertThat(catchError(operator::commit).code()).isEqualTo(errorCode);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void newForeignKeyRestrictsConcurrentDeletionsInAPartition(boolean isKeyFirst) {
        operator.execute("INSERT INTO bookings SELECT 1, generate_series(1, 1100)");
        operator.run("CREATE TABLE tickets AS SELECT * FROM bookings");
        cluster.settle();
        operator.execute("ALTER TABLE tickets ADD FOREIGN KEY (day, id) REFERENCES bookings");
        seller.execute("DELETE FROM day1 WHERE day = 1 AND id = 5");
        (isKeyFirst ? operator : seller).commit();
        assertThat(catchError((isKeyFirst ? seller : operator)::commit).code()).isIn("23503", "40001");
    }
}
