package dev.ordo.coordinator.contention;

import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * What a commit in flight means for other transactions. Rows that its client has not seen, or only for their escrow columns,
 * are left out: replay resolves those conflicts.
 *
 * @param exposedWrites its writes of rows whose value its client has seen
 * @param turnKeys the keys of those rows, and the starts of the ranges that it changes after its client has seen them
 * @param claimedKeys the rows that it has claimed with SKIP LOCKED
 */
public record CommitIntents(
        long snapshotSeqno, List<Write> exposedWrites, List<byte[]> turnKeys, List<byte[]> claimedKeys) {
    /** The further reads of a larger transaction are left to certification. */
    static final int MAX_READ_COUNT = 64;

    public static CommitIntents of(Message.Commit commit) {
        CommitIntents intents =
                new CommitIntents(commit.snapshotSeqno(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<Read> exposedRows = new ArrayList<>();
        int rangeCount = 0;
        for (Step step : commit.steps()) {
            Invocation invocation = step.invocation();
            boolean isExposed = invocation != null && invocation.hasExposedRows() && !invocation.returnsEscrowColumn();
            for (Read read : step.reads()) {
                if (read.kind() == Read.Kind.CLAIM) {
                    intents.claimedKeys.add(read.key());
                } else if (isExposed && read.kind() == Read.Kind.VALUE && exposedRows.size() < MAX_READ_COUNT) {
                    exposedRows.add(read);
                } else if (isExposed && read.end() != null && rangeCount++ < MAX_READ_COUNT && writesIn(commit, read)) {
                    intents.turnKeys.add(read.key());
                }
            }
            for (Write write : exposedRows.isEmpty() ? List.<Write>of() : step.writes()) {
                if (isCovered(write.key(), exposedRows)) {
                    if (step.deltas().isEmpty()) { // An incomplete row would cause false predictions.
                        intents.exposedWrites.add(write);
                    }
                    intents.turnKeys.add(write.key());
                }
            }
        }
        return intents;
    }

    private static boolean writesIn(Message.Commit commit, Read range) {
        return commit.steps().stream().anyMatch(step -> step.hasWriteIn(range));
    }

    private static boolean isCovered(byte[] key, List<Read> reads) {
        for (int i = 0; i < reads.size(); i++) {
            if (reads.get(i).coversKey(key)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the client has received rows, which replay must reproduce. A holder of row locks needs no intents to protect them. */
    public static boolean hasExposedRows(Message.Commit commit) {
        if (commit.guards().rowLocks().holdsLocks()) {
            return false;
        }
        List<Step> steps = commit.steps();
        for (int i = 0; i < steps.size(); i++) {
            Invocation invocation = steps.get(i).invocation();
            if (invocation != null && invocation.hasExposedRows()) {
                return true;
            }
        }
        return false;
    }
}
