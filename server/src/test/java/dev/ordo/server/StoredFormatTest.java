package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.ordo.recovery.startup.OfflineSite;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the data directory of each released format. Each archive is of a single site that was killed after it had run
 * {@code statements.sql}: the first part is in its store, and the second only in its log. The birth times in
 * the vote and the manifest are zeroed, so that the copy is not suspect. Never regenerate an archive.
 */
class StoredFormatTest {
    @ParameterizedTest
    @CsvSource({
        "format-1.zip,",
        "format-2.zip,",
        "format-3.zip,",
        "format-1.zip, discard-store",
        "format-2.zip, quarantine",
        "format-3.zip, quarantine"
    })
    void opensDataDirectoryOfReleasedFormat(String archiveName, String quarantineMarker, @TempDir Path directory)
            throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of())) {
            replaceData(sites.getConfiguration(1), archiveName);
            if (quarantineMarker != null) {
                Files.createFile(sites.getConfiguration(1).getDataDirectory().resolve(quarantineMarker));
                sites.startSite(1);
                sites.waitForState(1, SiteState.STATE_TRANSFER);
                sites.stopSite(1);
                OfflineSite.keepStore(sites.getConfiguration(1));
            }
            sites.startAll();
            try (Connection connection = sites.connect(1);
                    Statement statement = connection.createStatement()) {
                statement.execute("INSERT INTO booking (trip, passenger) VALUES (2, 'new'); SELECT sell_seat(2)");
                assertThat(queryText(statement, "SELECT string_agg(line, ';' ORDER BY id) FROM trip_text"))
                        .isEqualTo("A|5|19.90|2030-01-02 03:04:05|t|{x,y}|{\"cars\": 3};B|2|f");
                assertThat(queryText(
                                statement, "SELECT string_agg(passenger, ',' ORDER BY id) FROM booking WHERE trip = 2"))
                        .isEqualTo("Zoë,logged,new");
                assertThat(queryText(statement, "SELECT ordo_resolve_request('logged-request')"))
                        .isEqualTo("committed");
                assertThat(queryText(statement, "SELECT has_table_privilege('clerk', 'booking', 'INSERT')"))
                        .isEqualTo("t");
            }
            sites.stopSite(1);
            if (!archiveName.equals("format-3.zip")) {
                assertThat(directory.resolve("site-1"))
                        .as("a release that would leave the file outdated can still run")
                        .isDirectoryNotContaining("glob:**.clean-stop-*");
            }
        }
    }

    private static String queryText(Statement statement, String sql) throws SQLException {
        try (ResultSet result = statement.executeQuery(sql)) {
            result.next();
            return result.getString(1);
        }
    }

    /** Keeps the new site's {@code identity}, so that no key or certificate has to be stored. */
    private static void replaceData(SiteConfiguration configuration, String archiveName) throws IOException {
        Path data = configuration.getDataDirectory();
        MoreFiles.deleteRecursively(data.resolve("log"));
        MoreFiles.deleteRecursively(data.resolve("store"));
        Files.delete(data.resolve("vote"));
        ZipResources.extractResource(StoredFormatTest.class, archiveName, data);
    }
}
