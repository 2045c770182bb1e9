package dev.ordo.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import dev.ordo.bench.Endpoint;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.ConfigurationException;
import dev.ordo.server.config.PrivateFiles;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.AdminClient;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, starts, disturbs and stops the cluster in one directory. Sites are numbered from 1, and replicas from 64. */
public final class LocalCluster {
    public static final String USER = "ordo";
    static final String LAYOUT_FILE = "cluster.json";

    private static final String OWN_FILES_GLOB = "{site-*,authority,password,cluster.json,network*.json,emulator.*}";
    private static final String HOST = "127.0.0.1";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final int STATUS_TIMEOUT_MILLIS = 1000;
    /** The rest of the machine's memory is left for clients and the emulator. */
    private static final double SITE_MEMORY_SHARE = 0.7;

    private static final long MAX_SITE_MEMORY_BYTES = 8L << 30;

    /** With less than a core for each site, optimizing compilers and concurrent collectors starve the sites. */
    private static final List<String> SHARED_CORE_JVM_OPTIONS =
            List.of("-XX:TieredStopAtLevel=1", "-XX:-UseZGC", "-XX:+UseSerialGC", "-Xmn48m");

    /**
     * Each site compiles the same code, so with few cores for each the compilers starve the requests for most of a minute. Less
     * inlining halves their work, but slows large scans by about a quarter. See journal/decisions/inlining.md.
     */
    private static final List<String> SHARED_MACHINE_JVM_OPTIONS =
            List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000");

    private static final int MIN_SITE_CORES_FOR_FULL_INLINING = 4;

    private final Path directory;
    private final ClusterLayout layout;
    private final NetworkControl network;

    private LocalCluster(Path directory, ClusterLayout layout) {
        this.directory = directory;
        this.layout = layout;
        this.network = new NetworkControl(directory, layout);
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(LAYOUT_FILE));
    }

    public static LocalCluster open(Path directory) throws IOException {
        if (!exists(directory)) {
            throw new IOException("%s holds no cluster; create one with `ordo cluster start`".formatted(directory));
        }
        return new LocalCluster(
                directory.toRealPath(), JsonFiles.read(directory.resolve(LAYOUT_FILE), ClusterLayout.class));
    }

    /** Writes a new cluster's files, without starting it. {@code settings} are keys and values of {@code ordo.conf}. */
    public static LocalCluster create(
            Path directory, ClusterLayout layout, String password, Map<String, String> settings) throws IOException {
        return create(directory, layout, password, settings, null);
    }

    /** As above; with a {@code backup} on the same file system, the cluster starts from its rows and passwords. */
    public static LocalCluster create(
            Path directory,
            ClusterLayout layout,
            String password,
            Map<String, String> settings,
            @Nullable Backup backup)
            throws IOException {
        checkAbsent(directory, OWN_FILES_GLOB);
        PrivateFiles.createDirectories(directory);
        var cluster = new LocalCluster(directory.toRealPath(), layout);
        var sites = new ArrayList<ClusterInitializer.Site>();
        for (int site = 1; site <= layout.countSites(); site++) {
            sites.add(cluster.describeSite(site));
        }
        Map<String, String> allSettings = getDefaultSettings(layout);
        allSettings.putAll(settings);
        Path authorityDirectory = directory.resolve("authority");
        if (backup == null) {
            ClusterInitializer.initializeCluster(sites, authorityDirectory, password, allSettings);
        } else {
            ClusterInitializer.initializeCluster(sites, authorityDirectory, allSettings, backup.createFounder(true));
        }
        PrivateFiles.createFile(cluster.getPasswordFile(), password + "\n");
        JsonFiles.write(directory.resolve(LAYOUT_FILE), layout);
        StateFile.syncPath(directory.resolve(LAYOUT_FILE));
        StateFile.syncPath(directory);
        return cluster;
    }

    /** Throws if a file in {@code directory} matches {@code glob}. */
    static void checkAbsent(Path directory, String glob) throws IOException {
        if (Files.isDirectory(directory)) {
            try (var files = Files.newDirectoryStream(directory, glob)) {
                var iterator = files.iterator();
                if (iterator.hasNext()) {
                    throw new IOException(
                            "%s already exists; choose a new or empty directory".formatted(iterator.next()));
                }
            }
        }
    }

    /** Divides the machine among the sites. */
    private static Map<String, String> getDefaultSettings(ClusterLayout layout) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long siteMemoryBytes =
                Math.min(MAX_SITE_MEMORY_BYTES, (long) (memoryBytes * SITE_MEMORY_SHARE / layout.countSites()));
        int cpuCount = Math.max(2, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), layout.countSites()));
        var settings = new HashMap<String, String>();
        settings.put(Setting.PEER_PROXY.key(), HOST + ":" + layout.getEmulatorPort());
        settings.put(Setting.MEMORY_BUDGET.key(), (siteMemoryBytes >> 20) + "MB");
        settings.put(Setting.CPU_COUNT.key(), String.valueOf(cpuCount));
        return settings;
    }

    public ClusterLayout getLayout() {
        return layout;
    }

    public NetworkControl getNetwork() {
        return network;
    }

    /** Returns the founding voters, one for each region. */
    public List<Integer> getSiteIds() {
        return IntStream.rangeClosed(1, layout.countRegions()).boxed().toList();
    }

    /** Returns the sites that were founded as standbys. */
    public List<Integer> getStandbyIds() {
        return IntStream.rangeClosed(layout.countRegions() + 1, layout.countSites())
                .boxed()
                .toList();
    }

    public List<Integer> getReplicaIds() {
        return layout.listReplicaIds(layout.countMaxReplicas()).stream()
                .filter(id -> Files.exists(directory.resolve("site-" + id)))
                .toList();
    }

    /** Returns the ids of the sites, those of the standbys, and those of the replicas. */
    public List<Integer> getNodeIds() {
        return Stream.of(getSiteIds(), getStandbyIds(), getReplicaIds())
                .flatMap(List::stream)
                .toList();
    }

    private ClusterInitializer.Site describeSite(int site) {
        boolean isStandby = getStandbyIds().contains(site);
        return new ClusterInitializer.Site(
                new SiteAddress(
                        site,
                        layout.getName(site),
                        HOST,
                        layout.getClientPort(site),
                        layout.getPeerPort(site),
                        layout.getAdminPort(site),
                        isStandby ? layout.getName(layout.getRegionSiteId(site)) : "",
                        isStandby),
                directory.resolve("site-" + site));
    }

    /** Adds replicas to the running cluster until it has {@code count}, and returns when they serve. Each gets its upstream's settings. */
    public void addReplicas(int count) throws IOException, InterruptedException, SQLException {
        List<Integer> newIds = new ArrayList<>(layout.listReplicaIds(count));
        newIds.removeAll(getReplicaIds());
        for (int replicaId : newIds) {
            int upstreamId = layout.getUpstreamId(replicaId);
            try (var connection = getEndpoint(List.of(upstreamId)).connect("ordo cluster");
                    var statement = connection.prepareStatement(
                            "SELECT ordo_add_replica(?) WHERE ? NOT IN (SELECT replica_id FROM ordo_replicas)")) {
                statement.setInt(1, replicaId);
                statement.setInt(2, replicaId);
                statement.execute();
            }
            SiteConfiguration upstream = SiteConfiguration.load(getConfigurationFile(upstreamId));
            Map<String, String> settings = Map.of(Setting.REPLICA_UPSTREAM.key(), String.valueOf(upstreamId));
            ClusterInitializer.initializeJoiningSite(
                    describeSite(replicaId), upstream, directory.resolve("authority"), settings);
            startSite(replicaId);
        }
        for (int replicaId : newIds) {
            waitUntilActive(replicaId);
        }
    }

    public Path getSiteDirectory(int site) {
        if (!getReplicaIds().contains(site)) {
            layout.checkSite(site);
        }
        return directory.resolve("site-" + site);
    }

    public Path getPasswordFile() {
        return directory.resolve("password");
    }

    /** Returns the endpoint of the first user, which tries {@code sites} in order if there are several. */
    public Endpoint getEndpoint(List<Integer> sites) throws IOException {
        String hosts = sites.stream()
                .map(site -> HOST + ":" + layout.getClientPort(site))
                .collect(Collectors.joining(","));
        String parameters = sites.size() > 1 ? "&targetServerType=primary" : "";
        String password = Files.readAllLines(getPasswordFile()).getFirst();
        return new Endpoint("jdbc:postgresql://" + hosts + "/ordo?sslmode=disable" + parameters, USER, password);
    }

    /** Returns an endpoint for each site, which falls back on its standby and the following sites if {@code failsOver}. */
    public List<Endpoint> getEndpoints(boolean failsOver) throws IOException {
        var endpoints = new ArrayList<Endpoint>();
        for (int site : getSiteIds()) {
            List<Integer> sites = IntStream.range(0, layout.countRegions())
                    .map(offset -> (site - 1 + offset) % layout.countRegions() + 1)
                    .flatMap(regionSite -> IntStream.of(regionSite, regionSite + layout.countRegions()))
                    .filter(id -> id <= layout.countSites())
                    .boxed()
                    .toList();
            endpoints.add(getEndpoint(failsOver ? sites : List.of(site)));
        }
        return endpoints;
    }

    /** Returns an endpoint for each of {@link #getNodeIds}, without failover. */
    public List<Endpoint> getNodeEndpoints() throws IOException {
        var endpoints = new ArrayList<Endpoint>();
        for (int id : getNodeIds()) {
            endpoints.add(getEndpoint(List.of(id)));
        }
        return endpoints;
    }

    /** Starts each process that does not run, and returns when all sites accept updates. */
    public void start() throws IOException, InterruptedException {
        network.start();
        for (int site : getNodeIds()) {
            startSite(site);
        }
        for (int site : getNodeIds()) {
            waitUntilActive(site);
        }
    }

    /** Starts the site's process unless it runs, and returns at once. {@code ORDO_SITE_JAVA_OPTIONS} adds JVM options. */
    public void startSite(int site) throws IOException, InterruptedException {
        ManagedProcess process = getProcess(site);
        if (process.find().isEmpty()) {
            var jvmOptions = new ArrayList<>(
                    SiteConfiguration.load(getConfigurationFile(site)).getJvmOptions());
            int coresPerSite = Runtime.getRuntime().availableProcessors() / layout.countSites();
            if (coresPerSite == 0) {
                jvmOptions.addAll(SHARED_CORE_JVM_OPTIONS);
            } else if (layout.countSites() > 1 && coresPerSite < MIN_SITE_CORES_FOR_FULL_INLINING) {
                jvmOptions.addAll(SHARED_MACHINE_JVM_OPTIONS);
            }
            String extraOptions = Objects.requireNonNullElse(System.getenv("ORDO_SITE_JAVA_OPTIONS"), "");
            jvmOptions.addAll(Splitter.on(' ').omitEmptyStrings().splitToList(extraOptions));
            process.start(jvmOptions);
        }
    }

    /** Shuts the site down if it runs, starts it, and returns when it reports a state. */
    public void restartSite(int site) throws IOException, InterruptedException {
        stopSite(site);
        network.start();
        startSite(site);
        waitForState(site, "responsive", state -> !state.equals(SiteStatus.UNRESPONSIVE));
    }

    public void waitUntilActive(int site) throws IOException, InterruptedException {
        waitForState(site, SiteStatus.ACTIVE, SiteStatus.ACTIVE::equals);
    }

    public void stopSite(int site) throws IOException, InterruptedException {
        getProcess(site).requestShutdown();
        getProcess(site).waitForShutdown();
    }

    public void killSite(int site) throws IOException, InterruptedException {
        getProcess(site).kill();
    }

    public void pauseSite(int site) throws IOException, InterruptedException {
        signalSite(site, "STOP");
    }

    public void resumeSite(int site) throws IOException, InterruptedException {
        signalSite(site, "CONT");
    }

    /** Shuts down every process. */
    public void stop() throws IOException, InterruptedException {
        for (int site : getNodeIds()) {
            getProcess(site).requestShutdown();
        }
        for (int site : getNodeIds()) {
            getProcess(site).waitForShutdown();
        }
        network.process.kill();
    }

    /** Ends every process with SIGKILL. */
    public void kill() throws IOException, InterruptedException {
        for (int site : getNodeIds()) {
            getProcess(site).find().ifPresent(ProcessHandle::destroyForcibly);
        }
        for (int site : getNodeIds()) {
            killSite(site);
        }
        network.process.kill();
    }

    public SiteStatus getStatus(int site) throws IOException {
        Optional<ProcessHandle> process = getProcess(site).find();
        JsonNode report = process.isPresent() ? fetchReport(site) : JsonFiles.JSON.missingNode();
        return new SiteStatus(
                site,
                layout.getName(site),
                process.map(ProcessHandle::pid).orElse(null),
                layout.getClientPort(site),
                report.path("state").asText(process.isPresent() ? SiteStatus.UNRESPONSIVE : SiteStatus.DOWN),
                report.path("is_sequencer").asBoolean(),
                report.path("sites")
                        .valueStream()
                        .anyMatch(member -> member.path("id").asInt() == site
                                && member.path("is_standby").asBoolean()),
                report.path("view").asLong(),
                report.path("applied_seqno").asLong());
    }

    public List<SiteStatus> getStatuses() throws IOException {
        var statuses = new ArrayList<SiteStatus>();
        for (int site : getNodeIds()) {
            statuses.add(getStatus(site));
        }
        return statuses;
    }

    /** Returns the site that reports itself as the sequencer of the highest view. */
    public Optional<Integer> findSequencer() throws IOException {
        return getStatuses().stream()
                .filter(SiteStatus::isSequencer)
                .max(Comparator.comparingLong(SiteStatus::view))
                .map(SiteStatus::id);
    }

    /** Returns the site's {@code /status}, or a missing node if it does not answer. */
    public JsonNode fetchReport(int site) {
        try {
            return JsonFiles.JSON.readTree(fetchPage(site, "status"));
        } catch (IOException | ConfigurationException _) {
            return JsonFiles.JSON.missingNode();
        }
    }

    /** Returns the value of the site's metric {@code name}, which has no labels. */
    public double fetchMetric(int site, String name) throws IOException {
        return fetchPage(site, "metrics")
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow(() -> new IOException("site %d has no metric %s".formatted(site, name)));
    }

    private String fetchPage(int site, String path) throws IOException {
        SiteConfiguration configuration = SiteConfiguration.load(getConfigurationFile(site));
        return new String(
                AdminClient.fetchPath(configuration, "/" + path, STATUS_TIMEOUT_MILLIS), StandardCharsets.UTF_8);
    }

    private void waitForState(int site, String description, Predicate<String> isExpected)
            throws IOException, InterruptedException {
        ManagedProcess process = getProcess(site);
        boolean isReached = Polling.waitUntil(START_TIMEOUT, () -> {
            String state = getStatus(site).state();
            process.checkRunning("site " + site);
            return isExpected.test(state);
        });
        if (!isReached) {
            throw new IOException("site %d is not %s after %d s; see %s"
                    .formatted(site, description, START_TIMEOUT.toSeconds(), process.logFile()));
        }
    }

    private void signalSite(int site, String signal) throws IOException, InterruptedException {
        getProcess(site).checkRunning("site " + site);
        getProcess(site).sendSignal(signal);
    }

    private Path getConfigurationFile(int site) {
        return getSiteDirectory(site).resolve(SiteConfiguration.FILE_NAME);
    }

    /** The pid file and the log are outside the site's directory, so that they survive the loss of its disk. */
    private ManagedProcess getProcess(int site) {
        return new ManagedProcess(
                directory.resolve("site-" + site + ".pid"),
                directory.resolve("site-" + site + ".log"),
                List.of(
                        "dev.ordo.cli.Main",
                        "server",
                        "--config",
                        getConfigurationFile(site).toString()));
    }
}
