package dev.ordo.cli.cluster;

import com.google.common.base.Splitter;
import dev.ordo.bench.EnvironmentPassword;
import dev.ordo.cli.site.ArchiveOptions;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ordo cluster}. */
@Command(name = "cluster", description = "Runs a cluster on this machine, with emulated wide-area links.")
public final class ClusterCommand {
    static final class DirectoryOption {
        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path directory = Path.of("");

        LocalCluster open() throws IOException {
            return LocalCluster.open(directory);
        }
    }

    /** The options that describe a new cluster. */
    static final class CreationOptions {
        @Option(names = "--sites", paramLabel = "COUNT", description = "The number of sites (default: 9).")
        @Nullable
        Integer siteCount;

        @Option(
                names = "--standbys",
                paramLabel = "COUNT",
                description = "Gives this many of the sites a standby, with the ids after theirs (default: 0).")
        @Nullable
        Integer standbyCount;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "Site i serves clients on this port plus i (default: 5440).")
        @Nullable
        Integer basePort;

        @Option(
                names = "--wan",
                paramLabel = "CSV|none",
                description = "One-way delays in ms (default: the rail workload's matrix).")
        @Nullable
        String wan;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of ordo.conf, for all sites.")
        Map<String, String> settings = new HashMap<>();

        @Option(
                names = "--restore",
                paramLabel = "BACKUP",
                description = "Starts from a backup on the same file system. ORDO_PASSWORD must be its password.")
        @Nullable
        Path backupDirectory;

        @Mixin
        ArchiveOptions archive = new ArchiveOptions();

        ClusterLayout createLayout() throws IOException {
            DelayMatrix matrix = readMatrix(Objects.requireNonNullElse(siteCount, ClusterLayout.DEFAULT_SITE_COUNT));
            return ClusterLayout.of(Objects.requireNonNullElse(basePort, ClusterLayout.DEFAULT_BASE_PORT), matrix)
                    .withStandbys(Objects.requireNonNullElse(standbyCount, 0));
        }

        LocalCluster create(Path directory, ClusterLayout layout) throws IOException {
            if (backupDirectory != null && EnvironmentPassword.readPassword() == null) {
                throw new IllegalArgumentException("--restore needs the backup's password in ORDO_PASSWORD");
            }
            String password =
                    Objects.requireNonNullElseGet(EnvironmentPassword.readPassword(), PrivateFiles::generatePassword);
            if (backupDirectory != null) {
                return archive.restoreBackup(
                        Backup.openVerified(backupDirectory),
                        backup -> LocalCluster.create(directory, layout, password, settings, backup));
            }
            if (archive.isPresent()) {
                throw new IllegalArgumentException("point-in-time recovery needs a backup in --restore");
            }
            return LocalCluster.create(directory, layout, password, settings);
        }

        /** A resumed cluster accepts the options that created it, and no others. */
        void checkCompatible(LocalCluster cluster) throws IOException {
            ClusterLayout layout = cluster.getLayout();
            if ((siteCount != null && siteCount != layout.countRegions())
                    || (standbyCount != null && standbyCount != layout.standbyCount())
                    || (basePort != null && basePort != layout.basePort())
                    || (wan != null
                            && !readMatrix(layout.countRegions())
                                    .addStandbys(layout.standbyCount())
                                    .equals(layout.matrix()))) {
                throw new IllegalArgumentException(
                        "--sites, --standbys, --base-port or --wan differs from the existing cluster (%d sites, base port %d); omit it, or choose another --data-dir"
                                .formatted(layout.countRegions(), layout.basePort()));
            }
            if (backupDirectory != null || archive.isPresent()) {
                throw new IllegalArgumentException("--restore applies to a new cluster; choose another --data-dir");
            }
            if (!settings.isEmpty()) {
                throw new IllegalArgumentException("--set applies to a new cluster; edit site-*/ordo.conf of this one");
            }
        }

        private DelayMatrix readMatrix(int size) throws IOException {
            if (wan == null) {
                return DelayMatrix.createDefault(size);
            }
            return wan.equalsIgnoreCase("none")
                    ? DelayMatrix.createWithoutDelay(size)
                    : DelayMatrix.read(Path.of(wan), size);
        }
    }

    @Command(description = "Writes a new cluster's files into a new or empty directory, without starting it.")
    void create(@Mixin DirectoryOption option, @Mixin CreationOptions creation) throws IOException {
        LocalCluster.checkAbsent(option.directory, "*");
        creation.create(option.directory, creation.createLayout());
    }

    @Command(description = "Starts or resumes the cluster, and returns when it accepts updates.")
    void start(
            @Mixin DirectoryOption option,
            @Mixin CreationOptions creation,
            @Option(
                            names = "--replicas",
                            paramLabel = "COUNT",
                            defaultValue = "0",
                            description = "Adds replicas, with ids from 64, until there are this many.")
                    int replicaCount)
            throws IOException, InterruptedException, SQLException {
        LocalCluster cluster;
        if (LocalCluster.exists(option.directory)) {
            cluster = option.open();
            creation.checkCompatible(cluster);
        } else {
            ClusterLayout layout = creation.createLayout();
            FreePorts.checkPorts(layout);
            cluster = creation.create(option.directory, layout);
        }
        cluster.getLayout().checkReplicaCount(replicaCount);
        cluster.start();
        cluster.addReplicas(replicaCount);
        printStatuses(cluster.getStatuses());
        System.out.printf(
                "%nConnect: PGPASSWORD=$(cat '%s') psql -h 127.0.0.1 -p %d -U ordo ordo%nStatus page: http://127.0.0.1:%d/%n",
                cluster.getPasswordFile(),
                cluster.getLayout().getClientPort(1),
                cluster.getLayout().getAdminPort(1));
    }

    @Command(description = "Prints the state of each site.")
    void status(@Mixin DirectoryOption option, @Option(names = "--json", description = "Prints JSON.") boolean isJson)
            throws IOException {
        List<SiteStatus> statuses = option.open().getStatuses();
        if (isJson) {
            System.out.println(
                    JsonFiles.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(Map.of("sites", statuses)));
        } else {
            printStatuses(statuses);
        }
    }

    @Command(description = "Ends a site with SIGKILL.")
    void kill(@Mixin DirectoryOption option, @Parameters(paramLabel = "SITE") int site)
            throws IOException, InterruptedException {
        option.open().killSite(site);
    }

    @Command(description = "Starts a site again, after a clean shutdown if it runs.")
    void restart(@Mixin DirectoryOption option, @Parameters(paramLabel = "SITE") int site)
            throws IOException, InterruptedException {
        option.open().restartSite(site);
    }

    @Command(description = "Freezes a site with SIGSTOP.")
    void pause(@Mixin DirectoryOption option, @Parameters(paramLabel = "SITE") int site)
            throws IOException, InterruptedException {
        option.open().pauseSite(site);
    }

    @Command(description = "Wakes a site with SIGCONT.")
    void resume(@Mixin DirectoryOption option, @Parameters(paramLabel = "SITE") int site)
            throws IOException, InterruptedException {
        option.open().resumeSite(site);
    }

    @Command(description = "Silently drops the traffic between groups of sites. A site in no group reaches all.")
    void partition(
            @Mixin DirectoryOption option,
            @Option(names = "--one-way", description = "Drops only what a group sends to the groups after it.")
                    boolean isOneWay,
            @Parameters(paramLabel = "GROUP", arity = "2..*", description = "Sites, such as 1,2.") List<String> groups)
            throws IOException, InterruptedException {
        option.open()
                .getNetwork()
                .partition(groups.stream().map(ClusterCommand::parseSites).toList(), isOneWay);
    }

    @Command(description = "Ends the partition.")
    void heal(@Mixin DirectoryOption option) throws IOException, InterruptedException {
        option.open().getNetwork().heal();
    }

    @Command(
            description =
                    "Replaces the conditions of all links from and to some sites. Without options, restores them.")
    void link(
            @Mixin DirectoryOption option,
            @Parameters(paramLabel = "SITES", description = "Sites, such as 1,2.") String sites,
            @Option(names = "--extra-delay-ms", paramLabel = "MS", description = "Added to the matrix's one-way delay.")
                    double extraDelayMillis,
            @Option(names = "--jitter-ms", paramLabel = "MS", description = "A random extra delay of up to this much.")
                    double jitterMillis,
            @Option(names = "--mbit", paramLabel = "RATE", description = "Caps each link, each way, in Mbit/s.")
                    double megabitsPerSecond,
            @Option(
                            names = "--loss-percent",
                            paramLabel = "PERCENT",
                            description = "Drops this share of the datagrams.")
                    double lossPercent)
            throws IOException, InterruptedException {
        option.open()
                .getNetwork()
                .setConditions(parseSites(sites), extraDelayMillis, jitterMillis, megabitsPerSecond, lossPercent);
    }

    @Command(description = "Stops every process. The data stays.")
    void stop(@Mixin DirectoryOption option) throws IOException, InterruptedException {
        option.open().stop();
    }

    private static Set<Integer> parseSites(String text) {
        if (!text.matches("\\s*\\d{1,5}\\s*(,\\s*\\d{1,5}\\s*)*")) {
            throw new IllegalArgumentException("'%s' is not a list of sites such as 1,2".formatted(text));
        }
        return Splitter.on(',')
                .trimResults()
                .splitToStream(text)
                .map(Integer::valueOf)
                .collect(Collectors.toSet());
    }

    private static void printStatuses(List<SiteStatus> statuses) {
        System.out.printf(
                "%4s  %-16s %8s %6s  %-13s %5s %14s%n",
                "site", "name", "pid", "port", "state", "view", "applied seqno");
        for (SiteStatus status : statuses) {
            System.out.printf(
                    "%4d  %-16s %8s %6d  %-13s %5d %14d%s%n",
                    status.id(),
                    status.name(),
                    Objects.toString(status.pid(), "-"),
                    status.port(),
                    status.state(),
                    status.view(),
                    status.appliedSeqno(),
                    status.isSequencer() ? "  sequencer" : status.isStandby() ? "  standby" : "");
        }
    }
}
