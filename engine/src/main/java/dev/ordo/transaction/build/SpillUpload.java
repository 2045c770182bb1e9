package dev.ordo.transaction.build;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.ordo.bulk.KeyRange;
import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.coordinator.build.OwnBuild;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.build.BuildHeader;
import dev.ordo.statemachine.build.SpilledReads;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.SpilledWrites;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.RowChecksum;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Sends the spilled reads and writes of a transaction to all sites, as the chunks of a build. */
public final class SpillUpload {
    private final RecordingTransaction transaction;
    private final OwnBuild build;
    private final List<Read> chunkReads = new ArrayList<>();
    private final List<Write> chunkWrites = new ArrayList<>();

    /** Whether the reads in the chunks omit some of the rows that the transaction has replaced. */
    private final boolean hasScannedRows;

    private int chunkBytes;

    /** The size of the rows that the chunks have put so far. */
    private long putBytes;

    SpillUpload(RecordingTransaction transaction, OwnBuild build) {
        this.transaction = transaction;
        this.build = build;
        this.hasScannedRows = transaction.readSet.getRangeRowCount() > 0;
    }

    /** Sends all writes, and the reads of the tables and indexes that satisfy isCertified. */
    void sendAll(SpilledReads reads, SpilledWrites writes, IntPredicate isCertified) {
        Set<Integer> droppedIds = new HashSet<>();
        transaction.getResidentNetWrites().stream()
                .filter(write -> write.end() != null)
                .forEach(write -> droppedIds.add(write.getStorageId()));
        List<Write> spans = writes.listSpans().stream()
                .filter(span -> !droppedIds.contains(span.getStorageId()))
                .toList();
        String tableNames = transaction.loadCurrentCatalog().getObjects(Table.class).stream()
                .filter(table -> writes.getStorageIds().contains(table.storageId()))
                .map(Table::name)
                .collect(Collectors.joining(", "));
        build.sendChunk(
                new BuildHeader(
                                tableNames,
                                "large transaction",
                                transaction.getSnapshotSeqno(),
                                List.copyOf(Maps.filterKeys(reads.getSpansByStorageId(), isCertified::test)
                                        .values()),
                                Lists.transform(spans, span -> new KeyRange(span.key(), requireNonNull(span.end()))),
                                spans.stream()
                                        .filter(span -> hasOnlyNewKeys(span, writes))
                                        .map(Write::getStorageId)
                                        .toList())
                        .encode(),
                false);
        reads.visitReads(read -> {
            if (isCertified.test(TableWatches.getStorageId(read.key()))) {
                chunkReads.add(read);
                addBytes(read.getByteCount());
            }
        });
        sendChunk();
        for (Write span : spans) {
            writes.visitNetWrites(span.getStorageId(), write -> {
                chunkWrites.add(write);
                addBytes(write.getByteCount());
            });
        }
        sendChunk();
    }

    /** Returns true only if no write in span changes a stored row. It reads the writes only if a lock on their table would otherwise refuse them. */
    private boolean hasOnlyNewKeys(Write span, SpilledWrites writes) {
        if (transaction.initialClusterVersion < ClusterVersion.SECOND_CORRECTIONS) {
            return false;
        }
        byte[] end = requireNonNull(span.end());
        try (Cursor rows = new KeyRange(span.key(), end).scan(transaction.getSnapshot())) {
            if (!rows.next()) {
                return true;
            }
        }
        if (!transaction.database.stateMachine.getLocks().isLocked(new RowLock(end, RowLockMode.UPDATE))) {
            return false;
        }
        boolean[] changesRow = {false};
        writes.visitNetWrites(span.getStorageId(), write -> {
            changesRow[0] = changesRow[0] || transaction.getSnapshot().get(write.key(), BlockingMode.BLOCKING) != null;
            CpuPacer.paceCurrentTask();
        });
        return !changesRow[0];
    }

    private void addBytes(int byteCount) {
        chunkBytes += byteCount + 2;
        if (chunkBytes >= OwnBuild.CHUNK_BYTES) {
            sendChunk();
        }
    }

    private void sendChunk() {
        if (chunkBytes == 0) {
            return;
        }
        Step step = new Step(null, chunkReads, chunkWrites);
        putBytes += chunkWrites.stream()
                .filter(write -> write.value() != null)
                .mapToLong(Write::getByteCount)
                .sum();
        build.sendChunk(
                step.withChecksum(RowChecksum.compute(
                                step,
                                List.of(),
                                hasScannedRows,
                                transaction.getSnapshot(),
                                transaction.getSnapshotSeqno(),
                                BlockingMode.BLOCKING))
                        .encode(),
                mayAddRows(putBytes, transaction));
        chunkReads.clear();
        chunkWrites.clear();
        chunkBytes = 0;
        CpuPacer.paceCurrentTask();
    }

    /** A large DELETE may update a few rows, as for ON DELETE SET NULL: up to one byte for each of its writes. */
    public static boolean mayAddRows(long putBytes, RecordingTransaction transaction) {
        return putBytes > transaction.getWriteCount();
    }
}
