package dev.ordo.bench;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One JDBC connection with its prepared statements. Only one virtual thread of its event loop may use it. */
final class ClientConnection {
    private final Connector connector;
    private final EventLoop loop;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private @Nullable Connection connection;
    private boolean isCommitSent;

    ClientConnection(Connector connector, EventLoop loop) {
        this.connector = connector;
        this.loop = loop;
    }

    boolean isOpen() {
        return connection != null;
    }

    Connection open() throws SQLException {
        Connection current = connection;
        if (current == null) {
            current = connector.connect(loop);
            statements.clear();
            connection = current;
        }
        return current;
    }

    void startAttempt(boolean isAutoCommit) throws SQLException {
        isCommitSent = false;
        open().setAutoCommit(isAutoCommit);
    }

    /** Whether the current attempt may have committed, if the connection fails now. */
    boolean isCommitSent() {
        return isCommitSent;
    }

    int update(String sql, Object... parameters) throws SQLException {
        PreparedStatement statement = bind(sql, parameters);
        isCommitSent = getOpenConnection().getAutoCommit();
        return statement.executeUpdate();
    }

    ResultSet query(String sql, Object... parameters) throws SQLException {
        return bind(sql, parameters).executeQuery();
    }

    void commit() throws SQLException {
        isCommitSent = true;
        getOpenConnection().commit();
    }

    /** Ends any open transaction, by closing the connection if the rollback fails. */
    void rollBack() {
        Connection current = connection;
        try {
            if (current != null && !current.getAutoCommit()) {
                current.rollback();
            }
        } catch (SQLException _) {
            close();
        }
    }

    void close() {
        Connection current = connection;
        connection = null;
        try {
            if (current != null) {
                current.abort(Runnable::run);
            }
        } catch (SQLException _) {
            // The connection is discarded in any case.
        }
    }

    private Connection getOpenConnection() {
        return Objects.requireNonNull(connection, "no attempt has started");
    }

    private PreparedStatement bind(String sql, Object[] parameters) throws SQLException {
        Connection current = getOpenConnection();
        PreparedStatement statement = statements.get(sql);
        if (statement == null) {
            statement = current.prepareStatement(sql);
            statements.put(sql, statement);
        }
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }
}
