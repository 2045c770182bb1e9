package dev.ordo.cli.recovery;

import dev.ordo.bench.Endpoint;
import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.cli.cluster.SiteStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the site that runs an administrative SQL function. */
final class ConnectionOptions {
    @Option(
            names = "--url",
            paramLabel = "JDBC_URL",
            description = "A site, such as jdbc:postgresql://host:5432/ordo. The password comes from ORDO_PASSWORD.")
    @Nullable
    String url;

    @Option(names = "--user", paramLabel = "NAME", description = "An administrator, for --url (default: ordo).")
    String user = LocalCluster.USER;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "A local cluster, instead of --url.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--site",
            paramLabel = "ID",
            description = "The site of the local cluster (default: a running one, active if possible).")
    @Nullable
    Integer siteId;

    /** Returns the text result of {@code function(arguments)}. The call works at a cut-off site too. */
    String callFunction(String function, Object... arguments) throws IOException, SQLException {
        String sql = "SELECT %s(%s)".formatted(function, String.join(", ", Collections.nCopies(arguments.length, "?")));
        try (Connection connection = openConnection(getEndpoint());
                PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < arguments.length; index++) {
                statement.setObject(index + 1, arguments[index]);
            }
            try (ResultSet result = statement.executeQuery()) {
                result.next();
                return result.getString(1);
            }
        }
    }

    static Connection openConnection(Endpoint endpoint) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", endpoint.user());
        properties.setProperty("password", endpoint.password());
        properties.setProperty("options", "-c ordo.read_mode=stale -c statement_timeout=0");
        return DriverManager.getConnection(endpoint.url(), properties);
    }

    Endpoint getEndpoint() throws IOException {
        if (url != null && clusterDirectory == null && siteId == null) {
            return Endpoint.createWithEnvironmentPassword(url, user);
        }
        if (url != null || clusterDirectory == null) {
            throw new IllegalArgumentException("name the site with either --url, or --data-dir and optionally --site");
        }
        LocalCluster cluster = LocalCluster.open(clusterDirectory);
        return cluster.getEndpoint(List.of(siteId != null ? siteId : selectSite(cluster)));
    }

    private static int selectSite(LocalCluster cluster) throws IOException {
        return cluster.getStatuses().stream()
                .filter(site -> site.pid() != null)
                .min(Comparator.comparing(site -> !site.state().equals(SiteStatus.ACTIVE)))
                .orElseThrow(() -> new IOException("no site is running; use `ordo cluster start`"))
                .id();
    }
}
