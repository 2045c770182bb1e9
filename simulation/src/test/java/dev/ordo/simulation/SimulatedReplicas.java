package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import dev.ordo.broadcast.message.Channel;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Snapshot;
import dev.ordo.testkit.StreamCopy;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds two replicas, which crash at random, and a consumer of the change stream, which reads at random sites and replicas. */
final class SimulatedReplicas {
    private static final List<Integer> REPLICA_IDS = List.of(64, 65);

    final Map<Integer, ReplicaProcess> processesById = new TreeMap<>();
    private final SimulatedCluster cluster;
    private final SqlApplication application;
    private final EventLoop loop;
    private StreamCopy copy;
    private long copySeqno;

    SimulatedReplicas(SimulatedCluster cluster, SqlApplication application) {
        this.cluster = cluster;
        this.application = application;
        this.loop = cluster.loop;
    }

    void scheduleStep() {
        loop.schedule(loop.drawDuration(20 * MILLISECOND, 400 * MILLISECOND), () -> {
            List<SqlServer> servers = application.listServers();
            if (!servers.isEmpty()) {
                runStep(servers.get(loop.random.nextInt(servers.size())));
            }
            scheduleStep();
        });
    }

    int getStreamedChangeCount() {
        return copy == null ? 0 : copy.getChangeCount();
    }

    /** Carries a progress report from or to a replica, over the link between the sites concerned. */
    void routeReport(int sourceId, int destinationId, byte[] message) {
        Runnable delivery = () -> application.listServers().stream()
                .filter(server -> server.getId() == destinationId)
                .forEach(server -> server.getEngine().handlePeerMessage(sourceId, message));
        int sourceSiteId = getSiteId(sourceId);
        int destinationSiteId = getSiteId(destinationId);
        if (sourceSiteId == 0 || destinationSiteId == 0) {
            return;
        }
        if (sourceSiteId == destinationSiteId) {
            loop.schedule(MILLISECOND, delivery);
        } else {
            cluster.network.transmit(sourceSiteId, destinationSiteId, Channel.CONTROL, message, delivery);
        }
    }

    private int getSiteId(int id) {
        return ReplicaTable.isReplicaId(id) ? processesById.get(id).getUpstreamId() : id;
    }

    private void runStep(SqlServer server) {
        EngineReplica site =
                server instanceof SqlServer.OfSite(SiteProcess process) ? (EngineReplica) process.replica : null;
        MemoryStore store = site != null ? site.store : ((ReplicaProcess) server).store;
        try (Snapshot snapshot = store.acquireSnapshot()) {
            if (copy == null && isConfigured(site, snapshot)) {
                copy = new StreamCopy(snapshot);
                REPLICA_IDS.forEach(id -> restartReplica(id, store));
            } else if (copy == null) {
                server.schedule(0, () -> requestConfiguration(site));
                return;
            }
            if (snapshot.getSeqno() > copySeqno) {
                copySeqno = snapshot.getSeqno();
                copy.advanceTo(snapshot);
            }
        }
        if (loop.drawChance(0.02)) {
            restartReplica(REPLICA_IDS.get(loop.random.nextInt(REPLICA_IDS.size())), store);
        }
    }

    private void restartReplica(int id, MemoryStore donor) {
        ReplicaProcess previous = processesById.put(
                id,
                new ReplicaProcess(
                        cluster, application, application.createConfig(id), donor.copyAt(donor.getPublishedSeqno())));
        if (previous != null) {
            previous.kill();
        }
    }

    private static boolean isConfigured(EngineReplica site, Snapshot snapshot) {
        return hasPublication(site)
                && !SlotTable.read(snapshot).getSlots().isEmpty()
                && ReplicaTable.readAll(snapshot).size() == REPLICA_IDS.size();
    }

    private static boolean hasPublication(EngineReplica site) {
        return !site.engine.getCatalog().getObjects(Publication.class).isEmpty();
    }

    /** Each request may be refused or lost, and is then repeated by a later step. */
    private void requestConfiguration(EngineReplica site) {
        Stream.<Message>concat(
                        REPLICA_IDS.stream().map(id -> new Message.SetReplicaMembership(id, true)),
                        Stream.of(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0)))
                .forEach(message -> site.submit(MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(message))));
        Transaction transaction = site.engine
                .openConnection(new SystemClient("administrator"))
                .beginTransaction(TransactionOptions.DEFAULT);
        Futures.whenDone(transaction.awaitReady(), _ -> site.schedule(() -> createPublication(transaction), 0));
    }

    private void createPublication(Transaction transaction) {
        try {
            transaction.execute(
                    transaction.prepare(
                            "CREATE PUBLICATION everything FOR ALL TABLES", List.of(), BlockingMode.BLOCKING),
                    new Object[0],
                    BlockingMode.BLOCKING);
            var _ = transaction.commit(BlockingMode.BLOCKING);
        } catch (SqlException error) {
            loop.trace("publicationRefused", error.code());
            transaction.rollback();
        }
    }
}
