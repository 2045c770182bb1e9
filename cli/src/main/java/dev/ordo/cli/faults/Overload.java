package dev.ordo.cli.faults;

import com.google.common.base.Stopwatch;
import dev.ordo.bench.Parallel;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Offers more updates than the cluster can take, until each site has throttled its clients. Two seconds after the overload's
 * end, each site must admit an update from all those clients at once.
 */
final class Overload {
    /** The resource that the updates exhaust. */
    enum Bottleneck {
        APPLY_THREAD,
        LINKS
    }

    /** Over twice the least number of updates in flight that a throttled site admits. */
    private static final int CLIENTS_PER_SITE = 160;

    /**
     * All clients update one row, so each site replays each update. The parameters set its size and its cost. Only replay
     * sees an update that is younger than a commit latency, and bears that cost. If the first execution bore it too,
     * clients on a machine with few cores would queue for workers, and never saturate the apply thread.
     */
    private static final String UPDATE_SQL = """
            UPDATE overload SET updated_at = greatest(updated_at, now()), total = length(?::bytea) + total
                + CASE WHEN updated_at > now() - interval '30 milliseconds'
                    THEN (SELECT count(md5(n::text)) FROM generate_series(1, ?) n) ELSE 0 END
            WHERE id = 1""";

    /** One update from each site generates this many rows together. */
    private static final int GENERATED_ROW_COUNT = 6000;

    private static final int PADDING_BYTES = 1024;
    private static final double LINK_MEGABITS_PER_SECOND = 1.5;

    private static final Duration MIN_DURATION = Duration.ofSeconds(5);
    private static final Duration MAX_DURATION = Duration.ofSeconds(30);
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(2);
    private static final int MAX_PAUSE_MILLIS = 200;
    private static final String OVERLOAD_STATE = "53000";
    /** A site that falls behind its lease refuses updates or leaves their outcome unknown. A slow statement is not replayed. */
    private static final Set<String> LAG_STATES = Set.of("25006", "57P03", "40003", "40001");

    private record Client(int site, Connection connection) {}

    private final FaultInjector faults;
    private final Bottleneck bottleneck;
    private final List<Client> clients = new ArrayList<>();
    private final Set<Integer> throttledSites = ConcurrentHashMap.newKeySet();

    Overload(FaultInjector faults, Bottleneck bottleneck) {
        this.bottleneck = bottleneck;
        this.faults = faults;
    }

    void run() throws IOException, InterruptedException, SQLException {
        try {
            createTable();
            for (int site : faults.getAllSites()) {
                var endpoint = faults.cluster.getEndpoint(List.of(site));
                for (int index = 0; index < CLIENTS_PER_SITE; index++) {
                    clients.add(new Client(site, endpoint.connect("overload-" + site)));
                }
            }
            overloadSites();
            Thread.sleep(RECOVERY_LIMIT);
            checkRecovery();
        } finally {
            for (Client client : clients) {
                client.connection().close();
            }
        }
    }

    private void createTable() throws IOException, SQLException {
        try (var connection = faults.cluster.getEndpoint(List.of(1)).connect("overload");
                var statement = connection.createStatement()) {
            statement.execute(
                    "CREATE TABLE IF NOT EXISTS overload (id int PRIMARY KEY, total bigint, updated_at timestamptz)");
            statement.execute("INSERT INTO overload VALUES (1, 0, now()) ON CONFLICT DO NOTHING");
        }
    }

    private void overloadSites() throws IOException, InterruptedException, SQLException {
        faults.expectOutage(faults.getAllSites());
        faults.log("update one row on %d connections".formatted(clients.size()));
        if (bottleneck == Bottleneck.LINKS) {
            faults.cluster.getNetwork().setConditions(faults.getAllSites(), 0, 0, LINK_MEGABITS_PER_SECOND, 0);
        }
        int paddingBytes = bottleneck == Bottleneck.LINKS ? PADDING_BYTES : 0;
        int generatedRowCount = bottleneck == Bottleneck.APPLY_THREAD
                ? GENERATED_ROW_COUNT / faults.getAllSites().size()
                : 0;
        var stopwatch = Stopwatch.createStarted();
        var tasks = new ArrayList<Callable<Boolean>>();
        for (Client client : clients) {
            tasks.add(() -> {
                while (stopwatch.elapsed().compareTo(isEverySiteThrottled() ? MIN_DURATION : MAX_DURATION) < 0) {
                    Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_PAUSE_MILLIS));
                    tryUpdate(client, paddingBytes, generatedRowCount);
                }
                return true;
            });
        }
        Parallel.callAll(tasks.size(), tasks);
        faults.log("sites %s have refused updates".formatted(new TreeSet<>(throttledSites)));
        faults.repair();
        if (!isEverySiteThrottled()) {
            throw new IOException(
                    "the scenario did not arise: only sites %s refused an update".formatted(throttledSites));
        }
    }

    private boolean isEverySiteThrottled() {
        return throttledSites.size() == faults.getAllSites().size();
    }

    /** These updates are small and cheap, so that the check is no overload itself. */
    private void checkRecovery() throws IOException, InterruptedException, SQLException {
        throttledSites.clear();
        var barrier = new CyclicBarrier(clients.size());
        var tasks = new ArrayList<Callable<Boolean>>();
        for (Client client : clients) {
            tasks.add(() -> {
                barrier.await();
                return tryUpdate(client, 0, 0);
            });
        }
        long failureCount = Parallel.callAll(tasks.size(), tasks).stream()
                .filter(isCommitted -> !isCommitted)
                .count();
        if (failureCount > 0) {
            throw new IOException("%d updates failed %d ms after the overload; throttledSites=%s"
                    .formatted(failureCount, RECOVERY_LIMIT.toMillis(), throttledSites));
        }
    }

    private boolean tryUpdate(Client client, int paddingBytes, int generatedRowCount) throws SQLException {
        try (var update = client.connection().prepareStatement(UPDATE_SQL)) {
            byte[] padding = new byte[paddingBytes];
            ThreadLocalRandom.current().nextBytes(padding);
            update.setBytes(1, padding);
            update.setInt(2, generatedRowCount);
            update.executeUpdate();
            return true;
        } catch (SQLException exception) {
            if (OVERLOAD_STATE.equals(exception.getSQLState())) {
                throttledSites.add(client.site());
            } else if (!LAG_STATES.contains(exception.getSQLState())) {
                throw exception;
            }
            return false;
        }
    }
}
