package dev.ordo.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.SiteConfiguration;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders the live page in Debian's Chromium, which {@code .ci/run} installs. */
class StatusPageTest {
    private static final Path CHROMIUM = Path.of("/usr/bin/chromium");

    @Test
    @SuppressWarnings("try") // The server is used through its port.
    void showsSitesAndKeepsRowKeysAsText(@TempDir Path directory) throws Exception {
        assumeTrue(Files.isExecutable(CHROMIUM), CHROMIUM + " is not installed");
        SiteConfiguration configuration = new TestSites(directory, 1, Map.of()).getConfiguration(1);
        SiteReport localReport =
                new SiteReport(SiteState.ACTIVE, null, 3, 500, 20_000, 4_000, 2, 100, 131, "0.2.0", null, null);
        SiteReport failedReport = new SiteReport(
                SiteState.DISK_FAILED,
                "No space left on device",
                0,
                0,
                300,
                0,
                0,
                0,
                0,
                null,
                List.of("The archive is failing"),
                null);
        SiteStatus status = new SiteStatus(
                1,
                "north",
                SiteState.ACTIVE,
                true,
                true,
                1,
                7,
                90,
                90,
                0,
                List.of(
                        new SiteStatus.Member(
                                1, "north", "a:1", SiteState.ACTIVE, true, true, false, null, 90, 0, 0, 0, localReport),
                        new SiteStatus.Member(
                                2,
                                "south",
                                "b:1",
                                SiteState.DISK_FAILED,
                                false,
                                true,
                                false,
                                null,
                                50,
                                40,
                                44,
                                0,
                                failedReport),
                        new SiteStatus.Member(
                                3, "west", "c:1", SiteState.UNREACHABLE, false, true, false, null, 0, 90, 0, 0, null)),
                List.of(new SiteStatus.ViewChange(60, 7, "The sequencer is north")),
                List.of("Replication slot sales is lost"));
        Path document = directory.resolve("document.html");
        try (AdminServer server = new AdminServer(
                configuration.getAdminListenAddress(),
                configuration.getSecurityFiles(),
                () -> status,
                () -> List.of(new HotRow("seats", "<img src=x>", 5, 1, 1)),
                _ -> null,
                new PrometheusRegistry())) {
            Process browser = new ProcessBuilder(
                            CHROMIUM.toString(),
                            "--headless",
                            "--no-sandbox",
                            "--disable-gpu",
                            "--disable-background-networking",
                            "--user-data-dir=" + directory.resolve("profile"),
                            "--virtual-time-budget=1500",
                            "--dump-dom",
                            "http://monitor:%s@127.0.0.1:%d/login"
                                    .formatted(
                                            configuration.getSecurityFiles().readMonitorPassword(),
                                            configuration.getLocalSite().adminPort()))
                    .redirectOutput(document.toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try {
                assertThat(browser.waitFor(2, TimeUnit.MINUTES)).isTrue();
            } finally {
                browser.destroyForcibly();
            }
        }
        assertThat(document)
                .content()
                .contains("1 of 3 sites are active, in view 7", "<output>20,300</output>", "<output>131</output>")
                .contains(">disk failed<", "No space left on device", ">unreachable<", "The sequencer is north")
                .contains("south is disk failed. west is unreachable.")
                .contains("The archive is failing", "Replication slot sales is lost")
                .contains("&lt;img src=x&gt;")
                .doesNotContain("<img");
    }
}
