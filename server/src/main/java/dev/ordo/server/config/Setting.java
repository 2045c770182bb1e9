package dev.ordo.server.config;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.site.Ordering;
import dev.ordo.pgwire.AccessRules;
import dev.ordo.statemachine.cluster.ReplicaTable;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An optional key of {@code ordo.conf}. The constants are the only list of them: validation and the commented
 * configuration file are derived from it.
 *
 * @param parser throws {@link IllegalArgumentException}, with the expected form as its message, on a wrong value
 */
public record Setting<T>(String key, String defaultText, String description, Function<String, T> parser) {
    private static final List<Setting<?>> ALL = new ArrayList<>();
    private static final Pattern SIZE_PATTERN = Pattern.compile("(\\d{1,9})\\s*([KMGT])i?B?");
    private static final Pattern DURATION_PATTERN = Pattern.compile("(\\d{1,6})\\s*(us|ms|s|min|h)");
    private static final String AUTOMATIC = "auto";

    public static final Setting<String> DATA_DIRECTORY = define(
            "data.directory", "data", "The log and the rows. A relative path starts at this file.", Setting::parsePath);
    public static final Setting<String> TLS_DIRECTORY = define(
            "tls.directory", "tls", "Holds ca.crt, site.crt, site.key and monitor.password.", Setting::parsePath);
    public static final Setting<Optional<String>> CLIENT_LISTEN_ADDRESS = define(
            "client.listen_address",
            AUTOMATIC,
            "The address of the SQL port; auto is this site's host. Beyond loopback, clients must use TLS.",
            allowAutomatic(text -> text));
    public static final Setting<Integer> CLIENT_MAX_CONNECTIONS = define(
            "client.max_connections",
            "20000",
            "Further connections are refused with SQLSTATE 53300.",
            text -> parseInteger(text, 1, 1_000_000));
    public static final Setting<AccessRules> CLIENT_ACCESS_RULES = define(
            "client.access_rules",
            "all",
            "Who may log in from where, such as ordo@127.0.0.1, *@10.1.0.0/16. * stands for the users that no rule names.",
            AccessRules::parse);
    public static final Setting<Optional<Integer>> CLIENT_IO_THREADS = define(
            "client.io_threads",
            AUTOMATIC,
            "The most threads that serve clients and run short statements; auto is half of cpu.count, and three quarters for reads.",
            allowAutomatic(text -> parseInteger(text, 1, 4096)));
    public static final Setting<Optional<String>> PEER_LISTEN_ADDRESS = define(
            "peer.listen_address",
            AUTOMATIC,
            "The address of the port for other sites; auto is this site's host.",
            allowAutomatic(text -> text));
    public static final Setting<Optional<HostAndPort>> PEER_PROXY = define(
            "peer.proxy",
            "none",
            "host:port of a link emulator that carries all connections to other sites.",
            Setting::parseProxy);
    public static final Setting<Boolean> PEER_DATAGRAMS = define(
            "peer.datagrams",
            "true",
            "Whether messages between sites take UDP where it works, which keeps packet loss from delaying commits.",
            Setting::parseBoolean);
    public static final Setting<String> ADMIN_LISTEN_ADDRESS = define(
            "admin.listen_address",
            "127.0.0.1",
            "The address of the HTTP port. Beyond loopback, it uses HTTPS and requires monitor.password.",
            text -> text);
    public static final Setting<Optional<Long>> MEMORY_BUDGET = define(
            "memory.budget",
            AUTOMATIC,
            "The memory that the heap, the caches and the page cache share; auto is the machine's memory.",
            allowAutomatic(text -> parseSize(text, 256L << 20)));
    public static final Setting<Optional<Long>> MEMORY_HEAP = define(
            "memory.heap",
            AUTOMATIC,
            "The Java heap; auto is 40% of memory.budget, at most 16GB.",
            allowAutomatic(text -> parseSize(text, 128L << 20)));
    public static final Setting<Optional<Long>> MEMORY_BLOCK_CACHE = define(
            "memory.block_cache",
            AUTOMATIC,
            "The most for caches and memtables; auto is 20% of memory.budget.",
            allowAutomatic(text -> parseSize(text, 8L << 20)));
    public static final Setting<Optional<Integer>> CPU_COUNT = define(
            "cpu.count",
            AUTOMATIC,
            "The number of cores that the thread pools are sized for; auto is the machine's.",
            allowAutomatic(text -> parseInteger(text, 1, 4096)));
    public static final Setting<Optional<Long>> LOG_RETENTION = define(
            "log.retention",
            AUTOMATIC,
            "The log that is kept for sites that are away; auto is 2GB, and up to 15 minutes if there is space.",
            allowAutomatic(text -> parseSize(text, 1L << 20)));
    public static final Setting<Optional<Duration>> TAKEOVER_TIMEOUT = define(
            "standby.takeover_timeout",
            "10s",
            "The absence of a voter after which a standby of its region gets its vote, or none. The sequencer's value applies.",
            allowNone(text -> parseDuration(text, Duration.ofSeconds(1))));
    public static final Setting<Long> REGION_TRANSFER_RATE = define(
            "transfer.region_rate",
            "1GB",
            "As transfer.rate, for a site of the same region.",
            text -> parseSize(text, 1L << 20));
    public static final Setting<Integer> REPLICA_UPSTREAM = define(
            "replica.upstream",
            "1",
            "At a replica: the id of the nearby site, or replica with a lower id, that it follows whenever that works.",
            text -> parseInteger(text, 1, ReplicaTable.MAX_REPLICA_ID));
    public static final Setting<Long> TRANSFER_RATE = define(
            "transfer.rate",
            "200MB",
            "The most that this site sends per second to a site that copies its rows.",
            text -> parseSize(text, 1L << 20));
    public static final Setting<String> BACKUP_DIRECTORY = define(
            "backup.directory",
            "backups",
            "Receives backups. A relative path starts at this file.",
            Setting::parsePath);
    public static final Setting<Optional<Duration>> BACKUP_INTERVAL = define(
            "backup.interval",
            "none",
            "The time between the backups that this site takes by itself, or none. Put backup.directory on another disk.",
            allowNone(text -> parseDuration(text, Duration.ofSeconds(1))));
    public static final Setting<Integer> BACKUP_RETENTION_COUNT = define(
            "backup.retention_count",
            "7",
            "How many of its scheduled backups this site keeps.",
            text -> parseInteger(text, 1, 10_000));
    public static final Setting<Optional<Duration>> BACKUP_MAX_AGE = define(
            "backup.max_age",
            "26h",
            "The age of the cluster's latest backup from which the status and the alerts report it, or none.",
            allowNone(text -> parseDuration(text, Duration.ofSeconds(1))));
    public static final Setting<Optional<String>> ARCHIVE_DIRECTORY = define(
            "archive.directory",
            "none",
            "Receives every entry that this site applies, for point-in-time recovery. A relative path starts at this file.",
            allowNone(Setting::parsePath));
    static final List<Setting<? extends Optional<?>>> NON_REPLICA_SETTINGS =
            List.of(ARCHIVE_DIRECTORY, BACKUP_INTERVAL);
    public static final Setting<Optional<Long>> VERIFICATION_RATE = define(
            "verification.rate",
            "4MB",
            "The rows that the sites compare per second, at a low priority; none turns that off. The sequencer's value applies.",
            allowNone(text -> parseSize(text, 16L << 10)));
    public static final Setting<Duration> VERIFICATION_DELAY = define(
            "verification.delay",
            "30s",
            "The delay before each pass of that comparison over all rows.",
            text -> parseDuration(text, Duration.ofMillis(100)));
    public static final Setting<Duration> DRAIN_TIMEOUT = define(
            "shutdown.drain_timeout",
            "10s",
            "How long a shutdown waits for the open transactions of clients.",
            text -> parseDuration(text, Duration.ZERO));
    public static final Setting<Duration> FAILURE_TIMEOUT = define(
            "broadcast.failure_timeout",
            "400ms",
            "The silence after which a site counts as failed. Keep it above twice the longest round trip.",
            text -> parseDuration(text, Duration.ofMillis(50)));
    public static final Setting<Duration> DISK_TIMEOUT = define(
            "broadcast.disk_timeout",
            "1s",
            "The duration of one log write from which the disk counts as failed.",
            text -> parseDuration(text, Duration.ofMillis(50)));
    public static final Setting<Duration> ACK_INTERVAL = define(
            "broadcast.ack_interval",
            "1ms",
            "The least time between two seqno assignments, which pace the acks. A longer one saves CPU and adds latency.",
            text -> parseDuration(text, Duration.ZERO));
    public static final Setting<Boolean> RELAY_PAYLOADS = define(
            "broadcast.relay_payloads",
            "false",
            "Whether the sequencer forwards all payloads. It cuts the other sites' traffic and multiplies its own.",
            Setting::parseBoolean);
    public static final Setting<Ordering> ORDERING = define(
            "broadcast.ordering",
            "sequencer",
            "sequencer or timestamp. Timestamps lower the latency of far sites, but a slow one of those delays all.",
            Setting::parseOrdering);
    public static final Setting<Duration> BATCH_INTERVAL = define(
            "engine.batch_interval",
            "1ms",
            "The usual time between two of this site's batches. A longer one saves CPU and adds latency.",
            text -> parseDuration(text, Duration.ZERO));
    public static final Setting<Long> INITIAL_WINDOW = define(
            "engine.initial_window",
            "128KB",
            "The updates that an idle site sends at once. A larger burst takes more round trips, which protects slow links.",
            text -> parseSize(text, 1L << 10));
    public static final Setting<Duration> READ_HOLD_DELAY = define(
            "engine.read_hold_delay",
            "220ms",
            "How long a commit may take until a lagging site of its client makes that client's reads wait instead.",
            text -> parseDuration(text, Duration.ZERO));
    public static final Setting<Boolean> EARLY_ABORT = define(
            "engine.early_abort",
            "true",
            "Whether a transaction that cannot commit any more is aborted before it is broadcast.",
            Setting::parseBoolean);
    public static final Setting<Long> SKIP_SEQNO = define(
            "engine.skip_seqno",
            "0",
            "For emergencies: an entry that no site can apply. It is skipped once all sites have this setting.",
            Setting::parseSeqno);
    public static final Setting<List<Integer>> SKIP_ABSENT_SITES = define(
            "engine.skip_absent_sites",
            "none",
            "The ids of sites that are down, and are known not to have applied engine.skip_seqno.",
            Setting::parseSiteIds);
    public static final Setting<Boolean> REPLAY_ORACLE = define(
            "engine.replay_oracle",
            "false",
            "For tests: replays certified transactions too, and stops the site if a result differs. Slow.",
            Setting::parseBoolean);
    public static final Setting<Boolean> TINY_THRESHOLDS = define(
            "engine.tiny_thresholds",
            "false",
            "For tests: tables of one row get builds, and transactions of a few keys are large and spill. Slow.",
            Setting::parseBoolean);

    /** Returns all settings, in the order of the configuration file. */
    public static List<Setting<?>> getAll() {
        return List.copyOf(ALL);
    }

    private static <T> Setting<T> define(
            String key, String defaultText, String description, Function<String, T> parser) {
        Setting<T> setting = new Setting<>(key, defaultText, description, parser);
        ALL.add(setting);
        return setting;
    }

    private static <T> Function<String, Optional<T>> allowAutomatic(Function<String, T> parser) {
        return text -> text.equals(AUTOMATIC) ? Optional.empty() : Optional.of(parser.apply(text));
    }

    private static <T> Function<String, Optional<T>> allowNone(Function<String, T> parser) {
        return text -> text.equals("none") ? Optional.empty() : Optional.of(parser.apply(text));
    }

    private static String parsePath(String text) {
        if (text.startsWith("'") || text.startsWith("\"")) {
            throw new IllegalArgumentException(
                    "a path without quotes. If this site has already run with them, its files are in ./" + text);
        }
        return text;
    }

    static int parseInteger(String text, int minimum, int maximum) {
        if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < minimum || Integer.parseInt(text) > maximum) {
            throw new IllegalArgumentException("an integer between %d and %d".formatted(minimum, maximum));
        }
        return Integer.parseInt(text);
    }

    private static long parseSize(String text, long minimumBytes) {
        Matcher matcher = SIZE_PATTERN.matcher(text.toUpperCase(Locale.ROOT).replace('I', 'i'));
        if (matcher.matches()) {
            int shift = 10 * ("KMGT".indexOf(matcher.group(2)) + 1);
            long count = Long.parseLong(matcher.group(1));
            if (count < Long.MAX_VALUE >> shift && count << shift >= minimumBytes) {
                return count << shift;
            }
        }
        String minimum = minimumBytes < 1 << 20 ? (minimumBytes >> 10) + "KB" : (minimumBytes >> 20) + "MB";
        throw new IllegalArgumentException("a size of at least %s, such as 512MB or 4GB".formatted(minimum));
    }

    private static Duration parseDuration(String text, Duration minimum) {
        Matcher matcher = DURATION_PATTERN.matcher(text);
        if (matcher.matches()) {
            ChronoUnit unit = switch (matcher.group(2)) {
                case "us" -> ChronoUnit.MICROS;
                case "ms" -> ChronoUnit.MILLIS;
                case "min" -> ChronoUnit.MINUTES;
                case "h" -> ChronoUnit.HOURS;
                default -> ChronoUnit.SECONDS;
            };
            Duration duration = Duration.of(Long.parseLong(matcher.group(1)), unit);
            if (duration.compareTo(minimum) >= 0) {
                return duration;
            }
        }
        throw new IllegalArgumentException(
                "a duration of at least %dms, such as 500us, 400ms or 2s".formatted(minimum.toMillis()));
    }

    private static Ordering parseOrdering(String text) {
        return switch (text) {
            case "sequencer" -> Ordering.SEQUENCER;
            case "timestamp" -> Ordering.TIMESTAMP;
            default -> throw new IllegalArgumentException("sequencer or timestamp");
        };
    }

    private static long parseSeqno(String text) {
        if (!text.matches("\\d{1,18}")) {
            throw new IllegalArgumentException("a seqno, or 0");
        }
        return Long.parseLong(text);
    }

    private static List<Integer> parseSiteIds(String text) {
        return text.equals("none")
                ? List.of()
                : Splitter.on(',')
                        .trimResults()
                        .splitToStream(text)
                        .map(id -> parseInteger(id, 1, Configuration.MAX_SITE_ID))
                        .toList();
    }

    private static boolean parseBoolean(String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw new IllegalArgumentException("true or false");
        }
        return text.equals("true");
    }

    private static Optional<HostAndPort> parseProxy(String text) {
        if (text.equals("none")) {
            return Optional.empty();
        }
        if (!text.matches(".+:\\d{1,5}")) {
            throw new IllegalArgumentException("host:port or none");
        }
        return Optional.of(HostAndPort.fromString(text));
    }
}
