package dev.ordo.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.server.TestSites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoiningSettingsTest {
    private static final Map<String, String> MEMBER_SETTINGS = Map.of(
            "archive.directory", "/mnt/archive",
            "admin.listen_address", "0.0.0.0",
            "client.listen_address", "127.0.0.1",
            "engine.skip_seqno", "7");

    @TempDir
    Path directory;

    @Test
    void siteKeepsAllButTheMembersOwnSettings() throws IOException {
        assertThat(createJoiningSite(2).getExplicitSettings())
                .containsAllEntriesOf(Map.of(
                        "archive.directory",
                        "/mnt/archive",
                        "admin.listen_address",
                        "0.0.0.0",
                        "memory.budget",
                        "512MB",
                        "cpu.count",
                        "16",
                        "data.directory",
                        directory.resolve("site-1/data").toString()))
                .doesNotContainKeys("client.listen_address", "engine.skip_seqno", "tls.directory");
    }

    @Test
    void replicaGetsNoArchive() throws IOException {
        assertThat(createJoiningSite(64).getExplicitSettings())
                .containsKey("memory.budget")
                .doesNotContainKey("archive.directory");
    }

    private SiteConfiguration createJoiningSite(int siteId) throws IOException {
        Path memberFile =
                new TestSites(directory, 1, MEMBER_SETTINGS).getConfiguration(1).getFile();
        Files.writeString(
                memberFile,
                "data.directory = %s\ntls.directory = %s\n"
                        .formatted(memberFile.resolveSibling("data"), memberFile.resolveSibling("tls")),
                StandardOpenOption.APPEND);
        return ClusterInitializer.initializeJoiningSite(
                new ClusterInitializer.Site(
                        new SiteAddress(siteId, "new", "new.example.com", 1, 2, 3), directory.resolve("new")),
                SiteConfiguration.load(memberFile),
                directory.resolve("authority"),
                Map.of("cpu.count", "16"));
    }
}
