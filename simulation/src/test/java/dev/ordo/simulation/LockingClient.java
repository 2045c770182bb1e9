package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.retry.StatementSuspension;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A client that locks up to two rows in any order, and writes the successors of their versions. Sometimes it only locks, or writes without a lock. */
final class LockingClient {
    private static final int ROW_COUNT = 4;
    private static final List<String> SCHEMA = List.of(
            "CREATE TABLE resource (id bigint PRIMARY KEY, version bigint NOT NULL)",
            "INSERT INTO resource SELECT generate_series(0, %d), 0".formatted(ROW_COUNT - 1));
    private static final Set<String> EXPECTED_ERRORS =
            Set.of("40001", "40003", "40P01", "55P03", "53000", "25006", "57P03", "42P07");
    private static final long LOCK_TIMEOUT_NANOS = 2 * SECOND;

    /** Covers the wait for a lock, and that for the site before and after it. */
    private static final long ANSWER_TIMEOUT_NANOS = 10 * SECOND;

    private final SqlApplication application;
    private final EventLoop loop;
    private final LockChecker checker;
    private final RowLockPolicy policy;
    private boolean isRunning;
    private boolean isStopped;
    private boolean needsTable;

    LockingClient(SqlApplication application, EventLoop loop, RowLockPolicy policy) {
        this.application = application;
        this.loop = loop;
        this.checker = application.lockChecker;
        this.policy = policy;
    }

    void stop() {
        isStopped = true;
    }

    boolean isIdle() {
        return !isRunning;
    }

    void scheduleTransaction() {
        isRunning = false;
        loop.schedule(loop.drawDuration(MILLISECOND, 300 * MILLISECOND), () -> {
            List<SqlServer> servers = application.listServers();
            if (servers.isEmpty()) {
                scheduleTransaction();
            } else if (!isStopped) {
                isRunning = true;
                new Execution(servers.get(loop.random.nextInt(servers.size()))).start();
            }
        });
    }

    private final class Execution extends SystemClient {
        private final SqlServer server;
        private final LockChecker.Holder holder;
        private final long idleTimeoutNanos = loop.drawChance(0.2) ? 300 * MILLISECOND : 30 * SECOND;
        private final TreeMap<Long, Long> nextVersionsById = new TreeMap<>();
        private Transaction transaction;
        private boolean hasReadUnlockedRows;
        private boolean isEnded;
        private long deadlineNanos;

        Execution(SqlServer server) {
            super("locker-" + server.getId());
            this.server = server;
            this.holder = new LockChecker.Holder(server.getId(), loop.getNowNanos());
        }

        @Override
        public RowLockPolicy getRowLockPolicy() {
            return policy;
        }

        @Override
        public long getLockTimeoutNanos() {
            return LOCK_TIMEOUT_NANOS;
        }

        @Override
        public long getRowLockIdleTimeoutNanos() {
            return idleTimeoutNanos;
        }

        void start() {
            runStep(0, () -> {
                transaction = server.getEngine().openConnection(this).beginTransaction(TransactionOptions.DEFAULT);
                hasReadUnlockedRows = needsTable || loop.drawChance(0.2);
                if (needsTable) {
                    needsTable = false;
                    execute(SCHEMA.getFirst(), _ -> execute(SCHEMA.getLast(), _ -> commit()));
                } else if (hasReadUnlockedRows) {
                    execute("UPDATE resource SET version = version + 1 WHERE id = " + drawId(), _ -> commit());
                } else {
                    lockRows(loop.random.nextInt(1, 3));
                }
            });
            watchServer();
        }

        private int drawId() {
            return loop.random.nextInt(ROW_COUNT);
        }

        private void lockRows(int statementCount) {
            String clauses = switch (loop.random.nextInt(4)) {
                case 0 -> "ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
                case 1 -> "WHERE id = %d FOR UPDATE NOWAIT".formatted(drawId());
                case 2 -> "WHERE id IN (%d, %d) FOR NO KEY UPDATE".formatted(drawId(), drawId());
                default -> "WHERE id = %d FOR UPDATE".formatted(drawId());
            };
            execute("SELECT id, version FROM resource " + clauses, rows -> {
                transaction.markResultsReceived();
                hasReadUnlockedRows |= rows.getRowCount() == 0;
                for (Object[] row = rows.nextRow(); row != null; row = rows.nextRow()) {
                    checker.checkReceivedRow(holder, (Long) row[0], (Long) row[1]);
                    nextVersionsById.put((Long) row[0], (Long) row[1] + 1);
                }
                // The site's clock may be fast.
                holder.expiryNanos = Math.min(holder.expiryNanos, loop.getNowNanos() + idleTimeoutNanos * 98 / 100);
                runStep(
                        loop.drawChance(0.05)
                                ? loop.drawDuration(SECOND, 6 * SECOND)
                                : loop.drawDuration(MILLISECOND, 200 * MILLISECOND),
                        statementCount > 1 ? () -> lockRows(statementCount - 1) : this::finishTransaction);
            });
        }

        private void finishTransaction() {
            if (loop.drawChance(0.1)) {
                end();
            } else if (loop.drawChance(0.1)) {
                nextVersionsById.clear();
                commit();
            } else {
                writeRowsAfter(-1);
            }
        }

        private void writeRowsAfter(long id) {
            Map.Entry<Long, Long> next = nextVersionsById.higherEntry(id);
            if (next == null) {
                commit();
            } else {
                execute(
                        "UPDATE resource SET version = %d WHERE id = %d".formatted(next.getValue(), next.getKey()),
                        _ -> writeRowsAfter(next.getKey()));
            }
        }

        private void commit() {
            checker.recordEnd(holder);
            await(transaction.commit(BlockingMode.BLOCKING), () -> {
                checker.checkAcknowledged(holder, nextVersionsById);
                end();
            });
        }

        private void execute(String text, Consumer<QueryResult> next) {
            await(
                    transaction.awaitReady(),
                    () -> runAttempt(transaction.prepare(text, List.of(), BlockingMode.BLOCKING), next));
        }

        private void runAttempt(PreparedSql statement, Consumer<QueryResult> next) {
            try {
                next.accept(transaction.executeOrSuspend(statement, new Object[0], false, BlockingMode.BLOCKING));
            } catch (StatementSuspension suspension) {
                await(suspension.future, () -> await(transaction.awaitReady(), () -> runAttempt(statement, next)));
            }
        }

        private void await(CompletableFuture<?> future, Runnable next) {
            var _ = future.whenComplete((_, _) -> scheduleStep(0, () -> {
                Futures.getResult(future);
                next.run();
            }));
        }

        private void runStep(long delayNanos, Runnable step) {
            deadlineNanos = loop.getNowNanos() + delayNanos + ANSWER_TIMEOUT_NANOS;
            scheduleStep(delayNanos, step);
        }

        private void scheduleStep(long delayNanos, Runnable step) {
            server.schedule(delayNanos, () -> {
                try {
                    step.run();
                } catch (SqlException error) {
                    loop.trace("error", holder, error.code());
                    needsTable = error.code().equals("42P01");
                    HistoryChecker.check(
                            needsTable || EXPECTED_ERRORS.contains(error.code()), "UnexpectedError", error);
                    if (!hasReadUnlockedRows && !needsTable) {
                        checker.checkFailure(holder, error);
                    }
                    end();
                }
            });
        }

        private void watchServer() {
            loop.schedule(100 * MILLISECOND, () -> {
                if (!isEnded && !server.isAlive()) {
                    end();
                } else if (!isEnded) {
                    HistoryChecker.check(
                            loop.getNowNanos()
                                    <= Math.max(deadlineNanos, server.getPauseEndNanos() + ANSWER_TIMEOUT_NANOS),
                            "BoundedWait",
                            holder);
                    watchServer();
                }
            });
        }

        private void end() {
            isEnded = true;
            checker.recordEnd(holder);
            if (server.isAlive()) {
                transaction.rollback();
            }
            scheduleTransaction();
        }
    }
}
