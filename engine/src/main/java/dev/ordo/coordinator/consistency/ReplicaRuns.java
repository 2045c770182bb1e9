package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Tracks the running replicas, and at a site ends the run of one that has been silent well past its lease. Runs on the
 * scheduler unless a method says otherwise.
 */
public final class ReplicaRuns {
    /** Lets a replica change its upstream, or wait out a view change, without losing its sessions' locks. */
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Run(long lastSeqno, long silentSinceNanos) {}

    private final boolean isSite;
    private final Attachments attachments;
    private final Submitter submitter;
    private final Map<Integer, Run> runsByReplica = new ConcurrentSkipListMap<>();
    private final AtomicIntegerArray siteIdByReplica = new AtomicIntegerArray(ReplicaTable.MAX_REPLICA_ID + 1);
    private long currentSinceNanos;

    public ReplicaRuns(int localId, Store store, Attachments attachments, Submitter submitter, long nowNanos) {
        this.isSite = !ReplicaTable.isReplicaId(localId);
        this.attachments = attachments;
        this.submitter = submitter;
        this.currentSinceNanos = nowNanos;
        try (Snapshot snapshot = store.acquireSnapshot()) {
            for (ReplicaTable.Row row : ReplicaTable.readAll(snapshot)) {
                if (row.isRunning()) {
                    runsByReplica.put(row.id(), new Run(row.lastSeqno(), nowNanos));
                }
            }
        }
    }

    /** Returns the site that ordered the running replica's last payload, or 0. Thread-safe. */
    public int getSiteId(int replicaId) {
        return siteIdByReplica.get(replicaId);
    }

    /** Thread-safe. */
    Set<Integer> getRunningIds() {
        return runsByReplica.keySet();
    }

    /** Notes a published entry that was not ignored. */
    public void handleEntry(DecodedEntry entry, long nowNanos) {
        if (ReplicaTable.isReplicaId(entry.getOriginId())) {
            runsByReplica.put(entry.getOriginId(), new Run(entry.getSeqno(), nowNanos));
            siteIdByReplica.set(entry.getOriginId(), entry.getOriginSiteId());
        }
    }

    public void handleRunEnd(int replicaId, long seqno) {
        runsByReplica.remove(replicaId);
        siteIdByReplica.set(replicaId, 0);
        attachments.handleRunEnd(replicaId, seqno);
    }

    /** Silence counts only while this site is current, since otherwise the order itself may be stalled. */
    public void tick(boolean isCurrent, long nowNanos) {
        if (!isCurrent) {
            currentSinceNanos = nowNanos;
        }
        if (!isSite || nowNanos - currentSinceNanos < SILENCE_TIMEOUT_NANOS) {
            return;
        }
        runsByReplica.replaceAll((replicaId, run) -> {
            if (nowNanos - run.silentSinceNanos() < SILENCE_TIMEOUT_NANOS
                    || nowNanos - attachments.getLeaseEndNanos(replicaId) < SILENCE_TIMEOUT_NANOS) {
                return run;
            }
            submitter.send(new Message.EndReplicaRun(replicaId, run.lastSeqno()));
            return new Run(run.lastSeqno(), nowNanos);
        });
    }
}
