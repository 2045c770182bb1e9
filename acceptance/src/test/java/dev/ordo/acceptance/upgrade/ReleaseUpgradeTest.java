package dev.ordo.acceptance.upgrade;

import static dev.ordo.acceptance.upgrade.MixedCluster.SITE_IDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.ordo.acceptance.Jdbc;
import dev.ordo.statemachine.version.ClusterVersion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes of earlier releases hand over to this one under conflicting load, and every acknowledged sale stays. */
class ReleaseUpgradeTest {
    @TempDir
    Path directory;

    private Installation previous;
    private Installation current;
    private MixedCluster cluster;
    private SalesLoad load;

    private void startUnderLoad(String commit, String... options) throws Exception {
        previous = Installation.buildRelease(commit);
        current = Installation.linkCurrentRelease(directory.resolve("lib"));
        cluster = new MixedCluster(
                directory.resolve("cluster"),
                previous,
                Lists.asList("init", options).toArray());
        cluster.startSites(previous, SITE_IDS);
        load = new SalesLoad(cluster);
        load.waitForSales();
    }

    @AfterEach
    void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
        if (load != null) {
            load.close();
        }
    }

    private void restartInTurn(Installation release, List<Integer> sites) throws Exception {
        for (int site : sites) {
            cluster.restartSite(release, site);
            load.waitForSales();
        }
    }

    private long commitAndGetSeqno() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            Jdbc.execute(connection, "UPDATE trips SET sold = sold");
            return Long.parseLong(Jdbc.execute(connection, "SHOW ordo.seqno").getFirst());
        }
    }

    private void finalizeAndCheck() throws Exception {
        assertThat(cluster.execute(2, "SELECT ordo_finalize_upgrade()"))
                .containsExactly(String.valueOf(ClusterVersion.SUPPORTED));
        load.waitForSales();
        load.checkSales(cluster);
    }

    @ParameterizedTest
    @ValueSource(strings = {Installation.COMMIT_OF_0_3_0, Installation.COMMIT_OF_0_4_0})
    void upgradesOneSiteAtATime(String commit) throws Exception {
        startUnderLoad(commit);
        restartInTurn(current, List.of(1, 2));
        assertThatThrownBy(() -> cluster.execute(1, "SELECT ordo_finalize_upgrade()"))
                .hasMessageContaining("not all sites");
        cluster.execute(
                3, "CREATE INDEX ON sales (upper(buyer))"); // The new sites complete it with the old release's code.
        restartInTurn(current, List.of(3));
        finalizeAndCheck();
    }

    @ParameterizedTest
    @ValueSource(strings = {Installation.COMMIT_OF_0_3_0, Installation.COMMIT_OF_0_4_0})
    void rollsBackWithTheDefinitionsThatNewSitesHaveStored(String commit) throws Exception {
        startUnderLoad(commit);
        restartInTurn(current, SITE_IDS);
        cluster.execute(1, "CREATE VIEW first_sales AS SELECT * FROM sales WHERE seat = 1");
        cluster.execute(2, "ALTER TABLE trips ADD name text DEFAULT upper('night train')");
        cluster.execute(3, "CREATE INDEX CONCURRENTLY ON sales (upper(buyer))");
        restartInTurn(previous, SITE_IDS);
        load.checkSales(cluster);
        assertThat(
                        cluster.execute(
                                1,
                                "SELECT name FROM first_sales f JOIN trips t ON t.id = f.trip_id WHERE EXISTS (SELECT FROM sales WHERE upper(buyer) = 'BUYER ' || f.id)"))
                .containsExactly("NIGHT TRAIN", "NIGHT TRAIN");
    }

    @Test
    void mixedClusterAgreesOnBuildsPartitionsAndLocks() throws Exception {
        startUnderLoad(Installation.COMMIT_OF_0_4_0);
        restartInTurn(current, List.of(1, 2));
        for (int site : List.of(1, 3)) {
            for (String statement : List.of(
                    "CREATE TABLE jobs_%1$d (id int PRIMARY KEY, worker int) PARTITION BY RANGE (id)",
                    "CREATE TABLE other_jobs_%1$d PARTITION OF jobs_%1$d DEFAULT",
                    "INSERT INTO jobs_%1$d SELECT generate_series(1, 5000)",
                    "CREATE TABLE later_jobs_%1$d PARTITION OF jobs_%1$d FOR VALUES FROM (10000) TO (20000)",
                    "ALTER TABLE jobs_%1$d ALTER worker TYPE bigint",
                    "CREATE INDEX ON jobs_%1$d (worker)",
                    "BEGIN; UPDATE jobs_%1$d SET id = id + 10000 WHERE id IN (SELECT id FROM jobs_%1$d ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED); COMMIT")) {
                cluster.execute(site, statement.formatted(site));
            }
        }
        restartInTurn(previous, List.of(1, 2));
        load.checkSales(cluster);
        for (int site : SITE_IDS) {
            assertThat(cluster.execute(
                            site, "SELECT count(*) FROM (TABLE later_jobs_1 UNION ALL TABLE later_jobs_3) moved"))
                    .containsExactly("10");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                Installation.COMMIT_OF_0_1_0,
                Installation.COMMIT_OF_0_2_0,
                Installation.COMMIT_OF_0_3_0,
                Installation.COMMIT_OF_0_4_0
            })
    void startsOnUnappliedLogsAfterACrashOfAllSites(String commit) throws Exception {
        startUnderLoad(commit);
        long seqno = commitAndGetSeqno();
        cluster.killSites();
        cluster.startSites(current, SITE_IDS);
        load.waitForSales();
        assertThat(SITE_IDS)
                .anySatisfy(site -> assertThat(cluster.readStartSeqno(site)).isLessThan(seqno));
        finalizeAndCheck();
    }

    @ParameterizedTest
    @ValueSource(strings = {Installation.COMMIT_OF_0_3_0, Installation.COMMIT_OF_0_4_0})
    void startsOnLogsThatSpanTheFinalization(String commit) throws Exception {
        startUnderLoad(commit);
        cluster.killSites();
        cluster.startSites(current, SITE_IDS);
        load.waitForSales();
        cluster.execute(1, "SELECT ordo_finalize_upgrade()");
        load.waitForSales();
        cluster.killSites();
        cluster.startSites(current, SITE_IDS);
        load.checkSales(cluster);
    }

    @ParameterizedTest
    @CsvSource({
        Installation.COMMIT_OF_0_3_0 + ", false", Installation.COMMIT_OF_0_3_0 + ", true",
        Installation.COMMIT_OF_0_4_0 + ", false", Installation.COMMIT_OF_0_4_0 + ", true"
    })
    void restoresABackupWithItsArchive(String commit, boolean spansFinalization) throws Exception {
        Path archiveDirectory = Files.createDirectory(directory.resolve("archive"));
        startUnderLoad(commit, "--set=archive.directory=" + archiveDirectory, "--set=backup.directory=" + directory);
        Path backupDirectory = directory.resolve("backup");
        cluster.execute(1, "SELECT ordo_backup('backup')");
        if (spansFinalization) {
            restartInTurn(current, SITE_IDS);
            cluster.execute(1, "SELECT ordo_finalize_upgrade()");
        }
        load.waitForSales();
        load.close();
        long lastSeqno = commitAndGetSeqno();
        // The archive needs a later digest. Each restart adds leases, which carry them, and syncs that site's archive.
        for (int site : List.of(1, 2)) {
            cluster.restartSite(spansFinalization ? current : previous, site);
        }
        cluster.killSites();
        try (MixedCluster restored = new MixedCluster(
                directory.resolve("restored"),
                current,
                "restore",
                backupDirectory,
                "--archive=" + archiveDirectory,
                "--to-seqno=" + lastSeqno)) {
            restored.startSites(current, SITE_IDS);
            load.checkSales(restored);
        }
    }
}
