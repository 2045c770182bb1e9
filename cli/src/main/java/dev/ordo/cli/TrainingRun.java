package dev.ordo.cli;

import com.google.common.io.Closer;
import dev.ordo.cli.cluster.Polling;
import dev.ordo.server.SiteServer;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.PrivateFiles;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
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
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The run from which the archive's ahead-of-time cache takes its classes and method profiles: three sites in this
 * process serve common kinds of statements, and one of them starts late and catches up. See journal/decisions/cold-start.md.
 */
final class TrainingRun {
    private static final int SITE_COUNT = 3;
    private static final String PASSWORD_FILE_NAME = "password";
    private static final int CLIENT_COUNT = 24;
    private static final int ROW_COUNT = 20_000;
    private static final int BRANCH_COUNT = 500;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    /** What a busy machine may cause. */
    private static final List<String> TRANSIENT_STATES = List.of("25006", "40001", "40003", "53000", "57P03");

    private static final String SCHEMA = """
            CREATE TABLE account (branch int, id bigint, name text NOT NULL, balance int NOT NULL CHECK (balance >= 0),
                                  changed timestamptz, PRIMARY KEY (branch, id));
            CREATE TABLE event (id bigint PRIMARY KEY, account bigint NOT NULL, body text, created timestamptz DEFAULT now());
            CREATE INDEX ON event (account);
            INSERT INTO account SELECT n %% %d, n, 'name', 0, NULL FROM generate_series(0, %d) n
            """.formatted(BRANCH_COUNT, ROW_COUNT);
    private static final List<String> READS = List.of(
            "SELECT name, balance, changed FROM account WHERE branch = ? AND id = ?",
            "SELECT balance - 1 FROM account WHERE branch = ? AND id = ?",
            "SELECT id, balance FROM account WHERE branch = ? AND id BETWEEN 0 AND ? ORDER BY id",
            "SELECT id, body, created FROM event WHERE ? >= 0 AND account = ? ORDER BY id DESC LIMIT 5");
    private static final String UPDATE = """
            UPDATE account SET balance = balance + 1, changed = now()
            WHERE branch = ? AND id = ? AND (balance < 1000000 OR changed IS NULL)""";
    private static final String INSERT = "INSERT INTO event (id, account, body) VALUES (?, ?, ?)";

    private final String password;
    private final List<SiteConfiguration> sites = new ArrayList<>();

    /** Takes the directory that {@link #createSites} has filled. */
    TrainingRun(Path directory) throws IOException {
        password = Files.readString(directory.resolve(PASSWORD_FILE_NAME));
        for (int id = 1; id <= SITE_COUNT; id++) {
            sites.add(SiteConfiguration.load(directory.resolve("site" + id, SiteConfiguration.FILE_NAME)));
        }
    }

    static void createSites(Path directory) throws IOException {
        String password = PrivateFiles.generatePassword();
        Files.writeString(directory.resolve(PASSWORD_FILE_NAME), password);
        List<ClusterInitializer.Site> newSites = new ArrayList<>();
        List<Integer> ports = findFreePorts(3 * SITE_COUNT);
        for (int id = 1; id <= SITE_COUNT; id++) {
            SiteAddress address = new SiteAddress(
                    id, "site" + id, "127.0.0.1", ports.removeLast(), ports.removeLast(), ports.removeLast());
            newSites.add(new ClusterInitializer.Site(address, directory.resolve(address.name())));
        }
        ClusterInitializer.initializeCluster(
                newSites, directory.resolve("authority"), password, Map.of("memory.budget", "1GB", "cpu.count", "2"));
    }

    /** Takes {@code create} or {@code run}, and a private directory. Only the run has a site's class path. */
    static void main(String[] arguments) throws IOException, SQLException, InterruptedException, ExecutionException {
        Path directory = Path.of(arguments[1]);
        if (arguments[0].equals("create")) {
            createSites(directory);
            return;
        }
        TrainingRun run = new TrainingRun(directory);
        System.out.printf("The training run committed %d transactions%n", run.runSites(Duration.ofSeconds(12)));
        // This loads the classes of the command line, and ends the process.
        Main.main(new String[] {"--version"});
    }

    /** Runs the clients for twice {@code phaseDuration}, and returns the number of their commits. */
    long runSites(Duration phaseDuration) throws IOException, SQLException, InterruptedException, ExecutionException {
        try (SiteServer first = SiteServer.start(sites.get(0));
                SiteServer second = SiteServer.start(sites.get(1))) {
            waitUntilActive(first);
            waitUntilActive(second);
            try (Connection connection = openConnection(0);
                    Statement statement = connection.createStatement()) {
                statement.execute(SCHEMA);
            }
            long commitCount = runClients(phaseDuration);
            try (SiteServer third = SiteServer.start(sites.get(2))) {
                waitUntilActive(third);
                return commitCount + runClients(phaseDuration);
            }
        }
    }

    private long runClients(Duration duration) throws InterruptedException, ExecutionException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        List<Callable<Long>> clients = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            int clientIndex = index;
            clients.add(() -> runClient(clientIndex, deadlineNanos));
        }
        long commitCount = 0;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Long> client : threads.invokeAll(clients)) {
                commitCount += client.get();
            }
        }
        return commitCount;
    }

    private long runClient(int clientIndex, long deadlineNanos) throws SQLException {
        long commitCount = 0;
        do {
            try (Connection connection = openConnection(clientIndex)) {
                for (int count = 0; count < 100 && (count == 0 || System.nanoTime() - deadlineNanos < 0); count++) {
                    // Every other iteration updates one row, so that some transactions are replayed.
                    executeStatements(
                            connection, count % 2 * ThreadLocalRandom.current().nextInt(ROW_COUNT));
                    commitCount += 2;
                }
            } catch (SQLException exception) {
                if (!TRANSIENT_STATES.contains(String.valueOf(exception.getSQLState()))) {
                    throw exception;
                }
            }
        } while (System.nanoTime() - deadlineNanos < 0);
        return commitCount;
    }

    private static void executeStatements(Connection connection, int id) throws SQLException {
        for (int index = 0; index < 4 * READS.size(); index++) {
            int readId = ThreadLocalRandom.current().nextInt(ROW_COUNT);
            executeStatement(connection, READS.get(index % READS.size()), readId % BRANCH_COUNT, (long) readId);
        }
        executeStatement(connection, UPDATE, id % BRANCH_COUNT, (long) id);
        connection.setAutoCommit(false);
        executeStatement(connection, UPDATE, id % BRANCH_COUNT, (long) id);
        executeStatement(connection, INSERT, ThreadLocalRandom.current().nextLong(), (long) id, "text".repeat(id % 50));
        connection.setAutoCommit(true);
    }

    private static void executeStatement(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            statement.execute();
        }
    }

    private Connection openConnection(int clientIndex) throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:%d/ordo?ApplicationName=client%d&sslmode=%s"
                .formatted(
                        sites.get(clientIndex % 2).getLocalSite().clientPort(),
                        clientIndex,
                        clientIndex % 3 == 0 ? "disable" : "require");
        return DriverManager.getConnection(url, "ordo", password);
    }

    private static void waitUntilActive(SiteServer server) throws IOException, InterruptedException {
        if (!Polling.waitUntil(START_TIMEOUT, () -> server.getStatus().state() == SiteState.ACTIVE)) {
            throw new IOException("a site is not active after %s: %s".formatted(START_TIMEOUT, server.getStatus()));
        }
    }

    private static List<Integer> findFreePorts(int portCount) throws IOException {
        try (Closer closer = Closer.create()) {
            List<Integer> ports = new ArrayList<>();
            while (ports.size() < portCount) {
                ports.add(closer.register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()))
                        .getLocalPort());
            }
            return ports;
        }
    }
}
