package dev.ordo.cli.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.bench.DataSet;
import dev.ordo.bench.LoadGenerator;
import dev.ordo.bench.Loader;
import dev.ordo.bench.Report;
import dev.ordo.bench.ResultChecker;
import dev.ordo.bench.RunResult;
import dev.ordo.bench.RunSettings;
import dev.ordo.bench.Workload;
import dev.ordo.cli.cluster.ClusterLayout;
import dev.ordo.cli.cluster.DelayMatrix;
import dev.ordo.cli.cluster.FreePorts;
import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ordo demo}: the main job on a temporary cluster. */
@Command(
        name = "demo",
        description =
                "Sells seats on 9 local sites with wide-area delays, kills and rejoins one, and checks every answer.")
public final class DemoCommand implements Callable<Integer> {
    private static final int SITE_COUNT = 9;
    private static final int KILLED_SITE = 5;
    private static final int FULL_UPDATE_RATE = 20_000;
    private static final int WARM_UP_SECONDS = 20;
    private static final int PEAK_SECONDS = 15;
    private static final int FAULT_SECONDS = 20;
    private static final int KILL_SECOND = 2;
    private static final int RESTART_SECOND = 8;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Updates a second, with twice as many reads (default: by the number of cores).")
    @Nullable
    Integer requestedRate;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        if (requestedRate != null && requestedRate <= 0) {
            throw new IllegalArgumentException("--rate must be positive, not " + requestedRate);
        }
        Path directory = Files.createTempDirectory("ordo-demo-");
        var layout = ClusterLayout.of(FreePorts.findBasePort(), DelayMatrix.createDefault(SITE_COUNT));
        LocalCluster cluster = LocalCluster.create(directory, layout, PrivateFiles.generatePassword(), Map.of());
        var cleanup = new Thread(() -> runUnchecked(cluster::kill));
        Runtime.getRuntime().addShutdownHook(cleanup);
        boolean hasPassed = false;
        try {
            hasPassed = runDemo(cluster);
        } finally {
            cluster.kill();
            Runtime.getRuntime().removeShutdownHook(cleanup);
            if (hasPassed) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            } else {
                System.err.println("The sites' logs and data are in " + directory);
            }
        }
        return hasPassed ? 0 : 1;
    }

    private boolean runDemo(LocalCluster cluster) throws IOException, SQLException, InterruptedException {
        int coreCount = Runtime.getRuntime().availableProcessors();
        // Nine sites and their emulator have a fixed cost. Each further core carries a share of the load at all nine.
        int updateRate =
                requestedRate != null ? requestedRate : Math.clamp((coreCount - 4) * 250L, 60, FULL_UPDATE_RATE);
        printStep("Starting %d sites, 20 to 80 ms apart, on %d cores".formatted(SITE_COUNT, coreCount));
        cluster.start();
        System.out.printf(
                "status page: http://127.0.0.1:%d/%n", cluster.getLayout().getAdminPort(1));

        printStep("Loading the rail data");
        // Enough seats that under 10% of the sales meet a sold one.
        double scale = 0.01 + updateRate / 16_000.0;
        new Loader(cluster.getEndpoint(List.of(1)), Math.clamp(coreCount / 2, 1, 16), System.out)
                .load(DataSet.ofScale(scale, 0));

        printStep("Selling seats at the peak: %,d updates/s and %,d reads/s".formatted(updateRate, 2 * updateRate));
        RunResult peak = runPeak(cluster, updateRate, WARM_UP_SECONDS, PEAK_SECONDS, false, _ -> {});

        printStep("The same load while site %d is killed and restarted; its clients fail over".formatted(KILLED_SITE));
        RunResult fault = runPeak(
                cluster,
                updateRate,
                2,
                FAULT_SECONDS,
                true,
                second -> runUnchecked(() -> injectFault(cluster, second)));
        cluster.waitUntilActive(KILLED_SITE);
        System.out.printf("site %d is active again%n", KILLED_SITE);

        printStep("Checking every answer against the rows of all %d sites".formatted(SITE_COUNT));
        boolean hasPassed = ResultChecker.check(cluster.getEndpoints(false), List.of(peak, fault), false, System.out)
                .isEmpty();

        printStep("Figures with a site killed and restarted");
        new Report(List.of(fault)).print(System.out);
        printStep("Figures at the peak (the network alone takes 66 to 124 ms, by site)");
        new Report(List.of(peak)).print(System.out);
        System.out.println(hasPassed ? "\nAll checks passed." : "\nThe checks FAILED.");
        return hasPassed;
    }

    private static RunResult runPeak(
            LocalCluster cluster,
            int updateRate,
            int warmUpSeconds,
            int durationSeconds,
            boolean expectsFault,
            IntConsumer secondListener)
            throws IOException, SQLException, InterruptedException {
        var settings = new RunSettings(
                cluster.getEndpoints(expectsFault),
                1,
                SITE_COUNT,
                Workload.PEAK,
                updateRate,
                2.0 * updateRate,
                RunSettings.Burst.NONE,
                warmUpSeconds,
                durationSeconds,
                0,
                0,
                RunSettings.DEFAULT_HOT_ROW_COUNT,
                1,
                expectsFault,
                false);
        return new LoadGenerator(settings, System.out).run(secondListener);
    }

    private static void injectFault(LocalCluster cluster, int second) throws IOException, InterruptedException {
        if (second == KILL_SECOND) {
            cluster.killSite(KILLED_SITE);
            System.out.printf("killed site %d%n", KILLED_SITE);
        } else if (second == RESTART_SECOND) {
            cluster.startSite(KILLED_SITE);
            System.out.printf("restarted site %d%n", KILLED_SITE);
        }
    }

    private interface ClusterAction {
        void run() throws IOException, InterruptedException;
    }

    private static void runUnchecked(ClusterAction action) {
        try {
            action.run();
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(exception.getMessage(), exception);
        }
    }

    private static void printStep(String description) {
        System.out.printf("%n== %s%n", description);
    }
}
