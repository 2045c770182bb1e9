package dev.ordo.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.acceptance.Jdbc;
import dev.ordo.acceptance.TestCluster;
import dev.ordo.cli.cluster.ClusterLayout;
import dev.ordo.cli.cluster.DelayMatrix;
import dev.ordo.cli.cluster.FreePorts;
import dev.ordo.cli.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Three sites on free ports, each a process of any release. Closing it kills them. */
final class MixedCluster implements AutoCloseable {
    static final List<Integer> SITE_IDS = List.of(1, 2, 3);

    private static final Pattern START_LINE = Pattern.compile("\\(was starting\\) at seqno (\\d+)");
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final Path directory;
    private final ClusterLayout layout =
            ClusterLayout.of(FreePorts.findBasePort(), DelayMatrix.createWithoutDelay(SITE_IDS.size()));
    private final Map<Integer, Process> processesBySite = new HashMap<>();

    /** Creates the sites' files with command, which is {@code init} or {@code restore}, and further arguments. */
    MixedCluster(Path directory, Installation release, Object... command) throws IOException, InterruptedException {
        this.directory = directory;
        Files.createDirectories(directory);
        Path siteList = Files.write(
                directory.resolve("sites.csv"),
                SITE_IDS.stream()
                        .map(site -> "site%d,127.0.0.1,%d,%d,%d"
                                .formatted(
                                        site,
                                        layout.getClientPort(site),
                                        layout.getPeerPort(site),
                                        layout.getAdminPort(site)))
                        .toList());
        release.runCommand(Stream.concat(
                        Stream.of(command),
                        Stream.of(
                                "--sites=" + siteList,
                                "--output-dir=" + directory.resolve("sites"),
                                "--set=memory.budget=2GB",
                                "--set=cpu.count=2"))
                .toArray());
    }

    Connection connect(int site) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/ordo?sslmode=disable&socketTimeout=60"
                        .formatted(layout.getClientPort(site)),
                "ordo",
                TestCluster.PASSWORD);
    }

    /** Executes sql on a new connection, and returns the first column of its rows. */
    List<String> execute(int site, String sql) throws SQLException {
        try (Connection connection = connect(site)) {
            return Jdbc.execute(connection, sql);
        }
    }

    /** Starts the sites with release, and returns when they accept updates. */
    void startSites(Installation release, List<Integer> sites) throws IOException, InterruptedException {
        for (int site : sites) {
            processesBySite.put(
                    site,
                    release.createCommand("server", "--config", directory.resolve("sites/site-" + site + "/ordo.conf"))
                            .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                    getLogPath(site).toFile()))
                            .start());
        }
        for (int site : sites) {
            Process process = processesBySite.get(site);
            boolean hasStarted =
                    Polling.waitUntil(START_TIMEOUT, () -> !process.isAlive() || isActive(site)) && process.isAlive();
            assertThat(hasStarted).as("%s", Files.readString(getLogPath(site))).isTrue();
        }
    }

    /** Shuts the site down, and starts it with release. */
    void restartSite(Installation release, int site) throws IOException, InterruptedException {
        Process process = processesBySite.get(site);
        process.destroy();
        assertThat(process.waitFor())
                .as("%s", Files.readString(getLogPath(site)))
                .isZero();
        startSites(release, List.of(site));
    }

    /** Fails if a site has found that its state differs from another's. It would then have replaced its rows with theirs. */
    void checkNoDivergence() throws IOException {
        for (int site : SITE_IDS) {
            assertThat(Files.readString(getLogPath(site)))
                    .doesNotContainIgnoringCase("diverge", "quarantin", "rows that differ");
        }
    }

    /** Returns the seqno of the store with which the site has last started. */
    long readStartSeqno(int site) throws IOException {
        return Long.parseLong(START_LINE
                .matcher(Files.readString(getLogPath(site)))
                .results()
                .toList()
                .getLast()
                .group(1));
    }

    private boolean isActive(int site) {
        try {
            return execute(site, "SHOW transaction_read_only").equals(List.of("off"));
        } catch (SQLException _) {
            return false;
        }
    }

    private Path getLogPath(int site) {
        return directory.resolve("site-" + site + ".log");
    }

    void killSites() {
        processesBySite.values().forEach(Process::destroyForcibly);
        processesBySite.values().forEach(process -> process.onExit().join());
    }

    @Override
    public void close() {
        killSites();
    }
}
