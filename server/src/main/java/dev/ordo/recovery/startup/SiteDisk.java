package dev.ordo.recovery.startup;

import com.google.common.io.Closer;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.evidence.AppliedEntryFile;
import dev.ordo.recovery.evidence.CleanStopFile;
import dev.ordo.recovery.evidence.IncarnationFile;
import dev.ordo.recovery.evidence.LastRunFile;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.recovery.evidence.MembershipRecorder;
import dev.ordo.recovery.evidence.StoredVote;
import dev.ordo.recovery.evidence.VolatileWatermark;
import dev.ordo.recovery.evidence.VoterCountFile;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open store and log of a site, the {@link StartupPlan} for them, and the evidence that this run leaves for the next start. */
public final class SiteDisk {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteDisk.class);
    private static final int MAX_SEGMENT_BYTES = 32 << 20;
    private static final int MIN_RETAINED_SEGMENTS = 4;

    public final RocksStore store;
    public final SegmentedLog log;
    public final RecoveredLog recoveredLog;
    public final StartupPlan plan;
    public final LogWatermark watermark;
    public final VolatileWatermark volatileWatermark;

    private final SiteConfiguration configuration;
    private final DataDirectory directory;
    private final CleanStopFile cleanStop;
    private final LastRunFile lastRun;
    private final MembershipRecorder membershipRecorder;

    /**
     * Opens the site's files. After a crash at any point, the next start trusts the disk no more than this one.
     *
     * @param isDiskFull whether the log's spare files must make room first
     * @param closer receives everything that is opened, except the log, which its writer closes
     */
    public SiteDisk(
            SiteConfiguration configuration,
            DataDirectory directory,
            AppliedEntryFile appliedEntry,
            boolean isDiskFull,
            ThreadFactory watermarkThreadFactory,
            Closer closer)
            throws IOException {
        this.configuration = configuration;
        this.directory = directory;
        StoreWithLog files = new StoreWithLog(directory.getPath());
        files.finishPendingQuarantine();
        cleanStop = new CleanStopFile(configuration, directory);
        cleanStop.adoptCurrentCopy();
        log = SegmentedLog.open(directory.getLogDirectory(), (int)
                Math.min(MAX_SEGMENT_BYTES, configuration.getMinLogRetentionBytes() / MIN_RETAINED_SEGMENTS));
        if (isDiskFull) {
            log.adjustSpareFiles(true);
        }
        store = files.openStore(configuration);
        closer.register(store::close);

        OrderState appliedState = StoredOrderState.findPublishedState(store);
        Configuration seedConfiguration = ClusterInitializer.createMembership(configuration.getSites());
        List<LogWatermark.Mark> marks = LogWatermark.readMarks(directory.getWatermarkDirectory());
        LogScan scan = LogScan.scanLog(log, appliedState, seedConfiguration, marks);
        DiskEvidence evidence = collectEvidence(scan.evidence(), marks);
        plan = StartupPlanner.planStart(evidence);
        logPlan(plan, evidence);

        // The vote goes first, because the other writes replace the evidence that may have made it suspect.
        StateFile.write(directory.getVoteFile(), plan.vote().encode());
        recoveredLog = scan.recoveredLog();
        applyPlan(recoveredLog, plan, evidence, log, seedConfiguration);
        if (appliedState != null) {
            VoterCountFile.recordMembership(configuration, recoveredLog.getStableConfiguration());
        }
        lastRun = new LastRunFile(
                configuration,
                recoveredLog.getStableConfiguration(),
                plan.lastRunVerdict().provesRollback());
        Path volatileFile = VolatileWatermark.resolveFile(configuration);
        volatileWatermark = closer.register(new VolatileWatermark(
                volatileFile, plan.vote(), evidence.log().lastPosition(), plan.lastWriteVerdict()));
        appliedEntry.startRun(AppliedEntryFile.resolveVolatileFile(volatileFile), marks);
        watermark = new LogWatermark(directory.getWatermarkDirectory(), plan.durablePosition(), watermarkThreadFactory);
        closer.register(cleanStop::recordStop);
        closer.register(watermark::close);
        membershipRecorder = closer.register(new MembershipRecorder(this::writeMembership, watermarkThreadFactory));
    }

    private void writeMembership(Configuration membership) {
        VoterCountFile.recordMembership(configuration, membership);
        lastRun.recordConfiguration(membership);
    }

    private DiskEvidence collectEvidence(DiskEvidence.Log logEvidence, List<LogWatermark.Mark> marks)
            throws IOException {
        StoredVote vote = StoredVote.readFrom(directory.getVoteFile());
        return new DiskEvidence(
                vote.vote(),
                vote.damage(),
                logEvidence,
                marks,
                IncarnationFile.readIncarnations(directory.getIncarnationFile()),
                LastRunFile.readLastRun(configuration),
                VolatileWatermark.readLastWrite(VolatileWatermark.resolveFile(configuration), directory.getVoteFile()));
    }

    private static void logPlan(StartupPlan plan, DiskEvidence evidence) {
        if (plan.vote().isSuspect()) {
            LOGGER.warn(
                    "This site's disk may have lost writes, so it does not vote before a majority has readmitted it: {}",
                    plan.suspicions().isEmpty() ? "an earlier start found that" : String.join("; ", plan.suspicions()));
        }
        if (plan.lastRunVerdict().provesRollback()) {
            LOGGER.warn(
                    "The data directory is older than the run in file={}, so this site waits for the other sites. If they are lost, run `ordo site recover-majority`",
                    Objects.requireNonNull(evidence.lastRun()).file());
        }
        if (plan.lastWriteVerdict().provesRollback()) {
            LOGGER.warn(
                    "The disk has lost writes, so this site waits for all voters. If they are lost, run `ordo site recover-majority`: the log ends at {}, and has held {}",
                    evidence.log().lastPosition(),
                    Objects.requireNonNull(evidence.lastWrite()).position());
        }
    }

    private static void applyPlan(
            RecoveredLog recoveredLog,
            StartupPlan plan,
            DiskEvidence evidence,
            SegmentedLog log,
            Configuration seedConfiguration) {
        recoveredLog.setRunRecord(plan.getRunRecord());
        recoveredLog.setSeedConfiguration(seedConfiguration);
        if (plan.knowsPastIncarnations()) {
            recoveredLog.setPastIncarnations(evidence.pastIncarnations());
        }
        if (log.hasInvalidTail()) {
            recoveredLog.markTailUncertain();
            LOGGER.warn(
                    "The log record at seqno={} is torn or damaged, so this site waits longer for absent voters, which may hold it",
                    log.getNextSeqno());
        }
    }

    /** Records this run. It must precede the run's first message. */
    public void recordStart(long incarnation) throws IOException {
        IncarnationFile.addIncarnation(directory.getIncarnationFile(), incarnation);
        lastRun.recordStart(incarnation);
        volatileWatermark.recordStart(incarnation);
        if (plan.vote().isSuspect()) {
            lastRun.discardEvidence();
        }
    }

    /** Records published entries. {@code isAdmitted} says whether this run has rejoined, and {@code durableSeqno} how far the log is synced. */
    public void recordApplied(List<Entry> entries, int clusterVersion, boolean isAdmitted, LongSupplier durableSeqno) {
        watermark.recordApplied(entries.getLast());
        // Below that version, a release can run next that would leave these files outdated.
        if (clusterVersion >= ClusterVersion.CORRECTIONS) {
            cleanStop.enableRecording();
            if (isAdmitted) {
                volatileWatermark.startRecording();
            }
        }
        if (isAdmitted) {
            lastRun.discardEvidence();
        }
        for (Entry entry : entries) {
            if (entry.body() instanceof Configuration membership) {
                membershipRecorder.recordMembership(membership, () -> durableSeqno.getAsLong() >= entry.seqno());
            }
        }
    }
}
