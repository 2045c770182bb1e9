package dev.ordo.cli.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import dev.ordo.cli.history.BurstCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * The sequencer crashes with a burst of transactions in flight, and with entries that only it holds. The first site to
 * enter the next view crashes before that view is stable. The scenario fails unless the sites' status shows all that.
 */
final class ViewChangeCrash {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    /** Just below the failure timeout. */
    private static final long FAST_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(350);
    /** By then each lease has run out, and no further transaction is submitted. */
    private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final FaultInjector faults;
    private final int expectedInFlightCount;
    private final List<Process> bursts = new ArrayList<>();
    private final Map<Integer, JsonNode> reportsBySite = new ConcurrentHashMap<>();
    private final AtomicInteger secondTargetSite = new AtomicInteger();
    private final CompletableFuture<JsonNode> secondTargetReport = new CompletableFuture<>();

    ViewChangeCrash(FaultInjector faults, int expectedInFlightCount) {
        this.faults = faults;
        this.expectedInFlightCount = expectedInFlightCount;
    }

    /** Sites run with a wide congestion window meanwhile. The default would keep most of the burst out of the broadcast. */
    void run() throws IOException, InterruptedException {
        Map<Path, String> configurations = new TreeMap<>();
        for (int site : faults.getAllSites()) {
            Path file = faults.cluster.getSiteDirectory(site).resolve("ordo.conf");
            String text = Files.readString(file);
            configurations.put(file, text);
            Files.writeString(
                    file, text.replaceAll("(?m)^engine\\.initial_window.*$", "") + "\nengine.initial_window = 16MB\n");
        }
        ProcessFaults.restartInTurn(faults);
        try {
            runBurst();
        } finally {
            for (Map.Entry<Path, String> configuration : configurations.entrySet()) {
                Files.writeString(configuration.getKey(), configuration.getValue());
            }
        }
        ProcessFaults.restartInTurn(faults);
    }

    private void runBurst() throws IOException, InterruptedException {
        try {
            prepareBursts();
            List<String> unmetConditions = crashTwoSites();
            Thread.sleep(Duration.ofSeconds(5));
            faults.repair();
            for (Process burst : bursts) {
                if (burst.waitFor() != 0) {
                    throw new IOException("a burst process failed");
                }
            }
            if (!unmetConditions.isEmpty()) {
                throw new IOException("the scenario did not arise: " + String.join("; ", unmetConditions));
            }
        } finally {
            secondTargetReport.cancel(false);
            bursts.forEach(Process::destroyForcibly);
        }
    }

    /** Each site's burst runs in a process of its own, as it would on that site's machine. */
    private void prepareBursts() throws IOException, InterruptedException {
        int connectionCount =
                Math.ceilDiv(expectedInFlightCount * 6, 5 * faults.getAllSites().size());
        faults.log("open %,d connections to each site".formatted(connectionCount));
        for (int site : faults.getAllSites()) {
            var builder = new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-XX:+UseSerialGC",
                    "-XX:ActiveProcessorCount=2",
                    BurstCommand.class.getName(),
                    "--data-dir=" + faults.cluster.getPasswordFile().getParent(),
                    "--results=" + faults.history.getPath(),
                    "--site=" + site,
                    "--connections=" + connectionCount);
            builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            bursts.add(builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
        }
        for (Process burst : bursts) {
            if (!BurstCommand.READY.equals(burst.inputReader().readLine())) {
                throw new IOException("a burst process could not open its connections");
            }
        }
        restoreFullFailureTimeout();
        Thread.sleep(Duration.ofSeconds(3));
    }

    /** Sites that have seen no peer pause give a sequencer only half of the timeout, which is too short for the burst. */
    private void restoreFullFailureTimeout() throws IOException, InterruptedException {
        int follower = faults.findSequencer() % faults.getAllSites().size() + 1;
        faults.cluster.getNetwork().blockLinks((source, destination) -> source == follower || destination == follower);
        Thread.sleep(Duration.ofMillis(180));
        faults.cluster.getNetwork().heal();
    }

    private List<String> crashTwoSites() throws IOException, InterruptedException {
        int sequencer = faults.findSequencer();
        long oldView = faults.cluster.getStatus(sequencer).view();
        for (int site : faults.getAllSites()) {
            long pid = Objects.requireNonNull(faults.cluster.getStatus(site).pid());
            ProcessHandle process = ProcessHandle.of(pid).orElseThrow();
            reportsBySite.put(site, faults.cluster.fetchReport(site));
            Thread.ofPlatform()
                    .daemon()
                    .start(() -> watchSite(site, process, site == sequencer ? Long.MAX_VALUE : oldView));
        }
        sendBurst(sequencer);
        Map<Integer, JsonNode> reports = new TreeMap<>(reportsBySite);
        faults.kill(Set.of(sequencer));
        faults.cluster.getNetwork().blockLinks((source, _) -> source == sequencer);
        faults.waitUntil("a site enters a new view", secondTargetReport::isDone);
        faults.kill(Set.of(secondTargetSite.get()));

        long inFlightCount = countInFlight(reports);
        long exclusiveEntryCount = getDurableSeqno(reports, Set.of(sequencer))
                - getDurableSeqno(reports, Sets.difference(faults.getAllSites(), Set.of(sequencer)));
        JsonNode report = secondTargetReport.join();
        long stableView = report.path("recent_views")
                .valueStream()
                .mapToLong(view -> view.path("view").asLong())
                .max()
                .orElse(oldView);
        faults.log(
                "%,d transactions were in flight, and only site %d held the last %d entries; site %d died in view %d, with view %d stable"
                        .formatted(
                                inFlightCount,
                                sequencer,
                                exclusiveEntryCount,
                                secondTargetSite.get(),
                                report.path("view").asLong(),
                                stableView));
        var unmetConditions = new ArrayList<String>();
        if (inFlightCount < expectedInFlightCount) {
            unmetConditions.add("inFlightCount=%d is below %d".formatted(inFlightCount, expectedInFlightCount));
        }
        if (exclusiveEntryCount <= 0) {
            unmetConditions.add("the sequencer held no entry of its own");
        }
        if (stableView != oldView) {
            unmetConditions.add("the view change ended before the second crash");
        }
        return unmetConditions;
    }

    /** If the machine is too slow to submit the burst before an election starts, all links are held until it has. */
    private void sendBurst(int sequencer) throws IOException, InterruptedException {
        faults.expectOutage(Set.of(sequencer));
        faults.log("block what sequencer %d sends, and send the burst".formatted(sequencer));
        faults.cluster.getNetwork().blockLinks((source, _) -> source == sequencer);
        long startNanos = System.nanoTime();
        for (Process burst : bursts) {
            burst.getOutputStream().close();
        }
        // The sequencer's last messages are still on their way.
        Thread.sleep(Duration.ofMillis(200));
        if (!waitForBurst(startNanos + FAST_BURST_NANOS)) {
            faults.expectOutage(faults.getAllSites());
            faults.cluster.getNetwork().blockLinks((_, _) -> true);
            faults.log("hold all links until the burst is in flight");
            waitForBurst(startNanos + MAX_BURST_NANOS);
        }
    }

    private boolean waitForBurst(long deadlineNanos) {
        while (countInFlight(reportsBySite) < expectedInFlightCount) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        return true;
    }

    /** Polls a site's status, and kills it at once if it is the first to pass {@code oldView}. */
    private void watchSite(int site, ProcessHandle process, long oldView) {
        while (!secondTargetReport.isDone()) {
            JsonNode report = faults.cluster.fetchReport(site);
            if (report.path("view").asLong() > oldView && secondTargetSite.compareAndSet(0, site)) {
                faults.expectOutage(Set.of(site));
                process.destroyForcibly();
                secondTargetReport.complete(report);
            } else if (!report.isMissingNode()) {
                reportsBySite.put(site, report);
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    private static long countInFlight(Map<Integer, JsonNode> reports) {
        return reports.values().stream()
                .mapToLong(report -> report.path("in_flight_count").asLong())
                .sum();
    }

    private static long getDurableSeqno(Map<Integer, JsonNode> reports, Set<Integer> sites) {
        return reports.entrySet().stream()
                .filter(entry -> sites.contains(entry.getKey()))
                .mapToLong(entry -> entry.getValue().path("durable_seqno").asLong())
                .max()
                .orElseThrow();
    }
}
