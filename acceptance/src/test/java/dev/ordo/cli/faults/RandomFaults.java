package dev.ordo.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.ordo.acceptance.TestCluster;
import dev.ordo.checker.HistoryDirectory;
import dev.ordo.cli.cluster.DelayMatrix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Runs scenarios of {@code ordo fault-test} beside another test's load. The system properties {@code ordo.firstSeed},
 * {@code ordo.seedCount}, {@code ordo.siteCount}, {@code ordo.faultCount} and {@code ordo.scenarios} select longer runs.
 */
public final class RandomFaults {
    private static final Duration PAUSE_BETWEEN_FAULTS = Duration.ofSeconds(2);

    private RandomFaults() {}

    public static LongStream listSeeds(int defaultCount) {
        long firstSeed = Long.getLong("ordo.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("ordo.seedCount", defaultCount));
    }

    /** Starts sites with wide-area delays. */
    public static TestCluster startCluster() throws IOException, InterruptedException, SQLException {
        return startCluster(Map.of());
    }

    public static TestCluster startCluster(Map<String, String> extraSettings)
            throws IOException, InterruptedException, SQLException {
        var settings = new HashMap<>(FaultTestRun.CLUSTER_SETTINGS);
        settings.putAll(extraSettings);
        var matrix = DelayMatrix.createDefault(Integer.getInteger("ordo.siteCount", 3));
        var sites = TestCluster.start(matrix, settings);
        try {
            FillerWriter.createTable(sites.getCluster());
        } catch (SQLException exception) {
            sites.close();
            throw exception;
        }
        return sites;
    }

    /** Runs each scenario once, in a random order, and returns when all sites are active again. */
    public static void injectFaults(TestCluster sites, long seed, List<Scenario> defaultScenarios)
            throws IOException, InterruptedException, SQLException {
        String names = System.getProperty("ordo.scenarios");
        var scenarios = new ArrayList<>(
                names == null
                        ? defaultScenarios
                        : Splitter.on(',')
                                .splitToStream(names)
                                .map(Scenario::parse)
                                .toList());
        var history = new HistoryDirectory(Files.createTempDirectory(sites.getDirectory(), "faults"));
        var faults = new FaultInjector(sites.getCluster(), history, seed, System.out);
        Thread.sleep(PAUSE_BETWEEN_FAULTS);
        for (int index = 0; index < Integer.getInteger("ordo.faultCount", scenarios.size()); index++) {
            if (index % scenarios.size() == 0) {
                Collections.shuffle(scenarios, faults.random);
            }
            Scenario scenario = scenarios.get(index % scenarios.size());
            faults.beginFault(scenario.toString());
            try {
                scenario.inject(faults, 1);
            } finally {
                faults.repair();
            }
            Thread.sleep(PAUSE_BETWEEN_FAULTS);
        }
        assertThat(faults.getFailures()).isEmpty();
    }

    /** Also examines the logs, because a site that has diverged replaces its rows by itself. */
    public static void assertSitesAgree(TestCluster sites) throws IOException, SQLException {
        assertThat(readLogs(sites)).filteredOn(line -> line.contains(" ERROR ")).isEmpty();
        assertThat(RowVerification.findMismatches(sites.getCluster(), 1)).isEmpty();
    }

    /** Copies the sites' logs to {@code target/site-logs/testName}. */
    public static void saveLogs(TestCluster sites, String testName) throws IOException {
        Files.write(Files.createDirectories(Path.of("target", "site-logs")).resolve(testName), readLogs(sites));
    }

    private static List<String> readLogs(TestCluster sites) throws IOException {
        var lines = new ArrayList<String>();
        for (int site : sites.getCluster().getNodeIds()) {
            Files.readAllLines(sites.getDirectory().resolve("site-%d.log".formatted(site)))
                    .forEach(line -> lines.add("site=%d %s".formatted(site, line)));
        }
        return lines;
    }
}
