package dev.ordo.recovery.startup;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.log.SegmentedLog;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.recovery.startup.DiskEvidence.Continuity;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of a starting site's log that continue its store. */
record LogScan(RecoveredLog recoveredLog, DiskEvidence.Log evidence) {
    /**
     * @param appliedState the state in the store, or null if the store is empty
     * @param seedConfiguration the sites to contact if nothing on the disk names any
     */
    static LogScan scanLog(
            SegmentedLog log,
            @Nullable OrderState appliedState,
            Configuration seedConfiguration,
            List<LogWatermark.Mark> marks)
            throws IOException {
        OrderState logBase = log.getBase().length == 0 ? null : OrderState.decode(log.getBase());
        boolean startsAtStore = appliedState != null && (logBase == null || !isLater(logBase, appliedState));
        OrderState start = startsAtStore ? appliedState : logBase;
        if (start == null || log.getFirstSeqno() > start.getSeqno() + 1) {
            return describeLog(
                    log,
                    appliedState == null
                            ? RecoveredLog.createEmpty(seedConfiguration)
                            : RecoveredLog.create(appliedState),
                    Continuity.STARTS_AFTER_STORE);
        }
        RecoveredLog recoveredLog = startsAtStore ? RecoveredLog.create(start) : RecoveredLog.createWithoutState(start);
        log.recoverRecords(start.getSeqno(), record -> {
            Entry entry = Entry.decode(record);
            recoveredLog.add(entry);
            if (!recoveredLog.isSuperseded()
                    && marks.stream()
                            .anyMatch(mark -> mark.applied().view() == entry.view()
                                    && mark.applied().seqno() >= entry.seqno())) {
                recoveredLog.markStable(entry.seqno());
            }
        });
        recoveredLog.setFirstSeqno(log.getFirstSeqno());
        if (recoveredLog.isSuperseded()) {
            return describeLog(log, recoveredLog, Continuity.CONFLICTS_WITH_STORE);
        }
        long lastSeqno = Math.max(log.getNextSeqno() - 1, logBase == null ? 0 : logBase.getSeqno());
        return describeLog(
                log,
                recoveredLog,
                lastSeqno < start.getSeqno() ? Continuity.ENDS_BEFORE_STORE : Continuity.CONTINUES_STORE);
    }

    /** Returns whether a state transfer has reset the log to a checkpoint that the store does not reach. */
    static boolean isLater(OrderState logBase, OrderState storedState) {
        return logBase.getSeqno() > storedState.getSeqno() || logBase.getView() > storedState.getView();
    }

    private static LogScan describeLog(SegmentedLog log, RecoveredLog recoveredLog, Continuity continuity) {
        return new LogScan(
                recoveredLog,
                new DiskEvidence.Log(
                        continuity,
                        new LogWatermark.Position(recoveredLog.getLastView(), recoveredLog.getLastSeqno()),
                        recoveredLog.getLastConfigurationVersion(),
                        log.getDamage().orElse(null)));
    }
}
