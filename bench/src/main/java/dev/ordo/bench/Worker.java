package dev.ordo.bench;

import dev.ordo.bench.Statistics.Counter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Sends the requests of a pool over one connection, retries them, and records their outcomes. */
final class Worker implements Runnable {
    /** A request has failed if it has no final answer this long after its arrival. */
    static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long BASE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A serialization failure, and PostgreSQL's deadlock and lock timeout. */
    private static final Set<String> ABORT_STATES = Set.of("40001", "40P01", "55P03");

    private enum Outcome {
        COMMITTED,
        REFUSED,
        ABORTED,
        /** Not committed; the connection or the site failed. */
        INTERRUPTED,
        OVERLOADED,
        UNKNOWN
    }

    private final Run run;
    private final WorkerPool pool;
    private final SiteClient client;
    private final ClientConnection connection;
    private final UpdateRequests updates;
    private final ReadRequests reads;
    private final CheckoutRequests checkouts;
    private final OpeningRequests opening;

    Worker(Run run, WorkerPool pool, EventLoop loop) {
        this.run = run;
        this.pool = pool;
        this.client = pool.client;
        this.connection = new ClientConnection(pool.connector, loop);
        this.updates = new UpdateRequests(run, client);
        this.reads = new ReadRequests(run, client);
        this.checkouts = new CheckoutRequests(run, client);
        this.opening = new OpeningRequests(run, pool);
    }

    /** Ends only when the thread is interrupted, because closing connections earlier would delay the last answers. */
    @Override
    public void run() {
        openConnection();
        run.connectingWorkerCount.decrementAndGet();
        run.waitForDataSet();
        while (!Thread.currentThread().isInterrupted()) {
            if (connection.isOpen()) {
                List<WorkerPool.Arrival> arrivals = pool.takeArrivals();
                int doneCount = pool.isPipelined() ? processPipelinedReads(arrivals) : 0;
                for (WorkerPool.Arrival arrival : arrivals.subList(doneCount, arrivals.size())) {
                    process(
                            arrival.request() != null
                                    ? arrival.request()
                                    : createRequest(arrival.type(), arrival.nanos()),
                            arrival.nanos());
                }
                pool.completeRequests(arrivals.size());
            } else {
                openConnection();
            }
        }
        connection.close();
    }

    private Request createRequest(RequestType type, long arrivalNanos) {
        return switch (type) {
            case CHECKOUT -> checkouts.createCheckout();
            case HOLD_SEATS -> opening.createHold(arrivalNanos);
            case RELEASE_HOLDS -> opening.createRelease();
            default -> type.isUpdate() ? updates.createRequest(type) : reads.createRequest(type);
        };
    }

    private void openConnection() {
        try {
            connection.open();
        } catch (SQLException exception) {
            run.recordError(exception);
        }
    }

    private boolean canRetry(long deadlineNanos) {
        return run.getElapsedNanos() < deadlineNanos && !Thread.currentThread().isInterrupted();
    }

    /** Makes one attempt of all reads in one round trip. Returns how many of the first ones need no further attempt. */
    private int processPipelinedReads(List<WorkerPool.Arrival> arrivals) {
        int answeredCount = 0;
        try {
            QueryPipeline pipeline = connection.openPipeline();
            List<List<ReadRequests.Query>> queriesByArrival = new ArrayList<>(arrivals.size());
            for (WorkerPool.Arrival arrival : arrivals) {
                queriesByArrival.add(reads.drawQueries(arrival.type()));
                for (ReadRequests.Query query : queriesByArrival.getLast()) {
                    pipeline.addQuery(query);
                }
            }
            pipeline.flush();
            for (WorkerPool.Arrival arrival : arrivals) {
                for (ReadRequests.Query query : queriesByArrival.get(answeredCount)) {
                    query.rowCountCheck().accept(pipeline.readRowCount());
                }
                recordStatistics(arrival.type(), Outcome.COMMITTED, arrival.nanos());
                answeredCount++;
            }
            return answeredCount;
        } catch (SQLException | IOException exception) {
            run.recordError(
                    exception instanceof SQLException error ? error : new SQLException(exception.toString(), "08006"));
            connection.close();
            if (run.settings.workload().retriesErrors()) {
                return answeredCount;
            }
            arrivals.subList(answeredCount, arrivals.size())
                    .forEach(arrival -> recordStatistics(arrival.type(), Outcome.INTERRUPTED, arrival.nanos()));
            return arrivals.size();
        }
    }

    private void process(Request request, long arrivalNanos) {
        long deadlineNanos = arrivalNanos + DEADLINE_NANOS;
        Outcome outcome = Outcome.INTERRUPTED;
        for (int attempt = 0; canRetry(deadlineNanos); attempt++) {
            outcome = executeAttempt(request, deadlineNanos);
            if (outcome == Outcome.ABORTED) {
                run.record(client, request.type(), arrivalNanos, statistics -> statistics.increment(Counter.ABORT));
            } else if (outcome != Outcome.INTERRUPTED) {
                break;
            }
            if (!run.settings.workload().retriesErrors()) {
                break;
            }
            long maxBackoffNanos = Math.min(MAX_BACKOFF_NANOS, BASE_BACKOFF_NANOS << Math.min(attempt, 8));
            run.waitUntil(run.getElapsedNanos() + ThreadLocalRandom.current().nextLong(maxBackoffNanos));
        }
        recordOutcome(request, outcome, arrivalNanos);
    }

    private void recordOutcome(Request request, Outcome outcome, long arrivalNanos) {

        if (outcome == Outcome.COMMITTED && request.type().isUpdate()) {
            request.effect().accept(run.acknowledged);
            request.onCommit().run();
            client.recordCommitTime(run.toMeasuredNanos(run.getElapsedNanos()));
        } else if (outcome == Outcome.UNKNOWN) {
            request.effect().accept(run.unknown);
        }
        recordStatistics(request.type(), outcome, arrivalNanos);
    }

    private void recordStatistics(RequestType type, Outcome outcome, long arrivalNanos) {
        long latencyNanos = run.getElapsedNanos() - arrivalNanos - connection.takeApplicationNanos();
        boolean isAnswered =
                (outcome == Outcome.COMMITTED || outcome == Outcome.REFUSED) && latencyNanos <= DEADLINE_NANOS;
        run.record(client, type, arrivalNanos, statistics -> {
            switch (outcome) {
                case COMMITTED -> statistics.increment(Counter.COMMIT);
                case REFUSED -> statistics.increment(Counter.REFUSAL);
                case OVERLOADED -> statistics.increment(Counter.OVERLOAD);
                case UNKNOWN -> statistics.increment(Counter.UNKNOWN_OUTCOME);
                case ABORTED, INTERRUPTED -> {}
            }
            if (isAnswered) {
                statistics.recordLatency(latencyNanos);
            } else {
                statistics.recordFailure();
            }
        });
    }

    private Outcome executeAttempt(Request request, long deadlineNanos) {
        boolean hasRequestId = (request.type() == RequestType.CHECKOUT && connection.hasPostgresDialect())
                || (run.settings.usesRequestIds() && request.type().isUpdate());
        String requestId = hasRequestId ? createRequestId() : null;
        try {
            connection.startAttempt(request.isAutoCommit(), requestId);
            if (!request.body().execute(connection)) {
                connection.rollBack();
                return Outcome.REFUSED;
            }
            if (!request.isAutoCommit()) {
                connection.commit();
            }
            return Outcome.COMMITTED;
        } catch (SQLException exception) {
            Outcome outcome = classifyError(exception);
            if (outcome != Outcome.UNKNOWN || requestId == null) {
                return outcome;
            }
            Outcome resolved = resolveRequest(requestId, deadlineNanos);
            // A hold commits even if it matches no row, and its row count is lost with the answer.
            return resolved == Outcome.COMMITTED && request.type() == RequestType.HOLD_SEAT ? outcome : resolved;
        }
    }

    /** Returns a UUID of version 7, which starts with its creation time. */
    private static String createRequestId() {
        var random = ThreadLocalRandom.current();
        return new UUID(
                        System.currentTimeMillis() << 16 | 0x7000 | random.nextInt(1 << 12),
                        Long.MIN_VALUE | random.nextLong() >>> 2)
                .toString();
    }

    private Outcome classifyError(SQLException exception) {
        String sqlState = String.valueOf(exception.getSQLState());
        if (ABORT_STATES.contains(sqlState) || sqlState.equals("53000")) {
            connection.rollBack();
            return sqlState.equals("53000") ? Outcome.OVERLOADED : Outcome.ABORTED;
        }
        run.recordError(exception);
        if (sqlState.equals("25006") && !pool.connector.endpoint.hasFallbackHosts()) {
            // The site refuses updates, and a new connection would reach the same site.
            connection.rollBack();
        } else {
            connection.close();
        }
        boolean isNotSubmitted = !connection.isCommitSent() || sqlState.equals("25006") || sqlState.equals("57P03");
        return isNotSubmitted ? Outcome.INTERRUPTED : Outcome.UNKNOWN;
    }

    private Outcome resolveRequest(String requestId, long deadlineNanos) {
        while (canRetry(deadlineNanos)) {
            try {
                connection.startAttempt(true, null);
                try (var row = connection.query("SELECT ordo_resolve_request(?)", requestId)) {
                    row.next();
                    return row.getString(1).equals("committed") ? Outcome.COMMITTED : Outcome.INTERRUPTED;
                }
            } catch (SQLException exception) {
                run.recordError(exception);
                connection.close();
                run.waitUntil(run.getElapsedNanos() + MAX_BACKOFF_NANOS);
            }
        }
        return Outcome.UNKNOWN;
    }
}
