package dev.ordo.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks generated statements. The system property {@code ordo.seedCount} sets the number of schemas. */
class GeneratedStatementsTest {
    private static final int SEED_COUNT = Integer.getInteger("ordo.seedCount", 6);
    private static final int STATEMENTS_PER_SEED = 300;

    @Test
    void resultsAgreeWithPostgres() throws Exception {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            StatementGenerator generator = new StatementGenerator(seed);
            try (PostgresComparison comparison = new PostgresComparison()) {
                generator.generateSchema().forEach(comparison::compare);
                InMemorySpillSpace spillSpace =
                        new InMemorySpillSpace(seed % 3 == 2 ? seed * 50 % 1000 : Long.MAX_VALUE);
                comparison.getDatabase().setSpillSpace(spillSpace);
                comparison.getDatabase().setReplanningRowCount(seed % 3 == 1 ? 0 : Long.MAX_VALUE);
                for (int i = 0;
                        i < STATEMENTS_PER_SEED && comparison.getDifferences().isEmpty();
                        i++) {
                    comparison.compare(i % 5 == 0 ? generator.generateModification() : generator.generateQuery());
                }
                assertThat(String.join("", comparison.getDifferences()))
                        .as("seed=%d", seed)
                        .isEmpty();
                assertThat(spillSpace.openFileCount).isZero();
                assertThat(comparison.getSuccessCount()).isGreaterThan(STATEMENTS_PER_SEED * 3 / 4);
            }
        }
    }

    /** A statement whose read set no write touches has to give the same result and the same writes afterwards. */
    @Test
    void readSetsAreComplete() {
        int unaffectedCount = 0;
        for (long seed = 0; seed < SEED_COUNT * 3L; seed++) {
            StatementGenerator generator = new StatementGenerator(seed);
            TestDatabase database = new TestDatabase();
            generator.generateSchema().forEach(statement -> observe(database, statement, "COMMIT"));
            for (int i = 0; i < STATEMENTS_PER_SEED; i++) {
                String statement = i % 3 == 0 ? generator.generateModification() : generator.generateQuery();
                Observation before = observe(database, statement, "ROLLBACK");
                String write = generator.generateModification();
                List<byte[]> writtenKeys = observe(database, write, "COMMIT").writtenKeys();
                if (writtenKeys.stream().noneMatch(key -> before.reads.stream().anyMatch(read -> read.covers(key)))) {
                    unaffectedCount += writtenKeys.isEmpty() ? 0 : 1;
                    assertThat(observe(database, statement, "ROLLBACK").outcome)
                            .as("seed=%d: %s after %s", seed, statement, write)
                            .isEqualTo(before.outcome);
                }
            }
        }
        assertThat(unaffectedCount).isGreaterThan(SEED_COUNT * STATEMENTS_PER_SEED / 5);
    }

    private record Observation(String outcome, List<InMemoryTransaction.Read> reads, List<byte[]> writtenKeys) {}

    private static Observation observe(TestDatabase database, String statement, String endCommand) {
        database.execute("BEGIN");
        InMemoryTransaction transaction = database.getTransaction();
        String outcome;
        try {
            TestDatabase.Result result = database.execute(statement);
            outcome = result.tag() + result.rows();
        } catch (SqlException e) {
            outcome = e.code();
        }
        // The keys are left out because an insert into a table without a primary key takes a new row id each time.
        List<String> values = transaction.getWrittenKeys().stream()
                .map(key -> Arrays.toString(transaction.getUnrecorded(key)))
                .toList();
        Observation observation = new Observation(
                outcome + (statement.startsWith("INSERT") ? values.size() : values),
                List.copyOf(transaction.getReads()),
                transaction.getWrittenKeys());
        database.execute(endCommand);
        return observation;
    }
}
