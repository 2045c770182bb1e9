package dev.ordo.statemachine.build;

import static java.util.Objects.requireNonNull;

import dev.ordo.bulk.BuildEntry;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.RowBuilder;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Takes rows through the stages of a build. Used by one thread. */
final class RowPipeline {
    /** The seqno of the entries that stem from the transaction's own rows. */
    private static final long OWN_ROW_SEQNO = 1;

    private static final int HEAP_BYTES_PER_BYTE = 3;

    /** The current bounds of a build's rows. Thread-safe. */
    static final class Bounds {
        volatile RowLimits limits = RowLimits.STANDARD;
        volatile BuildSeal seal = BuildSeal.NONE;

        /** The smallest {@link BuildSeal#workPerByte} that covers all rows that this site has computed. */
        final LongAccumulator peakWorkPerByte = new LongAccumulator(Math::max, 0);
    }

    /** What the pipelines of one build share. */
    static final class Definition {
        private final SqlEngine sqlEngine;
        private final List<BuildStage> stages;
        private final Bounds bounds;
        private final List<Write> catalogRows = new ArrayList<>();
        private final List<NavigableMap<byte[], Write>> ownWritesByStage = new ArrayList<>();

        /** Takes from state the objects that the transaction has not changed. It cannot commit if those that it uses have changed. */
        Definition(SqlEngine sqlEngine, List<BuildStage> stages, StoreReader state, Bounds bounds) {
            this.bounds = bounds;
            this.sqlEngine = sqlEngine;
            this.stages = stages;
            try (Cursor rows = state.scan(
                    CatalogKeys.getVersionKey(),
                    CatalogKeys.encodeObjectKey(Integer.MAX_VALUE),
                    false,
                    BlockingMode.BLOCKING)) {
                while (rows.next()) {
                    catalogRows.add(new Write(rows.getKey(), rows.getValue(), null));
                }
            }
            for (BuildStage stage : stages) {
                NavigableMap<byte[], Write> writesByKey = new TreeMap<>(Arrays::compareUnsigned);
                stage.ownWrites().stream()
                        .filter(write -> write.getStorageId() >= 0)
                        .forEach(write -> writesByKey.put(write.key(), write));
                ownWritesByStage.add(writesByKey);
            }
        }

        int getSourceStorageId() {
            return stages.getFirst().sourceStorageId();
        }

        /** Returns about the heap of this definition with one pipeline. */
        long estimateHeapBytes() {
            return HEAP_BYTES_PER_BYTE
                    * Stream.concat(catalogRows.stream(), stages.stream().flatMap(stage -> stage.ownWrites().stream()))
                            .mapToLong(Write::getByteCount)
                            .sum();
        }

        /** Returns whether the last stage finds parentKey, if state has the committed rows. */
        boolean hasParent(byte[] parentKey, StoreReader state) {
            Write own = ownWritesByStage.getLast().get(parentKey);
            return own != null ? own.value() != null : state.get(parentKey, BlockingMode.BLOCKING) != null;
        }

        /** Returns a keyspace that has only the catalog of stage. */
        private KeyValueTransaction createKeyspace(BuildStage stage) {
            BufferedTransaction keyspace =
                    new BufferedTransaction(new MemoryStore().acquireSnapshot(), BlockingMode.BLOCKING);
            catalogRows.forEach(keyspace::append);
            for (Write write : stage.ownWrites()) {
                if (CatalogKeys.isVersionKey(write.key())) {
                    keyspace.put(
                            write.key(),
                            CatalogStore.mergeVersions(
                                    requireNonNull(keyspace.get(write.key())), requireNonNull(write.value())));
                } else if (write.getStorageId() < 0) {
                    keyspace.append(write);
                }
            }
            return keyspace;
        }
    }

    final Definition definition;
    private final RowMeter meter = new RowMeter();
    private final List<BuildContext> contexts = new ArrayList<>();
    private final List<RowBuilder> builders = new ArrayList<>();

    RowPipeline(Definition definition) {
        this.definition = definition;
        meter.beginRow(definition.bounds.limits, Long.MAX_VALUE);
        try {
            for (BuildStage stage : definition.stages) {
                KeyValueTransaction keyspace = definition.createKeyspace(stage);
                contexts.add(new BuildContext(
                        stage, definition.sqlEngine.getCatalogStore().load(keyspace), meter));
                builders.add(definition.sqlEngine.openRowBuilder(stage.encodedBuild(), keyspace, contexts.getLast()));
            }
        } catch (RuntimeException | StackOverflowError e) {
            throw createRowError(e);
        } finally {
            meter.endRow();
        }
    }

    RowBuilder getLastBuilder() {
        return builders.getLast();
    }

    SqlException createDuplicateError(byte[] entryKey) {
        return describeViolation(builder -> builder.createDuplicateError(entryKey));
    }

    SqlException createMissingParentError(byte[] parentKey) {
        return describeViolation(builder -> builder.createMissingParentError(parentKey));
    }

    private SqlException describeViolation(Function<RowBuilder, SqlException> errorFactory) {
        BuildContext context = contexts.getLast();
        context.beginRow(new byte[0]);
        meter.beginRow(definition.bounds.limits, Long.MAX_VALUE);
        context.isDescribingKey = true;
        try {
            return errorFactory.apply(getLastBuilder());
        } catch (RuntimeException e) {
            return createRowError(e);
        } finally {
            context.isDescribingKey = false;
            meter.endRow();
        }
    }

    /** Returns the entries of a committed row. Throws only {@link SqlException}. */
    List<BuildEntry> listEntries(byte[] key, byte[] value, long seqno) {
        return listEntries(0, key, value, seqno);
    }

    /** Passes the entries of the transaction's own rows to output. */
    void buildOwnRows(Consumer<BuildEntry> output) {
        for (int stageIndex = 0; stageIndex < builders.size(); stageIndex++) {
            for (Write write : definition.ownWritesByStage.get(stageIndex).values()) {
                if (write.value() != null
                        && write.getStorageId()
                                == definition.stages.get(stageIndex).sourceStorageId()) {
                    listEntries(stageIndex, write.key(), write.value(), 0).forEach(output);
                }
            }
        }
    }

    /** seqno is 0 for a row that the transaction has written just before the stage with stageIndex. */
    private List<BuildEntry> listEntries(int stageIndex, byte[] key, byte[] value, long seqno) {
        List<BuildEntry> entries = new ArrayList<>(2);
        BuildSeal seal = definition.bounds.seal;
        meter.beginRow(definition.bounds.limits, seqno > seal.seqno() ? seal.getAllowance(key, value) : Long.MAX_VALUE);
        try {
            if (seqno == 0) {
                runStage(stageIndex, key, value, OWN_ROW_SEQNO, entries);
            } else {
                runUnlessReplaced(stageIndex, key, value, seqno, entries);
                definition.bounds.peakWorkPerByte.accumulate(
                        Math.ceilDiv(meter.getWork(), BuildSeal.countBytes(key, value)));
            }
        } catch (RowLimits.HeapShortageException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            throw createRowError(e);
        } finally {
            meter.endRow();
        }
        return entries;
    }

    private void runUnlessReplaced(int stageIndex, byte[] key, byte[] value, long seqno, List<BuildEntry> entries) {
        if (!definition.ownWritesByStage.get(stageIndex).containsKey(key)) {
            runStage(stageIndex, key, value, seqno, entries);
        }
    }

    private void runStage(int stageIndex, byte[] key, byte[] value, long seqno, List<BuildEntry> entries) {
        contexts.get(stageIndex).beginRow(key);
        RowBuilder builder = builders.get(stageIndex);
        if (stageIndex + 1 == builders.size()) {
            builder.buildRow(key, value, meter.getLimits()::checkRowSize, (entryKey, entryValue) -> {
                meter.chargeEntry(entryKey, entryValue);
                entries.add(new BuildEntry(entryKey, entryValue, seqno));
            });
        } else {
            builder.convertRow(key, value, meter.getLimits()::checkRowSize, (newKey, newValue) -> {
                meter.chargeEntry(newKey, newValue);
                runUnlessReplaced(stageIndex + 1, newKey, newValue, seqno, entries);
            });
        }
    }

    /** The stages do no I/O, so each of their exceptions occurs at all sites, which it must not stop. Only a shortage of heap is local. */
    private static SqlException createRowError(Throwable cause) {
        return switch (cause) {
            case SqlException error -> error;
            case BuildMemoryException shortage -> throw shortage;
            case RowMeter.AllowanceException _ ->
                new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access: a row that was written during COMMIT takes far more work than the others",
                                cause)
                        .withHint("Retry the transaction.");
            case ReplayDeniedException _ ->
                new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access: the result for a changed row depends on more than that row, or exceeds the limits of a build",
                        cause);
            default -> new SqlException(SqlState.INTERNAL_ERROR, "internal error in a build: " + cause, cause);
        };
    }
}
