package dev.ordo.checker;

import com.google.common.base.Preconditions;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.bench.Endpoint;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Rebuilds the lists of {@link ListTable} from a snapshot and the change stream, and moves to a random site every few
 * seconds and after each error. Each change must add one element to its list, so a gap or a repetition shows at once.
 */
public final class StreamConsumer implements AutoCloseable {
    private static final String PUBLICATION_NAME = "history";
    private static final int TIMEOUT_SECONDS = 10;
    private static final int MAX_SESSION_MILLIS = 8000;
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(90);

    /** The SQLSTATEs of a lost connection, a failing or cut-off site, and a slot whose lease has not ended. */
    private static final Pattern EXPECTED_STATES = Pattern.compile("08...|57P0[13]|55006|40001");

    private final List<Endpoint> endpoints;
    private final String slotName;
    private final Map<Long, long[]> lists;
    private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::runSessions);
    private final Set<String> violations = ConcurrentHashMap.newKeySet();
    private long position;
    private int sessionCount;
    private long commitCount;
    private volatile boolean isStopped;

    /** Creates the slot and reads its snapshot at the first of endpoints, and starts to follow the stream. */
    public StreamConsumer(List<Endpoint> endpoints, String slotName) throws SQLException {
        this.endpoints = endpoints;
        this.slotName = slotName;
        try (var connection = endpoints.getFirst().connectForReplication(slotName, TIMEOUT_SECONDS);
                var statement = connection.createStatement();
                var slot = statement.executeQuery("CREATE_REPLICATION_SLOT " + slotName + " LOGICAL pgoutput")) {
            slot.next();
            lists = new ConcurrentHashMap<>(ListTable.readLists(
                    endpoints.getFirst(),
                    "BEGIN; SET TRANSACTION SNAPSHOT '%s'".formatted(slot.getString("snapshot_name"))));
        }
        thread.start();
    }

    /** Publishes all tables, so that the stream also carries the other workloads and schema changes. */
    public static void createPublication(Endpoint endpoint) throws SQLException {
        try (var connection = endpoint.connect(PUBLICATION_NAME);
                var statement = connection.createStatement()) {
            statement.execute("CREATE PUBLICATION " + PUBLICATION_NAME + " FOR ALL TABLES");
        }
    }

    /** Waits until the consumer has the final lists of directory, stops it, and returns its violations. */
    public List<String> checkFinalLists(HistoryDirectory directory, PrintStream output)
            throws IOException, InterruptedException {
        Map<Long, long[]> expected = directory.readFinalLists().getFirst().lists();
        long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
        while (!hasLists(expected) && violations.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(100);
        }
        close();
        thread.join();
        if (!hasLists(expected)) {
            violations.add("its lists differ from the final ones");
        }
        output.printf(
                "%s: %,d transactions in %d sessions, %d violations%n",
                slotName, commitCount, sessionCount, violations.size());
        return violations.stream().map(violation -> slotName + ": " + violation).toList();
    }

    @Override
    public void close() {
        isStopped = true;
    }

    private boolean hasLists(Map<Long, long[]> expected) {
        return Sets.union(expected.keySet(), lists.keySet()).stream()
                .allMatch(key -> Arrays.equals(expected.get(key), lists.get(key)));
    }

    private void runSessions() {
        while (!isStopped) {
            Endpoint endpoint = endpoints.get(ThreadLocalRandom.current().nextInt(endpoints.size()));
            try (Connection connection = endpoint.connectForReplication(slotName, TIMEOUT_SECONDS)) {
                followStream(new PgOutputReader(connection, slotName, PUBLICATION_NAME, position));
            } catch (SQLException exception) {
                if (!EXPECTED_STATES
                        .matcher(String.valueOf(exception.getSQLState()))
                        .matches()) {
                    violations.add(
                            "unexpected error %s: %s".formatted(exception.getSQLState(), exception.getMessage()));
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            } catch (RuntimeException exception) {
                violations.add("%s, after position=%d from %s".formatted(exception, position, endpoint));
                return;
            }
        }
    }

    private void followStream(PgOutputReader reader) throws SQLException {
        sessionCount++;
        long endNanos = System.nanoTime()
                + TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(MAX_SESSION_MILLIS));
        while (!isStopped && System.nanoTime() - endNanos < 0) {
            PgOutputReader.Commit commit = reader.pollCommit();
            if (commit == null) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                continue;
            }
            Preconditions.checkState(commit.endPosition() > position, "a transaction is repeated or out of order");
            commit.changes().stream()
                    .filter(change -> change.tableName().equals("history_lists"))
                    .forEach(change -> applyChange(change, lists));
            position = commit.endPosition();
            if (++commitCount % 100 == 0) {
                reader.confirmPosition(position);
            }
        }
    }

    /** Throws {@link IllegalStateException} unless change appends one element to its list. */
    static void applyChange(PgOutputReader.Change change, Map<Long, long[]> lists) {
        long[] elements =
                ListTable.splitElements(Objects.requireNonNull(change.newRow().get("elements")));
        long[] previous =
                lists.put(Long.valueOf(Objects.requireNonNull(change.newRow().get("id"))), elements);
        Preconditions.checkState(
                previous == null
                        ? change.type() == 'I' && elements.length == 1
                        : change.type() == 'U' && Arrays.equals(previous, Arrays.copyOf(elements, elements.length - 1)),
                "%s does not follow the previous change of its list",
                change);
    }
}
