package dev.ordo.cli.recovery;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.HostAndPort;
import dev.ordo.recovery.api.MemberList;
import dev.ordo.server.config.SecurityFiles;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Asks a cluster for its members, because an {@code ordo.conf} lacks those that were added or moved since it was written. */
final class CurrentMembers {
    private CurrentMembers() {}

    /**
     * Returns the addresses of all sites and replicas. If {@code connection} names no site, it asks that of {@code member}.
     * The cluster does not know its replicas' addresses, so {@code member} must list them.
     */
    static List<SiteAddress> listAddresses(
            ConnectionOptions connection, SiteConfiguration member, Path authorityDirectory) throws IOException {
        MemberList members = queryMembers(connection, member.getLocalSite(), authorityDirectory);
        if (!members.clusterId().equals(member.getClusterId())) {
            throw new IllegalArgumentException("the site has cluster.id=%s, but %s has cluster.id=%s"
                    .formatted(members.clusterId(), member.getFile(), member.getClusterId()));
        }
        List<SiteAddress> addresses = new ArrayList<>();
        members.addressesBySiteId().forEach((siteId, address) -> addresses.add(SiteAddress.parse(siteId, address)));
        for (int replicaId : members.replicaIds()) {
            addresses.add(member.findAddress(replicaId)
                    .orElseThrow(() -> new IllegalArgumentException(
                            "replica %d would get no key: copy the line site.%d from its ordo.conf to %s"
                                    .formatted(replicaId, replicaId, member.getFile()))));
        }
        return addresses;
    }

    private static MemberList queryMembers(
            ConnectionOptions connection, SiteAddress defaultSite, Path authorityDirectory) throws IOException {
        if (connection.url == null && connection.clusterDirectory == null) {
            Path authorityFile = new SecurityFiles(authorityDirectory).getAuthorityCertificate();
            connection.url = "jdbc:postgresql://%s/ordo?sslmode=verify-full&sslrootcert=%s"
                    .formatted(
                            HostAndPort.fromParts(defaultSite.host(), defaultSite.clientPort()),
                            URLEncoder.encode(authorityFile.toString(), StandardCharsets.UTF_8));
        }
        try {
            return new ObjectMapper().readValue(connection.callFunction("ordo_list_members"), MemberList.class);
        } catch (SQLException exception) {
            throw new IOException(
                    "cannot ask for the current sites. Name a running site with --url, or list all in --member-config and pass --offline: "
                            + exception.getMessage(),
                    exception);
        }
    }
}
