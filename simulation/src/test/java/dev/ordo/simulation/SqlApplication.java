package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import dev.ordo.broadcast.Configuration;
import dev.ordo.transaction.EngineConfig;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.Checkpoint;

/** The whole database: an {@link EngineReplica} at each site, and {@link SqlClient}s that move between the sites. */
final class SqlApplication implements Application {
    final HistoryChecker checker;

    private final SimulatedCluster cluster;
    private final List<SqlClient> clients = new ArrayList<>();
    private final long batchIntervalNanos;
    private final boolean isEarlyAbortEnabled;
    private final boolean isOracleEnabled;
    private final int idCount;
    private final boolean usesEscrow;

    SqlApplication(SimulatedCluster cluster) {
        this(cluster, false);
    }

    SqlApplication(SimulatedCluster cluster, boolean usesEscrow) {
        this.usesEscrow = usesEscrow;
        EventLoop loop = cluster.loop;
        this.cluster = cluster;
        this.checker = new HistoryChecker(loop);
        this.batchIntervalNanos = loop.drawDuration(MILLISECOND, 30 * MILLISECOND);
        this.isEarlyAbortEnabled = loop.drawChance(0.7);
        this.isOracleEnabled = loop.drawChance(0.3);
        this.idCount = loop.random.nextInt(2, usesEscrow ? 4 : 20);
        for (int count = loop.random.nextInt(2, 10); count > 0; count--) {
            SqlClient client = createClient();
            loop.schedule(0, client::scheduleTransaction);
        }
    }

    @Override
    public Checkpoint createFoundingCheckpoint(Configuration configuration) {
        return EngineReplica.StoreCheckpoint.createFounding(configuration);
    }

    @Override
    public Replica startReplica(SiteProcess process, Checkpoint checkpoint) {
        EngineConfig config =
                new EngineConfig(process.site.id, batchIntervalNanos, isEarlyAbortEnabled, isOracleEnabled);
        return new EngineReplica(
                cluster,
                process,
                entry -> checker.recordApplied(process.site.id, entry),
                config,
                (EngineReplica.StoreCheckpoint) checkpoint);
    }

    @Override
    public void startProbe(SiteProcess process, Runnable onSuccess) {
        createClient().runProbe(process, onSuccess);
    }

    @Override
    public void stopLoad() {
        clients.forEach(SqlClient::stop);
    }

    @Override
    public boolean isIdle() {
        return clients.stream().allMatch(SqlClient::isIdle);
    }

    private SqlClient createClient() {
        SqlClient client = new SqlClient(cluster, checker, "client-" + clients.size(), idCount, usesEscrow);
        clients.add(client);
        return client;
    }
}
