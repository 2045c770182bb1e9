package dev.ordo.recovery.startup;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.evidence.IncarnationFile;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.recovery.evidence.LogWatermark.Mark;
import dev.ordo.recovery.evidence.LogWatermark.Position;
import dev.ordo.server.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a starting site found in its log and its vote. The vote is suspect if the disk may have lost writes. */
public record LogRecovery(Vote vote, RecoveredLog recoveredLog) {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

    /**
     * Reads the log and the vote, and makes the returned vote durable.
     *
     * @param appliedState the state in the store, or null if the store is empty
     * @param seedConfiguration the sites to contact if nothing on the disk names any
     */
    public static LogRecovery recoverLog(
            SegmentedLog log,
            DataDirectory directory,
            @Nullable OrderState appliedState,
            Configuration seedConfiguration)
            throws IOException {
        List<String> suspicions = new ArrayList<>();
        Path voteFile = directory.getVoteFile();
        Vote vote = readVote(voteFile, suspicions);
        List<Mark> marks = LogWatermark.readMarks(directory.getWatermarkDirectory());
        RecoveredLog recoveredLog = readEntries(log, appliedState, seedConfiguration, marks, suspicions);
        Position lastPosition = new Position(recoveredLog.getLastView(), recoveredLog.getLastSeqno());
        for (Mark mark : marks) {
            if (mark.isCopy() || mark.durable().isMissingFrom(vote, lastPosition)) {
                suspicions.add("the log is restored or cut short: it ends at seqno=%d, and has held seqno=%d"
                        .formatted(lastPosition.seqno(), mark.durable().seqno()));
            }
        }
        List<Long> incarnations = IncarnationFile.readIncarnations(directory.getIncarnationFile());
        // Release 0.1.0 recorded no incarnations, so an empty list is complete only before the first view.
        if (!incarnations.isEmpty() || vote.view() == 0) {
            recoveredLog.setPastIncarnations(incarnations);
        }
        recoveredLog.setSeedConfiguration(seedConfiguration);
        if (log.hasInvalidTail()) {
            recoveredLog.markTailUncertain();
            LOGGER.warn(
                    "The log record at seqno={} is torn or damaged, so this site waits longer for absent voters, which may hold it",
                    log.getNextSeqno());
        }
        log.getDamage().ifPresent(suspicions::add);
        if (!suspicions.isEmpty()) {
            vote = vote.markSuspect();
        }
        if (vote.isSuspect()) {
            LOGGER.warn(
                    "This site's disk may have lost writes, so it does not vote before a majority has readmitted it: {}",
                    suspicions.isEmpty() ? "an earlier start found that" : String.join("; ", suspicions));
        }
        StateFile.write(voteFile, vote.encode());
        return new LogRecovery(vote, recoveredLog);
    }

    /** Makes the next start treat the disk as suspect. The site must be stopped. */
    public static void markSuspect(Path voteFile) throws IOException {
        StateFile.write(
                voteFile, readVote(voteFile, new ArrayList<>()).markSuspect().encode());
    }

    private static Vote readVote(Path voteFile, List<String> suspicions) throws IOException {
        try {
            StateFile.Content content = StateFile.read(voteFile);
            if (content.isCopy()) {
                suspicions.add(voteFile + " is a restored copy");
            }
            return Vote.decode(content.bytes());
        } catch (CorruptionException exception) {
            suspicions.add(String.valueOf(exception.getMessage()));
            return Vote.LOST;
        }
    }

    private static RecoveredLog readEntries(
            SegmentedLog log,
            @Nullable OrderState appliedState,
            Configuration seedConfiguration,
            List<Mark> marks,
            List<String> suspicions)
            throws IOException {
        OrderState logBase = log.getBase().length == 0 ? null : OrderState.decode(log.getBase());
        OrderState start = logBase;
        if (appliedState != null
                && (logBase == null
                        || (logBase.getSeqno() <= appliedState.getSeqno()
                                && logBase.getView() <= appliedState.getView()))) {
            start = appliedState;
        }
        if (start == null || log.getFirstSeqno() > start.getSeqno() + 1) {
            suspicions.add("the log does not continue the stored rows");
            return appliedState == null
                    ? RecoveredLog.createEmpty(seedConfiguration)
                    : RecoveredLog.create(appliedState);
        }
        RecoveredLog recoveredLog = appliedState != null
                        && appliedState.getSeqno() == start.getSeqno()
                        && appliedState.getView() == start.getView()
                ? RecoveredLog.create(start)
                : RecoveredLog.createWithoutState(start);
        log.recoverRecords(start.getSeqno(), record -> {
            Entry entry = Entry.decode(record);
            recoveredLog.add(entry);
            if (!recoveredLog.isSuperseded()
                    && marks.stream().anyMatch(mark -> mark.applied().equals(Position.of(entry)))) {
                recoveredLog.markStable(entry.seqno());
            }
        });
        recoveredLog.setFirstSeqno(log.getFirstSeqno());
        if (recoveredLog.isSuperseded()) {
            suspicions.add("the log conflicts with the stored rows at seqno=" + start.getSeqno());
        }
        long lastSeqno = Math.max(log.getNextSeqno() - 1, logBase == null ? 0 : logBase.getSeqno());
        if (lastSeqno < start.getSeqno()) {
            suspicions.add("the log ends at seqno=%d, before the stored rows at seqno=%d"
                    .formatted(lastSeqno, start.getSeqno()));
        }
        return recoveredLog;
    }
}
