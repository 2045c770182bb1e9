package dev.ordo.recovery.startup;

import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.recovery.evidence.IncarnationFile;
import dev.ordo.recovery.evidence.LastRunFile;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.recovery.evidence.VolatileWatermark;
import java.util.ArrayList;
import java.util.List;

/**
 * All decisions of a start, as functions of the evidence, without I/O or clocks. {@link #planStoreSteps} determines the store and the log
 * that the site opens, and {@link #planStart} how far it trusts them. {@link SiteDisk} collects the evidence and executes the plans.
 */
final class StartupPlanner {
    private StartupPlanner() {}

    /** Returns the steps that finish all pending changes. No plan deletes a quarantined store or saved entries. */
    static List<StoreStep> planStoreSteps(StoreEvidence evidence) {
        List<StoreStep> steps = new ArrayList<>(planPendingQuarantine(evidence));
        if (evidence.isMarkedForDiscard()) {
            steps.add(StoreStep.RENAME_DISCARD_MARKER);
        }
        boolean isQuarantined =
                evidence.isQuarantined() || evidence.isQuarantinePending() || evidence.isMarkedForDiscard();
        if (evidence.hasStore() && !isQuarantined && (evidence.isMarkedForDeletion() || evidence.hasReceivedStore())) {
            steps.add(StoreStep.DELETE_STORE);
        }
        if (evidence.isMarkedForDeletion()) {
            steps.add(StoreStep.CLEAR_DELETION_MARKER);
        }
        if (isQuarantined && !evidence.hasReceivedStore()) {
            steps.add(StoreStep.SAVE_TRIMMED_LOG);
            return steps;
        }
        if (isQuarantined) {
            if (evidence.hasStore()) {
                steps.add(StoreStep.BACK_UP_STORE);
            }
            steps.add(StoreStep.RELEASE_QUARANTINE);
        }
        if (evidence.hasReceivedStore()) {
            steps.add(StoreStep.INSTALL_RECEIVED_STORE);
        }
        if (evidence.hasSavedEntries()) {
            steps.add(StoreStep.DISCARD_SAVED_ENTRIES);
        }
        return steps;
    }

    /** Returns the steps that finish the quarantine of a fork, whose log must be gone before the marker exists. */
    static List<StoreStep> planPendingQuarantine(StoreEvidence evidence) {
        if (!evidence.isQuarantinePending()) {
            return List.of();
        }
        return evidence.hasLog()
                ? List.of(StoreStep.DISCARD_LOG, StoreStep.BEGIN_QUARANTINE)
                : List.of(StoreStep.BEGIN_QUARANTINE);
    }

    static StartupPlan planStart(DiskEvidence evidence) {
        List<String> suspicions = listSuspicions(evidence);
        Vote vote = suspicions.isEmpty() ? evidence.vote() : evidence.vote().markSuspect();
        // Release 0.1.0 recorded no incarnations, so an empty list is complete only before the first view.
        boolean knowsPastIncarnations = !evidence.pastIncarnations().isEmpty() || vote.view() == 0;
        return new StartupPlan(
                vote,
                suspicions,
                compareLastRun(evidence),
                vote.isSuspect() ? RunRecord.UNAVAILABLE : compareLastWrite(evidence),
                knowsPastIncarnations,
                vote.isSuspect() ? LogWatermark.Position.NONE : findDurablePosition(evidence.marks()));
    }

    private static LogWatermark.Position findDurablePosition(List<LogWatermark.Mark> marks) {
        return marks.stream()
                .map(LogWatermark.Mark::durable)
                .reduce(LogWatermark.Position.NONE, (first, second) -> second.isAfter(first) ? second : first);
    }

    private static List<String> listSuspicions(DiskEvidence evidence) {
        List<String> suspicions = new ArrayList<>();
        if (evidence.voteDamage() != null) {
            suspicions.add(evidence.voteDamage());
        }
        LogWatermark.Position lastPosition = evidence.log().lastPosition();
        switch (evidence.log().continuity()) {
            case CONTINUES_STORE -> {}
            case STARTS_AFTER_STORE -> suspicions.add("the log does not continue the stored rows");
            case CONFLICTS_WITH_STORE ->
                suspicions.add("the log conflicts with the stored rows at seqno=" + lastPosition.seqno());
            // The store writes no entry to its disk before that entry is durable in the log.
            case ENDS_BEFORE_STORE ->
                suspicions.add("the log ends before the stored rows at seqno=" + lastPosition.seqno());
        }
        for (LogWatermark.Mark mark : evidence.marks()) {
            if (mark.isCopy() || mark.durable().isMissingFrom(evidence.vote(), lastPosition)) {
                suspicions.add("the log is restored or cut short: it ends at seqno=%d, and has held seqno=%d"
                        .formatted(lastPosition.seqno(), mark.durable().seqno()));
            }
        }
        if (evidence.log().damage() != null) {
            suspicions.add(evidence.log().damage());
        }
        return suspicions;
    }

    private static RunRecord compareLastRun(DiskEvidence evidence) {
        LastRunFile.LastRun lastRun = evidence.lastRun();
        if (lastRun == null) {
            return RunRecord.UNAVAILABLE;
        }
        if (lastRun.configurationVersion() > evidence.log().lastConfigurationVersion()) {
            return RunRecord.LATER_CONFIGURATION;
        }
        if (evidence.pastIncarnations().contains(lastRun.incarnation())) {
            return RunRecord.MATCHING;
        }
        // A full list may have dropped the run of a record that could not be updated.
        return evidence.pastIncarnations().size() < IncarnationFile.MAX_INCARNATION_COUNT
                ? RunRecord.LATER_RUN
                : RunRecord.UNAVAILABLE;
    }

    private static RunRecord compareLastWrite(DiskEvidence evidence) {
        VolatileWatermark.LastWrite lastWrite = evidence.lastWrite();
        if (lastWrite == null) {
            return RunRecord.UNAVAILABLE;
        }
        if (lastWrite.isLossRecorded()
                || evidence.vote().precedes(lastWrite.vote())
                || lastWrite
                        .position()
                        .isMissingFrom(evidence.vote(), evidence.log().lastPosition())) {
            return RunRecord.LATER_WRITE;
        }
        List<Long> incarnations = evidence.pastIncarnations();
        return lastWrite.isRecent() && !incarnations.isEmpty() && incarnations.getLast() == lastWrite.incarnation()
                ? RunRecord.COMPLETE
                : RunRecord.UNAVAILABLE;
    }
}
