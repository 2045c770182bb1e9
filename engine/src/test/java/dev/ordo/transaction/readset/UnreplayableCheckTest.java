package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A migration adds a CHECK that the apply thread cannot evaluate, while another session writes its table. */
class UnreplayableCheckTest {
    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);
    private final TestClient writer = cluster.connect(1);

    @BeforeEach
    void beginMigration() {
        client.run("CREATE TABLE stations AS SELECT 'bern' AS name");
        client.execute("ALTER TABLE stations ADD CHECK (name ~ '^[a-zü]+$')");
    }

    @Test
    void migrationWithAnUnreplayableCheckCommitsBesideAWriter() {
        writer.run("INSERT INTO stations VALUES ('basel')");
        client.commit();

        assertThat(catchError(() -> writer.run("INSERT INTO stations VALUES ('9')"))
                        .code())
                .isEqualTo("23514");
    }

    @ParameterizedTest
    @CsvSource({"basel, true", "x, false"})
    void checkThatCannotBePlannedIsEvaluatedAtTheOrigin(String name, boolean commits) {
        client.execute("ALTER TABLE stations ADD CHECK (length(regexp_replace(name, 'x', '')) > 0 AND (%s))"
                .formatted(IntStream.range(0, 1500)
                        .mapToObj("length(name) = %d"::formatted)
                        .collect(Collectors.joining(" OR "))));
        writer.run("INSERT INTO stations VALUES ($1)", name);
        CompletableFuture<Long> migration = client.startCommit();
        cluster.runUntil(migration::isDone);

        assertThat(migration.isCompletedExceptionally()).isNotEqualTo(commits);
    }

    @Test
    void newIndexHasTheConcurrentRow() {
        client.execute("CREATE UNIQUE INDEX ON stations (name)");
        writer.run("INSERT INTO stations VALUES ('zürich')");
        client.commit();

        assertThat(catchError(() -> writer.run("INSERT INTO stations VALUES ('zürich')"))
                        .code())
                .isEqualTo("23505");
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1", "true, 20000", "false, 20000"})
    void violatingRowAbortsTheMigration(boolean isInFlight, int copiedRowCount) {
        client.execute("CREATE TABLE copies AS SELECT generate_series(1, %d)".formatted(copiedRowCount));
        writer.execute("INSERT INTO stations VALUES ('9')");
        cluster.await(client.getTransaction().prepareCommit(BlockingMode.BLOCKING));
        CompletableFuture<Long> write = writer.startCommit();
        if (!isInFlight) {
            cluster.await(write);
        }

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
        assertThat(write).isCompleted();
    }
}
