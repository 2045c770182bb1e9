package dev.ordo.cli.faults;

import dev.ordo.bench.ResultChecker;
import dev.ordo.bench.RunResult;
import dev.ordo.checker.CounterTable;
import dev.ordo.checker.HistoryAnalysis;
import dev.ordo.checker.HistoryDirectory;
import dev.ordo.checker.ListTable;
import dev.ordo.checker.Recorder;
import dev.ordo.checker.StreamConsumer;
import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.server.config.Setting;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs scenarios on a started cluster under the history workload and the rail workload, and then checks both. */
public final class FaultTestRun {
    /** A short log and a slow copy make state transfers happen, and last long enough to be hit. */
    public static final Map<String, String> CLUSTER_SETTINGS = Map.of(
            Setting.LOG_RETENTION.key(),
            "32MB",
            Setting.TRANSFER_RATE.key(),
            "8MB",
            Setting.REGION_TRANSFER_RATE.key(),
            "8MB");

    private static final int WARM_UP_SECONDS = 8;
    private static final Duration PAUSE_BETWEEN_FAULTS = Duration.ofSeconds(2);

    /**
     * What to run.
     *
     * @param seed chooses each fault's sites and length
     * @param updateRate of the rail workload, over all sites
     * @param clientCount the history's connections at each site, and its number of roaming clients
     * @param inFlightCount the transactions in flight in {@link Scenario#VIEW_CHANGE_CRASH}
     */
    public record Plan(List<Scenario> scenarios, long seed, int updateRate, int clientCount, int inFlightCount) {}

    private final LocalCluster cluster;
    private final Plan plan;
    private final Path resultDirectory;
    private final HistoryDirectory history;
    private final PrintStream output;
    private final List<String> failures = new ArrayList<>();

    public FaultTestRun(LocalCluster cluster, Plan plan, Path resultDirectory, PrintStream output) throws IOException {
        this.cluster = cluster;
        this.plan = plan;
        this.resultDirectory = resultDirectory;
        this.history = new HistoryDirectory(resultDirectory);
        this.output = output;
    }

    /** Returns the failures, which are empty if the test has passed. */
    public List<String> run() throws IOException, SQLException, InterruptedException {
        return run(0);
    }

    /** As {@link #run()}, and checks {@code consumerCount} consumers of the change stream too. */
    public List<String> run(int consumerCount) throws IOException, SQLException, InterruptedException {
        var consumers = new ArrayList<StreamConsumer>();
        try {
            return runWorkloads(consumerCount, consumers);
        } finally {
            consumers.forEach(StreamConsumer::close);
        }
    }

    private List<String> runWorkloads(int consumerCount, List<StreamConsumer> consumers)
            throws IOException, SQLException, InterruptedException {
        output.println("loading the data and warming up");
        ListTable.create(cluster.getEndpoint(List.of(1)), history);
        CounterTable.declareEscrow(cluster.getEndpoint(List.of(1)));
        FillerWriter.createTable(cluster);
        if (consumerCount > 0) {
            StreamConsumer.createPublication(cluster.getEndpoint(List.of(1)));
        }
        RailLoad rail =
                RailLoad.start(cluster, plan.updateRate(), WARM_UP_SECONDS, resultDirectory.resolve("rail.log"));
        RunResult railResult;
        var settings = new Recorder.Settings(
                cluster.getNodeEndpoints(), cluster.getNodeIds(), plan.clientCount(), plan.clientCount());
        try (var _ = Recorder.start(settings, history)) {
            while (consumers.size() < consumerCount) {
                consumers.add(new StreamConsumer(cluster.getNodeEndpoints(), "consumer_" + consumers.size()));
            }
            runScenarios();
        } finally {
            railResult = rail.stop();
        }
        ListTable.saveFinalLists(cluster.getNodeEndpoints(), cluster.getNodeIds(), history);
        HistoryAnalysis analysis = HistoryAnalysis.analyze(
                history, Duration.ofMillis(1), id -> !cluster.getSiteIds().contains(id));
        analysis.print(output);
        analysis.getFailedChecks().forEach(check -> failures.add("history check " + check));
        failures.addAll(ResultChecker.check(cluster.getNodeEndpoints(), List.of(railResult), false, output));
        for (StreamConsumer consumer : consumers) {
            failures.addAll(consumer.checkFinalLists(history, output));
        }
        List<String> mismatches = RowVerification.findMismatches(cluster, 1);
        output.println(mismatches.isEmpty() ? "ordo_verify: all sites match" : mismatches);
        failures.addAll(mismatches);
        return failures;
    }

    private void runScenarios() throws IOException, InterruptedException {
        var faults = new FaultInjector(cluster, history, plan.seed(), output);
        try (var pauseMeter = new PauseMeter()) {
            Thread.sleep(PAUSE_BETWEEN_FAULTS);
            for (Scenario scenario : plan.scenarios()) {
                faults.beginFault(scenario.toString());
                try {
                    scenario.inject(faults, plan.inFlightCount());
                } catch (IOException | SQLException exception) {
                    faults.reportFailure(String.valueOf(exception.getMessage()));
                }
                faults.repair();
                Thread.sleep(PAUSE_BETWEEN_FAULTS);
                faults.log("all sites are active in view %d; load average %.0f, longest pause of this process %d ms"
                        .formatted(
                                cluster.getStatus(1).view(),
                                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
                                pauseMeter.takeLongestPauseMillis()));
            }
        }
        failures.addAll(faults.getFailures());
    }
}
