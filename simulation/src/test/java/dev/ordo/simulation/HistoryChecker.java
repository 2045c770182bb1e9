package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.MILLISECOND;

import dev.ordo.simulation.TableModel.Result;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.testkit.SiteAgreement;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks what clients see against a serial execution. It runs each committed transaction on a {@link TableModel}, in
 * the delivered order. Each failure starts with the name of the violated property.
 */
final class HistoryChecker {
    /** The lease's duration, with an allowance for clock drift. */
    private static final long MAX_STALENESS_NANOS = 1530 * MILLISECOND;

    private record AttemptId(ByteBuffer requestKey, int siteId) {}

    private record Commit(long seqno, List<Result> results) {}

    int replayCount;
    int replicaCommitCount;

    /** The checkouts that committed although their escrow value had changed. */
    int escrowCommitCount;

    private final EventLoop loop;
    private final Map<AttemptId, Attempt> attempts = new HashMap<>();
    private final Map<Attempt, Commit> commitsByAttempt = new HashMap<>();

    /** The ids of the commits that have written. */
    private final Set<String> usedRequestIds = new HashSet<>();

    /** By request id: the seqno of its last commit without a write. */
    private final Map<String, Long> fenceSeqnos = new HashMap<>();

    private final TreeMap<Long, TableModel> modelsBySeqno = new TreeMap<>(Map.of(0L, new TableModel()));
    /** The highest seqno that some site had applied, by time. */
    private final TreeMap<Long, Long> seqnosByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    private final SiteAgreement agreement = new SiteAgreement();
    private final Set<Long> appliedSeqnos = new HashSet<>();
    private long acknowledgedSeqno;

    HistoryChecker(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the highest seqno whose commit any client has been told of. */
    long getAcknowledgedSeqno() {
        return acknowledgedSeqno;
    }

    void recordAttempt(Attempt attempt) {
        byte[] requestKey = RequestTable.createRequestKey(StateMachine.FIRST_USER_NAME, attempt.requestId);
        attempts.put(new AttemptId(ByteBuffer.wrap(requestKey), attempt.siteId), attempt);
    }

    void recordApplied(int siteId, DecodedEntry entry) {
        loop.addToDigest(entry.getStateDigest());
        agreement.recordEntry(siteId, entry);
        agreement.assertSitesAgree();
        if (!appliedSeqnos.add(entry.getSeqno())) {
            return;
        }
        seqnosByTime.put(loop.getNowNanos(), entry.getSeqno());
        for (int index = 0; index < entry.getMessages().size(); index++) {
            Outcome outcome = entry.getOutcome(index);
            if (entry.getMessages().get(index) instanceof Message.Commit commit
                    && commit.requestKey() != null
                    && (outcome instanceof Outcome.Applied || outcome instanceof Outcome.Replayed)) {
                replayCount += outcome instanceof Outcome.Replayed ? 1 : 0;
                AttemptId id = new AttemptId(ByteBuffer.wrap(commit.requestKey()), entry.getOriginId());
                replicaCommitCount += ReplicaTable.isReplicaId(id.siteId()) ? 1 : 0;
                recordCommit(attempts.get(id), commit.snapshotSeqno(), entry.getSeqno());
            }
        }
    }

    /** Checks the results so far of a transaction that runs on the snapshot at {@code snapshotSeqno}. */
    void checkSnapshotResults(Attempt attempt, long snapshotSeqno, List<Result> results) {
        TableModel model = modelsBySeqno.floorEntry(snapshotSeqno).getValue().copy();
        checkResults("PrefixRead", attempt, attempt.execute(model, results.size()), results);
    }

    /** Checks the snapshot of a transaction whose first result is not marked stale. */
    void checkFreshness(Attempt attempt, long snapshotSeqno, long requiredSeqno) {
        check(snapshotSeqno >= requiredSeqno, "OwnCommits", attempt);
        long oldSeqno = seqnosByTime
                .floorEntry(loop.getNowNanos() - MAX_STALENESS_NANOS)
                .getValue();
        check(snapshotSeqno >= oldSeqno, "NoUnmarkedStaleRead", attempt);
    }

    void checkAcknowledged(Attempt attempt, long seqno, List<Result> results) {
        Commit commit = commitsByAttempt.get(attempt);
        check(commit != null && commit.seqno() == seqno, "AcknowledgedCommit", attempt);
        checkResults("Serializability", attempt, commit.results(), results);
        acknowledgedSeqno = Math.max(acknowledgedSeqno, seqno);
    }

    void checkRefused(Attempt attempt) {
        attempt.isRefused = true;
        check(!commitsByAttempt.containsKey(attempt), "RefusedNeverCommits", attempt);
    }

    void checkDuplicate(Attempt attempt) {
        check(usedRequestIds.contains(attempt.requestId), "DuplicateHasCommitted", attempt);
    }

    private void recordCommit(Attempt attempt, long snapshotSeqno, long seqno) {
        check(!attempt.isRefused, "RefusedNeverCommits", attempt);
        TableModel model = modelsBySeqno.lastEntry().getValue().copy();
        List<Result> results = attempt.isCheckout
                ? EscrowCheckout.applyCommit(attempt, model, () -> escrowCommitCount++)
                : attempt.execute(model, attempt.operations.size());
        modelsBySeqno.put(seqno, model);
        check(
                commitsByAttempt.put(attempt, new Commit(seqno, results)) == null
                        && !usedRequestIds.contains(attempt.requestId),
                "AtMostOnce",
                attempt);
        check(snapshotSeqno >= fenceSeqnos.getOrDefault(attempt.requestId, 0L), "FencedAttemptNeverCommits", attempt);
        if (attempt.hasWritten(results)) {
            usedRequestIds.add(attempt.requestId);
        } else {
            fenceSeqnos.put(attempt.requestId, seqno);
        }
        check(!results.contains(Result.UNIQUE_VIOLATION), "Serializability", attempt);
        checkResults(
                "Serializability",
                attempt,
                results.subList(0, attempt.receivedResults.size()),
                attempt.receivedResults);
    }

    private static void checkResults(String property, Attempt attempt, List<Result> expected, List<Result> actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("%s: %s, expected=%s, actual=%s".formatted(property, attempt, expected, actual));
        }
    }

    static void check(boolean holds, String property, Object subject) {
        if (!holds) {
            throw new AssertionError(property + ": " + subject);
        }
    }
}
