package dev.ordo.coordinator.build;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.admission.WorkerWaits;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.build.BuildSeal;
import dev.ordo.statemachine.build.BuildTable;
import dev.ordo.statemachine.build.LocalBuild;
import dev.ordo.statemachine.message.BuildPhase;
import dev.ordo.statemachine.message.Message;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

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

    /** Without seals, a build that is younger has too few changes for a {@link BuildPhase#SEALING} to be worth two commit latencies. */
    private static final long MIN_SEALED_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_SEAL_COUNT = 10;

    private record PendingChunk(CompletableFuture<Submitter.Delivery> delivery, int byteCount) {}

    public final long id;
    final Map<Integer, Message.ReportBuild> reportsBySiteId = new ConcurrentHashMap<>();

    private final BuildCoordinator site;
    private final Runnable interruptionCheck;
    private final ArrayDeque<PendingChunk> pendingChunks = new ArrayDeque<>();
    private final long startNanos;
    private volatile BuildPhase phase = BuildPhase.UPLOADING;

    /** Null until the first seal. */
    private volatile Message.@Nullable UpdateBuild seal;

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
        sendChunk(chunk, true);
    }

    /** A chunk that adds no rows is sent also while the disks are nearly full. */
    public void sendChunk(byte[] chunk, boolean mayAddRows) {
        if (mayAddRows) {
            checkDiskSpace();
        }
        Submitter submitter = site.submitter;
        awaitChunks(Math.min(
                MAX_PENDING_BYTES, 2 * Math.min(submitter.getEffectiveWindowBytes(), submitter.getBulkLimitBytes())));
        waitUntil(() -> site.store.getWritePressure() < MAX_WRITE_PRESSURE);
        sendUpdate(BuildPhase.UPLOADING, chunk);
    }

    private void checkDiskSpace() {
        String diskShortage = site.cluster.findDiskShortage();
        if (diskShortage != null) {
            throw new SqlException(SqlState.DISK_FULL, "transaction aborted: " + diskShortage);
        }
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
        completePhase(List.of(this), BuildPhase.BUILDING);
    }

    /**
     * Waits until the commit of builds will find little left to do. Throws the error of a row that violates a constraint by now.
     *
     * @param hasSeals whether the cluster version bounds that work, by a {@link BuildSeal}
     */
    public static void prepareCommit(List<OwnBuild> builds, boolean hasSeals) {
        List<OwnBuild> tableBuilds = builds.stream()
                .filter(build -> !build.getLocalBuild().header.isUpload())
                .toList();
        if (!hasSeals) {
            completePhase(
                    tableBuilds.stream()
                            .filter(build -> build.phase == BuildPhase.BUILDING
                                    && build.site.scheduler.getNanoTime() - build.startNanos >= MIN_SEALED_AGE_NANOS)
                            .toList(),
                    BuildPhase.SEALING);
            return;
        }
        for (int sealCount = 0; !areSealed(tableBuilds); sealCount++) {
            if (sealCount == MAX_SEAL_COUNT) {
                throw BuildTable.createBacklogError();
            }
            tableBuilds.forEach(OwnBuild::createNextSeal);
            completePhase(tableBuilds, BuildPhase.SEALING);
        }
    }

    private static boolean areSealed(List<OwnBuild> builds) {
        long chargedWork = builds.stream()
                .mapToLong(build -> build.getLocalBuild().getChargedWork())
                .sum();
        // The rest is for the writes until the commit is ordered.
        return chargedWork <= BuildSeal.MAX_COMMIT_WORK * 2 / 3
                && builds.stream().allMatch(OwnBuild::isAllowanceSufficient);
    }

    private void createNextSeal() {
        seal = new Message.UpdateBuild(
                id,
                BuildPhase.SEALING,
                0,
                new byte[0],
                getRound() + 1,
                Math.clamp(2L * getPeakWorkPerByte(), BuildSeal.MIN_WORK_PER_BYTE, Integer.MAX_VALUE));
    }

    private int getRound() {
        Message.UpdateBuild current = seal;
        return current == null ? 0 : current.round();
    }

    private int getPeakWorkPerByte() {
        return reportsBySiteId.values().stream()
                .mapToInt(Message.ReportBuild::workPerByte)
                .reduce(getLocalBuild().getPeakWorkPerByte(), Math::max);
    }

    private boolean isAllowanceSufficient() {
        Message.UpdateBuild current = seal;
        return current != null
                && getPeakWorkPerByte() <= current.workPerByte()
                && !getLocalBuild().getStatus().needsNewSeal();
    }

    /** Returns the size of the output, or nothing if other transactions have written its input since the build began. */
    public OptionalLong findStableKeyCount() {
        LocalBuild local = getLocalBuild();
        return local.hasChangedInput()
                ? OptionalLong.empty()
                : OptionalLong.of(local.getStatus().keyCount());
    }

    /** The builds pass it together, so that none gets a backlog while the transaction waits for another. */
    private static void completePhase(List<OwnBuild> builds, BuildPhase nextPhase) {
        if (builds.isEmpty()) {
            return;
        }
        OwnBuild first = builds.getFirst();
        Scheduler scheduler = first.site.scheduler;
        long phaseStartNanos = scheduler.getNanoTime();
        for (OwnBuild build : builds) {
            build.phase = nextPhase;
            build.sendPhase();
        }
        first.waitUntil(() -> builds.stream().allMatch(OwnBuild::isMajorityReady));
        long readyNanos = scheduler.getNanoTime();
        builds.forEach(build -> build.waitedNanos += readyNanos - phaseStartNanos);
        // A site that is not ready computes the output at the commit, and serves no client meanwhile.
        first.waitUntil(() -> builds.stream()
                .allMatch(build -> build.isMajorityReady()
                        && (build.site.listRunningSiteIds().stream().allMatch(build::hasFinished)
                                || scheduler.getNanoTime() - readyNanos > MIN_GRACE_NANOS + build.waitedNanos)));
    }

    private boolean isMajorityReady() {
        LocalBuild.Status status = getLocalBuild().getStatus();
        if (status.error() != null && !status.needsNewSeal()) {
            throw status.error();
        }
        if (!getLocalBuild().header.isUpload()) {
            checkDiskSpace(); // The sites write the output now, and would do so through their reserve.
        }
        return status.phase() == phase && status.round() == getRound() && site.cluster.isTrueForMajority(this::isReady);
    }

    private boolean mayBecomeReady(int siteId) {
        return !hasLocalFailure(siteId)
                && (siteId == site.siteId || site.listRunningSiteIds().contains(siteId));
    }

    private boolean hasFinished(int siteId) {
        return isReady(siteId) || hasLocalFailure(siteId);
    }

    /**
     * A large transaction commits without such a site, as a small one does. The site applies it once its disk works. A migration
     * passes over a replica or a standby only: a voter on which its output does not fit could apply nothing further, not even a DROP.
     * A voter whose heap is too small would have to copy all rows.
     */
    private boolean hasLocalFailure(int siteId) {
        Message.ReportBuild report = reportsBySiteId.get(siteId);
        return report != null
                && (report.failure().endsWith(SqlState.IO_ERROR.code()) || isOutOfMemory(report))
                && (!site.cluster.listVoterIds().contains(siteId)
                        || getLocalBuild().header.isUpload());
    }

    private static boolean isOutOfMemory(Message.ReportBuild report) {
        return report.failure().endsWith(SqlState.OUT_OF_MEMORY.code());
    }

    private boolean isReady(int siteId) {
        Message.ReportBuild report = reportsBySiteId.get(siteId);
        if (hasLocalFailure(siteId) && site.cluster.isTrueForMajority(this::mayBecomeReady)) {
            return false;
        }
        if (report != null && !report.failure().isEmpty()) {
            throw new SqlException(
                            isOutOfMemory(report) ? SqlState.OUT_OF_MEMORY : SqlState.SERIALIZATION_FAILURE,
                            "transaction aborted: its build has failed at site %d with %s"
                                    .formatted(siteId, report.failure()))
                    .withHint("See the log of that site, and retry the transaction.");
        }
        return siteId == site.siteId || (report != null && report.phase() == phase && report.round() == getRound());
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
        Message.UpdateBuild current = seal;
        site.submitter.send(
                current != null && phase == BuildPhase.SEALING
                        ? current
                        : new Message.UpdateBuild(id, phase, 0, new byte[0]));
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
