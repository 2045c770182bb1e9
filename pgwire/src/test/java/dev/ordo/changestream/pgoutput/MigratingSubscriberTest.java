package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A PostgreSQL subscriber follows random migrations. Its operator runs their DDL as late as possible: once the subscriber has passed
 * them, or has reported an error. Unless an error remains or demands a new copy, the subscriber must have the publisher's rows.
 */
@Timeout(600)
class MigratingSubscriberTest extends SubscriberFixture {
    private static final int MIGRATION_COUNT = 25;

    static LongStream listSeeds() {
        return MigrationGenerator.listSeeds(3);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void subscriberIsNeverSilentlyWrong(long seed) throws Exception {
        client.queryRows("DROP TABLE seats");
        startSubscriber(MigrationGenerator.SCHEMA);
        MigrationGenerator generator = new MigrationGenerator(new SplittableRandom(seed), false);
        for (int round = 0; round < MIGRATION_COUNT; round++) {
            followMigration(runAtPublisher(generator.generateTransaction()));
        }
        System.out.printf("seed=%d migrationCount=%d newCopyCount=%d%n", seed, MIGRATION_COUNT, subscriptionCount - 1);
        assertThat(subscriptionCount).isLessThan(MIGRATION_COUNT / 2);
    }

    /** Runs at the start of each generated transaction. */
    void prepareTransaction() throws IOException {}

    /** Runs statements in one transaction, and returns those that have succeeded. */
    private List<String> runAtPublisher(List<String> statements) throws IOException {
        List<String> succeeded = new ArrayList<>();
        client.queryRows("BEGIN");
        prepareTransaction();
        for (String statement : statements) {
            if (client.query("SAVEPOINT before_statement; " + statement).contains("Z:E")) {
                client.queryRows("ROLLBACK TO before_statement");
            } else {
                succeeded.add(statement);
            }
        }
        client.queryRows("COMMIT");
        return succeeded;
    }
}
