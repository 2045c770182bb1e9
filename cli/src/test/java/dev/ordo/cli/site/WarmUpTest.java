package dev.ordo.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @Test
    void runsItsStatementsAndLeavesNoFiles(@TempDir Path directory) throws Exception {
        ClusterInitializer.Site site =
                new ClusterInitializer.Site(new SiteAddress(1, "one", "127.0.0.1", 1, 2, 3), directory.resolve("site"));
        SiteConfiguration configuration = ClusterInitializer.initializeCluster(
                        List.of(site), directory.resolve("authority"), "password", Map.of())
                .getFirst();
        assertThat(new WarmUp(configuration, Duration.ofMillis(300)).runStatements())
                .isPositive();
        assertThat(configuration.getDataDirectory().resolve("warm-up")).doesNotExist();
    }
}
