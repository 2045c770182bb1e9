package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TieBreakerTest {
    /** An empty site could be joining a cluster in which sites of release 0.4.0 run. */
    @Test
    void siteCountsTieBreakersOnlyOnceItsRowsShowTheClusterVersion(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of())) {
            sites.startAll();
            sites.addSite(2);
            sites.stopSite(1);

            sites.startSite(2);
            assertThat(((Site) sites.getServer(2).site).areTieBreakersEnabled).isFalse();

            sites.startAll();
            assertThat(((Site) sites.getServer(2).site).areTieBreakersEnabled).isTrue();
        }
    }
}
