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
import dev.ordo.statemachine.keyspace.Hashes;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Computes the entries of a build in one pass over a snapshot, and then follows the rows that change. */
public final class TableBuilder implements Materialization {

    private static final int MAX_VIOLATION_COUNT = 100_000;
    private static final int MAX_DISTINCT_ERROR_COUNT = 100;

    private final Store store;
    private final BuildWorkers workers;
    private final KeyBacklog backlog;
    private final PipelineCache pipelines;
    private final BuiltEntries entries;
    private final LongAdder keyCount = new LongAdder();
    private final LongAdder hashSum = new LongAdder();

    /** The rows that have no entries, because they fail or have a duplicate. */
    private final NavigableMap<byte[], SqlException> errorsByRowKey = new TreeMap<>(Arrays::compareUnsigned);

    private final NavigableSet<byte[]> missingParentKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** The state whose entries it has. Null before the first pass. */
    private @Nullable Snapshot base;

    TableBuilder(Store store, PipelineCache pipelines, WrittenKeys writtenKeys, BuildWorkers workers) {
        this.store = store;
        this.workers = workers;
        this.pipelines = pipelines;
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
        PipelineCache pipelines = new PipelineCache(
                () -> new RowPipeline.Definition(sqlEngine, stages, snapshot, new RowPipeline.Bounds()),
                new AtomicLong(Long.MAX_VALUE));
        TableBuilder builder = new TableBuilder(store, pipelines, new WrittenKeys(0), workers);
        try {
            builder.runFirstPass(snapshot, idleTask);
        } catch (RuntimeException e) {
            builder.close();
            throw e instanceof BuildMemoryException shortage ? shortage.toSqlException() : e;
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
        } finally {
            pipelines.endStep();
        }
    }

    private void runFirstPass(StoreReader state, Runnable idleTask) {
        RowPipeline pipeline = pipelines.getPipeline();
        RowPipeline.Definition definition = pipeline.definition;
        try (EntrySorter sorter = createSorter()) {
            workers.beginActivity("scanning", 1);
            EntrySorter.Input ownEntries = sorter.new Input();
            pipeline.buildOwnRows(ownEntries::addEntry);
            ownEntries.flushRun();
            KeyRange table = KeyRange.ofStorage(definition.getSourceStorageId());
            if (!(state instanceof Snapshot snapshot)) {
                Scanner scanner = new Scanner(definition, state, ownEntries); // No other thread may read the writer.
                scanner.processPart(table);
                scanner.finish();
                sorter.listPartitions(1).forEach(range -> writePartition(definition, sorter, range, state));
                return;
            }
            workers.processParts(
                    "scanning",
                    table.split(store, snapshot),
                    () -> new Scanner(definition, snapshot, sorter.new Input()),
                    idleTask);
            workers.<KeyRange>processParts(
                    "merging",
                    sorter.listPartitions(4 * BuildWorkers.THREAD_COUNT),
                    () -> range -> writePartition(definition, sorter, range, snapshot),
                    idleTask);
        }
    }

    private final class Scanner implements BuildWorkers.Worker<KeyRange> {
        private final RowPipeline ownPipeline;
        private final StoreReader state;
        private final EntrySorter.Input input;

        Scanner(RowPipeline.Definition definition, StoreReader state, EntrySorter.Input input) {
            this.ownPipeline = new RowPipeline(definition);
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

    private void writePartition(
            RowPipeline.Definition definition, EntrySorter sorter, KeyRange range, StoreReader state) {
        KeySequence outputKeys = new KeySequence(workers::passCheckpoint);
        KeySequence auxiliaryKeys = new KeySequence(workers::passCheckpoint);
        KeySequence parentKeys = new KeySequence(workers::passCheckpoint);
        try (RunSequence outputRuns = new RunSequence(entries.output, 0);
                RunSequence auxiliaryRuns = new RunSequence(entries.auxiliary, 0)) {
            sorter.mergeRange(range, entry -> {
                boolean isAuxiliary = RowBuilder.isAuxiliary(entry.key());
                if ((isAuxiliary ? auxiliaryKeys : outputKeys).isRepeated(entry.key())) {
                    throw new RowPipeline(definition).createDuplicateError(entry.key());
                }
                byte[] parentKey = RowBuilder.findParentKey(entry.key(), entry.value());
                if (parentKey != null && !parentKeys.isRepeated(parentKey) && !definition.hasParent(parentKey, state)) {
                    throw new RowPipeline(definition).createMissingParentError(parentKey);
                }
                (isAuxiliary ? auxiliaryRuns : outputRuns).append(entry.key(), entry.value(), entry.seqno());
                countEntry(entry, 1);
            });
            outputRuns.finish();
            auxiliaryRuns.finish();
        }
    }

    /** Accounts for the addition of entry if sign is 1, and for its removal if sign is -1. */
    private void countEntry(BuildEntry entry, int sign) {
        if (!RowBuilder.isAuxiliary(entry.key())) {
            keyCount.add(sign);
            hashSum.add(
                    sign * Hashes.mix(Hashes.chain(Hashes.hashBytes(entry.key()), Hashes.hashBytes(entry.value()))));
        }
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
        RowPipeline pipeline = pipelines.getPipeline();
        if (TableWatches.getStorageId(key) == pipeline.definition.getSourceStorageId()) {
            VersionedValue oldRow = errorsByRowKey.containsKey(key) ? null : previous.get(key, BlockingMode.BLOCKING);
            for (BuildEntry entry : oldRow == null
                    ? List.<BuildEntry>of()
                    : pipeline.listEntries(key, oldRow.value(), oldRow.seqno())) {
                entries.deleteEntry(entry);
                countEntry(entry, -1);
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
        RowPipeline pipeline = pipelines.getPipeline();
        errorsByRowKey.remove(key);
        VersionedValue row = state.get(key, BlockingMode.BLOCKING);
        List<BuildEntry> rowEntries;
        try {
            rowEntries = row == null ? List.of() : pipeline.listEntries(key, row.value(), row.seqno());
            for (BuildEntry entry : rowEntries) {
                if (pipeline.getLastBuilder().mayHaveDuplicate(entry.key()) && entries.hasKey(entry.key())) {
                    throw pipeline.createDuplicateError(entry.key());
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
            countEntry(entry, 1);
            byte[] parentKey = RowBuilder.findParentKey(entry.key(), entry.value());
            if (parentKey != null && !pipeline.definition.hasParent(parentKey, state)) {
                missingParentKeys.add(parentKey);
            }
        }
    }

    private boolean isDangling(byte[] parentKey, StoreReader state) {
        return !pipelines.getPipeline().definition.hasParent(parentKey, state) && entries.hasReferenceTo(parentKey);
    }

    @Override
    public @Nullable SqlException findViolation() {
        if (!errorsByRowKey.isEmpty()) {
            return errorsByRowKey.firstEntry().getValue();
        }
        return missingParentKeys.isEmpty()
                ? null
                : pipelines.getPipeline().createMissingParentError(missingParentKeys.first());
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
    public long getOutputHash() {
        return hashSum.sum();
    }

    @Override
    public void close() {
        try (Snapshot _ = base;
                KeyBacklog _ = backlog;
                PipelineCache _ = pipelines) {
            base = null;
            entries.close();
        }
    }
}
