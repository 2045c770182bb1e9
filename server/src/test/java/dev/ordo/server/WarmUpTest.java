package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    private static final String COUNT_CALLS =
            "SELECT coalesce(sum(calls - errors), 0) FROM pg_stat_statements WHERE query LIKE '%s'";

    @TempDir
    Path directory;

    @Test
    void restartedSiteRunsStatementsWithoutEffectBeforeItIsReady() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of())) {
            sites.startAll();
            sites.execute(1, """
                    CREATE TABLE "Seat map" (trip int, seat text, sold int, PRIMARY KEY (trip, seat));
                    INSERT INTO "Seat map" SELECT n, 'a', 0 FROM generate_series(1, 10) n;
                    CREATE TABLE checked (id int PRIMARY KEY, amount int CHECK (amount > 0));
                    INSERT INTO checked VALUES (1, 1)""");
            sites.stopSite(3);
            sites.appendSetting(3, "startup.warm_up = 50s");
            String commitCounts =
                    "SELECT string_agg(value::text, ',') FROM ordo_statistics WHERE name LIKE 'certified%'";
            String countsBefore = sites.execute(1, commitCounts);

            sites.startSite(3);
            await().atMost(TestSites.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> Double.parseDouble(sites.execute(3, COUNT_CALLS.formatted("UPDATE%Seat map%"))) > 6);

            assertThat(sites.getServer(3).getStatus().isReady()).isFalse();
            assertThat(sites.execute(3, COUNT_CALLS.formatted("UPDATE%checked%")))
                    .isEqualTo("0");
            assertThat(sites.execute(1, commitCounts)).isNotNull().isEqualTo(countsBefore);
        }
    }
}
