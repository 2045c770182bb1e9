package dev.ordo.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.SiteConfiguration;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("try") // The servers are used through their ports.
class AdminServerTest {
    @TempDir
    Path directory;

    private volatile Duration stallDuration = Duration.ZERO;

    @Test
    void loopbackPortIsReadOnlyAndRefusesForeignHostNames() throws IOException {
        SiteConfiguration configuration = new TestSites(directory, 1, Map.of()).getConfiguration(1);
        try (AdminServer server = startServer(configuration)) {
            assertThat(sendRequest(configuration, "GET /", "localhost:8432")).contains(" 200 ", "<title>Ordo");
            assertThat(sendRequest(configuration, "GET /status", "127.0.0.1")).contains("\"state\":\"starting\"");
            assertThat(sendRequest(configuration, "GET /health/ready", "[::1]:1"))
                    .contains(" 503 ");
            assertThat(sendRequest(configuration, "GET /../ordo.conf", "localhost"))
                    .contains(" 404 ");
            assertThat(sendRequest(configuration, "GET /hot-rows", "localhost"))
                    .contains("seats")
                    .doesNotContain("(42)");
            assertThat(sendRequest(configuration, "GET /login", "localhost")).contains(" 401 ");
            assertThat(sendRequest(configuration, "POST /status", "localhost")).contains(" 405 ");
            assertThat(sendRequest(configuration, "GET /status", "other.example"))
                    .contains(" 403 ");
        }
    }

    @Test
    void portBeyondLoopbackRequiresTlsAndMonitorPassword() throws IOException {
        SiteConfiguration configuration =
                new TestSites(directory, 1, Map.of("admin.listen_address", "0.0.0.0")).getConfiguration(1);
        try (AdminServer server = startServer(configuration)) {
            assertThat(AdminClient.fetchPath(configuration, "/health/live"))
                    .asString()
                    .isEqualTo("live\n");
            Files.writeString(configuration.getSecurityFiles().getMonitorPassword(), "wrong");
            for (String path : List.of("/", "/status", "/hot-rows", "/metrics", "/health/live")) {
                assertThatThrownBy(() -> AdminClient.fetchPath(configuration, path))
                        .hasMessageContaining("401");
            }
        }
    }

    @Test
    void stuckThreadFailsReadinessBeforeLiveness() throws IOException {
        SiteConfiguration configuration = new TestSites(directory, 1, Map.of()).getConfiguration(1);
        try (AdminServer server = startServer(configuration)) {
            stallDuration = Duration.ofSeconds(4);
            assertThat(sendRequest(configuration, "GET /health/ready", "localhost"))
                    .contains(" 503 ", "a thread is stuck");
            assertThat(sendRequest(configuration, "GET /health/live", "localhost"))
                    .contains(" 200 ");
            stallDuration = Duration.ofSeconds(11);
            assertThat(sendRequest(configuration, "GET /health/live", "localhost"))
                    .contains(" 503 ", "a thread is stuck");
        }
    }

    private AdminServer startServer(SiteConfiguration configuration) throws IOException {
        return new AdminServer(
                configuration.getAdminListenAddress(),
                configuration.getSecurityFiles(),
                () -> SiteStatus.createStarting(1, "site1"),
                () -> List.of(new HotRow("seats", "(id)=(42)", 1, 0, 0)),
                timeout -> stallDuration.compareTo(timeout) > 0 ? "a thread is stuck" : null,
                new PrometheusRegistry());
    }

    private static String sendRequest(SiteConfiguration configuration, String request, String host) throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), configuration.getLocalSite().adminPort())) {
            String text = "%s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n".formatted(request, host);
            socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
