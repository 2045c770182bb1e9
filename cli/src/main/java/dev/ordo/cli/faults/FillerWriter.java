package dev.ordo.cli.faults;

import dev.ordo.cli.cluster.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Writes incompressible rows, which use up disk space, move the log on, and make a state transfer last. */
final class FillerWriter implements AutoCloseable {
    private static final int ROW_BYTES = 64 * 1024;
    private static final int ROWS_PER_COMMIT = 8;
    private static final int COMMITS_PER_PASS = 24;

    private final Connection connection;
    private int commitCount;

    FillerWriter(LocalCluster cluster, int site) throws IOException, SQLException {
        connection = cluster.getEndpoint(List.of(site)).connect("filler");
    }

    /** Creates the table with all its rows, 12 MB in all. */
    static void createTable(LocalCluster cluster) throws IOException, SQLException {
        try (var filler = new FillerWriter(cluster, 1);
                var statement = filler.connection.createStatement()) {
            statement.execute("CREATE TABLE filler (id int PRIMARY KEY, content bytea NOT NULL)");
            while (filler.commitCount < COMMITS_PER_PASS) {
                filler.writeRows();
            }
        }
    }

    /** Replaces the next rows in one transaction, unless the site refuses it as overload. */
    void writeRows() throws IOException {
        try (var upsert = connection.prepareStatement(
                "INSERT INTO filler VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET content = excluded.content")) {
            for (int index = 0; index < ROWS_PER_COMMIT; index++) {
                byte[] content = new byte[ROW_BYTES];
                ThreadLocalRandom.current().nextBytes(content);
                upsert.setInt(1, commitCount % COMMITS_PER_PASS * ROWS_PER_COMMIT + index);
                upsert.setBytes(2, content);
                upsert.addBatch();
            }
            upsert.executeBatch();
            commitCount++;
        } catch (SQLException exception) {
            if (!"53000".equals(exception.getSQLState())) {
                throw new IOException("a connected site refused an update: " + exception.getMessage(), exception);
            }
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
