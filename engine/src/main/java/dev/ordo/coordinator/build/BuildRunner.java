package dev.ordo.coordinator.build;

import static java.util.Objects.requireNonNull;

import dev.ordo.bulk.BuildPacer;
import dev.ordo.bulk.BuildWorkers;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.statemachine.build.BuildTable;
import dev.ordo.statemachine.build.LocalBuild;
import dev.ordo.statemachine.message.BuildPhase;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.platform.ThreadPriority;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Prepares every build at this site, and reports each completed phase through the order. Runs on the scheduler. */
public final class BuildRunner {
    /** Each first pass takes up to a thirty-second of the heap. */
    private static final int MAX_FIRST_PASS_COUNT = 3;

    /** A transaction seals all its builds at once, and has one for each partition. */
    private static final int MAX_STEP_COUNT = 16;

    private static final ThreadFactory THREADS = ThreadPriority.createBackgroundFactory("ordo-build");

    /** A commit may wait for these threads, so they have the normal priority. */
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            MAX_STEP_COUNT,
            MAX_STEP_COUNT,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            ThreadPriority.createLoweredFactory("ordo-build-follow", 0));

    private final BuildTable builds;
    private final Scheduler scheduler;
    private final Submitter submitter;
    private final Set<LocalBuild> runningBuilds = ConcurrentHashMap.newKeySet();
    private final Map<Long, Message.ReportBuild> sentReportsById = new HashMap<>();

    public BuildRunner(BuildTable builds, Scheduler scheduler, Submitter submitter) {
        executor.allowCoreThreadTimeOut(true);
        this.builds = builds;
        this.scheduler = scheduler;
        this.submitter = submitter;
        builds.setPacer(new BuildPacer(
                BuildRunner::createPacedThread,
                CpuPacer::paceCurrentTask,
                task -> scheduler.runInBackground(task, executor)));
    }

    /** Returns the workers for a pass outside the order. */
    public static BuildWorkers createWorkers() {
        return new BuildWorkers(CpuPacer::paceCurrentTask, BuildRunner::createPacedThread);
    }

    private static Thread createPacedThread(Runnable task) {
        return THREADS.newThread(() -> CpuPacer.runPaced(task));
    }

    public void tick() {
        sentReportsById.keySet().retainAll(builds.getBuildsById().keySet());
        for (LocalBuild build : builds.getBuildsById().values()) {
            sendReport(build);
            if (build.needsStep()
                    && (!isInFirstPass(build)
                            || runningBuilds.stream()
                                            .filter(BuildRunner::isInFirstPass)
                                            .count()
                                    < MAX_FIRST_PASS_COUNT)
                    && runningBuilds.add(build)) {
                scheduler.runInBackground(() -> runStep(build), executor);
            }
        }
    }

    private static boolean isInFirstPass(LocalBuild build) {
        return build.getStatus().phase() == BuildPhase.UPLOADING;
    }

    private void runStep(LocalBuild build) {
        try {
            build.runStep();
        } finally {
            runningBuilds.remove(build);
        }
    }

    private void sendReport(LocalBuild build) {
        LocalBuild.Status status = build.getStatus();
        Message.ReportBuild report = new Message.ReportBuild(
                build.id,
                status.phase(),
                status.hasFailed()
                        ? "SQLSTATE " + requireNonNull(status.error()).code()
                        : "",
                status.round(),
                build.getPeakWorkPerByte());
        Message.ReportBuild sent = sentReportsById.get(build.id);
        if (status.phase() != BuildPhase.UPLOADING
                && (sent == null
                        || sent.phase() != report.phase()
                        || sent.round() != report.round()
                        || !sent.failure().equals(report.failure()))) {
            sentReportsById.put(build.id, report);
            Futures.whenDone(submitter.submit(report), delivery -> {
                if (!(delivery instanceof Submitter.Applied)) {
                    scheduler.schedule(() -> sentReportsById.remove(build.id), 0);
                }
            });
        }
    }
}
