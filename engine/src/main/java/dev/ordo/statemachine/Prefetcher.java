package dev.ordo.statemachine;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.ChangeCapture;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.RecentConflicts;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.storage.Store;
import java.util.List;

/**
 * Loads, between optimistic and uniform delivery, the rows that the apply thread would otherwise read from the store.
 * Certification of a recent snapshot reads none, so it loads only the reads of old snapshots, and the other reads of a
 * statement that is likely to be executed again. It affects only speed. Thread-safe.
 */
final class Prefetcher {
    /** Beyond this many entries, the store's index of recent writes is too full to prove rows unchanged. */
    private static final long OLD_SNAPSHOT_ENTRY_COUNT = 20_000;

    /** A statement with no more reads than this has read the catalog version and the conflicted row alone. */
    private static final int MIN_READ_COUNT = 2;

    private final Store store;
    private final ChangeCapture changes;

    private final RecentConflicts conflicts;

    Prefetcher(Store store, ChangeCapture changes, RecentConflicts conflicts) {
        this.conflicts = conflicts;
        this.store = store;
        this.changes = changes;
    }

    void prefetch(Message.Commit commit, long seqno, int requestGeneration) {
        RequestTable.prefetch(store, requestGeneration, commit);
        listCapturedKeys(commit).forEach(store::prefetch);
        for (Step step : commit.steps()) {
            if (needsPrefetch(commit, step, seqno)) {
                for (Read read : step.reads()) {
                    if (read.isPointRead()) {
                        store.prefetch(read.key());
                    } else if (read.candidateKeys() != null) {
                        read.candidateKeys().forEach(store::prefetch);
                    } else if (read.kind() == Read.Kind.RANGE && read.end() != null) {
                        store.prefetchRange(read.key(), read.end());
                    }
                }
            }
        }
    }

    boolean needsPrefetch(Message.Commit commit, long seqno) {
        for (Step step : commit.steps()) {
            if (needsPrefetch(commit, step, seqno)) {
                return true;
            }
        }
        return commit.requestKey() != null || !listCapturedKeys(commit).isEmpty();
    }

    private List<byte[]> listCapturedKeys(Message.Commit commit) {
        CapturedTables tables = changes.getTables();
        return tables == null ? List.of() : tables.listReadKeys(commit);
    }

    private boolean needsPrefetch(Message.Commit commit, Step step, long seqno) {
        return seqno - commit.snapshotSeqno() > OLD_SNAPSHOT_ENTRY_COUNT
                || step.findFilteredRange() != null
                || (step.invocation() != null
                        && step.reads().size() > MIN_READ_COUNT
                        && conflicts.findExecutedRead(step.reads()) != null);
    }
}
