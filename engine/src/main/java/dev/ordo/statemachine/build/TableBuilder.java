package dev.ordo.statemachine.build;

import static java.util.Objects.requireNonNull;

import dev.ordo.bulk.BuildEntry;
import dev.ordo.bulk.BuildWorkers;
import dev.ordo.bulk.EntrySorter;
import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.RowBuilder;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Computes the entries of a build in one pass over a snapshot, and then follows the rows that change. */
public final class TableBuilder implements Materialization {

    private static final int MAX_VIOLATION_COUNT = 100_000;
    private static final int MAX_DISTINCT_ERROR_COUNT = 100;

    private final Store store;
    private final BuildWorkers workers;
    private final KeyBacklog backlog;
    private final int sourceStorageId;
    private final RowPipeline.Definition definition;
    private final RowPipeline pipeline;
    private final BuiltEntries entries;
    private final LongAdder keyCount = new LongAdder();

    /** The rows that have no entries, because they fail or have a duplicate. */
    private final NavigableMap<byte[], SqlException> errorsByRowKey = new TreeMap<>(Arrays::compareUnsigned);

    private final NavigableSet<byte[]> missingParentKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** The state whose entries it has. Null before the first pass. */
    private @Nullable Snapshot base;

    TableBuilder(
            Store store,
            SqlEngine sqlEngine,
            List<BuildStage> stages,
            StoreReader catalogState,
            WrittenKeys writtenKeys,
            BuildWorkers workers) {
        this.store = store;
        this.workers = workers;

        this.sourceStorageId = stages.getFirst().sourceStorageId();
        this.definition = new RowPipeline.Definition(sqlEngine, stages, catalogState);
        this.pipeline = new RowPipeline(definition);
        this.entries = new BuiltEntries(store, BuildWorkers.BUFFER_BYTES * BuildWorkers.THREAD_COUNT / 2);
        this.backlog = new KeyBacklog(writtenKeys, store, workers, entries.auxiliary);
    }

    /** Returns the output of stages for snapshot alone. The calling thread runs idleTask now and then, and closes the result. */
    public static BulkLoad buildOnce(
            Store store,
            SqlEngine sqlEngine,
            List<BuildStage> stages,
            Snapshot snapshot,
            BuildWorkers workers,
            Runnable idleTask) {
        TableBuilder builder = new TableBuilder(store, sqlEngine, stages, snapshot, new WrittenKeys(0), workers);
        try {
            builder.runFirstPass(snapshot, idleTask);
        } catch (RuntimeException e) {
            builder.close();
            throw e;
        }
        builder.entries.auxiliary.close();
        return builder.entries.output;
    }

    private EntrySorter createSorter() {
        return new EntrySorter(entries.auxiliary, BuildWorkers.BUFFER_BYTES);
    }

    @Override
    public void advanceTo(StoreReader state) {
        try (Snapshot previous = base) {
            base = state instanceof Snapshot snapshot ? snapshot : null;
            if (previous == null) {
                runFirstPass(state, () -> backlog.collectKeys(KeyBacklog.getSeqno(state)));
            } else {
                catchUp(previous, state);
            }
        }
    }

    private void runFirstPass(StoreReader state, Runnable idleTask) {
        try (EntrySorter sorter = createSorter()) {
            workers.beginActivity("scanning", 1);
            EntrySorter.Input ownEntries = sorter.new Input();
            pipeline.buildOwnRows(ownEntries::addEntry);
            ownEntries.flushRun();
            KeyRange table = KeyRange.ofStorage(sourceStorageId);
            if (!(state instanceof Snapshot snapshot)) {
                Scanner scanner = new Scanner(state, ownEntries); // No other thread may read the writer.
                scanner.processPart(table);
                scanner.finish();
                sorter.listPartitions(1).forEach(range -> writePartition(sorter, range, state));
                return;
            }
            workers.processParts(
                    "scanning",
                    table.split(store, snapshot),
                    () -> new Scanner(snapshot, sorter.new Input()),
                    idleTask);
            workers.<KeyRange>processParts(
                    "merging",
                    sorter.listPartitions(4 * BuildWorkers.THREAD_COUNT),
                    () -> range -> writePartition(sorter, range, snapshot),
                    idleTask);
        }
    }

    private final class Scanner implements BuildWorkers.Worker<KeyRange> {
        private final RowPipeline ownPipeline = new RowPipeline(definition);
        private final StoreReader state;
        private final EntrySorter.Input input;

        Scanner(StoreReader state, EntrySorter.Input input) {
            this.state = state;
            this.input = input;
        }

        @Override
        public void processPart(KeyRange range) {
            try (Cursor rows = range.scan(state)) {
                for (KeySequence keys = new KeySequence(workers::passCheckpoint); rows.next(); keys.countKey()) {
                    ownPipeline
                            .listEntries(rows.getKey(), rows.getValue(), rows.getSeqno())
                            .forEach(input::addEntry);
                }
            }
        }

        @Override
        public void finish() {
            input.flushRun();
        }
    }

    private void writePartition(EntrySorter sorter, KeyRange range, StoreReader state) {
        KeySequence outputKeys = new KeySequence(workers::passCheckpoint);
        KeySequence auxiliaryKeys = new KeySequence(workers::passCheckpoint);
        KeySequence parentKeys = new KeySequence(workers::passCheckpoint);
        try (RunSequence outputRuns = new RunSequence(entries.output, 0);
                RunSequence auxiliaryRuns = new RunSequence(entries.auxiliary, 0)) {
            sorter.mergeRange(range, entry -> {
                boolean isAuxiliary = RowBuilder.isAuxiliary(entry.key());
                if ((isAuxiliary ? auxiliaryKeys : outputKeys).isRepeated(entry.key())) {
                    throw new RowPipeline(definition).getLastBuilder().createDuplicateError(entry.key());
                }
                byte[] parentKey = RowBuilder.findParentKey(entry.key(), entry.value());
                if (parentKey != null && !parentKeys.isRepeated(parentKey) && !definition.hasParent(parentKey, state)) {
                    throw new RowPipeline(definition).getLastBuilder().createMissingParentError(parentKey);
                }
                (isAuxiliary ? auxiliaryRuns : outputRuns).append(entry.key(), entry.value(), entry.seqno());
            });
            outputRuns.finish();
            auxiliaryRuns.finish();
        }
        keyCount.add(outputKeys.getCount());
    }

    private void catchUp(Snapshot previous, StoreReader state) {
        backlog.drainKeys(previous.getSeqno(), KeyBacklog.getSeqno(state), key -> applyChange(key, previous, state));
        // Rows past MAX_DISTINCT_ERROR_COUNT share the first error, which must not be one of an earlier state.
        List<byte[]> failedKeys = List.copyOf(errorsByRowKey.keySet());
        errorsByRowKey.clear();
        failedKeys.forEach(key -> addRow(key, state));
        missingParentKeys.removeIf(key -> !isDangling(key, state));
    }

    private void applyChange(byte[] key, Snapshot previous, StoreReader state) {
        if (TableWatches.getStorageId(key) == sourceStorageId) {
            VersionedValue oldRow = errorsByRowKey.containsKey(key) ? null : previous.get(key, BlockingMode.BLOCKING);
            for (BuildEntry entry : oldRow == null
                    ? List.<BuildEntry>of()
                    : pipeline.listEntries(key, oldRow.value(), oldRow.seqno())) {
                entries.deleteEntry(entry);
                keyCount.add(RowBuilder.isAuxiliary(entry.key()) ? 0 : -1);
            }
            addRow(key, state);
        }
        if (pipeline.getLastBuilder().hasForeignKeys() && isDangling(key, state)) {
            missingParentKeys.add(key);
        }
        // At the commit, a later change may still remove the violations.
        if (base != null && errorsByRowKey.size() + missingParentKeys.size() > MAX_VIOLATION_COUNT) {
            throw requireNonNull(findViolation());
        }
    }

    /** Adds all entries of the row at key, which has none, or else records why it cannot. */
    private void addRow(byte[] key, StoreReader state) {
        errorsByRowKey.remove(key);
        VersionedValue row = state.get(key, BlockingMode.BLOCKING);
        List<BuildEntry> rowEntries;
        try {
            rowEntries = row == null ? List.of() : pipeline.listEntries(key, row.value(), row.seqno());
            for (BuildEntry entry : rowEntries) {
                if (pipeline.getLastBuilder().mayHaveDuplicate(entry.key()) && entries.hasKey(entry.key())) {
                    throw pipeline.getLastBuilder().createDuplicateError(entry.key());
                }
            }
        } catch (SqlException e) {
            errorsByRowKey.put(
                    key,
                    errorsByRowKey.size() < MAX_DISTINCT_ERROR_COUNT
                            ? e
                            : errorsByRowKey.firstEntry().getValue());
            return;
        }
        for (BuildEntry entry : rowEntries) {
            entries.putEntry(entry);
            keyCount.add(RowBuilder.isAuxiliary(entry.key()) ? 0 : 1);
            byte[] parentKey = RowBuilder.findParentKey(entry.key(), entry.value());
            if (parentKey != null && !definition.hasParent(parentKey, state)) {
                missingParentKeys.add(parentKey);
            }
        }
    }

    private boolean isDangling(byte[] parentKey, StoreReader state) {
        return !definition.hasParent(parentKey, state) && entries.hasReferenceTo(parentKey);
    }

    @Override
    public @Nullable SqlException findViolation() {
        if (!errorsByRowKey.isEmpty()) {
            return errorsByRowKey.firstEntry().getValue();
        }
        return missingParentKeys.isEmpty()
                ? null
                : pipeline.getLastBuilder().createMissingParentError(missingParentKeys.first());
    }

    @Override
    public BulkLoad sealOutput() {
        entries.sealChanges();
        return entries.output;
    }

    @Override
    public long getKeyCount() {
        return keyCount.sum();
    }

    @Override
    public void close() {
        try (Snapshot _ = base;
                KeyBacklog _ = backlog) {
            base = null;
            entries.close();
        }
    }
}
