package dev.ordo.coordinator.build;

import com.google.common.collect.Maps;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.statemachine.build.BuildTable;
import dev.ordo.statemachine.message.BuildPhase;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.Store;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The builds of this site's transactions: it renews them, and collects the reports of the other sites. Thread-safe. */
public final class BuildCoordinator {
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(BuildTable.TIMEOUT_MILLIS / 12);

    /** A site or replica counts as running for this long after its last lease message. */
    private static final long LIVENESS_NANOS = TimeUnit.SECONDS.toNanos(3);

    final int siteId;
    final Store store;
    final BuildTable builds;
    final Cluster cluster;
    final Scheduler scheduler;
    final Submitter submitter;
    final Map<Long, OwnBuild> ownBuildsById = new ConcurrentHashMap<>();

    private final Map<Integer, Long> leaseNanosBySiteId = new ConcurrentHashMap<>();
    private long nextRenewalNanos;

    public BuildCoordinator(
            int siteId, Store store, BuildTable builds, Cluster cluster, Scheduler scheduler, Submitter submitter) {
        this.siteId = siteId;
        this.store = store;
        this.builds = builds;
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.submitter = submitter;
        this.nextRenewalNanos = scheduler.getNanoTime();
    }

    /** Creates a build with a random id. Its methods call interruptionCheck while they wait. The caller discards it. */
    public OwnBuild openBuild(long id, Runnable interruptionCheck) {
        OwnBuild build = new OwnBuild(this, id, interruptionCheck);
        ownBuildsById.put(id, build);
        return build;
    }

    /** Runs on the scheduler, for each published message. */
    public void handleMessage(Message message, int originSiteId, long nowNanos) {
        if (message instanceof Message.Lease) {
            leaseNanosBySiteId.put(originSiteId, nowNanos);
        } else if (message instanceof Message.ReportBuild report) {
            OwnBuild build = ownBuildsById.get(report.buildId());
            if (build != null) {
                build.reportsBySiteId.put(originSiteId, report);
            }
        }
    }

    /** Runs on the scheduler. */
    public void tick(long nowNanos) {
        if (nowNanos - nextRenewalNanos >= 0) {
            nextRenewalNanos = nowNanos + RENEWAL_INTERVAL_NANOS;
            ownBuildsById.values().forEach(OwnBuild::sendPhase);
            // A discard may have been lost, or have overtaken the first chunk.
            builds.getBuildsById().values().stream()
                    .filter(build -> build.originSiteId == siteId && !ownBuildsById.containsKey(build.id))
                    .forEach(build ->
                            submitter.send(new Message.UpdateBuild(build.id, BuildPhase.DISCARDED, 0, new byte[0])));
        }
    }

    /** Returns whether this site has been cut off for so long that its builds have expired at the others. */
    boolean hasLostContact() {
        long nowNanos = scheduler.getNanoTime();
        return nowNanos - leaseNanosBySiteId.getOrDefault(siteId, nowNanos)
                > TimeUnit.MILLISECONDS.toNanos(BuildTable.TIMEOUT_MILLIS);
    }

    Set<Integer> listRunningSiteIds() {
        long nowNanos = scheduler.getNanoTime();
        return Maps.filterValues(leaseNanosBySiteId, leaseNanos -> nowNanos - leaseNanos < LIVENESS_NANOS)
                .keySet();
    }
}
