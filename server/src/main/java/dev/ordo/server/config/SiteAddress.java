package dev.ordo.server.config;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.statemachine.cluster.ReplicaTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The name and the network address of one site or replica.
 *
 * @param region empty if the site is a region of its own, which has the site's name
 * @param isStandby whether it joins as a standby. The order has its current role
 */
public record SiteAddress(
        int id,
        String name,
        String host,
        int clientPort,
        int peerPort,
        int adminPort,
        String region,
        boolean isStandby) {
    private static final String NAME_PATTERN = "[\\p{L}\\p{N}_.-]{1,63}";
    private static final String STANDBY_KEYWORD = "standby";

    public SiteAddress {
        if (isStandby || !region.isEmpty()) {
            checkRegion(id, region);
        }
        if (id < 1 || id > ReplicaTable.MAX_REPLICA_ID) {
            throw new ConfigurationException("id %d is neither a site's (1 to %d) nor a replica's (up to %d)"
                    .formatted(id, Configuration.MAX_SITE_ID, ReplicaTable.MAX_REPLICA_ID));
        }
        if (!name.matches(NAME_PATTERN)) {
            throw new ConfigurationException(
                    "name '%s' of site %d must be 1 to 63 letters, digits, '_', '.' or '-'".formatted(name, id));
        }
        if (!InetAddresses.isInetAddress(host) && !InternetDomainName.isValid(host)) {
            throw new ConfigurationException(
                    "host '%s' of site %d is neither a host name nor an IP address".formatted(host, id));
        }
        List<Integer> ports = List.of(clientPort, peerPort, adminPort);
        if (Set.copyOf(ports).size() < ports.size() || ports.stream().anyMatch(port -> port < 1 || port > 65_535)) {
            throw new ConfigurationException(
                    "ports %s of site %d must be distinct and between 1 and 65535".formatted(ports, id));
        }
    }

    public SiteAddress(int id, String name, String host, int clientPort, int peerPort, int adminPort) {
        this(id, name, host, clientPort, peerPort, adminPort, "", false);
    }

    private static void checkRegion(int id, String region) {
        if (!region.matches(NAME_PATTERN) || region.equals(STANDBY_KEYWORD)) {
            throw new ConfigurationException(
                    "region '%s' of site %d must be 1 to 63 letters, digits, '_', '.' or '-', and not 'standby'"
                            .formatted(region, id));
        }
    }

    /** Parses {@code name, host, clientPort, peerPort, adminPort[, region[, standby]]}. */
    public static SiteAddress parse(int id, String text) {
        String[] fields = text.strip().split("\\s*,\\s*", -1);
        if (fields.length < 5 || fields.length > 7 || (fields.length == 7 && !fields[6].equals(STANDBY_KEYWORD))) {
            throw new ConfigurationException(
                    "site %d: expected 'name, host, client_port, peer_port, admin_port[, region[, standby]]', found '%s'"
                            .formatted(id, text));
        }
        try {
            return new SiteAddress(
                    id,
                    fields[0],
                    fields[1],
                    Integer.parseInt(fields[2]),
                    Integer.parseInt(fields[3]),
                    Integer.parseInt(fields[4]),
                    fields.length > 5 ? fields[5] : "",
                    fields.length == 7);
        } catch (NumberFormatException exception) {
            throw new ConfigurationException("site %d: a port in '%s' is not a number".formatted(id, text), exception);
        }
    }

    public boolean isReplica() {
        return ReplicaTable.isReplicaId(id);
    }

    /** Returns the text that {@link #parse} reads. */
    public String format() {
        return formatDescriptor() + (region.isEmpty() ? "" : ", " + region) + (isStandby ? ", " + STANDBY_KEYWORD : "");
    }

    /** Returns this site as a member of a configuration. A standby never votes. */
    public Configuration.Site toMember(boolean isVoter) {
        return new Configuration.Site(id, isVoter && !isStandby, formatDescriptor(), region, isStandby);
    }

    /** Returns configuration, in which each site without a region has the one with its name, if another site is in it. */
    public static Configuration assignNamedRegions(Configuration configuration) {
        Set<String> regions =
                configuration.sites().stream().map(Configuration.Site::region).collect(Collectors.toSet());
        List<Configuration.Site> sites = new ArrayList<>();
        for (Configuration.Site site : configuration.sites()) {
            String name = parse(site.id(), site.descriptor()).name();
            sites.add(site.region().isEmpty() && regions.contains(name) ? site.withRegion(name) : site);
        }
        return new Configuration(configuration.version(), sites, configuration.takeover());
    }

    /** Returns the name and the address alone. */
    public String formatDescriptor() {
        return "%s, %s, %d, %d, %d".formatted(name, host, clientPort, peerPort, adminPort);
    }
}
