package dev.ordo.server;

import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import dev.ordo.storage.Snapshot;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** A cluster whose sites run in the test's process, on free loopback ports. */
public final class TestSites implements AutoCloseable {
    public static final String PASSWORD = "test password";
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** Stays open, and thereby keeps other test processes out of the 1,000 ports that begin at its own. */
    private static final ServerSocket PORT_RANGE_LOCK = lockPortRange();

    private static final AtomicInteger NEXT_PORT = new AtomicInteger(PORT_RANGE_LOCK.getLocalPort());

    private final List<SiteConfiguration> configurations;
    private final Path directory;
    private final Map<String, String> allSettings;
    private final Map<Integer, SiteServer> servers = new HashMap<>();

    /** Creates the files of the sites 1 to {@code siteCount}, and starts none. */
    public TestSites(Path directory, int siteCount, Map<String, String> settings) throws IOException {
        this(directory, siteCount, settings, null);
    }

    /** Takes the first state from {@code founder}, unless that is null. */
    public TestSites(
            Path directory, int siteCount, Map<String, String> settings, ClusterInitializer.StoreFounder founder)
            throws IOException {
        this.directory = directory;
        allSettings = new HashMap<>(Map.of(
                "memory.budget", "512MB", "cpu.count", "2", "log.retention", "8MB", "engine.replay_oracle", "true"));
        allSettings.putAll(settings);
        List<ClusterInitializer.Site> sites = new ArrayList<>();
        for (int id = 1; id <= siteCount; id++) {
            sites.add(describeSite(id));
        }
        Path authority = directory.resolve("authority");
        configurations = new ArrayList<>(
                founder == null
                        ? ClusterInitializer.initializeCluster(sites, authority, PASSWORD, allSettings)
                        : ClusterInitializer.initializeCluster(sites, authority, allSettings, founder));
    }

    private ClusterInitializer.Site describeSite(int id) {
        SiteAddress address =
                new SiteAddress(id, "site" + id, "127.0.0.1", findFreePort(), findFreePort(), findFreePort());
        return new ClusterInitializer.Site(address, directory.resolve("site-" + id));
    }

    /** Creates the files of a further site or replica, and adds it at site 1. It is not started. */
    public void addSite(int id) throws IOException, SQLException {
        addSite(id, "");
    }

    /** As {@link #addSite(int)}, with addressSuffix after the ports of its address. */
    public void addSite(int id, String addressSuffix) throws IOException, SQLException {
        ClusterInitializer.Site plain = describeSite(id);
        ClusterInitializer.Site site = new ClusterInitializer.Site(
                SiteAddress.parse(id, plain.address().format() + addressSuffix), plain.directory());
        configurations.add(ClusterInitializer.initializeJoiningSite(
                site, getConfiguration(1), directory.resolve("authority"), allSettings));
        try (Connection connection = connect(1);
                Statement statement = connection.createStatement()) {
            statement.execute(
                    site.address().isReplica()
                            ? "SELECT ordo_add_replica(%d)".formatted(id)
                            : "SELECT ordo_add_site(%d, '%s')"
                                    .formatted(id, site.address().format()));
        }
    }

    /** Stays below the ephemeral range, so that no outgoing connection takes the port of a stopped site. */
    private static ServerSocket lockPortRange() {
        for (int port = 20_000; port < 32_000; port += 1000) {
            try {
                return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
            } catch (IOException _) {
                // Another process has this range.
            }
        }
        throw new IllegalStateException("found no free range of ports between 20000 and 32000");
    }

    public static int findFreePort() {
        while (true) {
            try (ServerSocket socket =
                    new ServerSocket(NEXT_PORT.incrementAndGet(), 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException _) {
                // The port is in use.
            }
        }
    }

    public SiteConfiguration getConfiguration(int siteId) {
        return configurations.stream()
                .filter(configuration -> configuration.getSiteId() == siteId)
                .findFirst()
                .orElseThrow();
    }

    public SiteServer getServer(int siteId) {
        return servers.get(siteId);
    }

    public void startSite(int siteId) throws IOException {
        servers.put(siteId, SiteServer.start(getConfiguration(siteId)));
    }

    /** Starts the stopped sites, and waits until all are active. */
    public void startAll() throws IOException {
        for (SiteConfiguration configuration : configurations) {
            if (!servers.containsKey(configuration.getSiteId())) {
                startSite(configuration.getSiteId());
            }
        }
        servers.keySet().forEach(id -> waitForState(id, SiteState.ACTIVE));
    }

    public void waitForState(int siteId, SiteState state) {
        await().atMost(TIMEOUT)
                .failFast(() -> servers.values().forEach(TestSites::checkNoFailure))
                .until(() -> getServer(siteId).getStatus().state(), state::equals);
    }

    public void stopSite(int siteId) throws IOException {
        try (SiteServer server = servers.remove(siteId)) {
            checkNoFailure(server);
        }
    }

    public Connection connect(int siteId) throws SQLException {
        int port = getConfiguration(siteId).getLocalSite().clientPort();
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/ordo".formatted(port), "ordo", PASSWORD);
    }

    /** Runs {@code sql} at the site, and returns the first value of its result, or null. */
    public String execute(int siteId, String sql) throws SQLException {
        try (Connection connection = connect(siteId);
                Statement statement = connection.createStatement()) {
            return statement.execute(sql) && statement.getResultSet().next()
                    ? statement.getResultSet().getString(1)
                    : null;
        }
    }

    /** Returns the value of the site's metric {@code series}, which includes its labels, or NaN if it has none. */
    public double readMetric(int siteId, String series) throws IOException {
        URI uri = URI.create("http://127.0.0.1:%d/metrics"
                .formatted(getConfiguration(siteId).getLocalSite().adminPort()));
        return Resources.readLines(uri.toURL(), StandardCharsets.UTF_8).stream()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findAny()
                .orElse(Double.NaN);
    }

    /** Returns a snapshot of a running site, whose rows are the objects that it serves. */
    public Snapshot acquireSnapshot(int siteId) {
        return ((Site) getServer(siteId).site).store.acquireSnapshot();
    }

    private static void checkNoFailure(SiteServer server) {
        if (server.getFailure().isDone()) {
            throw new AssertionError("a site failed", server.getFailure().join());
        }
    }

    @Override
    public void close() throws IOException {
        for (SiteServer server : servers.values()) {
            server.close();
        }
        servers.values().forEach(TestSites::checkNoFailure);
    }
}
