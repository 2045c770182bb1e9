package dev.ordo.statemachine;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that has changed in the memory of site 2 reaches no other site, and site 2 stops. */
class CorruptRowTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient healthyClient = cluster.connect(1);
    private final TestClient affectedClient = cluster.connect(2);

    @BeforeEach
    void corruptFirstBooking() {
        healthyClient.run("CREATE TABLE bookings (id int PRIMARY KEY, passenger text, version int)");
        healthyClient.run("INSERT INTO bookings SELECT i, 'Ada', 0 FROM generate_series(1, 12000) i");
        affectedClient.run("SELECT 1");
        int storageId = cluster.getSite(2)
                .engine
                .getCatalog()
                .getObjects(Table.class)
                .getFirst()
                .storageId();
        try (Snapshot snapshot = cluster.getSite(2).store.acquireSnapshot();
                Cursor rows = snapshot.scan(TableLayout.encodePrefix(storageId), null, false, BlockingMode.BLOCKING)) {
            assertThat(rows.next()).isTrue();
            rows.getValue()[Bytes.indexOf(rows.getValue(), (byte) 'A')] = 'I';
        }
        assertThat(affectedClient.run("SELECT passenger FROM bookings WHERE id = 1"))
                .containsExactly("Ida");
    }

    private void assertThatOnlySiteTwoIsAffected() {
        cluster.runFor(Duration.ofSeconds(4));
        assertThat(healthyClient.run("SELECT DISTINCT passenger FROM bookings")).containsExactly("Ada");
        assertThat(cluster.getSites()).allMatch(site -> (site.divergedSeqno > 0) == (site.id == 2));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE bookings SET version = 1 WHERE id = 1",
                "UPDATE bookings SET version = 1 WHERE id < 5",
                "INSERT INTO bookings SELECT 0, passenger FROM bookings WHERE id = 1",
                "UPDATE bookings SET version = power(2, 2) WHERE id = 1",
                "UPDATE bookings SET version = 1 WHERE id + 0 = 1",
                "UPDATE bookings SET version = 1",
                "UPDATE bookings SET id = -id"
            })
    void updateAtTheAffectedSiteDoesNotCopyTheRow(String update) {
        affectedClient.execute(update);
        CompletableFuture<Long> commit = affectedClient.startCommit();
        cluster.runUntil(commit::isDone);
        assertThatOnlySiteTwoIsAffected();
    }

    @Test
    void stepThatAReplayWouldKeepRunsOnTheCorrectRow() {
        affectedClient.execute("UPDATE bookings SET version = version + 1 WHERE id = 1");
        affectedClient.execute("UPDATE bookings SET version = version + 1 WHERE id = 2");
        healthyClient.run("UPDATE bookings SET version = 5 WHERE id = 2");
        affectedClient.commit();

        assertThatOnlySiteTwoIsAffected();
        assertThat(healthyClient.run("SELECT version FROM bookings WHERE id < 3"))
                .containsExactly("1", "6");
    }

    @Test
    void affectedSiteServesNothingAfterItAloneHasAborted() {
        healthyClient.run("UPDATE bookings SET version = power(2, 2) WHERE id = 1");
        cluster.runFor(Duration.ofMillis(5));

        assertThat(catchError(() -> affectedClient.run("TABLE bookings")).code())
                .isEqualTo("57P03");
        assertThatOnlySiteTwoIsAffected();
        assertThat(healthyClient.run("SELECT version FROM bookings WHERE id = 1"))
                .containsExactly("4");
    }

    @Test
    void patchDoesNotKeepAWriteOfTheCorruptRow() {
        String update = "UPDATE bookings SET version = version + 1 WHERE id IN (%d, 2, 4)";
        affectedClient.run(update.formatted(3));
        affectedClient.execute(update.formatted(1));
        healthyClient.run("UPDATE bookings SET version = 5 WHERE id = 2");
        affectedClient.commit();

        assertThatOnlySiteTwoIsAffected();
        assertThat(healthyClient.run("SELECT version FROM bookings WHERE id < 3"))
                .containsExactly("1", "6");
    }

    @Test
    void changeOfARowOutsideALargeScanIsNoMismatch() {
        healthyClient.run("CREATE TABLE hot (id int PRIMARY KEY, value int)");
        healthyClient.run("INSERT INTO hot VALUES (1, 0)");
        healthyClient.execute("DELETE FROM bookings WHERE id > 1 AND version = 9");
        healthyClient.execute("UPDATE hot SET value = value + 1 WHERE id = 1");
        healthyClient.execute("UPDATE hot SET value = value + 1 WHERE id = 1");
        affectedClient.execute("UPDATE hot SET value = 5 WHERE id = 1");
        cluster.getSite(3).prefetchesWhenDecoded = true;
        var _ = affectedClient.startCommit();
        cluster.runFor(Duration.ofMillis(2));
        healthyClient.commit();
        cluster.runFor(Duration.ofSeconds(4));

        assertThat(cluster.getSites()).allMatch(site -> site.divergedSeqno == 0);
        assertThat(healthyClient.run("SELECT value FROM hot")).containsExactly("7");
    }
}
