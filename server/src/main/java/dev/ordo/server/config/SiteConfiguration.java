package dev.ordo.server.config;

import com.sun.management.OperatingSystemMXBean;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.transport.PeerSecurity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The validated content of a site's {@code ordo.conf}: lines of {@code key = value}, and comments that start with
 * {@code #}. The keys are {@code cluster.id}, {@code site.id}, one {@code site.N} for each site, and those of {@link
 * Setting}.
 */
public final class SiteConfiguration {
    public static final String FILE_NAME = "ordo.conf";
    private static final String CLUSTER_ID_KEY = "cluster.id";
    private static final String SITE_ID_KEY = "site.id";
    private static final long MAX_AUTOMATIC_HEAP_BYTES = 16L << 30;
    private static final long MIN_WORKING_HEAP_BYTES = 2L << 30;
    private static final long MAX_WORKING_HEAP_BYTES = 4L << 30;
    private static final long INITIAL_HEAP_MEBIBYTES = 128;

    private final Path file;
    private final Map<String, String> values;
    private final UUID clusterId;
    private final List<SiteAddress> sitesAndReplicas;
    private final SiteAddress localSite;

    private SiteConfiguration(Path file, Map<String, String> values) {
        this.file = file;
        this.values = values;
        Set<String> knownKeys = new HashSet<>(Set.of(CLUSTER_ID_KEY, SITE_ID_KEY));
        for (Setting<?> setting : Setting.getAll()) {
            knownKeys.add(setting.key());
            get(setting);
        }
        List<SiteAddress> addresses = new ArrayList<>();
        values.forEach((key, text) -> {
            if (key.matches("site\\.[1-9]\\d{0,4}")) {
                addresses.add(SiteAddress.parse(Integer.parseInt(key.substring("site.".length())), text));
            } else if (!knownKeys.contains(key)) {
                throw new ConfigurationException("unknown key '%s'".formatted(key));
            }
        });
        addresses.sort(Comparator.comparingInt(SiteAddress::id));
        sitesAndReplicas = List.copyOf(addresses);
        checkDistinctAddresses(addresses);
        clusterId = parseValue(CLUSTER_ID_KEY, getRequiredText(CLUSTER_ID_KEY), SiteConfiguration::parseClusterId);
        int siteId = parseValue(
                SITE_ID_KEY,
                getRequiredText(SITE_ID_KEY),
                text -> Setting.parseInteger(text, 1, ReplicaTable.MAX_REPLICA_ID));
        localSite = addresses.stream()
                .filter(site -> site.id() == siteId)
                .findAny()
                .orElseThrow(() -> new ConfigurationException(
                        "site.id is %d, but the key 'site.%d' is missing".formatted(siteId, siteId)));
        for (Setting<? extends Optional<?>> setting : Setting.NON_REPLICA_SETTINGS) {
            if (localSite.isReplica() && get(setting).isPresent()) {
                throw new ConfigurationException(setting.key() + " applies to sites, but this is a replica");
            }
        }
        int upstreamId = get(Setting.REPLICA_UPSTREAM);
        if (localSite.isReplica()
                && (upstreamId >= siteId || findAddress(upstreamId).isEmpty())) {
            throw new ConfigurationException(
                    "replica.upstream is %d, but it must be below site.id and have a key 'site.%d'"
                            .formatted(upstreamId, upstreamId));
        }
    }

    /**
     * Reads and validates {@code file}.
     *
     * @throws ConfigurationException if it is unreadable, or has a wrong key or value
     */
    public static SiteConfiguration load(Path file) {
        try {
            return parse(file, new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
        } catch (IOException exception) {
            throw new ConfigurationException("cannot read the configuration file: " + exception, exception);
        }
    }

    static SiteConfiguration parse(Path file, String content) {
        try {
            return new SiteConfiguration(file.toAbsolutePath(), parseLines(content));
        } catch (ConfigurationException exception) {
            throw new ConfigurationException(file + ": " + exception.getMessage(), exception);
        }
    }

    /** Unlike {@link java.util.Properties}, reports duplicate keys and accepts a byte order mark. */
    private static Map<String, String> parseLines(String content) {
        Map<String, String> values = new LinkedHashMap<>();
        List<String> lines = content.replaceFirst("^\uFEFF", "").lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).replaceFirst("(^|\\s)#.*", "").strip();
            if (line.isEmpty()) {
                continue;
            }
            String[] parts = line.split("\\s*=\\s*", 2);
            if (parts.length < 2 || parts[1].isEmpty()) {
                throw new ConfigurationException(
                        "line %d: expected 'key = value', found '%s'".formatted(index + 1, line));
            }
            if (values.put(parts[0], parts[1]) != null) {
                throw new ConfigurationException("line %d: duplicate key '%s'".formatted(index + 1, parts[0]));
            }
        }
        return values;
    }

    /** Returns the content of a configuration file, in which each setting not in {@code settings} is a comment. */
    static String format(UUID clusterId, int siteId, List<SiteAddress> sites, Map<String, String> settings) {
        StringBuilder text = new StringBuilder("""
                # The configuration of one Ordo site. A change takes effect when the site restarts.

                # Both ids must match the site's certificate and its data directory.
                %s = %s
                %s = %d

                # Every site of the cluster: name, host, client port, peer port, admin port.
                """.formatted(CLUSTER_ID_KEY, clusterId, SITE_ID_KEY, siteId));
        sites.forEach(site -> text.append("site.%d = %s\n".formatted(site.id(), site.format())));
        Map<String, String> remaining = new LinkedHashMap<>(settings);
        for (Setting<?> setting : Setting.getAll()) {
            String value = remaining.remove(setting.key());
            text.append("\n# %s\n".formatted(setting.description()));
            text.append(value == null ? "#" : "").append(setting.key()).append(" = ");
            text.append(value == null ? setting.defaultText() : value).append('\n');
        }
        if (!remaining.isEmpty()) {
            throw new ConfigurationException("unknown settings " + remaining.keySet());
        }
        return text.toString();
    }

    private static void checkDistinctAddresses(List<SiteAddress> sites) {
        Set<String> identifiers = new HashSet<>();
        for (SiteAddress site : sites) {
            for (String identifier : List.of(
                    "name " + site.name(),
                    "address %s:%d".formatted(site.host(), site.clientPort()),
                    "address %s:%d".formatted(site.host(), site.peerPort()),
                    "address %s:%d".formatted(site.host(), site.adminPort()))) {
                if (!identifiers.add(identifier)) {
                    throw new ConfigurationException(
                            "site.%d: another site has the %s".formatted(site.id(), identifier));
                }
            }
        }
    }

    private static UUID parseClusterId(String text) {
        if (!text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
            throw new IllegalArgumentException("the UUID that 'ordo init' generated");
        }
        return UUID.fromString(text);
    }

    private String getRequiredText(String key) {
        String text = values.get(key);
        if (text == null) {
            throw new ConfigurationException("the key '%s' is missing".formatted(key));
        }
        return text;
    }

    private static <T> T parseValue(String key, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException exception) {
            throw new ConfigurationException(
                    "wrong value '%s' for '%s': expected %s".formatted(text, key, exception.getMessage()), exception);
        }
    }

    /** Returns the configured value of {@code setting}, or its default. */
    public <T> T get(Setting<T> setting) {
        return parseValue(setting.key(), values.getOrDefault(setting.key(), setting.defaultText()), setting.parser());
    }

    /** Returns the keys and values of the settings that the file sets. */
    public Map<String, String> getExplicitSettings() {
        return Setting.getAll().stream()
                .map(Setting::key)
                .filter(values::containsKey)
                .collect(Collectors.toMap(key -> key, values::get));
    }

    public Path getFile() {
        return file;
    }

    public UUID getClusterId() {
        return clusterId;
    }

    public int getSiteId() {
        return localSite.id();
    }

    public SiteAddress getLocalSite() {
        return localSite;
    }

    /** Returns the addresses of all sites, without replicas, by ascending id. */
    public List<SiteAddress> getSites() {
        return sitesAndReplicas.stream().filter(address -> !address.isReplica()).toList();
    }

    public List<SiteAddress> getSitesAndReplicas() {
        return sitesAndReplicas;
    }

    /** Returns the address of the site or replica with this id. */
    public Optional<SiteAddress> findAddress(int id) {
        return sitesAndReplicas.stream().filter(address -> address.id() == id).findAny();
    }

    public Path getDataDirectory() {
        return file.resolveSibling(get(Setting.DATA_DIRECTORY));
    }

    public SecurityFiles getSecurityFiles() {
        return new SecurityFiles(file.resolveSibling(get(Setting.TLS_DIRECTORY)));
    }

    public PeerSecurity loadPeerSecurity() throws IOException {
        SecurityFiles files = getSecurityFiles();
        return new PeerSecurity(
                clusterId, files.getAuthorityCertificate(), files.getSiteCertificate(), files.getSiteKey());
    }

    public InetSocketAddress getClientListenAddress() {
        return resolveAddress(get(Setting.CLIENT_LISTEN_ADDRESS).orElse(localSite.host()), localSite.clientPort());
    }

    public InetSocketAddress getPeerListenAddress() {
        return resolveAddress(get(Setting.PEER_LISTEN_ADDRESS).orElse(localSite.host()), localSite.peerPort());
    }

    public InetSocketAddress getAdminListenAddress() {
        return resolveAddress(get(Setting.ADMIN_LISTEN_ADDRESS), localSite.adminPort());
    }

    private InetSocketAddress resolveAddress(String host, int port) {
        InetSocketAddress address = new InetSocketAddress(host, port);
        if (address.isUnresolved()) {
            throw new ConfigurationException("%s: cannot resolve the listen address '%s'".formatted(file, host));
        }
        return address;
    }

    public long getMemoryBudgetBytes() {
        return get(Setting.MEMORY_BUDGET)
                .orElseGet(() -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize());
    }

    public long getHeapBytes() {
        return get(Setting.MEMORY_HEAP)
                .orElseGet(() -> Math.min(MAX_AUTOMATIC_HEAP_BYTES, getMemoryBudgetBytes() * 2 / 5));
    }

    /** Returns how much heap to allocate in advance: the working heap and what a late collection exceeds it by, or a quarter of the heap at a small site that shares its machine. */
    public long getPrefaultedHeapBytes() {
        boolean isSmallShare = getHeapBytes() < MAX_WORKING_HEAP_BYTES
                && get(Setting.MEMORY_BUDGET).isPresent();
        return isSmallShare ? getHeapBytes() / 4 : Math.min(getHeapBytes(), getWorkingHeapBytes() * 5 / 4);
    }

    /** Returns the heap that stays resident from the start, and that the page cache therefore lacks. */
    public long getWorkingHeapBytes() {
        return Math.min(getHeapBytes(), Math.clamp(getHeapBytes() / 4, MIN_WORKING_HEAP_BYTES, MAX_WORKING_HEAP_BYTES));
    }

    public long getBlockCacheBytes() {
        return get(Setting.MEMORY_BLOCK_CACHE).orElseGet(() -> getMemoryBudgetBytes() / 5);
    }

    public int getCpuCount() {
        return get(Setting.CPU_COUNT).orElseGet(Runtime.getRuntime()::availableProcessors);
    }

    /** Returns the options of the JVM that runs this site, without the class path. */
    public List<String> getJvmOptions() {
        long heapMebibytes = getHeapBytes() >> 20;
        // The collector aims to stay within the working heap, and uses the rest only for large transactions.
        return List.of(
                "-XX:+UseZGC",
                "-XX:+UseCompactObjectHeaders",
                // For the compiled code. ZGC would warn that its heap gets none, but the prefaulter supplies those.
                "-XX:+UseTransparentHugePages",
                "-Xlog:pagesize=off",
                "-Xmx%dm".formatted(heapMebibytes),
                "-Xms%dm".formatted(Math.min(INITIAL_HEAP_MEBIBYTES, heapMebibytes / 4)),
                "-XX:SoftMaxHeapSize=%dm".formatted(getWorkingHeapBytes() >> 20),
                // Otherwise the working heap has a part for each NUMA node, and only the first is allocated in advance.
                "-XX:-UseNUMA",
                "-XX:-ZUncommit",
                "-XX:ActiveProcessorCount=" + getCpuCount(),
                // JDK 25.0.3 has turned a new object in an arm of a conditional into null, which points to this pass.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-ReduceAllocationMerges",
                // The deepest permitted statement takes nearly 1 MiB while the JIT is still profiling it.
                "-Xss2m",
                "-XX:+ExitOnOutOfMemoryError",
                // The shared performance counters are a mapped file, so a stalled disk would stall safepoints.
                "-XX:+PerfDisableSharedMem",
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow");
    }

    /** Returns the size of the log that is always retained. */
    public long getMinLogRetentionBytes() {
        return get(Setting.LOG_RETENTION).orElse(2L << 30);
    }
}
