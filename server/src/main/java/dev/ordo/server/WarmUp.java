package dev.ordo.server;

import com.google.common.base.Stopwatch;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.coordinator.Cluster;
import dev.ordo.engine.Engine;
import dev.ordo.server.config.PrivateFiles;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.storage.persistent.RocksStore;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the code that serves clients compiled before a started site reports ready. It queries the largest tables through the site's
 * own client port, and rolls back updates of them. See journal/decisions/warm-up.md.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

    private static final Duration AUTOMATIC_TIMEOUT = Duration.ofSeconds(10);
    /** A smaller database hardly has the load that needs compiled code, and should start at once. */
    private static final long AUTOMATIC_MIN_STORE_BYTES = 256 << 20;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration COMPILER_SAMPLE_INTERVAL = Duration.ofSeconds(1);
    /** Before this many statements, an idle compiler only means that they are slow. */
    private static final int MIN_STATEMENT_COUNT = 20_000;

    private static final int MAX_TABLE_COUNT = 8;
    private static final int SAMPLED_ROW_COUNT = 100;
    private static final int QUERIES_PER_UPDATE = 4;
    private static final int ROUNDS_PER_CONNECTION = 2;

    /** A statement, and the sets of parameters for which it runs. */
    private record Task(String sql, List<Object[]> parameterSets, boolean isUpdate) {}

    private final SiteConfiguration configuration;
    private final RocksStore store;
    private final Engine engine;
    private final ClientSessionFactory sessions;
    private final Cluster cluster;
    private final Thread thread;
    private final LongAdder statementCount = new LongAdder();
    private volatile boolean isRunning;

    /** Starts the warm-up, if the settings ask for one. */
    WarmUp(
            SiteConfiguration configuration,
            RocksStore store,
            Engine engine,
            ClientSessionFactory sessions,
            Cluster cluster) {
        this.configuration = configuration;
        this.store = store;
        this.engine = engine;
        this.sessions = sessions;
        this.cluster = cluster;
        Duration timeout = configuration
                .get(Setting.WARM_UP)
                .orElse(
                        store.getStatistics().diskBytes() >= AUTOMATIC_MIN_STORE_BYTES
                                ? AUTOMATIC_TIMEOUT
                                : Duration.ZERO);
        thread = Thread.ofPlatform().name("ordo-warm-up").daemon().unstarted(() -> runWarmUp(timeout));
        isRunning = timeout.isPositive();
        if (isRunning) {
            thread.start();
        }
    }

    boolean isRunning() {
        return isRunning;
    }

    private void runWarmUp(Duration timeout) {
        String userName = "warm-up-" + PrivateFiles.generatePassword();
        String password = PrivateFiles.generatePassword();
        try {
            while (!engine.isCurrent()) { // The catch-up needs the CPU.
                Thread.sleep(POLL_INTERVAL);
            }
            Stopwatch stopwatch = Stopwatch.createStarted();
            sessions.setInternalLogin(new ClientSessionFactory.InternalLogin(userName, ScramVerifier.create(password)));
            List<Table> tables = selectTables();
            List<Thread> clients = new ArrayList<>();
            while (clients.size() < Math.ceilDiv(configuration.getCpuCount(), 4) && doOthersServe()) {
                clients.add(Thread.ofPlatform()
                        .name(thread.getName())
                        .daemon()
                        .start(() -> runClient(userName, password, tables)));
            }
            awaitCompilation(() -> stopwatch.elapsed().compareTo(timeout) < 0
                    && doOthersServe()
                    && clients.stream().anyMatch(Thread::isAlive));
            LOGGER.info("The warm-up ran {} statements in {}", statementCount, stopwatch);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            sessions.setInternalLogin(null);
            isRunning = false;
        }
    }

    /** Returns once the compiler is mostly idle, or mayContinue is false. */
    private void awaitCompilation(BooleanSupplier mayContinue) throws InterruptedException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        Stopwatch sinceSample = Stopwatch.createStarted();
        long sampledMillis = compiler == null ? 0 : compiler.getTotalCompilationTime();
        while (compiler != null && mayContinue.getAsBoolean()) {
            Thread.sleep(POLL_INTERVAL);
            if (sinceSample.elapsed().compareTo(COMPILER_SAMPLE_INTERVAL) >= 0) {
                if (compiler.getTotalCompilationTime() - sampledMillis < COMPILER_SAMPLE_INTERVAL.toMillis() / 5
                        && statementCount.sum() >= MIN_STATEMENT_COUNT) {
                    return;
                }
                sampledMillis = compiler.getTotalCompilationTime();
                sinceSample.reset().start();
            }
        }
    }

    /** After a total outage, clients have no other site, and should not wait. */
    private boolean doOthersServe() {
        List<Cluster.Site> sites = cluster.getSites();
        long activeCount = sites.stream()
                .filter(site -> site.state().equals(SiteState.ACTIVE.getLabel()))
                .count();
        return activeCount > 0 && 2 * activeCount >= sites.size() - 1;
    }

    private void runClient(String userName, String password, List<Table> tables) {
        InetSocketAddress address = configuration.getClientListenAddress();
        InetAddress host =
                address.getAddress().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : address.getAddress();
        String url = "jdbc:postgresql://%s:%d/ordo?sslmode=require&ApplicationName=ordo-warm-up-%d"
                .formatted(InetAddresses.toUriString(host), address.getPort(), configuration.getSiteId());
        List<Task> tasks = null;
        while (isRunning && (tasks == null || !tasks.isEmpty())) {
            try (Connection connection = DriverManager.getConnection(url, userName, password)) {
                tasks = tasks != null ? tasks : createTasks(connection, tables);
                for (int round = 0; round < ROUNDS_PER_CONNECTION; round++) {
                    tasks.removeIf(task -> !tryRunTask(connection, task));
                }
            } catch (SQLException | RuntimeException exception) {
                LOGGER.info("The warm-up has ended early: {}", exception.toString());
                return;
            }
        }
    }

    private List<Table> selectTables() {
        return engine.getCatalog().getObjects(Table.class).stream()
                .filter(table -> table.findPrimaryKey() != null)
                .sorted(Comparator.comparingLong(table -> -store.estimateStoredBytes(
                        TableLayout.encodePrefix(table.storageId()), TableLayout.encodePrefix(table.storageId() + 1))))
                .limit(MAX_TABLE_COUNT)
                .toList();
    }

    private static List<Task> createTasks(Connection connection, List<Table> tables) throws SQLException {
        List<Task> tasks = new ArrayList<>();
        for (Table table : tables) {
            Object name = readRows(connection, "SELECT %d::regclass::text".formatted(table.oid()))
                    .getFirst()[0];
            for (Index index : table.indexes()) {
                if (index.isReadable()
                        && index.predicate() == null
                        && index.exclusion() == null
                        && !index.getColumnIds().contains(0)) {
                    addTasks(connection, table, name.toString(), index, tasks);
                }
            }
        }
        return tasks;
    }

    private static void addTasks(Connection connection, Table table, String tableName, Index index, List<Task> tasks)
            throws SQLException {
        Map<Integer, String> namesById = table.columns().stream()
                .collect(Collectors.toMap(Column::id, column -> Identifiers.quote(column.name())));
        List<String> keyNames =
                index.getColumnIds().stream().map(namesById::get).toList();
        String keyList = String.join(", ", keyNames);
        List<Object[]> keys =
                readRows(connection, "SELECT %s FROM %s LIMIT %d".formatted(keyList, tableName, SAMPLED_ROW_COUNT));
        String prefix = String.join(" = ? AND ", keyNames);
        tasks.add(new Task(
                "SELECT * FROM %s WHERE %s >= ? ORDER BY %s LIMIT 10".formatted(tableName, prefix, keyList),
                keys,
                false));
        if (!index.equals(table.findPrimaryKey())) {
            return;
        }
        tasks.add(new Task("SELECT * FROM %s WHERE %s = ?".formatted(tableName, prefix), keys, false));
        // No code of the table's owner may run with the administrator's rights.
        boolean mayCallFunctions = !table.triggers().isEmpty()
                || !table.checks().isEmpty()
                || table.columns().stream().anyMatch(column -> column.generation() != null)
                || table.indexes().stream()
                        .anyMatch(other -> !other.getExpressions().isEmpty());
        table.columns().stream()
                .filter(column -> !mayCallFunctions && !index.getColumnIds().contains(column.id()))
                .findFirst()
                .map(column -> namesById.get(column.id()))
                .ifPresent(column -> tasks.add(new Task(
                        "UPDATE %s SET %s = %s WHERE %s = ?".formatted(tableName, column, column, prefix),
                        keys.subList(0, Math.ceilDiv(keys.size(), QUERIES_PER_UPDATE)),
                        true)));
    }

    private boolean tryRunTask(Connection connection, Task task) {
        try (PreparedStatement statement = connection.prepareStatement(task.sql())) {
            connection.setAutoCommit(!task.isUpdate());
            for (Object[] parameters : task.parameterSets()) {
                for (int index = 0; index < parameters.length; index++) {
                    statement.setObject(index + 1, parameters[index]);
                }
                try {
                    statement.execute();
                } finally {
                    if (task.isUpdate()) {
                        connection.rollback();
                    }
                }
                statementCount.increment();
                if (!isRunning) {
                    break;
                }
            }
            return true;
        } catch (SQLException exception) {
            LOGGER.debug("The warm-up omits sql={}", task.sql(), exception);
            return false;
        }
    }

    private static List<Object[]> readRows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<Object[]> rows = new ArrayList<>();
            while (result.next()) {
                Object[] row = new Object[result.getMetaData().getColumnCount()];
                for (int index = 0; index < row.length; index++) {
                    row[index] = result.getObject(index + 1);
                }
                rows.add(row);
            }
            return rows;
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
