package dev.ordo.recovery.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.TestSites;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.persistent.BulkLoader;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sites find wrong rows without a command. */
class ContinuousVerificationTest {
    /** A pass takes several ranges. */
    private static final Map<String, String> SETTINGS =
            Map.of("verification.delay", "200ms", "verification.rate", "64KB");

    private static final String QUERY = "SELECT passenger FROM bookings WHERE id = 1500";

    @TempDir
    Path directory;

    private TestSites sites;

    @AfterEach
    void stopSites() throws IOException {
        if (sites != null) {
            sites.close();
        }
    }

    @Test
    void sitesWithWrongRowsRepairThemselvesInTurn() throws Exception {
        startSites(3);
        // The second repair needs the first copy to count as independent again.
        for (int siteId : List.of(3, 2)) {
            storeWrongRow(siteId);
            await().atMost(TestSites.TIMEOUT).until(() -> sites.readMetric(siteId, "ordo_discarded_stores") == 1);
            waitForCorrectRow(siteId);
            await().atMost(TestSites.TIMEOUT)
                    .until(() -> Lineage.readOrigin(getDirectories(siteId).getStore(), siteId) == siteId);
        }
        assertThat(getDirectories(1).getDiscarded()).doesNotExist();
    }

    @Test
    void replicaWithWrongRowRepairsItself() throws Exception {
        startSites(1);
        sites.addSite(64);
        sites.startAll();
        storeWrongRow(64);
        waitForCorrectRow(64);
    }

    @Test
    void reportsDifferenceThatNoMajorityDecides() throws Exception {
        startSites(2);
        storeWrongRow(2);
        for (int siteId : List.of(1, 2)) {
            await().atMost(TestSites.TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(sites.getServer(siteId).getStatus().warnings())
                                    .anyMatch(warning -> warning.contains("differ between sites")));
            assertThat(sites.readMetric(siteId, "ordo_verification_unresolved")).isOne();
            assertThat(getDirectories(siteId).isQuarantined()).isFalse();
        }
    }

    @Test
    void onlySiteDiscardsWrongCacheWithoutCopy() throws Exception {
        startSites(1);
        // The range cache takes no row of this size, so the row cache serves it.
        sites.execute(1, "UPDATE bookings SET note = repeat('n', 3000) WHERE id = 1500");
        sites.stopSite(1);
        BulkLoader.Row wrongRow =
                StoreFiles.readStore(getDirectories(1).getStore(), ContinuousVerificationTest::createWrongRow);
        sites.startAll();
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().until(() -> {
            try (Snapshot snapshot = sites.acquireSnapshot(1)) {
                byte[] value =
                        snapshot.get(wrongRow.key(), BlockingMode.BLOCKING).value();
                System.arraycopy(wrongRow.value(), 0, value, 0, value.length);
                return Arrays.equals(
                        snapshot.get(wrongRow.key(), BlockingMode.BLOCKING).value(), wrongRow.value());
            }
        });
        waitForCorrectRow(1);
        assertThat(getDirectories(1).getDiscarded()).doesNotExist();
    }

    @Test
    void passWithAMissedRangeCoversNotAllKeys() {
        KeyCoverage coverage = new KeyCoverage();
        byte[] end = {};
        assertThat(coverage.addRange(end, new byte[] {2})).isFalse();
        assertThat(coverage.addRange(new byte[] {3}, end)).isFalse();
        assertThat(coverage.addRange(end, new byte[] {1})).isFalse();
        assertThat(coverage.addRange(new byte[] {2}, end)).isTrue();
        assertThat(coverage.addRange(new byte[] {2}, end)).isFalse();
    }

    private void startSites(int siteCount) throws IOException, SQLException {
        sites = new TestSites(directory, siteCount, SETTINGS);
        sites.startAll();
        sites.execute(1, "CREATE TABLE bookings (id int PRIMARY KEY, passenger text, note text)");
        sites.execute(1, "INSERT INTO bookings SELECT id, 'passenger ' || id FROM generate_series(1, 2000) id");
    }

    private StoreDirectories getDirectories(int siteId) {
        return new StoreDirectories(sites.getConfiguration(siteId).getDataDirectory());
    }

    /** Restarts the site with a changed row that has a valid checksum. */
    private void storeWrongRow(int siteId) throws IOException {
        waitForCorrectRow(siteId);
        sites.stopSite(siteId);
        Path store = getDirectories(siteId).getStore();
        BulkLoader.Row wrongRow = StoreFiles.readStore(store, ContinuousVerificationTest::createWrongRow);
        try (BulkLoader loader = new BulkLoader(directory, store, 1)) {
            loader.addRun(Lists.newArrayList(wrongRow));
            loader.ingest();
        }
        sites.startSite(siteId);
    }

    /** It swaps two bytes, which the parity of a cached row does not detect. */
    private static BulkLoader.Row createWrongRow(StoreReader store) {
        try (Cursor rows = store.scan(new byte[] {2}, null, false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                String value = new String(rows.getValue(), StandardCharsets.ISO_8859_1);
                if (value.contains("passenger 1500")) {
                    return new BulkLoader.Row(
                            rows.getKey(),
                            value.replace("passenger", "apssenger").getBytes(StandardCharsets.ISO_8859_1));
                }
            }
            throw new AssertionError("the store lacks the inserted row");
        }
    }

    private void waitForCorrectRow(int siteId) {
        await().atMost(TestSites.TIMEOUT)
                .ignoreExceptions()
                .until(() -> sites.execute(siteId, QUERY), "passenger 1500"::equals);
    }
}
