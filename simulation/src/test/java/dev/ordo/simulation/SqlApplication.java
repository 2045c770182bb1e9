package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.engine.EngineConfig;
import dev.ordo.transaction.client.RowLockPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rocksdb.Checkpoint;

/** The whole database: an {@link EngineReplica} at each site, and {@link SqlClient}s that move between the sites. */
final class SqlApplication implements Application {
    final HistoryChecker checker;
    final LockChecker lockChecker;
    final SimulatedReplicas replicas;
    final Map<Long, Entry> entriesBySeqno = new HashMap<>();

    private final SimulatedCluster cluster;
    private final List<SqlClient> clients = new ArrayList<>();
    private final List<LockingClient> lockingClients = new ArrayList<>();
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
        this.lockChecker = new LockChecker(loop);
        this.replicas = new SimulatedReplicas(cluster, this);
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

        return new EngineReplica(
                cluster,
                process,
                entry -> {
                    entriesBySeqno.putIfAbsent(entry.getSeqno(), entry.getEntry());
                    checker.recordApplied(process.site.id, entry);
                    lockChecker.recordApplied(entry.getEntry());
                },
                createConfig(process.site.id),
                (EngineReplica.StoreCheckpoint) checkpoint);
    }

    @Override
    public void startProbe(SiteProcess process, Runnable onSuccess) {
        createClient().runProbe(process, onSuccess);
    }

    @Override
    public void stopLoad() {
        clients.forEach(SqlClient::stop);
        lockingClients.forEach(LockingClient::stop);
    }

    @Override
    public boolean isIdle() {
        return clients.stream().allMatch(SqlClient::isIdle)
                && lockingClients.stream().allMatch(LockingClient::isIdle);
    }

    static SqlApplication createWithReplicas(SimulatedCluster cluster) {
        SqlApplication application = new SqlApplication(cluster, cluster.loop.drawChance(0.2));
        application.replicas.scheduleStep();
        return application;
    }

    /** Adds three clients with each of policies, which lock the rows of another table. */
    static SqlApplication createWithRowLocks(SimulatedCluster cluster, RowLockPolicy... policies) {
        SqlApplication application = new SqlApplication(cluster);
        for (int index = 0; index < 3 * policies.length; index++) {
            LockingClient client = new LockingClient(application, cluster.loop, policies[index % policies.length]);
            application.lockingClients.add(client);
            client.scheduleTransaction();
        }
        return application;
    }

    EngineConfig createConfig(int id) {
        return new EngineConfig(id, batchIntervalNanos, isEarlyAbortEnabled, isOracleEnabled);
    }

    List<SqlServer> listServers() {
        return Stream.<SqlServer>concat(
                        cluster.getProcesses().stream()
                                .filter(process -> process.replica != null)
                                .map(SqlServer.OfSite::new),
                        replicas.processesById.values().stream())
                .toList();
    }

    private SqlClient createClient() {
        SqlClient client = new SqlClient(cluster, this, "client-" + clients.size(), idCount, usesEscrow);
        clients.add(client);
        return client;
    }
}
