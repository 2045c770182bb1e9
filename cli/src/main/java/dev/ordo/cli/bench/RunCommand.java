package dev.ordo.cli.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.bench.Endpoint;
import dev.ordo.bench.LoadGenerator;
import dev.ordo.bench.Report;
import dev.ordo.bench.RunResult;
import dev.ordo.bench.RunSettings;
import dev.ordo.bench.Workload;
import dev.ordo.cli.site.HeapPrefaulter;
import dev.ordo.storage.platform.ThreadPriority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ordo bench run}. */
@Command(
        name = "run",
        description = "Runs a workload, prints its figures and saves its result.",
        showDefaultValues = true,
        sortOptions = false)
final class RunCommand implements Callable<Integer> {
    @Mixin
    TargetOptions target = new TargetOptions();

    @Option(names = "--workload", paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
    Workload workload = Workload.PEAK;

    @Option(names = "--style", paramLabel = "function|statements", description = "How checkout sends an order.")
    RunSettings.CheckoutStyle checkoutStyle = RunSettings.CheckoutStyle.FUNCTION;

    @Option(names = "--rate", paramLabel = "N", description = "Updates a second, over all sites.")
    double updateRate = 20_000;

    @Option(names = "--read-rate", paramLabel = "N", description = "Reads a second, over all sites.")
    double readRate = 200_000;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured period.")
    int durationSeconds = 60;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "The period before it.")
    int warmUpSeconds = 20;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Update connections a site; 0 derives them from the rate.")
    int updateConnectionCount;

    @Option(
            names = "--sale-connections",
            paramLabel = "N",
            description = "Further connections a site, for sell_inventory alone; 0 shares the others.")
    int saleConnectionCount;

    @Option(
            names = "--read-url",
            paramLabel = "JDBC_URL",
            description = "Takes the reads of each --url in turn, for a database with standbys.",
            showDefaultValue = Visibility.NEVER)
    List<String> readUrls = new ArrayList<>();

    @Option(
            names = "--read-connections",
            paramLabel = "N",
            description = "Read connections a site; 0 derives them from the rate.")
    int readConnectionCount;

    @Option(
            names = "--read-pipeline",
            paramLabel = "DEPTH",
            description = "Sends reads without the JDBC driver, up to DEPTH in one round trip; 0 uses the driver.")
    int readPipelineDepth;

    @Option(
            names = "--seats-per-sale",
            paramLabel = "N",
            description = "The seats that one sell_seat transaction sells.")
    int seatsPerSale = 1;

    @Option(
            names = "--first-seat",
            paramLabel = "INDEX",
            description =
                    "Sells each seat once, following a fixed permutation from this index, instead of drawing seats at random.")
    @Nullable
    Long firstSeatIndex;

    @Option(
            names = "--site-count",
            paramLabel = "N",
            description = "The sites that share the rates; 0 means those of this process.")
    int siteCount;

    @Option(names = "--first-site", paramLabel = "N", description = "The number of this process's first site.")
    int firstSite = 1;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            description = "The common start of several processes.",
            showDefaultValue = Visibility.NEVER)
    long startEpochSeconds;

    @Option(names = "--hot-rows", paramLabel = "N", description = "The number of hot inventory rows.")
    int hotRowCount = RunSettings.DEFAULT_HOT_ROW_COUNT;

    @Option(names = "--train", paramLabel = "N", description = "The train that first-free sells.")
    int train = 1;

    @Option(names = "--burst-factor", paramLabel = "X", description = "Multiplies the update rate during the burst.")
    double burstFactor = 1;

    @Option(
            names = "--burst-start",
            paramLabel = "SECOND",
            description = "The start of the burst, or of the opening, in the measured period.")
    int burstStartSecond = 5;

    @Option(names = "--burst-duration", paramLabel = "SECONDS", description = "The burst's length.")
    int burstSeconds = 5;

    @Option(names = "--request-ids", description = "Resolves unknown outcomes by ordo.request_id.")
    boolean usesRequestIds;

    @Option(names = "--single-client", description = "Connects to all sites as one client.")
    boolean isSingleClient;

    @Option(names = "--failover", description = "With --data-dir: clients of a failed site move to the next one.")
    boolean failsOver;

    @Option(names = "--label", paramLabel = "TEXT", description = "The start of the result file's name.")
    String label = "run";

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        HeapPrefaulter.startThreads(Runtime.getRuntime().totalMemory(), 1);
        List<Endpoint> endpoints = target.getEndpoints(failsOver);
        var settings = new RunSettings(
                endpoints,
                firstSite,
                siteCount == 0 ? endpoints.size() : siteCount,
                workload,
                updateRate,
                readRate,
                new RunSettings.Burst(burstStartSecond, burstSeconds, burstFactor),
                warmUpSeconds,
                durationSeconds,
                updateConnectionCount,
                startEpochSeconds * 1000,
                hotRowCount,
                train,
                usesRequestIds,
                isSingleClient,
                new RunSettings.Variation(
                        readUrls.stream()
                                .map(url -> Endpoint.createWithEnvironmentPassword(url, target.user))
                                .toList(),
                        readConnectionCount,
                        saleConnectionCount,
                        readPipelineDepth,
                        seatsPerSale,
                        firstSeatIndex == null ? OptionalLong.empty() : OptionalLong.of(firstSeatIndex),
                        checkoutStyle));
        Path file = Files.createDirectories(target.getResultDirectory())
                .resolve("%s-site-%d-%d%s"
                        .formatted(label, firstSite, System.currentTimeMillis(), RunResult.FILE_SUFFIX));
        var generator = new LoadGenerator(settings, System.err, ThreadPriority::raisePriority);
        var completion = new CountDownLatch(1);
        // Without this run's result, no later check could pass. So a termination signal waits for it.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            generator.abort();
            Uninterruptibles.awaitUninterruptibly(completion);
        }));
        try {
            RunResult result = generator.run(_ -> {});
            result.write(file);
            new Report(List.of(result)).print(System.out);
            return result.anomalyCounts().isEmpty() ? 0 : 1;
        } finally {
            completion.countDown();
        }
    }
}
