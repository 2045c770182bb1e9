package dev.ordo.cli.site;

import dev.ordo.server.SiteServer;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ordo server}. */
@Command(
        name = "server",
        description = "Runs one site in the foreground. SIGTERM drains its clients and hands over the sequencer role.")
@SuppressWarnings("NullAway.Init") // picocli sets the options.
public final class ServerCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerCommand.class);
    private static final int FAILURE_EXIT_CODE = 70;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The site's ordo.conf.")
    private Path configurationFile;

    @Option(names = "--print-jvm-options", description = "Checks the file, prints the site's JVM options and exits.")
    private boolean printsJvmOptions;

    @Override
    public Integer call() throws IOException {
        SiteConfiguration configuration = SiteConfiguration.load(configurationFile);
        if (printsJvmOptions) {
            configuration.getJvmOptions().forEach(System.out::println);
            return 0;
        }

        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
        HeapPrefaulter.startThreads(
                configuration.getPrefaultedHeapBytes(), Math.ceilDiv(configuration.getCpuCount(), 2));
        SiteServer server = startSite(configuration);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> server.handleFailure(failure));
        new WorkingHeap().startAdjusting(configuration.getWorkingHeapBytes());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDown(server, configuration), "ordo-shutdown"));
        haltProcess(server.getFailure().join());
        return FAILURE_EXIT_CODE;
    }

    private static SiteServer startSite(SiteConfiguration configuration) throws IOException {
        PrintStream standardError = System.err;
        // The site's threads must not wait for the reader of the log.
        System.setErr(new PrintStream(new NonBlockingOutputStream(standardError), false, StandardCharsets.UTF_8));
        try {
            return SiteServer.start(configuration);
        } catch (IOException | RuntimeException exception) {
            System.err.close();
            System.setErr(standardError);
            throw exception;
        }
    }

    private static void shutDown(SiteServer server, SiteConfiguration configuration) {
        LOGGER.info("Shutting down");
        try (server) {
            server.drain(configuration.get(Setting.DRAIN_TIMEOUT));
        } catch (IOException exception) {
            haltProcess(exception);
        }
        LOGGER.info("The site has stopped");
        System.err.close();
        Runtime.getRuntime().halt(0);
    }

    /** Ends the process without the shutdown hook, so that nothing more is written from memory that may be wrong. */
    private static void haltProcess(Throwable failure) {
        try {
            LOGGER.error("The site has failed and exits; a restart recovers from the log", failure);
            System.err.close();
        } finally {
            Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
        }
    }
}
