package dev.ordo.cli.cluster;

import dev.ordo.cli.emulator.LinkEmulator;
import dev.ordo.cli.emulator.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The link emulator's process. It follows the cluster's network file, and confirms each revision in another file. */
public final class EmulatorMain {
    static final String NETWORK_FILE = "network.json";
    static final String REVISION_FILE = "network-revision.json";

    private static final Logger LOGGER = LoggerFactory.getLogger(EmulatorMain.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int POLLS_PER_REPORT = 500;

    private EmulatorMain() {}

    /** Takes the cluster's directory as its argument, and runs until that is deleted. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Locale.setDefault(Locale.ROOT);
        Path directory = Path.of(arguments[0]);
        Path networkFile = directory.resolve(NETWORK_FILE);
        ClusterLayout layout = JsonFiles.read(directory.resolve(LocalCluster.LAYOUT_FILE), ClusterLayout.class);
        int threadCount =
                Math.clamp(Math.min(Runtime.getRuntime().availableProcessors() / 8, layout.countSites() / 3), 1, 4);
        try (var emulator = new LinkEmulator(
                layout.getEmulatorPort(),
                layout::getEmulatorDatagramPort,
                layout::getPeerPort,
                JsonFiles.read(networkFile, Network.class),
                threadCount)) {
            long appliedRevision = -1;
            for (long pollCount = 1; Files.exists(networkFile); pollCount++) {
                Network network = JsonFiles.read(networkFile, Network.class);
                if (network.revision() != appliedRevision) {
                    emulator.setNetwork(network);
                    appliedRevision = network.revision();
                    JsonFiles.write(directory.resolve(REVISION_FILE), appliedRevision);
                }
                if (pollCount % POLLS_PER_REPORT == 0) {
                    logLateness(emulator.takeLatenessMicros());
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private static void logLateness(Histogram micros) {
        LOGGER.info(
                "wrote {} segments late by p50={} p99={} max={} microseconds",
                micros.getTotalCount(),
                micros.getValueAtPercentile(50),
                micros.getValueAtPercentile(99),
                micros.getMaxValue());
    }
}
