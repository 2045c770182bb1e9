package dev.ordo.cli.site;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.pgwire.PgServer;
import dev.ordo.pgwire.PgServerConfig;
import dev.ordo.server.config.PrivateFiles;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.session.LocalEngine;
import dev.ordo.session.client.ClientSessionFactory;
import dev.ordo.storage.RocksStore;
import dev.ordo.storage.StoreOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Runs common kinds of statements against a temporary database in this process, so that the JVM has loaded and
 * compiled their code before the first client arrives. It shares nothing but code with the site.
 */
final class WarmUp {
    private static final int ROW_COUNT = 2_000;
    private static final long BLOCK_CACHE_BYTES = 8 << 20;
    private static final String SCHEMA = """
            CREATE TABLE account (branch int, id bigint, name text NOT NULL, balance int NOT NULL CHECK (balance >= 0),
                                  changed timestamptz, PRIMARY KEY (branch, id));
            CREATE TABLE event (id bigint PRIMARY KEY, account bigint NOT NULL, body text, created timestamptz DEFAULT now());
            CREATE INDEX ON event (account);
            INSERT INTO account SELECT n %% 100, n, 'name', 0, NULL FROM generate_series(0, %d) n
            """.formatted(ROW_COUNT);
    private static final List<String> READS = List.of(
            "SELECT name, balance, changed FROM account WHERE branch = ? AND id = ?",
            "SELECT balance - 1 FROM account WHERE branch = ? AND id = ?",
            "SELECT id, balance FROM account WHERE branch = ? AND id BETWEEN 0 AND ? ORDER BY id",
            "SELECT id, body, created FROM event WHERE ? >= 0 AND account = ? ORDER BY id DESC LIMIT 5");
    private static final String UPDATE = """
            UPDATE account SET balance = balance + 1, changed = now()
            WHERE branch = ? AND id = ? AND (balance < 1000000 OR changed IS NULL)""";
    private static final String INSERT = "INSERT INTO event (id, account, body) VALUES (?, ?, ?)";
    private static final int STATEMENTS_PER_ITERATION = READS.size() + 3;

    private final String password = PrivateFiles.generatePassword();
    private final SiteConfiguration configuration;
    private final Duration duration;

    WarmUp(SiteConfiguration configuration, Duration duration) {
        this.configuration = configuration;
        this.duration = duration;
    }

    /** Returns the number of statements that it ran. */
    int runStatements() throws IOException, SQLException, InterruptedException, ExecutionException {
        Path directory = configuration.getDataDirectory().resolve("warm-up");
        deleteDirectory(directory);
        PgServerConfig listenerConfig = PgServerConfig.withDefaults(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                configuration.getSecurityFiles().createServerContext());
        try (RocksStore store = RocksStore.open(directory, StoreOptions.createDefault(BLOCK_CACHE_BYTES));
                LocalEngine engine = LocalEngine.start(password, store, false);
                PgServer listener = PgServer.start(listenerConfig, new ClientSessionFactory(engine.getEngine()));
                ExecutorService threads = Executors.newCachedThreadPool()) {
            int port = listener.getAddress().getPort();
            try (Connection connection = openConnection(port, "disable");
                    Statement statement = connection.createStatement()) {
                statement.execute(SCHEMA);
            }
            long deadlineNanos = System.nanoTime() + duration.toNanos();
            List<Callable<Integer>> clients = new ArrayList<>();
            for (String tlsMode : List.of("require", "require", "disable")) {
                clients.add(() -> runClient(port, tlsMode, deadlineNanos));
            }
            int iterationCount = 0;
            for (Future<Integer> client : threads.invokeAll(clients)) {
                iterationCount += client.get();
            }
            return iterationCount * STATEMENTS_PER_ITERATION;
        } finally {
            deleteDirectory(directory);
        }
    }

    private Connection openConnection(int port, String tlsMode) throws SQLException {
        String url = "jdbc:postgresql://localhost:%d/ordo?sslmode=%s".formatted(port, tlsMode);
        return DriverManager.getConnection(url, "ordo", password);
    }

    private int runClient(int port, String tlsMode, long deadlineNanos) throws SQLException {
        int iterationCount = 0;
        try (Connection connection = openConnection(port, tlsMode)) {
            for (; iterationCount == 0 || System.nanoTime() - deadlineNanos < 0; iterationCount++) {
                // Half of the transactions conflict on one row, so that they are replayed.
                int id = iterationCount % 2 == 0
                        ? 0
                        : ThreadLocalRandom.current().nextInt(ROW_COUNT);
                for (String read : READS) {
                    executeStatement(connection, read, id % 100, (long) id);
                }
                executeStatement(connection, UPDATE, id % 100, (long) id);
                connection.setAutoCommit(false);
                executeStatement(connection, UPDATE, id % 100, (long) id);
                executeStatement(
                        connection, INSERT, ThreadLocalRandom.current().nextLong(), (long) id, "text".repeat(id % 50));
                connection.setAutoCommit(true);
            }
        }
        return iterationCount;
    }

    private static void executeStatement(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            statement.execute();
        }
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
