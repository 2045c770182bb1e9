package dev.ordo.coordinator.build;

import dev.ordo.coordinator.admission.WorkerWaits;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.build.BuildTable;
import dev.ordo.statemachine.build.LocalBuild;
import dev.ordo.statemachine.message.BuildPhase;
import dev.ordo.statemachine.message.Message;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A build as its transaction sees it. The methods that send or wait block the transaction's worker. */
public final class OwnBuild {
    /** Lease renewals wait behind a chunk on a slow link. */
    public static final int CHUNK_BYTES = 16 << 10;

    private static final long MAX_PENDING_BYTES = 2 << 20;
    private static final double MAX_WRITE_PRESSURE = 0.5;
    private static final long CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Once a majority is ready, the other sites get this much time, and as much again as the build has taken. */
    private static final long MIN_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A build that is younger has too few changes for a {@link BuildPhase#SEALING} to be worth two commit latencies. */
    private static final long MIN_SEALED_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record PendingChunk(CompletableFuture<Submitter.Delivery> delivery, int byteCount) {}

    public final long id;
    final Map<Integer, Message.ReportBuild> reportsBySiteId = new ConcurrentHashMap<>();

    private final BuildCoordinator site;
    private final Runnable interruptionCheck;
    private final ArrayDeque<PendingChunk> pendingChunks = new ArrayDeque<>();
    private final long startNanos;
    private volatile BuildPhase phase = BuildPhase.UPLOADING;
    private int chunkCount;
    private long pendingBytes;
    private long waitedNanos;

    OwnBuild(BuildCoordinator site, long id, Runnable interruptionCheck) {
        this.site = site;
        this.id = id;
        this.interruptionCheck = interruptionCheck;
        this.startNanos = site.scheduler.getNanoTime();
    }

    /** Sends the next chunk of the definition, paced so that other transactions pass between the chunks. */
    public void sendChunk(byte[] chunk) {
        String diskShortage = site.cluster.findDiskShortage();
        if (diskShortage != null) {
            throw new SqlException(SqlState.DISK_FULL, "transaction aborted: " + diskShortage);
        }
        Submitter submitter = site.submitter;
        awaitChunks(Math.min(
                MAX_PENDING_BYTES, 2 * Math.min(submitter.getEffectiveWindowBytes(), submitter.getBulkLimitBytes())));
        waitUntil(() -> site.store.getWritePressure() < MAX_WRITE_PRESSURE);
        sendUpdate(BuildPhase.UPLOADING, chunk);
    }

    private void sendUpdate(BuildPhase nextPhase, byte[] chunk) {
        Message message = new Message.UpdateBuild(id, nextPhase, chunkCount++, chunk);
        pendingChunks.add(
                new PendingChunk(site.submitter.submit(message, CHUNK_TIMEOUT_NANOS, null), chunk.length + 1));
        pendingBytes += chunk.length + 1;
    }

    private void awaitChunks(long maxPendingBytes) {
        while (pendingBytes > maxPendingBytes) {
            PendingChunk oldest = pendingChunks.remove();
            pendingBytes -= oldest.byteCount;
            interruptionCheck.run();
            site.scheduler.awaitCompletion(oldest.delivery);
            if (!(oldest.delivery.resultNow() instanceof Submitter.Applied applied)
                    || applied.outcome().isFailure()) {
                throw BuildTable.createEndedError();
            }
        }
    }

    /** Has the sites compute the output, and waits for them. Throws the error of a row that violates a constraint. */
    public void runBuild() {
        sendUpdate(BuildPhase.BUILDING, new byte[0]);
        awaitChunks(0);
        completePhase(BuildPhase.BUILDING);
    }

    /** Waits until the commit will find little left to do. Throws the error of a row that violates a constraint by now. */
    public void prepareCommit() {
        if (phase == BuildPhase.BUILDING
                && !getLocalBuild().header.isUpload()
                && site.scheduler.getNanoTime() - startNanos >= MIN_SEALED_AGE_NANOS) {
            completePhase(BuildPhase.SEALING);
        }
    }

    /** Returns the size of the output, or nothing if other transactions have written its input since the build began. */
    public OptionalLong findStableKeyCount() {
        LocalBuild local = getLocalBuild();
        return local.hasChangedInput()
                ? OptionalLong.empty()
                : OptionalLong.of(local.getStatus().keyCount());
    }

    private void completePhase(BuildPhase nextPhase) {
        long phaseStartNanos = site.scheduler.getNanoTime();
        phase = nextPhase;
        sendPhase();
        waitUntil(this::isMajorityReady);
        long readyNanos = site.scheduler.getNanoTime();
        waitedNanos += readyNanos - phaseStartNanos;
        // A site that is not ready computes the output at the commit, and serves no client meanwhile.
        waitUntil(() -> isMajorityReady()
                && (site.listRunningSiteIds().stream().allMatch(this::isReady)
                        || site.scheduler.getNanoTime() - readyNanos > MIN_GRACE_NANOS + waitedNanos));
    }

    private boolean isMajorityReady() {
        LocalBuild.Status status = getLocalBuild().getStatus();
        if (status.error() != null) {
            throw status.error();
        }
        return status.phase() == phase && site.cluster.isTrueForMajority(this::isReady);
    }

    private boolean isReady(int siteId) {
        Message.ReportBuild report = reportsBySiteId.get(siteId);
        if (report != null && !report.failure().isEmpty()) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "transaction aborted: its build has failed at site %d with %s"
                                    .formatted(siteId, report.failure()))
                    .withHint("See the log of that site, and retry the transaction.");
        }
        return siteId == site.siteId || (report != null && report.phase() == phase);
    }

    private LocalBuild getLocalBuild() {
        LocalBuild local = site.builds.getBuildsById().get(id);
        if (local == null || site.hasLostContact()) {
            throw BuildTable.createEndedError();
        }
        return local;
    }

    private void waitUntil(BooleanSupplier condition) {
        if (condition.getAsBoolean()) {
            return;
        }
        WorkerWaits.runWait(() -> {
            do {
                interruptionCheck.run();
                site.scheduler.awaitCompletion(
                        Futures.createTimed(site.scheduler, site.scheduler.getNanoTime() + POLL_INTERVAL_NANOS));
            } while (!condition.getAsBoolean());
        });
    }

    void sendPhase() {
        site.submitter.send(new Message.UpdateBuild(id, phase, 0, new byte[0]));
    }

    /** Ends the build, unless its commit has. Thread-safe. */
    public void discard() {
        if (site.ownBuildsById.remove(id) != null
                && (phase == BuildPhase.UPLOADING || site.builds.getBuildsById().containsKey(id))) {
            phase = BuildPhase.DISCARDED;
            sendPhase();
        }
    }
}
