package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.bench.DataSet;
import dev.ordo.bench.Endpoint;
import dev.ordo.bench.LoadGenerator;
import dev.ordo.bench.Loader;
import dev.ordo.bench.ResultChecker;
import dev.ordo.bench.RunResult;
import dev.ordo.bench.RunSettings;
import dev.ordo.bench.Workload;
import dev.ordo.cli.Main;
import dev.ordo.cli.cluster.DelayMatrix;
import dev.ordo.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** State transfers between real processes under load, with a crash of each party. */
class RejoinTest {
    private static final PrintStream DISCARDED_OUTPUT = new PrintStream(OutputStream.nullOutputStream());
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Pattern COPY_PROGRESS = Pattern.compile("copying seqno \\d+ from site (\\d+)");

    @Test
    @Timeout(900)
    void anOutdatedAndAnEmptySiteRejoinDespiteCrashes() throws Exception {
        Map<String, String> settings = Map.of("log.retention", "1MB", "transfer.rate", "2MB", "memory.budget", "1GB");
        AtomicBoolean isStopped = new AtomicBoolean();
        try (var testCluster = TestCluster.start(DelayMatrix.createWithoutDelay(5), settings);
                var executor = Executors.newSingleThreadExecutor()) {
            LocalCluster cluster = testCluster.getCluster();
            cluster.killSite(5);
            new Loader(cluster.getEndpoint(List.of(1)), 4, DISCARDED_OUTPUT).load(DataSet.ofScale(0.04, 0));
            // A clean restart flushes the rows, so that the logs no longer reach back to site 5.
            for (int site = 1; site <= 4; site++) {
                cluster.restartSite(site);
                cluster.waitUntilActive(site);
            }
            Future<List<RunResult>> load = executor.submit(() -> runLoad(cluster, isStopped));
            try {
                cluster.startSite(5);
                waitForDonor(cluster, 5);
                cluster.killSite(5);
                cluster.startSite(5);
                crashAndRestart(cluster, waitForDonor(cluster, 5));

                cluster.killSite(4);
                MoreFiles.deleteRecursively(
                        cluster.getSiteDirectory(4).resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
                cluster.startSite(4);
                waitForDonor(cluster, 4);
                crashAndRestart(
                        cluster,
                        await().atMost(TIMEOUT)
                                .until(cluster::findSequencer, found -> found.isPresent())
                                .orElseThrow());
                cluster.start();
            } finally {
                isStopped.set(true);
            }

            assertThat(ResultChecker.check(cluster.getEndpoints(false), load.get(), false, DISCARDED_OUTPUT))
                    .isEmpty();
            assertThat(runCommand(
                            "verify", "--data-dir", testCluster.getDirectory().toString()))
                    .contains("5 of 5 sites match");
            for (int site : cluster.getSiteIds()) {
                Path checkpoints =
                        cluster.getSiteDirectory(site).resolve("data").resolve("checkpoints");
                await().atMost(TIMEOUT)
                        .until(() -> !Files.exists(checkpoints)
                                || checkpoints.toFile().list().length == 0);
            }
        }
    }

    private static List<RunResult> runLoad(LocalCluster cluster, AtomicBoolean isStopped) throws Exception {
        List<Endpoint> endpoints = List.of(cluster.getEndpoint(cluster.getSiteIds()));
        List<RunResult> results = new ArrayList<>();
        while (!isStopped.get()) {
            var settings = new RunSettings(
                    endpoints, 1, 1, Workload.PEAK, 100, 200, RunSettings.Burst.NONE, 0, 10, 0, 0, 300, 1, true, false);
            results.add(new LoadGenerator(settings, DISCARDED_OUTPUT).run(_ -> {}));
        }
        return results;
    }

    private static void crashAndRestart(LocalCluster cluster, int site) throws IOException, InterruptedException {
        cluster.killSite(site);
        cluster.startSite(site);
        cluster.waitUntilActive(site);
    }

    /** Returns the donor that the status of {@code site} names. */
    private static int waitForDonor(LocalCluster cluster, int site) {
        String report =
                await().atMost(TIMEOUT).until(() -> cluster.fetchReport(site).toString(), COPY_PROGRESS.asPredicate());
        Matcher progress = COPY_PROGRESS.matcher(report);
        return Integer.parseInt(progress.results().findFirst().orElseThrow().group(1));
    }

    private static String runCommand(String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
        assertThat(exitCode).as(output.toString()).isZero();
        return output.toString();
    }
}
