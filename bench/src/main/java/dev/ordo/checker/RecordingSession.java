package dev.ordo.checker;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.bench.Endpoint;
import dev.ordo.checker.Attempt.Outcome;
import dev.ordo.checker.Attempt.ReadMode;
import dev.ordo.checker.Attempt.Style;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A client's connection to one site, which runs attempts and records them. It reconnects when it needs to. */
final class RecordingSession implements AutoCloseable {
    private static final String TIMEOUT_PARAMETERS = "connectTimeout=10&socketTimeout=10";
    private static final Pattern REPORTED_REQUEST_ID = Pattern.compile("request_id=(\\S+)");

    private static final int ROW_LOCK_CLUSTER_VERSION = 5;
    private static final int MAX_LOCK_MILLIS = 100;

    private interface Call {
        void run() throws SQLException;
    }

    private final Recording recording;
    private final Endpoint endpoint;
    private final int site;
    private final String client;
    private @Nullable Connection connection;
    private ReadMode readMode = ReadMode.SESSION;
    private long minSeqno;
    private long connectMicros;
    private boolean isCommitSent;

    RecordingSession(Recording recording, Endpoint endpoint, int site, String client) {
        this.recording = recording;
        String url = endpoint.url() + (endpoint.url().contains("?") ? "&" : "?") + TIMEOUT_PARAMETERS;
        this.endpoint = new Endpoint(url, endpoint.user(), endpoint.password());
        this.site = site;
        this.client = client;
    }

    /** Runs {@code steps} in the attempt's style and read mode, with its request id. */
    Attempt execute(Attempt attempt, List<Step> steps) {
        return execute(attempt, steps, 0);
    }

    Attempt execute(Attempt attempt, List<Step> steps, long requiredSeqno) {
        attempt.isUpdate = steps.stream().anyMatch(Step::isAppend);
        return record(attempt, () -> {
            measureWait(attempt, () -> applySettings(attempt, requiredSeqno));
            if (attempt.style == Style.INTERACTIVE) {
                executeInteractively(attempt, steps, () -> {});
            } else {
                isCommitSent = true;
                String sql = steps.stream().map(step -> step.kind().sql).collect(Collectors.joining("; "));
                if (attempt.requestId != null) {
                    sql = formatRequestIdSetting(attempt.requestId) + "; " + sql;
                }
                executeSteps(attempt, attempt.style == Style.PIPELINED ? "BEGIN; " + sql + "; COMMIT" : sql, steps);
            }
        });
    }

    /** Runs {@code step}, reads the counter with its key, and adds {@code difference}, or subtracts it at a bound. */
    void executeWithCounter(Attempt attempt, Step step, long difference) {
        attempt.isUpdate = step.isAppend();
        record(
                attempt,
                () -> executeInteractively(
                        attempt, List.of(step), () -> accessCounter(attempt, step.key(), difference)));
    }

    /** Runs {@code lock} and {@code append}, and holds the lock for a moment before it commits. */
    void executeWithLock(Attempt attempt, Step lock, Step append) {
        attempt.isUpdate = true;
        attempt.hasLockTimeout = lock.kind() == Step.Kind.LOCK_OR_WAIT;
        record(
                attempt,
                () -> executeInteractively(attempt, List.of(lock), () -> {
                    long startMicros = HistoryClock.getMicros();
                    boolean isLocked = !attempt.operations.isEmpty()
                            && attempt.operations.getFirst().length() > 0;
                    executeSteps(attempt, append.kind().sql, List.of(append));
                    if (isLocked) {
                        Uninterruptibles.sleepUninterruptibly(
                                Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_LOCK_MILLIS)));
                        attempt.lock = new LockPeriod(lock.key(), startMicros, HistoryClock.getMicros());
                    }
                }));
    }

    /** Returns whether the site answers, and belongs to an Ordo cluster whose locking clauses exclude. */
    boolean hasRowLocks() {
        try (var statement = open().createStatement();
                var row = statement.executeQuery("SELECT value FROM ordo_statistics WHERE name = 'cluster_version'")) {
            return row.next() && row.getLong(1) >= ROW_LOCK_CLUSTER_VERSION;
        } catch (SQLException _) {
            close();
            return false;
        }
    }

    private void accessCounter(Attempt attempt, long key, long difference) throws SQLException {
        if (attempt.isUpdate) {
            measureWait(attempt, () -> CounterTable.insertIfAbsent(open(), key));
        }
        measureWait(attempt, () -> {
            long value = CounterTable.readValue(open(), key);
            boolean isInBounds = value + difference >= 0 && value + difference <= CounterTable.getCapacity(key);
            attempt.counter = new CounterAccess(key, value, isInBounds ? difference : -difference);
        });
        if (attempt.isUpdate) {
            CounterAccess access = Objects.requireNonNull(attempt.counter);
            measureWait(attempt, () -> CounterTable.writeValue(open(), key, access.value() + access.difference()));
        }
    }

    /** Calls {@code ordo_resolve_request}, and returns whether it answered. */
    boolean resolveRequest(String requestId) {
        Attempt attempt = recording.createAttempt(Style.RESOLUTION);
        attempt.requestId = requestId;
        record(
                attempt,
                () -> measureWait(attempt, () -> {
                    try (var query = open().prepareStatement("SELECT ordo_resolve_request(?)")) {
                        query.setString(1, requestId);
                        try (var row = query.executeQuery()) {
                            row.next();
                            attempt.resolution = row.getString(1);
                        }
                    }
                }));
        return attempt.resolution != null;
    }

    /** Returns {@code ordo.seqno}, or 0 if the connection has failed. */
    long readSeqno() {
        if (connection == null) {
            return 0;
        }
        try (var statement = connection.createStatement();
                var row = statement.executeQuery("SHOW ordo.seqno")) {
            row.next();
            return Long.parseLong(row.getString(1));
        } catch (SQLException _) {
            close();
            return 0;
        }
    }

    @Override
    public void close() {
        try {
            if (connection != null) {
                connection.abort(Runnable::run);
            }
        } catch (SQLException _) {
            // The connection is discarded in any case.
        }
        connection = null;
    }

    private Attempt record(Attempt attempt, Call body) {
        attempt.client = client;
        attempt.site = site;
        attempt.startMicros = HistoryClock.getMicros();
        isCommitSent = false;
        try {
            if (connection == null) {
                measureWait(attempt, this::open);
            }
            body.run();
            attempt.endMicros = HistoryClock.getMicros();
            attempt.outcome = Outcome.COMMITTED;
        } catch (SQLException exception) {
            attempt.endMicros = HistoryClock.getMicros();
            handleError(attempt, exception);
        }
        attempt.connectMicros = connectMicros;
        recording.write(attempt);
        return attempt;
    }

    private void handleError(Attempt attempt, SQLException exception) {
        String sqlState = String.valueOf(exception.getSQLState());
        attempt.sqlState = sqlState;
        attempt.isEvicted = sqlState.equals(SqlStates.SESSION_ENDED) && readMode != ReadMode.STALE;
        attempt.errorMessage = Throwables.getRootCause(exception)
                .toString()
                .lines()
                .findFirst()
                .orElse("");
        Matcher reportedId = REPORTED_REQUEST_ID.matcher(String.valueOf(exception.getMessage()));
        if (attempt.requestId == null && reportedId.find()) {
            attempt.requestId = reportedId.group(1);
            recording.generatedRequestIds.add(attempt.requestId);
        }
        boolean isDefinite = SqlStates.isDefiniteAbort(attempt);
        attempt.outcome = attempt.isUpdate && isCommitSent && !isDefinite ? Outcome.UNKNOWN : Outcome.ABORTED;
        if (!isDefinite || connection == null) {
            close();
            return;
        }
        try {
            if (attempt.style == Style.INTERACTIVE && !connection.getAutoCommit()) {
                connection.rollback();
                connection.setAutoCommit(true);
            } else if (attempt.style == Style.PIPELINED) {
                executeSql("ROLLBACK");
            }

        } catch (SQLException _) {
            close();
        }
    }

    /** Connects unless connected. */
    Connection open() throws SQLException {
        if (connection == null) {
            connectMicros = HistoryClock.getMicros();
            connection = endpoint.connect(client);
            readMode = ReadMode.SESSION;
            minSeqno = 0;
        }
        return connection;
    }

    private void applySettings(Attempt attempt, long requiredSeqno) throws SQLException {
        if (attempt.readMode != readMode) {
            executeSql("SET ordo.read_mode = '%s'"
                    .formatted(attempt.readMode.name().toLowerCase(Locale.ROOT)));
            readMode = attempt.readMode;
        }
        if (requiredSeqno != minSeqno) {
            executeSql("SET ordo.min_seqno = " + requiredSeqno);
            minSeqno = requiredSeqno;
        }
    }

    private static String formatRequestIdSetting(String requestId) {
        return "SET LOCAL ordo.request_id = '%s'".formatted(requestId);
    }

    private void executeInteractively(Attempt attempt, List<Step> steps, Call beforeCommit) throws SQLException {
        open().setAutoCommit(false);
        String requestId = attempt.requestId;
        if (requestId != null) {
            measureWait(attempt, () -> executeSql(formatRequestIdSetting(requestId)));
        }
        for (Step step : steps) {
            executeSteps(attempt, step.kind().sql, List.of(step));
        }
        beforeCommit.run();
        isCommitSent = true;
        measureWait(attempt, open()::commit);
        open().setAutoCommit(true);
    }

    /** Sends {@code sql} in one round trip. If that fails, only the appends are recorded. */
    private void executeSteps(Attempt attempt, String sql, List<Step> steps) throws SQLException {
        var operations = new ArrayList<Operation>();
        try (PreparedStatement statement = open().prepareStatement(sql)) {
            int parameterIndex = 1;
            for (Step step : steps) {
                parameterIndex = step.bindParameters(statement, parameterIndex);
            }
            measureWait(attempt, statement::execute);
            for (Step step : steps) {
                if (step.isAppend()) {
                    operations.add(Operation.createAppend(step.key(), step.element()));
                }
                if (step.returnsRows()) {
                    skipUpdateCounts(statement);
                    operations.addAll(step.readRows(statement.getResultSet()));
                    statement.getMoreResults();
                }
            }
            attempt.isMarkedStale |= hasStaleMark(statement.getWarnings());
        } catch (SQLException exception) {
            steps.stream()
                    .filter(Step::isAppend)
                    .forEach(step -> attempt.operations.add(Operation.createAppend(step.key(), step.element())));
            throw exception;
        }
        attempt.operations.addAll(operations);
    }

    private static void skipUpdateCounts(PreparedStatement statement) throws SQLException {
        while (statement.getResultSet() == null) {
            if (statement.getUpdateCount() < 0) {
                throw new SQLException("a query returned no result set");
            }
            statement.getMoreResults();
        }
    }

    private static boolean hasStaleMark(@Nullable SQLWarning warning) {
        return warning != null
                && (String.valueOf(warning.getMessage()).contains("stale") || hasStaleMark(warning.getNextWarning()));
    }

    private void executeSql(String sql) throws SQLException {
        try (var statement = open().createStatement()) {
            statement.execute(sql);
        }
    }

    private static void measureWait(Attempt attempt, Call call) throws SQLException {
        long startMicros = HistoryClock.getMicros();
        try {
            call.run();
        } finally {
            attempt.longestWaitMicros = Math.max(attempt.longestWaitMicros, HistoryClock.getMicros() - startMicros);
        }
    }
}
