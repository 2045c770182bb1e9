package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskSpaceMonitorTest {
    private static final Configuration CONFIGURATION = new Configuration(
            1,
            IntStream.rangeClosed(1, 3)
                    .mapToObj(id -> new Configuration.Site(id, true, ""))
                    .toList());

    private final DiskSpaceMonitor monitor = new DiskSpaceMonitor(1);

    @Test
    void spaceThatTheLogReleasedDoesNotEndTheShortage() {
        assertThat(findShortage(1024, 2048, 0)).isNull();
        assertThat(findShortage(1023, 2048, 0)).contains("site 1");
        assertThat(monitor.releasesLogSpace()).isFalse();

        findShortage(500, 2048, 0);
        assertThat(findShortage(2500, 48, 0)).isNotNull();
        assertThat(monitor.releasesLogSpace()).isTrue();

        assertThat(findShortage(3024, 48, 0)).isNull();
        assertThat(monitor.releasesLogSpace()).isFalse();
    }

    @Test
    void shortageOfPeersCountsOnlyWhileItLeavesNoMajority() {
        monitor.handlePeerShortage(2, 0);
        assertThat(findShortage(5000, 0, 0)).isNull();

        monitor.handlePeerShortage(3, 0);
        assertThat(findShortage(5000, 0, 0)).contains("[2, 3]");
        assertThat(findShortage(5000, 0, 2_000_000_000L)).isNull();
    }

    @Test
    void shortageOfPeerCountsWhileAnotherVoterIsAbsent() {
        monitor.setAbsentSiteIds(List.of(3));
        assertThat(findShortage(5000, 0, 0)).isNull();

        monitor.handlePeerShortage(2, 0);
        assertThat(findShortage(5000, 0, 0)).contains("[2]");

        monitor.setAbsentSiteIds(List.of(2));
        assertThat(findShortage(5000, 0, 0)).isNull();
    }

    @Test
    void ownShortageRefusesReplicasUpdatesOnlyWhileItLeavesNoMajority() {
        assertThat(findShortage(0, 0, 0)).contains("site 1");
        assertThat(monitor.getMajorityShortage()).isNull();

        monitor.handlePeerShortage(3, 0);
        findShortage(0, 0, 0);
        assertThat(monitor.getMajorityShortage()).contains("[1, 3]");
    }

    private String findShortage(long freeMebibytes, long logMebibytes, long nowNanos) {
        monitor.update(freeMebibytes << 20, 100L << 30, logMebibytes << 20, CONFIGURATION, nowNanos);
        return monitor.getShortage();
    }
}
