package dev.ordo.transaction.readset;

import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.statemachine.certification.ChangedKeys;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a transaction's large ranges off the apply thread. The origin has their tables watched and validates them on its
 * latest snapshot, so that certification examines only the keys that are written afterwards.
 */
public final class RangeValidation {
    /** Certification scans at most this many rows for one transaction. */
    public static final int MAX_SCANNED_ROW_COUNT = 5000;

    private static final int MAX_LOGGED_KEY_COUNT = 250_000;
    private static final int MAX_CANDIDATE_BYTES = 256 << 10;

    private final Store store;
    private final long snapshotSeqno;
    private long candidateByteCount;

    /** The tables and indexes whose ranges are not scanned again: those with the most rows read. */
    private final Set<Integer> storageIds = new TreeSet<>();

    public RangeValidation(RecordingTransaction transaction) {
        this.store = transaction.database.store;
        this.snapshotSeqno = transaction.getSnapshotSeqno();
        Map<Integer, Long> rowCounts = new TreeMap<>(transaction.readSet.getExtraScanCosts());
        for (Read read : transaction.getReads()) {
            if (read.kind() == Read.Kind.RANGE) {
                rowCounts.merge(TableWatches.getStorageId(read.key()), read.rowCount(), Long::sum);
            }
        }
        rowCounts.remove(-1);
        BackfillScans backfills = transaction.participants.find(BackfillScans.class);
        storageIds.addAll(backfills == null ? List.of() : backfills.listStorageIds());
        storageIds.addAll(listFilteredStorageIds(transaction));
        long scannedRowCount = 0;
        for (Map.Entry<Integer, Long> entry : rowCounts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            scannedRowCount += entry.getValue();
            if (scannedRowCount > MAX_SCANNED_ROW_COUNT) {
                storageIds.add(entry.getKey());
            }
        }
    }

    public static boolean isNeeded(RecordingTransaction transaction) {
        long rowCount = transaction.readSet.getRangeRowCount();
        for (long extraCost : transaction.readSet.getExtraScanCosts().values()) {
            rowCount += extraCost;
        }
        BackfillScans backfills = transaction.participants.find(BackfillScans.class);
        return (rowCount > MAX_SCANNED_ROW_COUNT
                        || (backfills != null && !backfills.isEmpty())
                        || !listFilteredStorageIds(transaction).isEmpty())
                && transaction.isRecording()
                && transaction.database.getClusterVersion() >= ClusterVersion.TABLE_WATCHES;
    }

    /** Returns a future that completes when the missing watches are published, or their requests have timed out. */
    public CompletableFuture<Void> requestWatches(Submitter submitter) {
        try (Snapshot latest = store.acquireSnapshot()) {
            return CompletableFuture.allOf(storageIds.stream()
                    .filter(storageId -> TableWatches.needsRequest(
                            latest,
                            storageId,
                            ClusterRecord.read(latest, BlockingMode.BLOCKING).getOrderedTimeMillis()))
                    .map(storageId -> submitter.submit(new Message.WatchTable(storageId)))
                    .toArray(CompletableFuture[]::new));
        }
    }

    /** Returns steps with watched ranges in place of the large ones. It may take as long as their first scan. */
    public List<Step> validateSteps(List<Step> steps) {
        List<Step> scanned = validateOnLatest(steps, Read.Kind.RANGE);
        // The changes during a long scan could exceed what certification examines.
        return validateOnLatest(scanned, Read.Kind.WATCHED_RANGE);
    }

    private List<Step> validateOnLatest(List<Step> steps, Read.Kind kind) {
        try (Snapshot latest = store.acquireSnapshot()) {
            ChangedKeys log = new ChangedKeys(latest, BlockingMode.BLOCKING, MAX_LOGGED_KEY_COUNT);
            candidateByteCount = 0;
            List<Step> validated = new ArrayList<>();
            for (Step step : steps) {
                List<Read> reads = new ArrayList<>(step.reads());
                reads.replaceAll(
                        read -> read.kind() == kind && storageIds.contains(TableWatches.getStorageId(read.key()))
                                ? validateRange(read, step.invocation() != null, latest, log)
                                : read);
                validated.add(new Step(step.invocation(), reads, step.writes(), step.usesRequestId()));
            }
            return validated;
        }
    }

    private Read validateRange(Read range, boolean isReplayable, Snapshot latest, ChangedKeys log) {
        boolean isWatched = range.kind() == Read.Kind.WATCHED_RANGE;
        List<byte[]> candidateKeys =
                isReplayable && range.candidateKeys() != null ? new ArrayList<>(range.candidateKeys()) : null;
        Set<byte[]> changedKeys = log.findKeys(range, isWatched ? range.validatedSeqno() : snapshotSeqno);
        boolean isUnchanged;
        if (changedKeys != null) {
            isUnchanged = changedKeys.isEmpty();
            if (candidateKeys != null) {
                candidateKeys.addAll(changedKeys);
            }
        } else if (isWatched) {
            return range;
        } else if (candidateKeys == null) {
            isUnchanged = range.isUnchanged(latest, snapshotSeqno, BlockingMode.BLOCKING);
        } else {
            isUnchanged = collectNewerKeys(range, latest, candidateKeys);
        }
        return new Read(
                Read.Kind.WATCHED_RANGE,
                range.key(),
                range.end(),
                isUnchanged ? range.rowCount() : Read.CHANGED,
                latest.getSeqno(),
                candidateKeys != null && tryReserveBytes(candidateKeys) ? candidateKeys : null);
    }

    /** Adds the rows of range that are newer than the snapshot to keys, and returns whether range is unchanged. */
    private boolean collectNewerKeys(Read range, Snapshot latest, List<byte[]> keys) {
        int initialKeyCount = keys.size();
        long rowCount = 0;
        try (Cursor rows = latest.scan(range.key(), range.end(), false, BlockingMode.BLOCKING)) {
            while (keys.size() <= Replayer.MAX_ROW_COUNT && rows.next()) {
                rowCount++;
                if (rows.getSeqno() > snapshotSeqno) {
                    keys.add(rows.getKey());
                }
            }
        }
        return keys.size() == initialKeyCount && rowCount == range.rowCount();
    }

    private boolean tryReserveBytes(List<byte[]> candidateKeys) {
        candidateByteCount +=
                candidateKeys.stream().mapToLong(key -> key.length + 1L).sum();
        return candidateKeys.size() <= Replayer.MAX_ROW_COUNT && candidateByteCount <= MAX_CANDIDATE_BYTES;
    }

    private static List<Integer> listFilteredStorageIds(RecordingTransaction transaction) {
        FilteredScans scans = transaction.participants.find(FilteredScans.class);
        return scans == null ? List.of() : scans.listStorageIds();
    }
}
