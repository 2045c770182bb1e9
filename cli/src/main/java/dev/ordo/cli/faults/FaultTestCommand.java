package dev.ordo.cli.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.cli.cluster.ClusterLayout;
import dev.ordo.cli.cluster.DelayMatrix;
import dev.ordo.cli.cluster.FreePorts;
import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ordo fault-test}. */
@Command(
        name = "fault-test",
        description =
                "Injects faults into a new local cluster under load, and checks every answer. Exits with 1 on a failure.",
        showDefaultValues = true,
        sortOptions = false)
public final class FaultTestCommand implements Callable<Integer> {
    static final class ScenarioConverter implements ITypeConverter<Scenario> {
        @Override
        public Scenario convert(String name) {
            return Scenario.parse(name);
        }
    }

    @Parameters(
            paramLabel = "SCENARIO",
            converter = ScenarioConverter.class,
            description = "Any of: ${COMPLETION-CANDIDATES}. Without one: all that the options allow.")
    List<Scenario> scenarios = new ArrayList<>();

    @Option(names = "--random", paramLabel = "N", description = "Draws N of the scenarios; 0 runs each in turn.")
    int randomCount;

    @Option(names = "--seed", paramLabel = "N", description = "Chooses the draws, and each fault's sites and length.")
    long seed = 1;

    @Option(names = "--sites", paramLabel = "N", description = "At least 3.")
    int siteCount = ClusterLayout.DEFAULT_SITE_COUNT;

    @Option(names = "--rate", paramLabel = "N", description = "Rail updates a second, with twice as many reads.")
    int updateRate = 1000;

    @Option(names = "--clients", paramLabel = "N", description = "The history's connections at each site.")
    int clientCount = 6;

    @Option(names = "--in-flight", paramLabel = "N", description = "The burst of view-change-crash.")
    int inFlightCount = 30_000;

    @Option(
            names = "--disk-images",
            description =
                    "Mounts an ext4 image for each site, for the scenarios with a full or stalled disk. Needs root.")
    boolean usesDiskImages;

    @Option(
            names = "--replicas",
            paramLabel = "COUNT",
            description = "Replicas, whose clients are checked like those of the sites (default: 0).")
    int replicaCount;

    @Option(
            names = "--standbys",
            paramLabel = "COUNT",
            description = "Sites that have a standby, whose clients are checked too.")
    int standbyCount;

    @Option(
            names = "--consumers",
            paramLabel = "COUNT",
            description = "Consumers of the change stream, which move between the sites and replicas.")
    int consumerCount;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for all sites.")
    Map<String, String> settings = new HashMap<>();

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description =
                    "A new directory that keeps the logs and the history. A temporary one is kept only after a failure.")
    @Nullable
    Path keptDirectory;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        var plan = new FaultTestRun.Plan(createSchedule(), seed, updateRate, clientCount, inFlightCount);
        Path directory = keptDirectory != null ? keptDirectory : Files.createTempDirectory("ordo-fault-test-");
        var allSettings = new HashMap<>(FaultTestRun.CLUSTER_SETTINGS);
        allSettings.putAll(settings);
        var layout = ClusterLayout.of(FreePorts.findBasePort(), DelayMatrix.createDefault(siteCount))
                .withStandbys(standbyCount);
        LocalCluster cluster = LocalCluster.create(directory, layout, PrivateFiles.generatePassword(), allSettings);
        System.out.printf("%d sites in %s, seed %d%n", siteCount, directory, seed);
        var cleanup = new Thread(() -> shutDown(cluster));
        Runtime.getRuntime().addShutdownHook(cleanup);
        List<String> failures;
        try {
            if (usesDiskImages) {
                for (int site : cluster.getSiteIds()) {
                    new SiteDisk(cluster, site).mountImage();
                }
            }
            cluster.start();
            cluster.addReplicas(replicaCount);
            failures = new FaultTestRun(cluster, plan, directory.resolve("history"), System.out).run(consumerCount);
        } finally {
            shutDown(cluster);
            Runtime.getRuntime().removeShutdownHook(cleanup);
        }
        if (!failures.isEmpty()) {
            failures.forEach(failure -> System.out.println("FAILED " + failure));
            System.out.println("The sites' logs and the history are in " + directory);
            return 1;
        }
        if (keptDirectory == null) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        System.out.printf(
                "All checks passed after %d scenarios.%n", plan.scenarios().size());
        return 0;
    }

    private List<Scenario> createSchedule() {
        if (siteCount < 3 || randomCount < 0 || inFlightCount < 1) {
            throw new IllegalArgumentException(
                    "--sites must be at least 3, --in-flight positive and --random not negative");
        }
        if (!usesDiskImages && scenarios.stream().anyMatch(Scenario::needsDiskImages)) {
            throw new IllegalArgumentException("the scenarios with a full or stalled disk need --disk-images");
        }
        if (replicaCount == 0 && scenarios.stream().anyMatch(Scenario::needsReplicas)) {
            throw new IllegalArgumentException("the replica scenarios need --replicas");
        }
        if (standbyCount == 0 && scenarios.stream().anyMatch(Scenario::needsStandbys)) {
            throw new IllegalArgumentException("the standby scenarios need --standbys");
        }
        List<Scenario> candidates = !scenarios.isEmpty()
                ? scenarios
                : Arrays.stream(Scenario.values())
                        .filter(scenario -> usesDiskImages || !scenario.needsDiskImages())
                        .filter(scenario -> replicaCount > 0 || !scenario.needsReplicas())
                        .filter(scenario -> standbyCount > 0 || !scenario.needsStandbys())
                        .toList();
        return randomCount == 0 ? candidates : Scenario.drawSchedule(candidates, randomCount, seed);
    }

    private static void shutDown(LocalCluster cluster) {
        try {
            for (int site : cluster.getSiteIds()) {
                new SiteDisk(cluster, site).unmountImage();
            }
            cluster.kill();
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(exception.getMessage(), exception);
        }
    }
}
