package dev.ordo.server.config;

import com.google.common.collect.Lists;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.engine.Engine;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** Writes the files of a new cluster: its id, certificates, and each site's configuration and founding data. */
public final class ClusterInitializer {
    /** A site, and the directory that receives its {@code ordo.conf}, {@code tls} and {@code data}. */
    public record Site(SiteAddress address, Path directory) {
        public Path getConfigurationFile() {
            return directory.resolve(SiteConfiguration.FILE_NAME);
        }
    }

    /** Creates the store of a founding site. */
    @FunctionalInterface
    public interface StoreFounder {
        /** Creates and closes a store in {@code storeDirectory}, equal at all sites, and returns its order state. */
        OrderState createStore(Path storeDirectory, Configuration membership) throws IOException;
    }

    private static final long FOUNDING_CACHE_BYTES = 8 << 20;

    private ClusterInitializer() {}

    /** Returns the first configuration of a cluster of {@code addresses}, in which all but the standbys vote. */
    public static Configuration createMembership(List<SiteAddress> addresses) {
        return SiteAddress.assignNamedRegions(new Configuration(
                0, addresses.stream().map(address -> address.toMember(true)).toList()));
    }

    /**
     * Creates a cluster, and returns the configuration of each of {@code sites}. Writes nothing if an argument is wrong.
     *
     * @param authorityDirectory receives the certificate authority, which only adding a site needs later
     * @param password the password of the first user, {@code ordo}
     * @param settings keys of {@link Setting} and their values, for all sites
     * @throws ConfigurationException if an argument is wrong, or a directory already holds a site
     */
    public static List<SiteConfiguration> initializeCluster(
            List<Site> sites, Path authorityDirectory, String password, Map<String, String> settings)
            throws IOException {
        if (password.isEmpty()) {
            throw new ConfigurationException("the password must not be empty");
        }
        String verifier = ScramVerifier.create(password).format();
        return initializeCluster(sites, authorityDirectory, settings, (storeDirectory, membership) -> {
            try (RocksStore store =
                    RocksStore.openOffline(storeDirectory, StoreOptions.createDefault(FOUNDING_CACHE_BYTES))) {
                Engine.createFoundingState(store, membership, verifier);
                store.advanceDurableLogSeqno(store.getPublishedSeqno());
                return Objects.requireNonNull(Engine.readOrderState(store.getWriter()));
            }
        });
    }

    /** Creates a cluster whose first state comes from {@code founder}, such as a restored backup. */
    public static List<SiteConfiguration> initializeCluster(
            List<Site> sites, Path authorityDirectory, Map<String, String> settings, StoreFounder founder)
            throws IOException {
        if (sites.isEmpty()) {
            throw new ConfigurationException("a cluster needs at least one site");
        }
        checkStandbys(sites.stream().map(Site::address).toList());
        UUID clusterId = UUID.randomUUID();
        List<SiteAddress> addresses = sites.stream().map(Site::address).toList();
        List<String> contents = new ArrayList<>();
        for (Site site : sites) {
            contents.add(formatConfiguration(clusterId, site, addresses, settings, true));
        }
        CertificateAuthority authority = CertificateAuthority.generate(clusterId);
        PrivateFiles.createDirectories(authorityDirectory);
        authority.save(authorityDirectory);
        String monitorPassword = PrivateFiles.generatePassword();
        List<SiteConfiguration> configurations = new ArrayList<>();
        for (int index = 0; index < sites.size(); index++) {
            SiteConfiguration configuration =
                    writeSite(sites.get(index), contents.get(index), authority, monitorPassword);
            try (DataDirectory directory = DataDirectory.open(configuration)) {
                Path storeDirectory = directory.getPath().resolve(DataDirectory.STORE_DIRECTORY_NAME);
                // Until it is complete, a restored store holds the order state of the backup's cluster.
                Path temporaryDirectory = directory.getPath().resolve(DataDirectory.FOUNDING_STORE_DIRECTORY_NAME);
                OrderState foundingState = founder.createStore(temporaryDirectory, createMembership(addresses));
                Files.move(temporaryDirectory, storeDirectory, StandardCopyOption.ATOMIC_MOVE);
                directory.createFoundingLog(foundingState);
            }
            configurations.add(configuration);
        }
        return configurations;
    }

    /**
     * Writes the files of a site or replica that joins the cluster of {@code member}, or replaces a site's machine. Its data
     * directory is empty, so it copies the rows from the other sites. {@code settings} override the {@link JoiningSettings} of {@code member}.
     */
    public static SiteConfiguration initializeJoiningSite(
            Site site, SiteConfiguration member, Path authorityDirectory, Map<String, String> settings)
            throws IOException {
        List<SiteAddress> addresses = new ArrayList<>(member.getSites());
        if (member.getLocalSite().isReplica()) {
            addresses.add(member.getLocalSite());
        }
        // The cluster has accepted the name, so a line of member with that name is outdated.
        addresses.removeIf(address -> address.id() == site.address().id()
                || address.name().equals(site.address().name()));
        addresses.add(site.address());
        return writeSite(
                site,
                formatConfiguration(
                        member.getClusterId(),
                        site,
                        addresses,
                        JoiningSettings.deriveFrom(member, site.address(), settings)
                                .values(),
                        false),
                CertificateAuthority.load(authorityDirectory),
                member.getSecurityFiles().readMonitorPassword());
    }

    private static void checkStandbys(List<SiteAddress> addresses) {
        Set<String> votingRegions = addresses.stream()
                .filter(address -> !address.isStandby())
                .map(address -> address.region().isEmpty() ? address.name() : address.region())
                .collect(Collectors.toSet());
        for (SiteAddress address : addresses) {
            if (address.isStandby() && !votingRegions.contains(address.region())) {
                throw new ConfigurationException(
                        "standby %s is in region '%s', which has no voter".formatted(address.name(), address.region()));
            }
        }
    }

    private static String formatConfiguration(
            UUID clusterId, Site site, List<SiteAddress> addresses, Map<String, String> settings, boolean isFounding) {
        Path file = site.getConfigurationFile();
        String content = SiteConfiguration.format(clusterId, site.address().id(), addresses, settings);
        SiteConfiguration configuration = SiteConfiguration.parse(file, content);
        List<Path> newPaths =
                Lists.newArrayList(file, configuration.getSecurityFiles().directory());
        if (isFounding || containsDataDirectory(site, configuration)) {
            newPaths.add(configuration.getDataDirectory());
        }
        for (Path path : newPaths) {
            if (Files.exists(path)) {
                throw new ConfigurationException("%s already exists: choose an empty directory".formatted(path));
            }
        }
        return content;
    }

    private static SiteConfiguration writeSite(
            Site site, String content, CertificateAuthority authority, String monitorPassword) throws IOException {
        PrivateFiles.createDirectories(site.directory());
        PrivateFiles.createFile(site.getConfigurationFile(), content);
        SiteConfiguration configuration = SiteConfiguration.load(site.getConfigurationFile());
        SecurityFiles files = configuration.getSecurityFiles();
        PrivateFiles.createDirectories(files.directory());
        authority.issueCertificate(configuration.getClusterId(), site.address(), files);
        PrivateFiles.createFile(files.getMonitorPassword(), monitorPassword + "\n");
        if (containsDataDirectory(site, configuration)) {
            PrivateFiles.createDirectories(configuration.getDataDirectory());
        }
        return configuration;
    }

    /** A data directory elsewhere is a path on the site's own machine. */
    private static boolean containsDataDirectory(Site site, SiteConfiguration configuration) {
        return configuration
                .getDataDirectory()
                .normalize()
                .startsWith(site.directory().toAbsolutePath().normalize());
    }
}
