package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;

import dev.ordo.simulation.TableModel.Operation;
import dev.ordo.simulation.TableModel.Result;
import dev.ordo.simulation.TableModel.Statement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A client that runs random transactions, one at a time, at changing sites. It retries one with an unknown outcome at
 * another site, under the same request id. It creates the table when it finds none.
 */
final class SqlClient {
    private static final List<SqlType> PARAMETER_TYPES = List.of(Types.INT8, Types.INT8, Types.INT8);
    /** The SQLSTATEs that say that a transaction has not committed, and will not. */
    private static final Set<String> REFUSALS = Set.of("40001", "53000", "25006", "57P03", "23505", "42P07");

    /** Promise P4's bound, which the engine keeps even without a majority, with an allowance for clock drift. */
    private static final long ANSWER_TIMEOUT_NANOS = 3 * SECOND + 30 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final SqlApplication application;
    private final HistoryChecker checker;
    private final String identity;
    private final int idCount;
    private final boolean usesEscrow;
    private final double moveProbability;
    private int siteId;
    private int requestCount;
    private long ownCommitSeqno;
    private Execution execution;
    private boolean isStopped;

    SqlClient(SimulatedCluster cluster, SqlApplication application, String identity, int idCount, boolean usesEscrow) {
        this.usesEscrow = usesEscrow;
        this.cluster = cluster;
        this.loop = cluster.loop;
        this.application = application;
        this.checker = application.checker;
        this.identity = identity;
        this.idCount = idCount;
        this.moveProbability = loop.drawChance(0.5) ? 0.02 : 0.5;
    }

    void stop() {
        isStopped = true;
    }

    boolean isIdle() {
        return execution == null;
    }

    void scheduleTransaction() {
        loop.schedule(loop.drawDuration(MILLISECOND / 10, 300 * MILLISECOND), () -> {
            if (isStopped) {
                return;
            }
            if (usesEscrow) {
                // Only a checkout receives a result before its commit.
                List<Operation> operations = loop.drawChance(0.6)
                        ? EscrowCheckout.drawOperations(loop.random, idCount)
                        : List.of(Operation.draw(loop.random, idCount, false));
                startAttempt(identity + "-" + requestCount++, operations, false, new HashSet<>());
                return;
            }
            boolean isQuery = loop.drawChance(0.3);
            List<Operation> operations = Stream.generate(() -> Operation.draw(loop.random, idCount, isQuery))
                    .limit(loop.random.nextInt(1, 5))
                    .toList();
            startAttempt(identity + "-" + requestCount++, operations, loop.drawChance(0.1), new HashSet<>());
        });
    }

    /** Commits an update that reads the whole table, and retries it at once if it aborts. */
    void runProbe(SiteProcess process, Runnable onSuccess) {
        List<Operation> operations =
                List.of(new Operation(Statement.READ_ALL, 0, 0, 0), new Operation(Statement.UPSERT, 0, 0, 1));
        Attempt attempt = new Attempt(identity + "-" + requestCount++, process.site.id, operations, false);
        new Execution(new SqlServer.OfSite(process), attempt, ReadConsistency.SESSION, 0, end -> {
                    if (end == End.COMMITTED) {
                        onSuccess.run();
                    } else {
                        process.schedule(MILLISECOND, () -> runProbe(process, onSuccess));
                    }
                })
                .start();
    }

    private void startAttempt(
            String requestId, List<Operation> operations, boolean undoesFirstOperation, Set<Integer> triedSiteIds) {
        List<SqlServer> processes = application.listServers().stream()
                .filter(process -> !triedSiteIds.contains(process.getId()))
                .toList();
        if (processes.isEmpty()) {
            scheduleTransaction();
            return;
        }
        SqlServer process = processes.stream()
                .filter(server -> server.getId() == siteId)
                .findAny()
                .orElse(null);
        if (process == null || loop.drawChance(moveProbability)) {
            process = processes.get(loop.random.nextInt(processes.size()));
        }
        siteId = process.getId();
        triedSiteIds.add(siteId);
        ReadConsistency consistency = loop.drawChance(0.7)
                ? ReadConsistency.SESSION
                : loop.drawChance(0.5) ? ReadConsistency.STRICT : ReadConsistency.STALE;
        Attempt attempt = new Attempt(requestId, siteId, operations, undoesFirstOperation);
        int receivedCount = loop.drawChance(0.5) ? 0 : loop.random.nextInt(operations.size() + 1);
        if (usesEscrow) {
            attempt.isCheckout = operations.size() > 1;
            receivedCount = attempt.isCheckout ? Math.max(1, receivedCount) : 0;
        }
        new Execution(process, attempt, consistency, receivedCount, end -> {
                    if (end == End.UNKNOWN && !isStopped) {
                        startAttempt(requestId, operations, undoesFirstOperation, triedSiteIds);
                    } else {
                        siteId = end == End.CUT_OFF ? 0 : siteId;
                        scheduleTransaction();
                    }
                })
                .start();
    }

    private enum End {
        COMMITTED,
        ABORTED,
        CUT_OFF,
        UNKNOWN
    }

    /** One attempt's session. The first {@code receivedCount} results reach the client; the others are pipelined. */
    private final class Execution extends SystemClient {
        private final SqlServer process;
        private final Attempt attempt;
        private final ReadConsistency consistency;
        private final int receivedCount;
        private final Consumer<End> onEnd;
        private final long requiredSeqno;
        private final boolean isQuery;
        private final List<QueryResult> queryResults = new ArrayList<>();
        private final List<Result> results = new ArrayList<>();
        private Transaction transaction;
        private boolean isMarkedStale;
        private boolean isEnded;
        private long answeredNanos = loop.getNowNanos();

        Execution(
                SqlServer process,
                Attempt attempt,
                ReadConsistency consistency,
                int receivedCount,
                Consumer<End> onEnd) {
            super(identity);
            this.process = process;
            this.attempt = attempt;
            this.consistency = consistency;
            this.receivedCount = receivedCount;
            this.onEnd = onEnd;
            this.requiredSeqno = consistency == ReadConsistency.STRICT
                    ? Math.max(ownCommitSeqno, checker.getAcknowledgedSeqno())
                    : ownCommitSeqno;
            this.isQuery = attempt.operations.stream()
                    .allMatch(operation -> operation.statement().isQuery());
        }

        @Override
        public void sendNotice(String severity, SqlException notice) {
            isMarkedStale |= notice.getMessage().contains("stale");
        }

        void start() {
            execution = this;
            checker.recordAttempt(attempt);
            watchProcess();
            runStep(0, () -> {
                beginTransaction(isQuery ? null : attempt.requestId);
                await(transaction.awaitReady(), _ -> executeNextOperation());
            });
        }

        private void beginTransaction(String requestId) {
            transaction = process.getEngine()
                    .openConnection(this)
                    .beginTransaction(new TransactionOptions(consistency, 0, requestId, false));
        }

        /** Notices the death of the site, and an answer that takes too long at a site that was not paused. */
        private void watchProcess() {
            loop.schedule(100 * MILLISECOND, () -> {
                if (isEnded) {
                    return;
                }
                if (!process.isAlive()) {
                    end(End.UNKNOWN);
                    return;
                }
                long waitNanos = loop.getNowNanos() - Math.max(answeredNanos, process.getPauseEndNanos());
                if (waitNanos > ANSWER_TIMEOUT_NANOS) {
                    throw new AssertionError("BoundedWait: %s, waitNanos=%d".formatted(attempt, waitNanos));
                }
                watchProcess();
            });
        }

        private void executeNextOperation() {
            TransactionSavepoint savepoint = transaction.createSavepoint();
            if (attempt.isCheckout && results.size() == 1) {
                EscrowCheckout.computeWrite(attempt);
            }
            Operation operation = attempt.operations.get(results.size());
            Object[] parameters = {operation.id(), operation.kind(), operation.amount()};
            try {
                QueryResult result = execute(operation.statement().text, PARAMETER_TYPES, parameters);
                queryResults.add(result);
                results.add(readResult(result));
            } catch (SqlException error) {
                if (!error.code().equals("23505")) {
                    throw error;
                }
                results.add(Result.UNIQUE_VIOLATION);
            }
            checker.checkSnapshotResults(attempt, transaction.getSnapshotSeqno(), results);
            if (results.size() == 1 && !isMarkedStale) {
                checker.checkFreshness(attempt, transaction.getSnapshotSeqno(), requiredSeqno);
            }
            if (results.getLast().equals(Result.UNIQUE_VIOLATION)) {
                abort(End.ABORTED);
                return;
            }
            if (results.size() == 1 && attempt.undoesFirstOperation) {
                transaction.rollbackToSavepoint(savepoint);
            }
            if (results.size() > receivedCount) {
                continueTransaction();
                return;
            }
            transaction.markResultsReceived();
            reportAnswer("");
            attempt.receivedResults.add(results.getLast());
            runStep(loop.drawDuration(MILLISECOND / 10, 100 * MILLISECOND), () -> {
                answeredNanos = loop.getNowNanos();
                continueTransaction();
            });
        }

        private void continueTransaction() {
            if (results.size() < attempt.operations.size()) {
                await(transaction.awaitReady(), _ -> executeNextOperation());
            } else {
                await(transaction.commit(BlockingMode.BLOCKING), this::handleCommit);
            }
        }

        private void handleCommit(long seqno) {
            if (!isQuery) {
                for (int index = receivedCount; index < results.size(); index++) {
                    QueryResult replayed = queryResults.get(index).getReplayedResult();
                    results.set(index, replayed == null ? results.get(index) : readResult(replayed));
                }
                checker.checkAcknowledged(attempt, seqno, results);
                ownCommitSeqno = Math.max(ownCommitSeqno, seqno);
            }
            reportAnswer("");
            end(End.COMMITTED);
        }

        private void handleError(SqlException error) {
            loop.trace("error", attempt.requestId, attempt.siteId, error.code());
            reportAnswer(error.code());
            switch (error.code()) {
                case "40003" -> end(End.UNKNOWN);
                case "OD001" -> {
                    checker.checkDuplicate(attempt);
                    abort(End.ABORTED);
                }
                case "42P01" -> {
                    transaction.rollback();
                    runStep(0, this::createTable);
                }
                default -> {
                    if (!REFUSALS.contains(error.code())) {
                        throw new AssertionError("UnexpectedError: " + error.code() + ", " + attempt, error);
                    }
                    abort(error.code().equals("25006") || error.code().equals("57P03") ? End.CUT_OFF : End.ABORTED);
                }
            }
        }

        private void reportAnswer(String sqlState) {
            cluster.answerListener.accept(new Answer(process.getId(), answeredNanos, loop.getNowNanos(), sqlState));
        }

        private void createTable() {
            answeredNanos = loop.getNowNanos();
            beginTransaction(null);
            TableModel.SCHEMA.forEach(text -> execute(text, List.of(), new Object[0]));
            if (usesEscrow) {
                execute(TableModel.ESCROW_DECLARATION, List.of(), new Object[0]);
            }
            await(transaction.commit(BlockingMode.BLOCKING), _ -> end(End.ABORTED));
        }

        private QueryResult execute(String text, List<SqlType> types, Object[] parameters) {
            return transaction.execute(
                    transaction.prepare(text, types, BlockingMode.BLOCKING), parameters, BlockingMode.BLOCKING);
        }

        private void abort(End end) {
            transaction.rollback();
            checker.checkRefused(attempt);
            end(end);
        }

        private void end(End end) {
            isEnded = true;
            execution = null;
            onEnd.accept(end);
        }

        @SuppressWarnings("FutureReturnValueIgnored") // The callback only schedules a step, and cannot fail.
        private <T> void await(CompletableFuture<T> future, Consumer<T> next) {
            future.whenComplete((value, failure) -> runStep(0, () -> {
                if (failure == null) {
                    next.accept(value);
                } else if ((failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof SqlException error) {
                    throw error;
                } else {
                    throw new AssertionError("UnexpectedError: " + attempt, failure);
                }
            }));
        }

        private void runStep(long delayNanos, Runnable step) {
            process.schedule(delayNanos, () -> {
                try {
                    step.run();
                } catch (SqlException error) {
                    handleError(error);
                }
            });
        }

        private static Result readResult(QueryResult result) {
            List<List<Long>> rows = new ArrayList<>();
            for (Object[] row = result.nextRow(); row != null; row = result.nextRow()) {
                rows.add(Arrays.stream(row).map(Long.class::cast).toList());
            }
            return new Result(result.getRowCount(), rows);
        }
    }
}
