package dev.ordo.cli.recovery;

import com.google.common.net.HostAndPort;
import dev.ordo.bench.Endpoint;
import dev.ordo.server.config.SiteAddress;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Asks the sites that a survivor cannot reach from the operator's machine, which a partition between the sites may spare. */
final class LostSiteCheck {
    private static final String UNDEFINED_FUNCTION = "42883";
    private static final String WRONG_STATE = "55000";
    private static final String CONNECTION_EXCEPTION_CLASS = "08";

    /** Another machine may have taken a lost site's address, and must not get the password in clear text. */
    private static final String PROBE_PARAMETERS = "requireAuth=scram-sha-256&connectTimeout=5&socketTimeout=5";

    private LostSiteCheck() {}

    /** Throws if a site that survivor would remove may belong to a working majority. */
    static void checkSitesAreLost(ConnectionOptions survivor) throws IOException, SQLException {
        String addressLines;
        try {
            addressLines = survivor.callFunction("ordo_list_unreachable_sites");
        } catch (SQLException e) {
            if (UNDEFINED_FUNCTION.equals(e.getSQLState())) {
                return; // The survivor runs an earlier release.
            }
            throw e;
        }
        Endpoint endpoint = survivor.getEndpoint();
        Set<Integer> activeSiteIds = new ConcurrentSkipListSet<>();
        Map<Integer, String> errorsBySiteId = new ConcurrentSkipListMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (SiteAddress address : parseAddresses(addressLines)) {
                executor.execute(() -> {
                    try {
                        if (isActive(address, endpoint)) {
                            activeSiteIds.add(address.id());
                        }
                    } catch (SQLException e) {
                        if (!String.valueOf(e.getSQLState()).startsWith(CONNECTION_EXCEPTION_CLASS)) {
                            errorsBySiteId.put(address.id(), String.valueOf(e.getMessage()));
                        }
                    }
                });
            }
        }
        if (!activeSiteIds.isEmpty()) {
            throw new SQLException(
                    "sites %s answer this machine and are active, so a recovery would split the cluster; repair the links, or stop those sites"
                            .formatted(activeSiteIds),
                    WRONG_STATE);
        }
        if (!errorsBySiteId.isEmpty()) {
            throw new SQLException(
                    ("sites %s answer this machine with errors, so they may be active: %s; stop them, or call"
                                    + " ordo_recover_majority directly if other servers have their addresses")
                            .formatted(errorsBySiteId.keySet(), errorsBySiteId),
                    WRONG_STATE);
        }
    }

    private static List<SiteAddress> parseAddresses(String addressLines) {
        return addressLines
                .lines()
                .map(line -> line.split("=", 2))
                .map(fields -> SiteAddress.parse(Integer.parseInt(fields[0]), fields[1]))
                .toList();
    }

    /** Connects with the credentials and the URL parameters of survivor. */
    private static boolean isActive(SiteAddress address, Endpoint survivor) throws SQLException {
        int queryIndex = survivor.url().indexOf('?');
        String url = "jdbc:postgresql://%s/ordo?%s%s"
                .formatted(
                        HostAndPort.fromParts(address.host(), address.clientPort()),
                        queryIndex < 0 ? "" : survivor.url().substring(queryIndex + 1) + "&",
                        PROBE_PARAMETERS);
        try (Connection connection =
                        ConnectionOptions.openConnection(new Endpoint(url, survivor.user(), survivor.password()));
                PreparedStatement statement = connection.prepareStatement(
                        "SELECT 1 FROM ordo_sites WHERE is_local AND state = 'active' AND site_id = ? AND name = ?")) {
            statement.setInt(1, address.id());
            statement.setString(2, address.name());
            try (ResultSet result = statement.executeQuery()) {
                return result.next();
            }
        }
    }
}
