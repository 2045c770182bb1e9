package dev.ordo.recovery.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.TestSites;
import dev.ordo.server.status.SiteState;
import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaLogRetentionTest {
    private static final int REPLICA_ID = 64;
    private static final int ROW_BYTES = 64 << 10;

    private final Random random = new Random(1);
    private long nowNanos;
    private final ReplicaLogRetention retention = new ReplicaLogRetention(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void replicaCopiesOnceAlthoughMoreThanTheRetentionIsWrittenMeanwhile(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of("log.retention", "1MB", "transfer.rate", "1MB"))) {
            sites.startAll();
            try (Connection connection = sites.connect(1);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE files (id serial PRIMARY KEY, content bytea)");
                insertRows(connection, 200);
                sites.addSite(REPLICA_ID);
                sites.startSite(REPLICA_ID);
                File checkpoints = new StoreDirectories(
                                sites.getConfiguration(1).getDataDirectory())
                        .getCheckpoints()
                        .toFile();
                Path incoming =
                        new StoreDirectories(sites.getConfiguration(REPLICA_ID).getDataDirectory()).getIncoming();
                await().atMost(TestSites.TIMEOUT).until(() -> listNames(incoming.toFile()), names -> !names.isEmpty());
                Set<String> checkpointIds = new HashSet<>(listNames(checkpoints));

                insertRows(connection, 64);
                statement.execute(
                        "SELECT ordo_backup('flushed')"); // The log keeps all entries that the store has not flushed.

                await().atMost(TestSites.TIMEOUT.multipliedBy(3)).until(() -> {
                    checkpointIds.addAll(listNames(checkpoints));
                    return sites.getServer(REPLICA_ID).getStatus().state() == SiteState.ACTIVE;
                });
                assertThat(checkpointIds).hasSize(1);
            }
        }
    }

    @Test
    void lastsForTheCopyAndTheCatchUp() {
        assertThat(retention.getExtraBytes()).isZero();
        retention.beginCopy(100, 1000);
        advanceClock(Duration.ofMinutes(10));
        assertThat(retention.getExtraBytes()).isEqualTo(100);
        retention.endCopy();

        retention.beginCopy(50, 1000);
        retention.endCopy();
        advanceClock(Duration.ofMinutes(40));
        assertThat(retention.getExtraBytes()).isEqualTo(100);
        advanceClock(Duration.ofMinutes(1));
        assertThat(retention.getExtraBytes()).isZero();
    }

    @Test
    void takesAtMostAQuarterOfTheFreeSpace() {
        retention.beginCopy(1000, 400);
        assertThat(retention.getExtraBytes()).isEqualTo(100);
    }

    private void advanceClock(Duration duration) {
        nowNanos += duration.toNanos();
    }

    private void insertRows(Connection connection, int rowCount) throws SQLException {
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO files (content) VALUES (?)")) {
            byte[] content = new byte[ROW_BYTES];
            for (int index = 0; index < rowCount; index++) {
                random.nextBytes(content);
                insert.setBytes(1, content);
                insert.execute();
            }
        }
    }

    private static List<String> listNames(File directory) {
        String[] names = directory.list();
        return names == null ? List.of() : List.of(names);
    }
}
