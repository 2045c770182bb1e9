package dev.ordo.bench;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** A JDBC URL with its credentials. Parameters in the URL take precedence. */
public record Endpoint(String url, String user, String password) {
    /** Returns an endpoint whose password is the environment variable {@code ORDO_PASSWORD}, or empty. */
    public static Endpoint createWithEnvironmentPassword(String url, String user) {
        return new Endpoint(url, user, Objects.requireNonNullElse(EnvironmentPassword.readPassword(), ""));
    }

    public Connection connect(String applicationName) throws SQLException {
        return connect(applicationName, Map.of());
    }

    Connection connect(String applicationName, Map<String, String> driverProperties) throws SQLException {
        var properties = new Properties();
        properties.putAll(driverProperties);
        properties.setProperty("user", user);
        properties.setProperty("password", password);
        if (isPostgresProtocol()) {
            properties.setProperty("ApplicationName", applicationName);
            properties.setProperty("prepareThreshold", "1");
        } else {
            properties.setProperty("useServerPrepStmts", "true");
        }
        return DriverManager.getConnection(url, properties);
    }

    /** Opens a connection for the change stream. */
    public Connection connectForReplication(String applicationName, int timeoutSeconds) throws SQLException {
        return connect(
                applicationName,
                Map.of(
                        "replication",
                        "database",
                        "assumeMinServerVersion",
                        "15",
                        "preferQueryMode",
                        "simple",
                        "socketTimeout",
                        Integer.toString(timeoutSeconds)));
    }

    /** Whether the URL names several hosts, so that a new connection may reach another site. */
    boolean hasFallbackHosts() {
        return toString().contains(",");
    }

    /** False for MariaDB and MySQL. */
    boolean isPostgresProtocol() {
        return url.startsWith("jdbc:postgresql:");
    }

    boolean isPlainPostgresProtocol() {
        Properties parameters = Driver.parseURL(url, null);
        return parameters != null && "disable".equals(PGProperty.SSL_MODE.getOrDefault(parameters));
    }

    /** Omits the credentials and the URL's parameters, which may hold a password. */
    @Override
    public String toString() {
        return url.replaceFirst("\\?.*", "");
    }
}
