package dev.ordo.simulation;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Submits random payloads at every site, keeps a digest of the order as its state, and records commit latencies. */
final class PayloadApplication implements Application {
    /** One payload that its origin has applied. */
    record Commit(int siteId, long submittedNanos, long latencyNanos) {}

    private record DigestCheckpoint(byte[] orderState, long digest) implements Checkpoint {
        @Override
        public OrderState getOrderState() {
            return OrderState.decode(orderState);
        }
    }

    private record Pending(long submittedNanos, Runnable onSuccess) {}

    /** The chance that a site ends its submission epoch before a submission. */
    double epochEndProbability;

    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final long meanIntervalNanos;
    private final int maxPayloadBytes;
    private final Map<OrderChecker.EntryId, Long> digests = new HashMap<>();
    private final List<Commit> commits = new ArrayList<>();
    private boolean isLoadStopped;

    PayloadApplication(SimulatedCluster cluster, long meanIntervalNanos, int maxPayloadBytes) {
        this.cluster = cluster;
        this.loop = cluster.loop;
        this.meanIntervalNanos = meanIntervalNanos;
        this.maxPayloadBytes = maxPayloadBytes;
    }

    List<Commit> getCommits() {
        return commits;
    }

    @Override
    public Checkpoint createFoundingCheckpoint(Configuration configuration) {
        return new DigestCheckpoint(OrderState.createFounding(configuration, 1).encode(), 0);
    }

    @Override
    public Replica startReplica(SiteProcess process, Checkpoint checkpoint) {
        DigestReplica replica = new DigestReplica(process, (DigestCheckpoint) checkpoint);
        replica.scheduleSubmission();
        return replica;
    }

    @Override
    public void startProbe(SiteProcess process, Runnable onSuccess) {
        ((DigestReplica) process.replica).submit(onSuccess);
    }

    @Override
    public void stopLoad() {
        isLoadStopped = true;
        epochEndProbability = 0;
    }

    @Override
    public boolean isIdle() {
        return cluster.getProcesses().stream()
                .filter(process -> cluster.checker
                        .getConfiguration()
                        .findSite(process.site.id)
                        .isPresent())
                .allMatch(process -> !process.hasState() || ((DigestReplica) process.replica).pendings.isEmpty());
    }

    private final class DigestReplica implements Replica {
        private final SiteProcess process;
        private final OrderState orderState;
        private final ArrayDeque<Entry> optimisticEntries = new ArrayDeque<>();
        /** The submissions of the current epoch that this site has not applied, by counter. */
        private final TreeMap<Long, Pending> pendings = new TreeMap<>();

        private long digest;

        DigestReplica(SiteProcess process, DigestCheckpoint checkpoint) {
            this.process = process;
            this.orderState = checkpoint.getOrderState();
            this.digest = checkpoint.digest();
        }

        @Override
        public void deliverOptimistic(Entry entry) {
            optimisticEntries.addLast(entry);
        }

        @Override
        public void discardLast() {
            optimisticEntries.removeLast();
        }

        @Override
        public void applyNext() {
            Entry entry = optimisticEntries.removeFirst();
            orderState.apply(entry);
            digest = digest * 0x9E3779B97F4A7C15L + Arrays.hashCode(entry.encode());
            if (digests.computeIfAbsent(OrderChecker.EntryId.of(entry), _ -> digest) != digest) {
                throw new AssertionError(
                        "StateAgreement: siteId=%d, seqno=%d".formatted(process.site.id, entry.seqno()));
            }
            if (entry.body() instanceof Payload payload
                    && payload.incarnation() == process.broadcast.getIncarnation()) {
                Pending pending = pendings.remove(payload.counter());
                if (pending != null) {
                    long latencyNanos = loop.getNowNanos() - pending.submittedNanos();
                    commits.add(new Commit(process.site.id, pending.submittedNanos(), latencyNanos));
                    cluster.answerListener.accept(
                            new Answer(process.site.id, pending.submittedNanos(), loop.getNowNanos(), ""));
                    pending.onSuccess().run();
                }
            }
        }

        @Override
        public void publish() {}

        @Override
        public Checkpoint createCheckpoint() {
            return new DigestCheckpoint(orderState.encode(), digest);
        }

        void scheduleSubmission() {
            process.schedule(loop.random.nextLong(2 * meanIntervalNanos), () -> {
                if (isLoadStopped) {
                    return;
                }
                if (loop.drawChance(epochEndProbability)) {
                    process.broadcast.endSubmissionEpoch();
                    pendings.clear();
                }
                submit(() -> {});
                scheduleSubmission();
            });
        }

        void submit(Runnable onSuccess) {
            byte[] data = new byte[loop.random.nextInt(maxPayloadBytes + 1)];
            loop.random.nextBytes(data);
            pendings.put(cluster.submit(process, data), new Pending(loop.getNowNanos(), onSuccess));
        }
    }
}
