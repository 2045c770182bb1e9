package dev.ordo.bench;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One JDBC connection with its prepared statements. Only one virtual thread of its event loop may use it. */
final class ClientConnection {
    /** Precedes the first statement of a transaction, in the same round trip. */
    private static final String SET_REQUEST_ID = "SELECT set_config('ordo.request_id', ?, true); ";

    private final Connector connector;
    private final EventLoop loop;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private @Nullable Connection connection;
    private @Nullable Socket socket;
    private @Nullable QueryPipeline pipeline;
    private boolean isCommitSent;
    private @Nullable String requestId;
    private boolean isFirstStatement;
    private long applicationNanos;

    ClientConnection(Connector connector, EventLoop loop) {
        this.connector = connector;
        this.loop = loop;
    }

    boolean hasPostgresDialect() {
        return connector.endpoint.isPostgresProtocol();
    }

    boolean isOpen() {
        return connection != null;
    }

    Connection open() throws SQLException {
        Connection current = connection;
        if (current == null) {
            Connector.OpenConnection opened = connector.connect(loop);
            current = opened.driver();
            socket = opened.socket();
            pipeline = null;
            statements.clear();
            connection = current;
        }
        return current;
    }

    /** Returns a way to send queries past the driver. No transaction may be open. */
    QueryPipeline openPipeline() throws SQLException, IOException {
        open();
        if (pipeline == null) {
            pipeline = new QueryPipeline(Objects.requireNonNull(socket));
        }
        return pipeline;
    }

    void startAttempt(boolean isAutoCommit, @Nullable String requestId) throws SQLException {
        this.requestId = requestId;
        isFirstStatement = true;
        isCommitSent = false;
        open().setAutoCommit(isAutoCommit);
    }

    /** Whether the current attempt may have committed, if the connection fails now. */
    boolean isCommitSent() {
        return isCommitSent;
    }

    int update(String sql, Object... parameters) throws SQLException {
        return execute(sql, parameters, true).getUpdateCount();
    }

    ResultSet query(String sql, Object... parameters) throws SQLException {
        return execute(sql, parameters, false).getResultSet();
    }

    ResultSet queryWithWrites(String sql, Object... parameters) throws SQLException {
        return execute(sql, parameters, true).getResultSet();
    }

    /** Keeps the transaction idle for {@code duration}. */
    void simulateApplicationWork(Duration duration) throws SQLException {
        try {
            Thread.sleep(duration);
            applicationNanos += duration.toNanos();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new SQLException("the run ended inside a transaction", "57014", exception);
        }
    }

    /** Returns the time of {@link #simulateApplicationWork} since the previous call. */
    long takeApplicationNanos() {
        long nanos = applicationNanos;
        applicationNanos = 0;
        return nanos;
    }

    /** Continues the attempt in a new transaction block. */
    void restartTransaction() throws SQLException {
        getOpenConnection().rollback();
        isFirstStatement = true;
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

    private PreparedStatement execute(String sql, Object[] parameters, boolean writes) throws SQLException {
        String unsentRequestId = isFirstStatement ? requestId : null;
        isFirstStatement = false;
        PreparedStatement statement = unsentRequestId == null
                ? bind(sql, parameters)
                : bind(SET_REQUEST_ID + sql, ObjectArrays.concat(unsentRequestId, parameters));
        isCommitSent = writes && getOpenConnection().getAutoCommit();
        statement.execute();
        if (unsentRequestId != null) {
            statement.getMoreResults();
        }
        return statement;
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
