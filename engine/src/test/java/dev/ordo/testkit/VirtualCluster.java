package dev.ordo.testkit;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.View;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineConfig;
import dev.ordo.release.FrozenLog;
import dev.ordo.release.FrozenOrderRecorder;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.ReplicaHeader;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Engines on one thread in virtual time, joined by an ideal total order. A payload takes one link delay to be ordered,
 * another to be delivered optimistically, and a third to be delivered uniformly.
 */
public final class VirtualCluster {
    public static final long LINK_DELAY_NANOS = Duration.ofMillis(30).toNanos();

    private static final long START_WALL_CLOCK_MICROS = 1_800_000_000_000_000L;

    private static final long INCARNATION = 1;

    private record Event(long timeNanos, long index, Runnable task) {}

    private record OrderedEntry(long timeNanos, Entry entry) {}

    private final PriorityBlockingQueue<Event> events = new PriorityBlockingQueue<>(
            64, Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::index));
    public final SiteAgreement agreement = new SiteAgreement();
    private final List<VirtualSite> sites = new ArrayList<>();
    private final Map<Integer, VirtualSite> replicasById = new HashMap<>();
    private final List<OrderedEntry> order = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private final SpillSpace spillSpace;
    private long eventCount;
    private volatile Thread eventThread;
    private long orderedByteCount;

    private long view;

    RowLockPolicy rowLockPolicy = RowLockPolicy.FAIL;

    public VirtualCluster(int siteCount) {
        this(siteCount, ClusterVersion.SUPPORTED);
    }

    /** An earlier clusterVersion lasts, because the cluster then has a further site that never starts. */
    public VirtualCluster(int siteCount, int clusterVersion) {
        this(siteCount, clusterVersion, null);
    }

    /** Unless spillSpace is null, large transactions spill. */
    public VirtualCluster(int siteCount, int clusterVersion, SpillSpace spillSpace) {
        this.spillSpace = spillSpace;
        Configuration configuration = new Configuration(
                1,
                IntStream.rangeClosed(1, siteCount + (clusterVersion < ClusterVersion.SUPPORTED ? 1 : 0))
                        .mapToObj(id -> new Configuration.Site(id, true, "site-" + id))
                        .toList());
        for (int id = 1; id <= siteCount; id++) {
            sites.add(new VirtualSite(id, createFoundingStore(configuration, clusterVersion)));
            order.add(new OrderedEntry(0, new Entry(id + 1L, 0, 0, new Rejoin(id, INCARNATION))));
        }
        FrozenOrderRecorder.registerCluster(this);
        sites.forEach(VirtualSite::startEngine);
        runUntil(() -> sites.stream().allMatch(site -> site.engine.isCurrent()));
    }

    private static MemoryStore createFoundingStore(Configuration configuration, int clusterVersion) {
        MemoryStore original = new MemoryStore();
        Engine.createFoundingState(original, configuration, "verifier");
        MemoryStore store = new MemoryStore();
        store.getWriter().beginEntry(1);
        try (Cursor rows = original.getWriter().scan(new byte[0], null, false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                store.getWriter()
                        .put(
                                rows.getKey(),
                                FrozenLog.replaceClusterVersion(rows.getKey(), rows.getValue(), clusterVersion));
            }
        }
        store.getWriter().publish();
        return store;
    }

    /** Makes later clients use {@code ordo.row_locks = off}, and returns this cluster. */
    public VirtualCluster disableRowLocks() {
        rowLockPolicy = RowLockPolicy.OFF;
        return this;
    }

    public VirtualSite getSite(int siteId) {
        return ReplicaTable.isReplicaId(siteId) ? replicasById.get(siteId) : sites.get(siteId - 1);
    }

    /** Starts a process of a replica from the state of site 1, through which it submits. It holds no lease yet. */
    public VirtualSite startReplica(int replicaId) {
        VirtualSite replica = new VirtualSite(
                replicaId, getSite(1).store.copyAt(getSite(1).store.getPublishedSeqno()));
        replicasById.put(replicaId, replica);
        replica.startEngine();
        return replica;
    }

    public List<VirtualSite> getSites() {
        return sites;
    }

    public List<Entry> listEntries() {
        return order.stream().map(OrderedEntry::entry).toList();
    }

    public long getNanoTime() {
        return nowNanos;
    }

    public long getOrderedByteCount() {
        return orderedByteCount;
    }

    /** Connects a client with an identity of its own. */
    public TestClient connect(int siteId) {
        return connect(siteId, "client-" + random.nextLong());
    }

    public TestClient connect(int siteId, String identity) {
        return new TestClient(this, getSite(siteId).engine, identity);
    }

    /** Sends message from site 1 and waits until every site has applied it. */
    public void apply(Message message) {
        getSite(1).submit(MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(message)));
        settle();
    }

    /** Raises the cluster version to the supported one, which the site that never starts now reports too. */
    public void finalizeUpgrade() {
        int absentSiteId = sites.size() + 1;
        Message lease = new Message.Lease(0, ClusterVersion.SUPPORTED, 0, 0, false, false, 0);
        orderEntry(new Rejoin(absentSiteId, INCARNATION));
        orderEntry(new Payload(
                absentSiteId, INCARNATION, 1, false, MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(lease))));
        apply(new Message.FinalizeUpgrade(ClusterVersion.SUPPORTED));
    }

    public void orderEntry(Entry.Body body) {
        order.add(new OrderedEntry(nowNanos, new Entry(order.size() + 2L, view, 0, body)));
    }

    /** Orders the first view of the next generation, in which site 1 is the only member. */
    public void orderForcedView() {
        View body = new View(view, 1, List.of(1), View.Reason.FORCED);
        view += 1_000_000_000;
        orderEntry(body);
    }

    public void schedule(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, task));
    }

    public void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (events.element().timeNanos() <= endNanos) {
            runNextEvent();
        }
        nowNanos = endNanos;
    }

    /** Runs until everything submitted so far is applied at every connected site. */
    public void settle() {
        runFor(Duration.ofNanos(4 * LINK_DELAY_NANOS));
    }

    public void runUntil(BooleanSupplier condition) {
        long deadlineNanos = nowNanos + Duration.ofSeconds(60).toNanos();
        while (!condition.getAsBoolean()) {
            if (nowNanos > deadlineNanos) {
                throw new AssertionError("the condition is false after 60 s of virtual time");
            }
            runNextEvent();
        }
    }

    /** Runs until future is done, and returns its value or throws its exception. */
    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        if (future.isCompletedExceptionally()) {
            throw (RuntimeException) future.exceptionNow();
        }
        return future.resultNow();
    }

    private void runNextEvent() {
        eventThread = Thread.currentThread();
        Event event = events.remove();
        nowNanos = event.timeNanos();
        event.task().run();
    }

    /** One site, with its link to the order. */
    public final class VirtualSite implements Cluster, Scheduler {
        public final int id;
        public MemoryStore store;
        public Engine engine;

        /** While true, the site receives nothing. */
        public boolean isInboundBlocked;

        /** While true, the site's payloads wait for resubmission. */
        public boolean isOutboundBlocked;

        /** While true, the site reaches a majority but no sequencer: it delivers nothing, and its payloads wait. */
        public boolean isWithoutSequencer;

        /** While true, other sites' progress reports do not reach the site, as when only a relay connects them. */
        public boolean dropsPeerMessages;

        /** While true, it replays the decoded entries ahead, in three partitions. */
        public boolean replaysInParallel;

        /** While true, it prefetches at optimistic delivery, and so before it has applied the preceding entries. */
        public boolean prefetchesWhenDecoded;

        /** The time that the apply thread takes for each message. */
        public long applyNanosPerMessage;

        /** How long each entry waits for the apply thread. */
        public long applyDelayNanos;

        /** An extra delay of what the site submits. */
        public long submitDelayNanos;

        /** If positive, each payload is also ordered this much later, as by a replica's former upstream. */
        public long duplicateDelayNanos;

        public long wallClockOffsetMicros;
        public long divergedSeqno;
        public String diskShortage;
        public long sentPeerMessageCount;

        private final ArrayDeque<byte[]> blockedPayloads = new ArrayDeque<>();
        private final ArrayDeque<DecodedEntry> decodedEntries = new ArrayDeque<>();
        private long counter;
        private long runId;
        private long decodedSeqno;
        private long applyIdleNanos;

        VirtualSite(int id, MemoryStore store) {
            this.id = id;
            this.store = store;
        }

        public void setCutOff(boolean isCutOff) {
            isInboundBlocked = isCutOff;
            isOutboundBlocked = isCutOff;
        }

        /** Replaces the engine by one that resumes from the state at seqno. */
        public void restartAt(long seqno) {
            engine.close();
            runFor(Duration.ZERO);
            store = store.copyAt(seqno);
            startEngine();
        }

        /** Returns all rows at seqno, each with the seqno of its last write. */
        public List<String> dumpRows(long seqno) {
            List<String> rows = new ArrayList<>();
            try (Snapshot snapshot = store.copyAt(seqno).acquireSnapshot();
                    Cursor cursor = snapshot.scan(new byte[0], null, false, BlockingMode.BLOCKING)) {
                while (cursor.next()) {
                    HexFormat hex = HexFormat.of();
                    rows.add(hex.formatHex(cursor.getKey()) + "=" + hex.formatHex(cursor.getValue()) + "@"
                            + cursor.getSeqno());
                }
            }
            return rows;
        }

        /** Returns the keys and values of all tables and indexes, with their names in place of their storage ids. */
        public Set<String> dumpTables() {

            Map<Integer, String> namesByStorageId = new HashMap<>();
            for (Table table : engine.getCatalog().getObjects(Table.class)) {
                table.indexes().forEach(index -> namesByStorageId.put(index.storageId(), index.name()));
                namesByStorageId.put(table.storageId(), table.name());
            }
            return dumpRows(store.getPublishedSeqno()).stream()
                    .filter(row -> row.compareTo("02") > 0)
                    .map(row -> {
                        ByteReader key = new ByteReader(HexFormat.of().parseHex(row, 0, row.indexOf('=')));
                        String name = Objects.requireNonNull(namesByStorageId.get(TableLayout.readStorageId(key)), row);
                        return name + ":" + row.substring(2 * key.position(), row.indexOf('@'));
                    })
                    .collect(Collectors.toSet());
        }

        /** Returns the number of rows of kind, a constant of {@link SystemKeys}. */
        public long countSystemRows(char kind) {
            String prefix = HexFormat.of().formatHex(SystemKeys.begin(kind).toByteArray());
            return dumpRows(store.getPublishedSeqno()).stream()
                    .filter(row -> row.startsWith(prefix))
                    .count();
        }

        private void startEngine() {
            runId = eventCount;
            SiteAgreement.configureHints(store, id);
            engine = new Engine(
                    new EngineConfig(
                            id,
                            1_000_000,
                            true,
                            true,
                            EngineConfig.DEFAULT_INITIAL_WINDOW_BYTES,
                            EngineConfig.DEFAULT_HOLD_DELAY_NANOS,
                            Timeouts.DEFAULT,
                            spillSpace),
                    store,
                    this,
                    this,
                    random.split(),
                    List.of());
            decodedEntries.clear();
            decodedSeqno = store.getPublishedSeqno();
            engine.start();
            pollOrder(engine);
        }

        @SuppressWarnings("ReferenceEquality") // The loop of a replaced engine ends.
        private void pollOrder(Engine polledEngine) {
            if (polledEngine != engine) {
                return;
            }
            VirtualCluster.this.schedule(1_000_000, () -> pollOrder(polledEngine));
            if (isWithoutSequencer) {
                return;
            }
            while (!isOutboundBlocked && !blockedPayloads.isEmpty()) {
                sendToSequencer(blockedPayloads.remove());
            }
            if (isInboundBlocked) {
                return;
            }
            while (decodedSeqno - 1 < order.size() && getAgeNanos(decodedSeqno + 1) >= LINK_DELAY_NANOS) {
                decodedEntries.add(
                        engine.decodeEntry(getOrderedEntry(++decodedSeqno).entry()));
                if (prefetchesWhenDecoded) {
                    engine.prefetch(decodedEntries.getLast());
                }
            }
            while (!decodedEntries.isEmpty() && applyIdleNanos <= nowNanos) {
                long delayNanos = getAgeNanos(decodedEntries.element().getSeqno()) - 2 * LINK_DELAY_NANOS;
                if (delayNanos < applyDelayNanos) {
                    break;
                }
                if (replaysInParallel
                        && engine.getParallelReplay()
                                .isWindowDue(decodedEntries.element().getSeqno())) {
                    engine.getParallelReplay().startWindow(decodedEntries.iterator(), Runnable::run, 3);
                }
                DecodedEntry entry = decodedEntries.remove();
                applyIdleNanos = Math.max(applyIdleNanos, nowNanos - 1_000_000)
                        + entry.getMessages().size() * applyNanosPerMessage;
                engine.prefetch(entry);
                engine.applyEntry(entry);
                agreement.recordEntry(id, entry);
                engine.publish(delayNanos);
            }
        }

        private OrderedEntry getOrderedEntry(long seqno) {
            return order.get((int) seqno - 2);
        }

        private long getAgeNanos(long seqno) {
            return nowNanos - getOrderedEntry(seqno).timeNanos();
        }

        private void sendToSequencer(byte[] payload) {
            VirtualSite origin = ReplicaTable.isReplicaId(id) ? getSite(1) : this;
            VirtualCluster.this.schedule(LINK_DELAY_NANOS + submitDelayNanos, () -> {
                Entry entry = new Entry(
                        order.size() + 2L,
                        view,
                        0,
                        new Payload(origin.id, INCARNATION, ++origin.counter, false, payload));
                order.add(new OrderedEntry(nowNanos, entry));
                orderedByteCount += payload.length;
            });
        }

        @Override
        public void submit(byte[] batch) {
            byte[] payload = ReplicaTable.isReplicaId(id)
                    ? new ReplicaHeader(id, runId, store.getPublishedSeqno()).prependTo(batch)
                    : batch;
            if (duplicateDelayNanos > 0) {
                VirtualCluster.this.schedule(duplicateDelayNanos, () -> sendToSequencer(payload));
            }
            if (isOutboundBlocked || isWithoutSequencer || !blockedPayloads.isEmpty()) {
                blockedPayloads.add(payload);
            } else {
                sendToSequencer(payload);
            }
        }

        @Override
        public void endEpoch() {
            blockedPayloads.clear();
        }

        @Override
        public void sendToPeer(int siteId, byte[] message) {
            sentPeerMessageCount++;
            if (!isOutboundBlocked && !getSite(siteId).isInboundBlocked && !getSite(siteId).dropsPeerMessages) {
                VirtualCluster.this.schedule(
                        LINK_DELAY_NANOS, () -> getSite(siteId).engine.handlePeerMessage(id, message));
            }
        }

        @Override
        public List<Cluster.Site> getSites() {
            return sites.stream()
                    .map(site -> new Cluster.Site(site.id, "site-" + site.id, "active", site.id == 1))
                    .toList();
        }

        @Override
        public boolean hasMajority() {
            return !isInboundBlocked && !isOutboundBlocked;
        }

        @Override
        public String findDiskShortage() {
            return diskShortage;
        }

        @Override
        public void reportDivergence(long seqno) {
            divergedSeqno = seqno;
        }

        @Override
        public long getNanoTime() {
            return nowNanos;
        }

        @Override
        public void runInBackground(Runnable task, Executor executor) {
            schedule(task, 0);
        }

        @Override
        public void awaitCompletion(CompletableFuture<?> future) {
            if (Thread.currentThread().equals(eventThread)) {
                runUntil(future::isDone);
            } else {
                future.join();
            }
        }

        @Override
        public long getWallClockMicros() {
            return START_WALL_CLOCK_MICROS + wallClockOffsetMicros + nowNanos / 1000;
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            VirtualCluster.this.schedule(delayNanos, task);
        }
    }
}
