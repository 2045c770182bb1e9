package dev.ordo.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.server.TestSites;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildMajorityTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"", ", site3, standby"})
    void buildCommitsWithAMajorityOfTheVoters(String addressSuffix) throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of())) {
            sites.startAll();
            sites.execute(1, "CREATE TABLE tickets AS SELECT generate_series(1, 1100) AS seat");
            sites.addSite(4, addressSuffix);
            sites.stopSite(3);

            sites.execute(1, "SET statement_timeout = '40s'; CREATE INDEX seats ON tickets (seat)");

            assertThat(sites.execute(1, "SELECT indexname FROM pg_indexes WHERE tablename = 'tickets'"))
                    .contains("seats");
        }
    }
}
