package dev.ordo.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.server.TestSites;
import dev.ordo.server.ZipResources;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores a backup and an archive that a release has written under conflicting load. {@code record.py}, beside the
 * recordings, creates the one of a new release. Never regenerate a recording.
 */
class FrozenArchiveTest {
    /** The rows that the recording release returned at {@code seqno}. */
    record RecordedState(long seqno, Map<String, List<String>> rowsByQuery) {}

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = "cluster-version-4.zip")
    void restoresBackup(String recordingName) throws Exception {
        checkRestoredCluster(extractBackup(recordingName), readState("backup-state.json"));
    }

    @ParameterizedTest
    @ValueSource(strings = "cluster-version-4.zip")
    void restoresBackupWithArchive(String recordingName) throws Exception {
        Backup base = extractBackup(recordingName);
        RecordedState expected = readState("final-state.json");
        Backup recovered = PointInTimeRecovery.recoverBackup(
                base,
                List.of(directory.resolve("archive")),
                new RecoveryTarget.AtSeqno(expected.seqno()),
                directory.resolve("recovered"));
        checkRestoredCluster(recovered, expected);
    }

    private Backup extractBackup(String recordingName) throws IOException {
        ZipResources.extractResource(FrozenArchiveTest.class, recordingName, directory);
        return Backup.openVerified(directory.resolve("backup"));
    }

    private RecordedState readState(String fileName) throws IOException {
        return new ObjectMapper().readValue(directory.resolve(fileName).toFile(), RecordedState.class);
    }

    private void checkRestoredCluster(Backup backup, RecordedState expected) throws IOException, SQLException {
        try (TestSites sites = new TestSites(directory.resolve("restored"), 1, Map.of(), backup.createFounder(false))) {
            sites.startAll();
            try (Connection connection = sites.connect(1);
                    Statement statement = connection.createStatement()) {
                statement.execute("SET TIME ZONE 'UTC'");
                for (Map.Entry<String, List<String>> query :
                        expected.rowsByQuery().entrySet()) {
                    assertThat(queryRows(statement, query.getKey()))
                            .as(query.getKey())
                            .isEqualTo(query.getValue());
                }
                checkStoredDefinitions(statement);
            }
        }
    }

    /** A sale runs the restored functions, trigger, defaults and index expressions. */
    private static void checkStoredDefinitions(Statement statement) throws SQLException {
        assertThat(queryRows(statement, "SELECT sell_seat(1, 'New Passenger')")).containsExactly("t");
        assertThat(queryRows(statement, "SELECT class FROM bookings WHERE lower(passenger) = 'new passenger'"))
                .containsExactly("second");
        assertThat(queryRows(
                        statement, "SELECT s.total = r.total FROM trip_sales s JOIN revenue r ON r.trip_id = s.id"))
                .containsOnly("t");
    }

    private static List<String> queryRows(Statement statement, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                rows.add(result.getString(1));
            }
        }
        return rows;
    }
}
