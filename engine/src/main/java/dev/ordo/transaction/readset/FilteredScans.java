package dev.ordo.transaction.readset;

import com.google.common.base.Suppliers;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.evaluation.PredicatePlanning;
import dev.ordo.statemachine.evaluation.PredicateValidator;
import dev.ordo.statemachine.evaluation.Replayer;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps changes of the rows that a transaction's filtered scans have rejected from aborting it. Replay gets the matched keys
 * as its candidates. A scan that replay cannot repeat becomes a {@link PredicateRead}.
 */
public final class FilteredScans implements TransactionParticipant {
    private static final int MAX_SCAN_COUNT = 16;
    private static final int MAX_PARTITION_SCAN_COUNT = 64;

    /** A smaller scan rarely conflicts, so only a migration has its table watched for it. */
    private static final int MIN_ROW_COUNT = 1000;

    /** During a longer scan, more rows may change than replay can read. */
    private static final int MAX_REPLAYED_ROW_COUNT = 500_000;

    /** So many exact matches would make a transaction too large for replay. */
    private static final int MAX_SINGLE_KEY_COUNT = 20_000;

    /** A completed scan. readIndexes locates its range, and the rows that it read through an index, in the transaction's reads. */
    private record Scan(
            Read range,
            int storageId,
            boolean isSecondary,
            boolean isPartition,
            boolean readsSetting,
            Object definition,
            BitSet readIndexes) {}

    /** totalRowCount includes the statement's scans of other partitions. */
    private record ScanStep(Scan scan, long totalRowCount, int stepIndex, CapturedStatement statement) {}

    private final RecordingTransaction transaction;
    private final List<ScanStep> scanSteps = new ArrayList<>();
    private final List<Scan> predicateScans = new ArrayList<>();
    private final List<Scan> currentScans = new ArrayList<>();
    private int matchedKeyCount;
    private long statementCount;
    private long rejectedRowCount;

    private FilteredScans(RecordingTransaction transaction) {
        this.transaction = transaction;
    }

    public static FilteredScans of(RecordingTransaction transaction) {
        FilteredScans known = transaction.participants.find(FilteredScans.class);
        return known != null ? known : transaction.participants.add(new FilteredScans(transaction));
    }

    @Override
    public int createSavepoint() {
        currentScans.clear();
        rejectedRowCount = 0;
        statementCount++;
        return 0;
    }

    /** Returns the number of rows that the running statement's scan has rejected, if replay omits them. */
    public long getOmittedRowCount() {
        return rejectedRowCount > RangeValidation.MAX_SCANNED_ROW_COUNT ? rejectedRowCount : 0;
    }

    public KeyValueCursor recordScan(KeyValueCursor entries, RowFilter filter) {
        return new RecordingCursor(entries, filter);
    }

    /**
     * Keeps the scans of statement, which has completed and is about to become a step, if the commit may need them.
     *
     * @param mayHaveChangedSettings whether the captured settings may differ from those with which a row was tested
     */
    public void keepScan(PreparedSql statement, boolean mayHaveChangedSettings, Supplier<CapturedStatement> inputs) {
        if (currentScans.isEmpty()) {
            return;
        }
        long totalRowCount =
                currentScans.stream().mapToLong(scan -> scan.range().rowCount()).sum();
        if ((totalRowCount < MIN_ROW_COUNT && !transaction.hasStructuralWrites() && statement.isReadOnly())
                || !SqlEngine.mayHaveRowFilter(statement)) {
            return;
        }
        boolean isPartition = currentScans.getFirst().isPartition();
        long freeCount = (isPartition ? MAX_PARTITION_SCAN_COUNT : MAX_SCAN_COUNT)
                - scanSteps.stream()
                        .filter(step -> step.scan().isPartition() == isPartition)
                        .count();
        Supplier<CapturedStatement> captured = Suppliers.memoize(inputs::get);
        List<Scan> largestScans = currentScans.stream()
                .filter(scan -> !(scan.readsSetting() && mayHaveChangedSettings))
                .sorted(Comparator.comparingLong(scan -> -scan.range().rowCount()))
                .limit(freeCount)
                .toList();
        largestScans.forEach(
                scan -> scanSteps.add(new ScanStep(scan, totalRowCount, transaction.getStepCount(), captured.get())));
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        scanSteps.removeIf(step -> step.stepIndex() >= savepoint.stepCount());
    }

    /** Returns the ids of the tables whose change logs the predicate reads rely on. */
    List<Integer> listStorageIds() {
        return scanSteps.isEmpty()
                ? List.of()
                : scanSteps.stream()
                        .filter(this::needsPredicate)
                        .map(step -> step.scan().storageId())
                        .toList();
    }

    private boolean needsPredicate(ScanStep step) {
        long rowCount = step.totalRowCount();
        if (!transaction.isRecording()
                || (rowCount < MIN_ROW_COUNT && !transaction.hasStructuralWrites())
                || (transaction.findSpill() != null
                        && (step.scan().range().rowCount() < MIN_ROW_COUNT
                                || step.scan().isSecondary()))) {
            return false;
        }
        if (!transaction.isReplayable()) {
            return true;
        }
        // The replay of an earlier step could write a row that satisfies the condition.
        return (transaction.getSteps().get(step.stepIndex()).statement() == null
                        || rowCount
                                > (step.scan().isSecondary()
                                        ? RangeValidation.MAX_SCANNED_ROW_COUNT
                                        : MAX_REPLAYED_ROW_COUNT))
                && transaction.getSteps().subList(0, step.stepIndex()).stream()
                        .allMatch(earlier -> earlier.statement() == null
                                || earlier.statement().statement().isReadOnly());
    }

    /** Replaces the reads of each scan whose matches are unchanged by those matches. It scans each range twice. */
    @Override
    public void prepareCommit(CommitBuilder commit) {
        if (scanSteps.isEmpty()) {
            return;
        }
        long transactionTimestamp = commit.getTransactionTimestamp();
        List<PredicateRead> predicates = new ArrayList<>();

        List<ScanStep> selected =
                scanSteps.stream().filter(this::needsPredicate).toList();
        scanSteps.clear();
        PredicatePlanning planning = BackfillScans.planMembers(transaction, transactionTimestamp);
        for (ScanStep step : selected) {
            Invocation invocation = step.statement()
                    .createPredicateInvocation(
                            step.scan().isPartition() ? step.scan().storageId() : -1);
            PredicateValidator.Result result = invocation == null
                    ? null
                    : new PredicateValidator(
                                    transaction.database.getEvaluator(),
                                    transaction.database.store,
                                    transaction.getSnapshot(),
                                    invocation,
                                    transactionTimestamp)
                            .validateScan(
                                    step.scan().range(),
                                    step.scan().definition(),
                                    transaction.isReplayable() ? MIN_ROW_COUNT : MAX_SINGLE_KEY_COUNT);
            if (result != null && planning.tryPlanPredicate(result.predicate())) {
                transaction.replaceReads(step.stepIndex(), step.scan().readIndexes(), result.matchedRanges());
                predicates.add(result.predicate());
                predicateScans.add(step.scan());
            }
        }
        commit.setPredicateReads(predicates);
    }

    /** Returns whether read is of the kind that a predicate read has replaced, by its keys alone. */
    boolean isReplaced(Read read) {
        return predicateScans.stream()
                .anyMatch(scan -> read.end() == null
                        ? scan.isSecondary() && TableWatches.getStorageId(read.key()) == scan.storageId()
                        : Arrays.equals(read.key(), scan.range().key())
                                && Arrays.equals(read.end(), scan.range().end()));
    }

    private final class RecordingCursor implements KeyValueCursor {
        private final KeyValueCursor entries;
        private final RowFilter filter;
        private final List<byte[]> matchedKeys = new ArrayList<>();
        private final BitSet readIndexes = new BitSet();
        private long matchCount;

        /** The row of the current index entry, and the index that its read is expected at. */
        private byte @Nullable [] rowKey;

        private int rowReadIndex;

        /** The cursor of a streaming result may outlive its statement. */
        private final long statementNumber = statementCount;

        RecordingCursor(KeyValueCursor entries, RowFilter filter) {
            this.entries = entries;
            this.filter = filter;
        }

        @Override
        public boolean next() {
            addRowRead();
            if (entries.next()) {
                if (filter.isSecondary() && transaction.isRecording()) {
                    rowKey = filter.decodeRowKey(entries.getKey(), entries.getValue());
                    rowReadIndex = transaction.getReads().size();
                }
                return true;
            }
            int readCount = transaction.readSet.getReadCount();
            entries.close();
            if (statementNumber == statementCount
                    && transaction.isRecording()
                    && (transaction.findSpill() == null || transaction.readSet.getReadCount() > readCount)
                    && transaction.getReads().getLast().rowCount() > matchCount) {
                completeScan(transaction.getReads());
            }
            return false;
        }

        private void addRowRead() {
            if (rowKey != null
                    && transaction.isRecording()
                    && rowReadIndex < transaction.getReads().size()
                    && Arrays.equals(transaction.getReads().get(rowReadIndex).key(), rowKey)) {
                readIndexes.set(rowReadIndex);
            }
            rowKey = null;
        }

        private void completeScan(List<Read> reads) {
            Read range = reads.getLast();
            if (!filter.isSecondary()
                    && transaction.isReplayable()
                    && matchedKeyCount + matchCount <= Replayer.MAX_ROW_COUNT) {
                transaction.readSet.attachCandidates(matchedKeys);
                rejectedRowCount += range.rowCount() - matchedKeys.size();
                matchedKeyCount += matchedKeys.size();
            }
            readIndexes.set(reads.size() - 1);
            currentScans.add(new Scan(
                    range,
                    TableWatches.getStorageId(filter.getTablePrefix()),
                    filter.isSecondary(),
                    filter.isPartition(),
                    filter.readsSetting(),
                    filter.getDefinition(),
                    readIndexes));
        }

        @Override
        public byte[] getKey() {
            return entries.getKey();
        }

        @Override
        public byte[] getValue() {
            return entries.getValue();
        }

        @Override
        public void markMatch() {
            if (++matchCount <= Replayer.MAX_ROW_COUNT && !filter.isSecondary()) {
                matchedKeys.add(entries.getKey());
            }
        }

        @Override
        public void close() {
            entries.close();
        }
    }
}
