package dev.ordo.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import dev.ordo.server.TestSites;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlertRulesTest {
    @Test
    void usesOnlyMetricsThatASiteExports(@TempDir Path directory) throws Exception {
        List<String> metricNames = Files.readAllLines(Path.of("..", "packaging", "alerts.yml")).stream()
                .filter(line -> line.contains("expr:"))
                .flatMap(line -> Pattern.compile("ordo_\\w+").matcher(line).results())
                .map(MatchResult::group)
                .toList();
        assertThat(metricNames).isNotEmpty();
        try (TestSites sites = new TestSites(directory, 1, Map.of())) {
            sites.startAll();
            sites.execute(1, "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')");
            URL url = URI.create("http://127.0.0.1:"
                            + sites.getConfiguration(1).getLocalSite().adminPort() + "/metrics")
                    .toURL();

            await().atMost(TestSites.TIMEOUT)
                    .untilAsserted(() -> assertThat(Resources.readLines(url, StandardCharsets.UTF_8))
                            .map(line -> line.replaceFirst("[ {].*", ""))
                            .containsAll(metricNames));
        }
    }
}
