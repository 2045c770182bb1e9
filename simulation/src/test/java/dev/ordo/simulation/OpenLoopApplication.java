package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;
import static dev.ordo.simulation.EventLoop.SECOND;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.engine.EngineConfig;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.Types;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** The whole database with its default settings, under updates and reads that arrive whatever became of earlier ones. */
final class OpenLoopApplication implements Application {
    final List<Answer> updateAnswers = new ArrayList<>();
    final List<Answer> readAnswers = new ArrayList<>();
    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private boolean isStopped;
    private int pendingCount;

    OpenLoopApplication(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.loop = cluster.loop;
    }

    /** Each update changes a row of its site, and carries an incompressible parameter of valueBytes for its replay. */
    void startLoad(int updatesPerSecondPerSite, int valueBytes) {
        SiteProcess first = cluster.getProcesses().getFirst();
        for (String text : List.of(
                "CREATE TABLE load (id int PRIMARY KEY, total bigint DEFAULT 0)",
                "INSERT INTO load SELECT generate_series(1, 16)")) {
            first.execute(() -> execute(first, connect(first), text, _ -> {}));
            loop.runFor(SECOND);
        }
        for (SiteProcess process : cluster.getProcesses()) {
            Connection connection = connect(process);
            repeat(process, SECOND / updatesPerSecondPerSite, () -> {
                byte[] value = new byte[valueBytes];
                loop.random.nextBytes(value);
                execute(
                        process,
                        connection,
                        "UPDATE load SET total = total + length($1) WHERE id = " + process.site.id,
                        updateAnswers::add,
                        value);
            });
            repeat(
                    process,
                    50 * MILLISECOND,
                    () -> execute(process, connection, "SELECT id FROM load WHERE id = 1", readAnswers::add));
        }
    }

    /** Adds updates that each wait for one of their site's connectionCount connections. An answer's wait includes that. */
    void addPooledLoad(int updatesPerSecondPerSite, int valueBytes, int connectionCount) {
        for (SiteProcess process : cluster.getProcesses()) {
            ConnectionPool pool = new ConnectionPool(process, valueBytes, connectionCount);
            repeat(process, SECOND / updatesPerSecondPerSite, () -> {
                pool.arrivalNanos.add(loop.getNowNanos());
                pool.startNextUpdate();
            });
        }
    }

    /** Adds updateCount updates at each site, evenly spaced over durationNanos. */
    void addBurst(int updateCount, int valueBytes, long durationNanos) {
        for (SiteProcess process : cluster.getProcesses()) {
            ConnectionPool pool = new ConnectionPool(process, valueBytes, updateCount);
            for (int index = 0; index < updateCount; index++) {
                process.schedule(index * durationNanos / updateCount, () -> {
                    pool.arrivalNanos.add(loop.getNowNanos());
                    pool.startNextUpdate();
                });
            }
        }
    }

    /** Runs text once at siteId, and passes its answer to listener. */
    void startStatement(int siteId, String text, Consumer<Answer> listener) {
        SiteProcess process = cluster.findProcess(siteId);
        process.execute(() -> execute(process, connect(process), text, listener));
    }

    private final class ConnectionPool {
        final Deque<Long> arrivalNanos = new ArrayDeque<>();
        private final SiteProcess process;
        private final Connection connection;
        private final int valueBytes;
        private int idleCount;

        ConnectionPool(SiteProcess process, int valueBytes, int connectionCount) {
            this.process = process;
            this.connection = connect(process);
            this.valueBytes = valueBytes;
            this.idleCount = connectionCount;
        }

        void startNextUpdate() {
            if (idleCount == 0 || arrivalNanos.isEmpty()) {
                return;
            }
            idleCount--;
            long requestNanos = arrivalNanos.remove();
            byte[] value = new byte[valueBytes];
            loop.random.nextBytes(value);
            execute(
                    process,
                    connection,
                    "UPDATE load SET total = total + length($1) WHERE id = " + process.site.id,
                    answer -> {
                        updateAnswers.add(
                                new Answer(answer.siteId(), requestNanos, answer.replyNanos(), answer.sqlState()));
                        idleCount++;
                        process.schedule(0, this::startNextUpdate);
                    },
                    value);
        }
    }

    @Override
    public Checkpoint createFoundingCheckpoint(Configuration configuration) {
        return EngineReplica.StoreCheckpoint.createFounding(configuration);
    }

    @Override
    public Replica startReplica(SiteProcess process, Checkpoint checkpoint) {
        EngineConfig config = EngineConfig.createDefault(process.site.id);
        return new EngineReplica(cluster, process, _ -> {}, config, (EngineReplica.StoreCheckpoint) checkpoint);
    }

    @Override
    public void startProbe(SiteProcess process, Runnable onSuccess) {
        execute(process, connect(process), "UPDATE load SET total = 0", answer -> {
            if (answer.sqlState().isEmpty()) {
                onSuccess.run();
            }
        });
    }

    @Override
    public void stopLoad() {
        isStopped = true;
    }

    @Override
    public boolean isIdle() {
        return pendingCount == 0;
    }

    private static Connection connect(SiteProcess process) {
        return ((EngineReplica) process.replica)
                .engine.openConnection(new SystemClient("client-" + process.site.id) {});
    }

    private void repeat(SiteProcess process, long meanIntervalNanos, Runnable request) {
        process.schedule(loop.random.nextLong(2 * meanIntervalNanos), () -> {
            if (!isStopped) {
                request.run();
                repeat(process, meanIntervalNanos, request);
            }
        });
    }

    private void execute(
            SiteProcess process, Connection connection, String text, Consumer<Answer> listener, byte[]... parameters) {
        long requestNanos = loop.getNowNanos();
        pendingCount++;
        Transaction transaction =
                connection.beginTransaction(new TransactionOptions(ReadConsistency.SESSION, 0, null, false));
        var _ = transaction
                .awaitReady()
                .thenCompose(_ -> {
                    transaction.execute(
                            transaction.prepare(
                                    text, Collections.nCopies(parameters.length, Types.BYTEA), BlockingMode.BLOCKING),
                            List.of(parameters).toArray(),
                            BlockingMode.BLOCKING);
                    return transaction.commit(BlockingMode.BLOCKING);
                })
                .whenComplete((_, failure) -> {
                    pendingCount--;
                    String sqlState = "";
                    if (failure != null) {
                        transaction.rollback();
                        sqlState = failure.getCause() instanceof SqlException error ? error.code() : failure.toString();
                    }
                    listener.accept(new Answer(process.site.id, requestNanos, loop.getNowNanos(), sqlState));
                });
    }
}
