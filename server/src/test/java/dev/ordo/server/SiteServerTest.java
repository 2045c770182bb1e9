package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.AdminClient;
import dev.ordo.server.status.SiteState;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.server.status.StatusJson;
import dev.ordo.storage.StorageException;
import dev.ordo.transport.ConnectionClass;
import dev.ordo.transport.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteServerTest {
    @TempDir
    Path directory;

    @Test
    void singleSiteKeepsCommitsAcrossRestartAndReportsItself() throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of())) {
            sites.startAll();
            executeSql(sites, 1, "CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item VALUES (1), (2)");
            sites.stopSite(1);
            sites.startAll();
            assertThat(countItems(sites, 1)).isEqualTo(2);

            SiteConfiguration configuration = sites.getConfiguration(1);
            SiteStatus status = StatusJson.decode(AdminClient.fetchPath(configuration, "/status"), SiteStatus.class);
            assertThat(status.isSequencer()).isTrue();
            assertThat(status.sites()).extracting(SiteStatus.Member::name).containsExactly("site1");
            assertThat(fetchText(configuration, "/health/live")).isEqualTo("live\n");
            assertThat(fetchText(configuration, "/metrics"))
                    .contains("ordo_commit_duration_seconds_count", "ordo_site_state{site=\"site1\"");
            assertThatThrownBy(() -> SiteServer.start(configuration)).hasMessageContaining("is in use");
        }
    }

    @Test
    void drainHandsOverSequencerAndMinorityIsNotReady() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of())) {
            sites.startAll();
            executeSql(sites, 1, "CREATE TABLE item (id int PRIMARY KEY, body text)");
            int sequencerId = await().atMost(TestSites.TIMEOUT)
                    .until(() -> sites.getServer(1).getStatus().sequencerId(), id -> id != 0);
            int otherId = sequencerId % 3 + 1;
            sites.getServer(sequencerId).drain(Duration.ZERO);
            assertThatThrownBy(() -> fetchText(sites.getConfiguration(sequencerId), "/health/ready"))
                    .hasMessageContaining("503");
            sites.stopSite(sequencerId);
            executeSql(sites, otherId, "INSERT INTO item VALUES (1)");
            assertThat(sites.getServer(otherId).getStatus().recentViews())
                    .anyMatch(change -> change.description().contains("handed over to shut down"));

            sites.stopSite(otherId % 3 + 1);
            sites.waitForState(otherId, SiteState.CUT_OFF);
            assertThatThrownBy(() -> fetchText(sites.getConfiguration(otherId), "/health/ready"))
                    .hasMessageContaining("503");
            sites.startAll();
            assertThat(countItems(sites, sequencerId)).isEqualTo(1);
        }
    }

    @Test
    void failingDiskIsNamedAtEverySiteAndRecovers() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of("log.retention", "1MB"))) {
            sites.startAll();
            executeSql(sites, 1, "CREATE TABLE item (id int PRIMARY KEY, body text)");
            // Site 3 cannot replace its manifest, so it cannot start the next segment.
            Path obstacle = sites.getConfiguration(3).getDataDirectory().resolve("log/manifest.new/obstacle");
            Files.createDirectories(obstacle);
            insertLargeItems(sites, 1, 6);
            for (int siteId = 1; siteId <= 3; siteId++) {
                SiteServer server = sites.getServer(siteId);
                await().atMost(TestSites.TIMEOUT).untilAsserted(() -> {
                    SiteStatus.Member member = server.getStatus().sites().get(2);
                    assertThat(member.state()).isEqualTo(SiteState.DISK_FAILED);
                    assertThat(member.report().detail()).contains("manifest.new");
                });
            }
            Files.delete(obstacle);
            sites.waitForState(3, SiteState.ACTIVE);
            assertThat(countItems(sites, 3)).isEqualTo(6);
        }
    }

    @Test
    void siteWithLostLogOrEmptyDiskCatchesUp() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of())) {
            sites.startAll();
            executeSql(sites, 1, "CREATE TABLE item (id int PRIMARY KEY, body text)");
            int itemCount = 0;
            for (String lostPath : new String[] {"log", "vote", "store", ""}) {
                sites.stopSite(3);
                MoreFiles.deleteRecursively(
                        sites.getConfiguration(3).getDataDirectory().resolve(lostPath));
                executeSql(sites, 1, "INSERT INTO item VALUES (%d)".formatted(++itemCount));
                sites.startAll();
                assertThat(countItems(sites, 3)).as(lostPath).isEqualTo(itemCount);
            }
        }
    }

    @Test
    void storeFailureIsNamedAtPeersAndRestartsSite() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of("broadcast.disk_timeout", "300ms"))) {
            sites.startAll();
            executeSql(sites, 1, "CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item VALUES (1)");
            sites.getServer(3).handleFailure(new StorageException("input/output error"));
            await().atMost(TestSites.TIMEOUT)
                    .until(() -> sites.getServer(1).getStatus().sites().get(2).state() == SiteState.DISK_FAILED);
            executeSql(sites, 1, "INSERT INTO item VALUES (2)");
            sites.waitForState(3, SiteState.ACTIVE);
            assertThat(countItems(sites, 3)).isEqualTo(2);
        }
    }

    @Test
    void siteWithCorruptStoreCopiesRows() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of())) {
            sites.startAll();
            executeSql(sites, 1, "CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item VALUES (1)");
            sites.stopSite(3);
            try (DirectoryStream<Path> tables = Files.newDirectoryStream(
                    sites.getConfiguration(3).getDataDirectory().resolve("store"), "*.sst")) {
                for (Path table : tables) {
                    Files.write(table, new byte[(int) Files.size(table)]);
                }
            }
            sites.startAll();
            assertThat(countItems(sites, 3)).isEqualTo(1);
        }
    }

    @Test
    void survivesMalformedMessagesOfAuthenticatedPeer() throws Exception {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (TestSites sites = new TestSites(directory, 3, Map.of());
                Transport peer = new Transport(
                        3,
                        sites.getConfiguration(3).getPeerListenAddress(),
                        sites.getConfiguration(3).loadPeerSecurity(),
                        group.next(),
                        (_, _, _) -> {})) {
            sites.startSite(1);
            sites.startSite(2);
            sites.waitForState(1, SiteState.ACTIVE);
            peer.putPeer(1, List.of(sites.getConfiguration(1).getPeerListenAddress()));
            Random random = new Random(3);
            for (int round = 0; round < 10; round++) {
                await().atMost(TestSites.TIMEOUT).until(() -> peer.isConnected(1));
                group.submit(() -> sendRandomMessages(peer, random)).sync();
                assertThat(sites.getServer(1).getStatus().sites()).hasSize(3);
            }
            executeSql(sites, 1, "CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item VALUES (1)");
            assertThat(countItems(sites, 1)).isEqualTo(1);
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private static void sendRandomMessages(Transport peer, Random random) {
        for (int count = 0; count < 500; count++) {
            byte[] message = new byte[random.nextInt(64)];
            random.nextBytes(message);
            peer.send(
                    1,
                    List.of(ConnectionClass.values()).get(count % ConnectionClass.values().length),
                    random.nextInt(4),
                    message);
        }
        peer.flush();
    }

    @Test
    void refusesReadableKeyAndForeignDataDirectory() throws Exception {
        try (TestSites sites = new TestSites(directory, 2, Map.of())) {
            Path key = sites.getConfiguration(1).getSecurityFiles().getSiteKey();
            Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
            assertThatThrownBy(() -> sites.startSite(1)).hasMessageContaining("chmod 600");

            Path data = sites.getConfiguration(2).getDataDirectory();
            MoreFiles.deleteRecursively(data);
            Files.move(sites.getConfiguration(1).getDataDirectory(), data);
            assertThatThrownBy(() -> sites.startSite(2)).hasMessageContaining("belongs to site 1 of cluster");
        }
    }

    private static void insertLargeItems(TestSites sites, int siteId, int count) throws SQLException {
        Random random = new Random(1);
        for (int id = 0; id < count; id++) {
            byte[] bytes = new byte[50_000];
            random.nextBytes(bytes);
            String body = HexFormat.of().formatHex(bytes);
            executeSql(sites, siteId, "INSERT INTO item VALUES (%d, '%s')".formatted(id, body));
        }
    }

    private static String fetchText(SiteConfiguration configuration, String path) throws IOException {
        return new String(AdminClient.fetchPath(configuration, path), StandardCharsets.UTF_8);
    }

    private static void executeSql(TestSites sites, int siteId, String sql) throws SQLException {
        try (Connection connection = sites.connect(siteId);
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static int countItems(TestSites sites, int siteId) throws SQLException {
        try (Connection connection = sites.connect(siteId);
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT count(*) FROM item")) {
            result.next();
            return result.getInt(1);
        }
    }
}
