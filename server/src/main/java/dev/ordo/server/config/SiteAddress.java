package dev.ordo.server.config;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.statemachine.cluster.ReplicaTable;
import java.util.List;
import java.util.Set;

/** The name and the network address of one site or replica. */
public record SiteAddress(int id, String name, String host, int clientPort, int peerPort, int adminPort) {

    public SiteAddress {
        if (id < 1 || id > ReplicaTable.MAX_REPLICA_ID) {
            throw new ConfigurationException("id %d is neither a site's (1 to %d) nor a replica's (up to %d)"
                    .formatted(id, Configuration.MAX_SITE_ID, ReplicaTable.MAX_REPLICA_ID));
        }
        if (!name.matches("[\\p{L}\\p{N}_.-]{1,63}")) {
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

    /** Parses {@code name, host, clientPort, peerPort, adminPort}. */
    public static SiteAddress parse(int id, String text) {
        String[] fields = text.strip().split("\\s*,\\s*", -1);
        if (fields.length != 5) {
            throw new ConfigurationException(
                    "site %d: expected 'name, host, client_port, peer_port, admin_port', found '%s'"
                            .formatted(id, text));
        }
        try {
            return new SiteAddress(
                    id,
                    fields[0],
                    fields[1],
                    Integer.parseInt(fields[2]),
                    Integer.parseInt(fields[3]),
                    Integer.parseInt(fields[4]));
        } catch (NumberFormatException exception) {
            throw new ConfigurationException("site %d: a port in '%s' is not a number".formatted(id, text), exception);
        }
    }

    public boolean isReplica() {
        return ReplicaTable.isReplicaId(id);
    }

    /** Returns the text that {@link #parse} reads. */
    public String format() {
        return "%s, %s, %d, %d, %d".formatted(name, host, clientPort, peerPort, adminPort);
    }
}
