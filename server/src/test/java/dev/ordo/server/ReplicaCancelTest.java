package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.QueryExecutorBase;

class ReplicaCancelTest {
    private static final int REPLICA_ID = 64;
    private static final int CANCEL_REQUEST = 80877102;

    @Test
    void siteForwardsACancelRequestToAReplica(@TempDir Path directory) throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of())) {
            sites.startAll();
            sites.addSite(REPLICA_ID);
            sites.startAll();
            try (Connection connection = sites.connect(REPLICA_ID)) {
                CompletableFuture<String> sqlState = CompletableFuture.supplyAsync(() -> runLongStatement(connection));
                QueryExecutor executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
                byte[] key = (byte[]) ReflectionSupport.tryToReadFieldValue(
                                QueryExecutorBase.class.getDeclaredField("cancelKey"), executor)
                        .get();
                int port = sites.getConfiguration(1).getLocalSite().clientPort();

                await().atMost(TestSites.TIMEOUT).until(() -> {
                    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
                        output.writeInt(16);
                        output.writeInt(CANCEL_REQUEST);
                        output.writeInt(executor.getBackendPID());
                        output.write(key);
                        assertThat(socket.getInputStream().read()).isNegative();
                    }
                    return sqlState.isDone();
                });

                assertThat(sqlState).isCompletedWithValue("57014");
            }
        }
    }

    private static String runLongStatement(Connection connection) {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SELECT pg_sleep(20)");
            return "00000";
        } catch (SQLException exception) {
            return exception.getSQLState();
        }
    }
}
