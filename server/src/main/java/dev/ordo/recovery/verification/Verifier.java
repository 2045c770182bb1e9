package dev.ordo.recovery.verification;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.engine.Engine;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.platform.ThreadPriority;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares all rows across the sites. A command in the order fixes the seqno; each site scans its snapshot there on one
 * background thread and sends its checksum through the order, so each site learns by itself whether it differs.
 */
public final class Verifier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Verifier.class);
    /** A site gives no answer to further verifications while this many scans run. */
    private static final int MAX_SCAN_COUNT = 2;

    private static final int MAX_ROUND_COUNT = 16;
    private static final int MAX_REPORT_ATTEMPT_COUNT = 5;

    private final int siteId;
    private final Duration silenceTimeout;
    private final VerifiedSite host;
    private final Semaphore scanPermits = new Semaphore(MAX_SCAN_COUNT);
    private final ExecutorService scanners =
            Executors.newThreadPerTaskExecutor(ThreadPriority.createBackgroundFactory("ordo-verify"));
    /** By seqno. Guarded by this object's monitor. */
    private final NavigableMap<Long, VerificationRound> rounds = new TreeMap<>();

    private volatile boolean isClosed;

    public Verifier(int siteId, Duration silenceTimeout, VerifiedSite host) {
        this.siteId = siteId;
        this.silenceTimeout = silenceTimeout;
        this.host = host;
    }

    /** Returns whether a verification has started after {@code seqno}. */
    public synchronized boolean hasRoundAfter(long seqno) {
        return rounds.higherKey(seqno) != null;
    }

    /** Waits for the sites' answers to the {@link Command.StartVerification} that was applied at {@code seqno}. */
    public synchronized VerificationReport awaitReport(long seqno) throws InterruptedException {
        while (!isClosed) {
            VerificationRound round = rounds.get(seqno);
            if (round == null) {
                break;
            }
            if (round.isFinished(System.nanoTime(), silenceTimeout.toNanos())) {
                return round.createReport();
            }
            TimeUnit.NANOSECONDS.timedWait(this, getProgressInterval().toNanos());
        }
        throw new CancellationException("the verification at seqno=%d was cancelled".formatted(seqno));
    }

    /** Handles an applied command. Called on the apply thread. */
    public void handleCommand(int originId, byte[] encoded, Snapshot snapshot) {
        Command command = Command.decode(encoded);
        if (command instanceof Command.StartVerification) {
            startRound(
                    snapshot,
                    Objects.requireNonNull(Engine.readOrderState(snapshot)).getConfiguration());
        } else {
            handleReport(originId, command);
        }
    }

    /** Starts this site's scan of {@code snapshot}. Called on the apply thread, and does not keep the reference. */
    synchronized void startRound(Snapshot snapshot, Configuration configuration) {
        long seqno = snapshot.getSeqno();
        if (isClosed || rounds.containsKey(seqno)) {
            return;
        }
        List<Integer> replicaIds = ReplicaTable.readAll(snapshot).stream()
                .filter(row -> row.isMember() && row.isRunning())
                .map(ReplicaTable.Row::id)
                .toList();
        rounds.put(seqno, new VerificationRound(seqno, configuration, replicaIds, System.nanoTime()));
        if (rounds.size() > MAX_ROUND_COUNT) {
            rounds.pollFirstEntry();
        }
        if (scanPermits.tryAcquire()) {
            // An open cursor stays readable even if its snapshot expires.
            Cursor cursor = snapshot.scan(new byte[0], null, false, BlockingMode.BLOCKING);
            scanners.execute(() -> CpuPacer.runPaced(() -> scanAndReport(cursor, seqno)));
        }
    }

    /** Records a site's report. Called on the apply thread. */
    void handleReport(int originSiteId, Command command) {
        switch (command) {
            case Command.ReportProgress(long seqno) ->
                updateRound(seqno, round -> round.recordProgress(originSiteId, System.nanoTime()));
            // This site's own result is recorded when it is computed: one in the log may describe a replaced state.
            case Command.ReportChecksum(long seqno, StateChecksum checksum, int lineageSiteId)
            when originSiteId != siteId ->
                updateRound(seqno, round -> round.recordChecksum(originSiteId, checksum, lineageSiteId));
            case Command.ReportDamage(long seqno)
            when originSiteId != siteId -> updateRound(seqno, round -> round.recordDamage(originSiteId));
            default -> {}
        }
    }

    private void scanAndReport(Cursor cursor, long seqno) {
        try {
            StateChecksum checksum;
            try (cursor) {
                checksum = StateChecksum.compute(cursor, new ProgressReporter(seqno));
            } catch (StorageException e) {
                LOG.error("The rows at seqno={} cannot be read: {}", seqno, e.getMessage());
                submitReport(new Command.ReportDamage(seqno));
                updateRound(seqno, round -> round.recordDamage(siteId));

                return;
            } finally {
                scanPermits.release();
            }
            LOG.info("The state at seqno={} has {}", seqno, checksum);
            // The report goes first, because a site that differs stops at once.
            int lineageSiteId = host.getLineageSiteId();
            submitReport(new Command.ReportChecksum(seqno, checksum, lineageSiteId));
            updateRound(seqno, round -> round.recordChecksum(siteId, checksum, lineageSiteId));
        } catch (CancellationException | InterruptedException _) {
            LOG.info("The verification at seqno={} was cancelled", seqno);
        }
    }

    private void submitReport(Command report) throws InterruptedException {
        for (int attempt = 1; attempt <= MAX_REPORT_ATTEMPT_COUNT; attempt++) {
            try {
                host.submitCommand(report).get(silenceTimeout.toNanos(), TimeUnit.NANOSECONDS);
                return;
            } catch (ExecutionException | TimeoutException e) {
                LOG.info("Cannot report a verification result: attempt={}, cause={}", attempt, e.toString());
                Thread.sleep(getProgressInterval());
            }
        }
    }

    private void updateRound(long seqno, Consumer<VerificationRound> update) {
        boolean requiresReplacement;
        boolean isConfirmed;
        synchronized (this) {
            VerificationRound round = rounds.get(seqno);
            if (round == null) {
                return;
            }
            update.accept(round);
            requiresReplacement = round.requiresReplacement(siteId);
            isConfirmed = round.isConfirmed(siteId);
            notifyAll();
        }
        if (requiresReplacement) {
            host.replaceStore("its rows at seqno=%d are unreadable or differ from a majority's".formatted(seqno));
        } else if (isConfirmed) {
            host.confirmStore();
        }
    }

    private Duration getProgressInterval() {
        return silenceTimeout.dividedBy(5);
    }

    /** Tells the other sites regularly that the scan is running, and cancels it when the site closes. */
    private final class ProgressReporter implements LongConsumer {
        private final long seqno;
        private long lastReportNanos = System.nanoTime();

        ProgressReporter(long seqno) {
            this.seqno = seqno;
        }

        @Override
        public void accept(long rowCount) {
            CpuPacer.paceCurrentTask();
            if (isClosed) {
                throw new CancellationException();
            }
            if (System.nanoTime() - lastReportNanos >= getProgressInterval().toNanos()) {
                lastReportNanos = System.nanoTime();
                // A lost report is repeated after the next interval.
                var _ = host.submitCommand(new Command.ReportProgress(seqno));
            }
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            notifyAll();
        }
        scanners.shutdownNow();
        scanners.close();
    }
}
