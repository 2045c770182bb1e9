package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs migrations at Ordo and at PostgreSQL, and compares the pgoutput messages of two publications. */
@Timeout(300)
class PgOutputComparisonTest extends StreamComparisonFixture {
    private static final List<String> PUBLICATION_NAMES = List.of("everything", "listed");

    @BeforeEach
    void createSlots() throws Exception {
        client.queryRows("DROP TABLE seats");
        runAtBoth(MigrationGenerator.SCHEMA);
        runAtBoth(
                "CREATE PUBLICATION everything FOR ALL TABLES; CREATE PUBLICATION listed FOR TABLE progress, seats, scans");
        for (String name : PUBLICATION_NAMES) {
            assertThat(runAtBoth("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(name)))
                    .isTrue();
        }
    }

    static LongStream listSeeds() {
        return MigrationGenerator.listSeeds(4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomMigrationsGiveEqualStreams(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        MigrationGenerator generator = new MigrationGenerator(random, true);
        for (int round = 0; round < 100; round++) {
            runAtBoth("BEGIN");
            prepareTransaction();
            for (String statement : generator.generateTransaction()) {
                runAtBoth("SAVEPOINT before_statement");
                if (!runAtBoth(statement) || random.nextInt(10) == 0) {
                    runAtBoth("ROLLBACK TO before_statement");
                }
            }
            assertThat(runAtBoth("COMMIT")).isTrue();
        }
        assertThat(compareStreams()).isGreaterThan(50);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE seats SET a = 9 WHERE id = 1; UPDATE seats SET a = 1 WHERE id = 2; UPDATE seats SET a = 2 WHERE id = 1; ALTER TABLE seats ADD CHECK (a IN (1, 2))",
                "UPDATE seats SET a = 3 WHERE id = 2; UPDATE seats SET a = 2 WHERE id = 1; ALTER TABLE seats ALTER a TYPE int USING a * 100",
                "DELETE FROM holds; TRUNCATE seats, holds",
                "TRUNCATE seats CASCADE; INSERT INTO seats VALUES (3); INSERT INTO holds VALUES (3); DROP TABLE holds",
                "UPDATE seats SET id = 5 WHERE id = 1; CREATE TABLE notes (); DELETE FROM seats WHERE id = 5",
                "TRUNCATE fares",
                "ALTER TABLE scans ADD a int; UPDATE scans SET a = 2; DROP TABLE scans",
                "DELETE FROM scans; ALTER TABLE scans DROP b; ALTER TABLE seats ADD c int; INSERT INTO seats VALUES (3, 3, '', 3)",
                "INSERT INTO scans VALUES (2, 2, '2'); DROP TABLE scans; ALTER TYPE grade RENAME VALUE '2' TO '4'; INSERT INTO fares VALUES (1, '4')",
                "DELETE FROM scans; ALTER PUBLICATION listed DROP TABLE scans; INSERT INTO fares VALUES (1); ALTER PUBLICATION listed ADD TABLE fares",
                "DO $$ BEGIN DELETE FROM scans; BEGIN TRUNCATE scans; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN TRUNCATE holds; END; END $$",
                """
        CREATE FUNCTION log_call() RETURNS int LANGUAGE sql AS 'INSERT INTO fares VALUES (7) RETURNING id';
        ALTER TABLE scans ADD a int DEFAULT log_call(); DELETE FROM scans""",
                """
        CREATE FUNCTION refill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO scans VALUES (8); RETURN NULL; END';
        CREATE TRIGGER early BEFORE TRUNCATE ON scans EXECUTE FUNCTION refill();
        CREATE TRIGGER late AFTER TRUNCATE ON scans EXECUTE FUNCTION refill(); TRUNCATE scans"""
            })
    void migrationGivesEqualStreams(String migration) throws Exception {
        assertThat(runAtBoth("""
                ALTER TABLE seats ADD UNIQUE (a); INSERT INTO seats VALUES (1, 1), (2, 2); INSERT INTO scans VALUES (1, 1, '1');
                CREATE TABLE holds (id int PRIMARY KEY REFERENCES seats ON UPDATE CASCADE ON DELETE CASCADE);
                INSERT INTO holds VALUES (1)""")).isTrue();
        assertThat(runAtBoth(migration)).isTrue();
        compareStreams();
    }

    /** Runs at the start of each generated transaction. */
    void prepareTransaction() throws IOException {}

    /** Returns the number of compared messages. */
    private int compareStreams() throws IOException, SQLException {
        runAtBoth("INSERT INTO progress VALUES (1)");
        int messageCount = 0;
        for (String name : PUBLICATION_NAMES) {
            List<String> expected = readPostgresStream(name, name);
            assertThat(readOrdoStream(name, name)).as("publication=%s", name).containsExactlyElementsOf(expected);
            messageCount += expected.size();
        }
        return messageCount;
    }
}
