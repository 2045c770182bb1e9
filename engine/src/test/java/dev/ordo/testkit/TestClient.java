package dev.ordo.testkit;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ordo.engine.Engine;
import dev.ordo.memory.MemoryPool;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.CommitLoop;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.QueryResult;
import dev.ordo.transaction.request.RequestResolver;
import dev.ordo.transaction.retry.StatementSuspension;
import dev.ordo.transaction.statement.OriginContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A client of a {@link VirtualCluster}. Its methods run the cluster while they wait. */
public final class TestClient extends SystemClient {
    public final List<String> notices = new ArrayList<>();
    public final Map<String, String> settings = new HashMap<>();
    public TransactionOptions options = TransactionOptions.DEFAULT;

    public IntervalStyle intervalStyle = IntervalStyle.POSTGRES;
    public DateOrder dateOrder = DateOrder.MDY;

    public RowLockPolicy rowLockPolicy;
    public long lockTimeoutNanos;
    public long rowLockIdleTimeoutNanos;
    public List<String> searchPath = List.of("public");

    private final VirtualCluster cluster;
    private final Engine engine;
    private final Connection connection;
    private Transaction transaction;

    TestClient(VirtualCluster cluster, Engine engine, String identity) {
        super(identity);
        this.cluster = cluster;
        this.rowLockPolicy = cluster.rowLockPolicy;
        this.engine = engine;
        this.connection = engine.openConnection(this);
    }

    /** Returns the error of action, which must fail. */
    public static SqlException catchError(ThrowingCallable action) {
        SqlException error = catchThrowableOfType(SqlException.class, action);
        if (error == null) {
            throw new AssertionError("expected a SqlException");
        }
        return error;
    }

    /** Returns each row as its values joined by commas. */
    public static List<String> readRows(QueryResult result) {
        List<String> rows = new ArrayList<>();
        for (Object[] row = result.nextRow(); row != null; row = result.nextRow()) {
            rows.add(Arrays.stream(row).map(String::valueOf).collect(Collectors.joining(",")));
        }
        return rows;
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        notices.add(severity + ": " + notice.getMessage());
    }

    @Override
    public String getClientIdentity() {
        return settings.getOrDefault("ordo.client_id", super.getClientIdentity());
    }

    @Override
    public String findSetting(String name) {
        return settings.get(name);
    }

    @Override
    public RowLockPolicy getRowLockPolicy() {
        return rowLockPolicy;
    }

    @Override
    public List<String> getSearchPath() {
        return searchPath;
    }

    @Override
    public long getLockTimeoutNanos() {
        return lockTimeoutNanos;
    }

    @Override
    public long getRowLockIdleTimeoutNanos() {
        return rowLockIdleTimeoutNanos;
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return intervalStyle;
    }

    @Override
    public DateOrder getDateOrder() {
        return dateOrder;
    }

    /** Returns the open transaction, and begins one if there is none. */
    public Transaction getTransaction() {
        if (transaction == null) {
            transaction = connection.beginTransaction(options);
        }
        return transaction;
    }

    /** Executes a statement in the open transaction, and holds its result back. Integers are passed as longs. */
    public QueryResult executeHeld(String sql, Object... parameters) {
        cluster.await(getTransaction().awaitReady());
        Object[] values = Arrays.stream(parameters)
                .map(value -> value instanceof Integer number ? (Object) number.longValue() : value)
                .toArray();
        PreparedSql statement = transaction.prepare(sql, List.of(), BlockingMode.BLOCKING);
        return executeUntilDone(statement, values);
    }

    private QueryResult executeUntilDone(PreparedSql statement, Object[] values) {
        BlockingMode mode = BlockingMode.NON_BLOCKING;
        while (true) {
            try {
                return transaction.executeOrSuspend(statement, values, false, mode);
            } catch (StatementSuspension suspension) {
                cluster.await(suspension.future);
            } catch (WouldBlockException _) {
                if (!statement.isDdl()) {
                    cluster.settle(); // A reservation of sequence values arrives, for which this thread cannot block.
                }
                mode = BlockingMode.BLOCKING;
            }
        }
    }

    /** Executes a statement in the open transaction, and receives its result. */
    public QueryResult execute(String sql, Object... parameters) {
        QueryResult result = executeHeld(sql, parameters);
        transaction.markResultsReceived();
        if (!result.isBuffered()) {
            return result;
        }
        readRows(result);
        return new QueryResult(result.getStatement(), result.getBuffered(), result.getBufferedBytes(), null);
    }

    /** Runs a query that waits for one ordered message on another thread, while this one runs the cluster. */
    public List<String> queryOnWorker(String query) throws Exception {
        cluster.await(getTransaction().awaitReady());
        PreparedSql statement = transaction.prepare(query, List.of(), BlockingMode.BLOCKING);
        return readRows(runOnWorker(() -> transaction.execute(statement, new Object[0], BlockingMode.BLOCKING)));
    }

    public <T> T runOnWorker(Callable<T> action) throws Exception {
        FutureTask<T> task = new FutureTask<>(action);
        Thread worker = Thread.ofPlatform().start(task);
        // Virtual time advances only while the worker waits for a future.
        cluster.runUntil(() -> {
            while (!task.isDone()
                    && !(LockSupport.getBlocker(worker) instanceof ForkJoinPool.ManagedBlocker blocker
                            && !blocker.isReleasable())) {
                LockSupport.parkNanos(100_000);
            }
            return task.isDone();
        });
        cluster.settle();
        return task.get(1, TimeUnit.MINUTES);
    }

    /** Adds participant to the open transaction, in a step of its own. */
    public void addParticipant(TransactionParticipant participant) {
        cluster.await(getTransaction().awaitReady());
        transaction.runOperation(
                (_, context) -> ((OriginContext) context).participants.add(participant), false, BlockingMode.BLOCKING);
    }

    public CompletableFuture<Long> startCommit() {
        Transaction committing = getTransaction();
        transaction = null;
        cluster.await(committing.prepareCommit(BlockingMode.BLOCKING));
        return committing.commit(BlockingMode.BLOCKING);
    }

    public long commit() {
        return cluster.await(startCommit());
    }

    /** Commits as a session does, with the retries of a {@link CommitLoop}. */
    public CommitResult commitWithRetries(boolean isAutocommit) throws Exception {
        CommitLoop loop = CommitLoop.forStatements(getTransaction(), isAutocommit);
        transaction = null;
        return runOnWorker(() -> {
            for (var wait = loop.run(BlockingMode.BLOCKING); wait != null; wait = loop.run(BlockingMode.BLOCKING)) {
                wait.join();
            }
            return loop.getResult();
        });
    }

    public boolean resolveRequest(String requestId) {
        return resolveRequest(requestId, Long.MAX_VALUE);
    }

    public boolean resolveRequest(String requestId, long maxAgeSeconds) {
        RequestResolver resolver = connection.createRequestResolver();
        cluster.await(resolver.awaitLease());
        return cluster.await(resolver.resolve(requestId, maxAgeSeconds));
    }

    public void rollback() {
        getTransaction().rollback();
        transaction = null;
    }

    /** Runs a statement as a transaction of its own, and returns its rows. */
    public List<String> run(String sql, Object... parameters) {
        try {
            QueryResult result = executeHeld(sql, parameters);
            List<String> rows = readRows(result);
            commit();
            return result.getReplayedResult() == null ? rows : readRows(result.getReplayedResult());
        } finally {
            rollback();
        }
    }

    public MemoryPool getSiteMemory() {
        return engine.getMemory().transactions;
    }
}
