package dev.ordo.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.TestSites;
import dev.ordo.server.status.SiteStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyTest {
    @TempDir
    Path directory;

    @Test
    void copiesWithinItsRegionAndTakesOverOnCommandAndAfterAbsence() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of("standby.takeover_timeout", "2s"))) {
            sites.startAll();
            assertThatThrownBy(() ->
                            sites.execute(1, "SELECT ordo_add_site(9, 'spare, localhost, 1, 2, 3, nowhere, standby')"))
                    .hasMessageContaining("without a voter");
            assertThatThrownBy(() -> sites.execute(1, "SELECT ordo_add_site(9, 'spare, localhost, 1, 2, 3, standby')"))
                    .hasMessageContaining("not 'standby'");
            // Without a region, the sequencer would be the last choice for a donor.
            int voterId = sites.getServer(1).getStatus().sequencerId();
            sites.addSite(4, ", site%d, standby".formatted(voterId));
            sites.startAll();
            assertThat(Lineage.readOrigin(
                            new StoreDirectories(sites.getConfiguration(4).getDataDirectory()).getStore(), 4))
                    .isEqualTo(voterId);
            sites.execute(4, "CREATE TABLE sales (id int)");
            assertThat(listStandbyIds(sites)).containsExactly(4);

            assertThat(sites.execute(1, "SELECT ordo_promote_standby(4)")).contains("has the vote of site " + voterId);
            await().atMost(TestSites.TIMEOUT).until(() -> listStandbyIds(sites), List.of(voterId)::equals);

            sites.stopSite(4);
            await().atMost(TestSites.TIMEOUT).until(() -> listStandbyIds(sites), List.of(4)::equals);
            sites.startAll();
            sites.execute(4, "INSERT INTO sales VALUES (1)");
        }
    }

    private static List<Integer> listStandbyIds(TestSites sites) {
        return sites.getServer(1).getStatus().sites().stream()
                .filter(SiteStatus.Member::isStandby)
                .map(SiteStatus.Member::id)
                .toList();
    }
}
