package dev.ordo.cli.cluster;

import dev.ordo.cli.emulator.Link;
import dev.ordo.cli.emulator.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Runs a local cluster's link emulator, and changes its links. Each change is in force when its method returns. */
public final class NetworkControl {
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(60);
    private static final List<String> JVM_OPTIONS = List.of("-XX:+UseZGC", "-Xmx2g", "-XX:+PerfDisableSharedMem");

    final ManagedProcess process;
    private final Path networkFile;
    private final Path revisionFile;
    private final ClusterLayout layout;

    NetworkControl(Path directory, ClusterLayout layout) {
        this.layout = layout;
        this.networkFile = directory.resolve(EmulatorMain.NETWORK_FILE);
        this.revisionFile = directory.resolve(EmulatorMain.REVISION_FILE);
        this.process = new ManagedProcess(
                directory.resolve("emulator.pid"),
                directory.resolve("emulator.log"),
                List.of(EmulatorMain.class.getName(), directory.toString()));
    }

    /** Starts the emulator with the layout's delays and no other condition, unless it runs. */
    void start() throws IOException, InterruptedException {
        if (process.find().isEmpty()) {
            Files.deleteIfExists(revisionFile);
            JsonFiles.write(
                    networkFile,
                    Network.create(
                            0,
                            layout.countSites(),
                            (source, destination) ->
                                    new Link(layout.matrix().getDelayMillis(source, destination), 0, 0, 0, false)));
            process.start(JVM_OPTIONS);
            waitForRevision(0);
        }
    }

    /**
     * Replaces the partition. A site in no group reaches all.
     *
     * @param isOneWay blocks only what a group sends to the groups after it
     */
    public void partition(List<Set<Integer>> groups, boolean isOneWay) throws IOException, InterruptedException {
        var groupIndexBySite = new HashMap<Integer, Integer>();
        for (int index = 0; index < groups.size(); index++) {
            for (int site : groups.get(index)) {
                layout.checkSite(site);
                if (groupIndexBySite.put(site, index) != null) {
                    throw new IllegalArgumentException("site %d is in two groups".formatted(site));
                }
            }
        }
        blockLinks((source, destination) -> {
            Integer sourceGroup = groupIndexBySite.get(source);
            Integer destinationGroup = groupIndexBySite.get(destination);
            return sourceGroup != null
                    && destinationGroup != null
                    && (isOneWay ? sourceGroup < destinationGroup : !sourceGroup.equals(destinationGroup));
        });
    }

    public void heal() throws IOException, InterruptedException {
        blockLinks((_, _) -> false);
    }

    /** Blocks exactly the links for whose source and destination {@code isBlocked} holds. */
    public void blockLinks(BiPredicate<Integer, Integer> isBlocked) throws IOException, InterruptedException {
        Network network = readNetwork();
        apply(network.createNextRevision((source, destination) ->
                network.getLink(source, destination).withBlocked(isBlocked.test(source, destination))));
    }

    /** Replaces the conditions of each link from or to one of {@code sites}. Zeros restore the layout's delays. */
    public void setConditions(
            Set<Integer> sites,
            double extraDelayMillis,
            double jitterMillis,
            double megabitsPerSecond,
            double lossPercent)
            throws IOException, InterruptedException {
        sites.forEach(layout::checkSite);
        Network network = readNetwork();
        apply(network.createNextRevision((source, destination) -> {
            Link link = network.getLink(source, destination);
            return sites.contains(source) || sites.contains(destination)
                    ? new Link(
                            layout.matrix().getDelayMillis(source, destination) + extraDelayMillis,
                            jitterMillis,
                            megabitsPerSecond,
                            lossPercent,
                            link.isBlocked())
                    : link;
        }));
    }

    private Network readNetwork() throws IOException {
        return JsonFiles.read(networkFile, Network.class);
    }

    private void apply(Network network) throws IOException, InterruptedException {
        JsonFiles.write(networkFile, network);
        waitForRevision(network.revision());
    }

    private void waitForRevision(long revision) throws IOException, InterruptedException {
        boolean isConfirmed = Polling.waitUntil(CONFIRMATION_TIMEOUT, () -> {
            process.checkRunning("the link emulator");
            return Files.exists(revisionFile) && JsonFiles.read(revisionFile, Long.class) >= revision;
        });
        if (!isConfirmed) {
            throw new IOException(
                    "the link emulator did not confirm revision=%d; see %s".formatted(revision, process.logFile()));
        }
    }
}
