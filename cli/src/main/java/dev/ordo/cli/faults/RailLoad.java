package dev.ordo.cli.faults;

import dev.ordo.bench.DataSet;
import dev.ordo.bench.LoadGenerator;
import dev.ordo.bench.Loader;
import dev.ordo.bench.RunResult;
import dev.ordo.bench.RunSettings;
import dev.ordo.bench.Workload;
import dev.ordo.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** The rail workload in the background, with clients that fail over and resolve their unknown outcomes. */
final class RailLoad {
    private static final double SCALE = 0.05;
    private static final int LOADER_THREAD_COUNT = 4;
    private static final int MAX_DURATION_SECONDS = 7 * 24 * 3600;

    private final LoadGenerator generator;
    private final FutureTask<RunResult> run;
    private final CountDownLatch warmUpEnd = new CountDownLatch(1);

    private RailLoad(LoadGenerator generator, PrintStream progress) {
        this.generator = generator;
        this.run = new FutureTask<>(() -> {
            try (progress) {
                return generator.run(second -> {
                    if (second == 0) {
                        warmUpEnd.countDown();
                    }
                });
            } finally {
                warmUpEnd.countDown();
            }
        });
    }

    /** Loads the data, starts the workload with twice as many reads as updates, and returns after its warm-up. */
    static RailLoad start(LocalCluster cluster, int updateRate, int warmUpSeconds, Path progressFile)
            throws IOException, SQLException, InterruptedException {
        var progress = new PrintStream(progressFile.toFile(), StandardCharsets.UTF_8);
        new Loader(cluster.getEndpoint(List.of(1)), LOADER_THREAD_COUNT, progress).load(DataSet.ofScale(SCALE, 0));
        var settings = new RunSettings(
                cluster.getEndpoints(true),
                1,
                cluster.getSiteIds().size(),
                Workload.PEAK,
                updateRate,
                2.0 * updateRate,
                RunSettings.Burst.NONE,
                warmUpSeconds,
                MAX_DURATION_SECONDS,
                0,
                0,
                RunSettings.DEFAULT_HOT_ROW_COUNT,
                1,
                true,
                false);
        var load = new RailLoad(new LoadGenerator(settings, progress), progress);
        Thread.ofPlatform().daemon().start(load.run);
        load.warmUpEnd.await();
        if (load.run.isDone()) {
            load.stop();
        }
        return load;
    }

    RunResult stop() throws IOException, InterruptedException {
        generator.stop();
        try {
            return run.get();
        } catch (ExecutionException exception) {
            throw new IOException("the rail workload failed: " + exception.getCause(), exception);
        }
    }
}
