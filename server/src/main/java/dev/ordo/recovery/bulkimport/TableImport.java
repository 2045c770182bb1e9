package dev.ordo.recovery.bulkimport;

import com.google.common.collect.Iterables;
import dev.ordo.session.copy.CopyOptions;
import dev.ordo.session.copy.CopyRowDecoder;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement.Copy;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.persistent.BulkLoader;
import dev.ordo.transaction.record.RecordingTransaction;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Imports one table: the calling thread parses the data, and workers turn batches of rows into sorted runs. */
final class TableImport {
    private static final int READ_BYTES = 256 << 10;
    private static final int MAX_BATCH_BYTES = 32 << 20;
    private static final int MAX_BATCH_ROWS = 500_000;
    /** An estimate of the heap that one full batch needs at its peak. */
    private static final long BATCH_HEAP_BYTES = 512 << 20;

    private static final int MAX_WORKER_COUNT = 8;
    private static final int SEQUENCE_BLOCK_SIZE = 65_536;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record ParsedRow(@Nullable Object[] values, long lineNumber) {}

    /** The last value that a sequence handed out, and how many reserved values follow it. */
    private record SequencePosition(Sequence sequence, long lastValue, int remainingCount) {}

    private final SqlEngine sqlEngine;
    private final StoreReader state;
    private final Copy copy;
    private final QualifiedName tableName;
    private final BulkLoader loader;
    private final long timestamp;
    private final Consumer<String> progress;
    private final BufferedTransaction sequenceTransaction;
    private final Map<Integer, SequencePosition> sequencePositions = new HashMap<>();
    private final Table table;
    /** The tables that store the rows: table, or its partitions. */
    private final List<Table> leaves;

    private final boolean defersForeignKeys;
    private final List<SerialColumn> serialColumns;
    private final CopyRowDecoder decoder;
    private final ValueContext valueContext;

    /** Prepares the first of remainingCopies. */
    TableImport(
            SqlEngine sqlEngine,
            StoreReader state,
            List<Copy> remainingCopies,
            DateOrder dateOrder,
            BulkLoader loader,
            long timestamp,
            Consumer<String> progress) {
        this.sqlEngine = sqlEngine;
        this.state = state;
        this.copy = remainingCopies.getFirst();
        this.tableName = Objects.requireNonNull(copy.table());
        this.loader = loader;
        this.timestamp = timestamp;
        this.progress = progress;
        this.sequenceTransaction = new BufferedTransaction(state, BlockingMode.BLOCKING);
        BufferedTransaction transaction = new BufferedTransaction(state, BlockingMode.BLOCKING);
        ImportContext context = ImportContext.createWithoutRows(timestamp);
        List<ResultColumn> columns = sqlEngine
                .openImportInserter(tableName, copy.columns(), false, transaction, context)
                .getColumns();
        Catalog catalog = sqlEngine.getCatalogStore().load(transaction);
        this.table = (Table) catalog.getRelation(tableName, ImportContext.SEARCH_PATH);
        this.leaves = Partitions.listLeaves(catalog, table);
        Set<Integer> incompleteOids = new HashSet<>();
        for (Copy each : remainingCopies) {
            if (catalog.getRelation(Objects.requireNonNull(each.table()), ImportContext.SEARCH_PATH)
                    instanceof Table target) {
                Iterables.concat(Partitions.listPathToRoot(catalog, target), Partitions.listTree(catalog, target))
                        .forEach(member -> incompleteOids.add(member.oid()));
            }
        }
        this.defersForeignKeys = leaves.stream()
                .flatMap(leaf -> leaf.foreignKeys().stream())
                .anyMatch(key -> incompleteOids.contains(key.referencedTableOid()));
        this.serialColumns = SerialColumn.listColumns(catalog, table, columns, progress);
        List<String> columnNames = columns.stream().map(ResultColumn::name).toList();
        this.decoder = new CopyRowDecoder(table.name(), columns, CopyOptions.parse(copy.options(), columnNames, true));
        context.setDateOrder(dateOrder);
        this.valueContext = sqlEngine.createValueContext(transaction, context);
    }

    List<Table> getLeaves() {
        return leaves;
    }

    /** Returns whether the foreign keys are left unchecked, because a table that they refer to is incomplete. */
    boolean defersForeignKeys() {
        return defersForeignKeys;
    }

    /** Gives all rows of {@code input} to the loader, and returns the next unused row id. */
    long loadRows(InputStream input, long firstRowId) throws IOException {
        int workerCount = Math.clamp(
                Math.min(
                        Runtime.getRuntime().availableProcessors(),
                        Runtime.getRuntime().maxMemory() / BATCH_HEAP_BYTES - 1),
                1,
                MAX_WORKER_COUNT);
        Deque<CompletableFuture<Void>> pendingBatches = new ArrayDeque<>();
        CompletableFuture<Void> allEarlier = CompletableFuture.allOf();
        long rowCount = 0;
        long lastReportNanos = System.nanoTime();
        try (ExecutorService workers = Executors.newFixedThreadPool(workerCount)) {
            for (List<ParsedRow> batch = parseBatch(input); !batch.isEmpty(); batch = parseBatch(input)) {
                if (pendingBatches.size() == workerCount) {
                    pendingBatches.removeFirst().join();
                }
                ImportContext context = createBatchContext(firstRowId + rowCount, allEarlier);
                List<ParsedRow> rows = batch;
                pendingBatches.addLast(CompletableFuture.runAsync(() -> insertBatch(rows, context), workers));
                allEarlier = CompletableFuture.allOf(allEarlier, pendingBatches.getLast());
                rowCount += batch.size();
                if (System.nanoTime() - lastReportNanos >= PROGRESS_INTERVAL_NANOS) {
                    lastReportNanos = System.nanoTime();
                    progress.accept(String.format(Locale.ROOT, "%s: %,d rows so far", table.name(), rowCount));
                }
            }
            pendingBatches.forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        progress.accept(String.format(Locale.ROOT, "%s: %,d rows", table.name(), rowCount));
        return firstRowId + rowCount;
    }

    /** Returns the transaction that advances the sequences past the values in the rows. */
    synchronized BufferedTransaction finishSequences() {
        for (SequencePosition position : sequencePositions.values()) {
            SequenceStore.writeCounter(
                    sequenceTransaction, position.sequence(), new SequenceStore.Counter(position.lastValue(), true));
        }
        serialColumns.forEach(column -> column.advanceSequence(sequenceTransaction));
        return sequenceTransaction;
    }

    /** A batch that uses a sequence waits for the earlier ones, so that the values follow the order of the file. */
    private ImportContext createBatchContext(long firstRowId, CompletableFuture<Void> earlierBatches) {
        return new ImportContext(timestamp, firstRowId, sequence -> {
            earlierBatches.join();
            return takeSequenceValue(sequence);
        });
    }

    private synchronized long takeSequenceValue(Sequence sequence) {
        SequencePosition position = sequencePositions.get(sequence.oid());
        if (position == null || position.remainingCount() == 0) {
            SequenceStore.Reservation block = SequenceStore.reserve(sequenceTransaction, sequence, SEQUENCE_BLOCK_SIZE);
            position = new SequencePosition(sequence, block.firstValue(), block.valueCount() - 1);
        } else {
            position = new SequencePosition(
                    sequence, position.lastValue() + sequence.increment(), position.remainingCount() - 1);
        }
        sequencePositions.put(sequence.oid(), position);
        return position.lastValue();
    }

    /** Returns the next rows, or none at the end of {@code input}. */
    private List<ParsedRow> parseBatch(InputStream input) throws IOException {
        List<ParsedRow> batch = new ArrayList<>();
        byte[] buffer = new byte[READ_BYTES];
        int length = 0;
        for (long byteCount = 0;
                length >= 0 && (batch.isEmpty() || (byteCount < MAX_BATCH_BYTES && batch.size() < MAX_BATCH_ROWS));
                byteCount += length) {
            length = input.read(buffer);
            if (length < 0) {
                decoder.completeInput();
            } else {
                decoder.append(buffer, 0, length);
            }
            for (@Nullable Object[] values; (values = decoder.nextRow(valueContext)) != null; ) {
                for (SerialColumn column : serialColumns) {
                    column.observeRow(values);
                }
                batch.add(new ParsedRow(values, decoder.getLineNumber()));
            }
        }
        return batch;
    }

    private void insertBatch(List<ParsedRow> batch, ImportContext context) {
        BufferedTransaction transaction = new BufferedTransaction(state, BlockingMode.BLOCKING);
        try {
            RowInserter inserter =
                    sqlEngine.openImportInserter(tableName, copy.columns(), !defersForeignKeys, transaction, context);
            for (ParsedRow row : batch) {
                try {
                    int firstWriteIndex = transaction.getWriteCount();
                    inserter.insertRow(row.values());
                    transaction
                            .getWrites(firstWriteIndex, transaction.getWriteCount())
                            .forEach(RecordingTransaction::checkRowSize);
                } catch (SqlException e) {
                    throw e.withContext("COPY %s, line %d".formatted(table.name(), row.lineNumber()));
                }
            }
            inserter.finish();
            sqlEngine.checkDeferredConstraints(transaction, context, true);
        } finally {
            transaction.closeCursors(0);
        }
        Map<Integer, List<BulkLoader.Row>> runsByStorageId = new HashMap<>();
        for (Table leaf : leaves) {
            runsByStorageId.put(leaf.storageId(), new ArrayList<>());
            leaf.indexes().forEach(index -> runsByStorageId.put(index.storageId(), new ArrayList<>()));
        }
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            List<BulkLoader.Row> run = runsByStorageId.get(TableLayout.readStorageId(new ByteReader(write.key())));
            if (run == null || write.value() == null) {
                throw SqlException.unsupported("a default or constraint that changes other rows, in an import");
            }
            run.add(new BulkLoader.Row(write.key(), write.value()));
        }
        runsByStorageId.values().stream().filter(run -> !run.isEmpty()).forEach(loader::addRun);
    }
}
