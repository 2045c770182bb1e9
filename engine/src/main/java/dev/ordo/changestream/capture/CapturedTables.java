package dev.ordo.changestream.capture;

import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The tables whose changes go to the {@link dev.ordo.changestream.log.StreamLog}, under one catalog. Immutable. */
public final class CapturedTables {
    /** The search of more reads would cost more than reading the row. */
    private static final int MAX_SEARCHED_READ_COUNT = 64;

    /** A schema change stores the old and the new definitions, which must fit into a transaction's third of the heap. */
    private static final int DEFINITIONS_HEAP_DIVISOR = 6;

    static final byte[] NO_VALUE = {};

    /** needsOldRow is false if a row's key holds its replica identity. */
    record Entry(PublishedTable published, boolean needsOldRow) {
        int getOid() {
            return published.table().oid();
        }

        /** Returns what the stream keeps of the row at key: null if there is none, and no bytes if its value is not needed. */
        byte @Nullable [] readOldValue(StoreReader state, byte[] key) {
            VersionedValue row = state.get(key, BlockingMode.BLOCKING);
            return selectOldValue(row == null ? null : row.value());
        }

        byte @Nullable [] selectOldValue(byte @Nullable [] storedValue) {
            return storedValue == null || needsOldRow ? storedValue : NO_VALUE;
        }

        /** Returns null if write deletes no row. */
        @Nullable
        StreamRecord createChange(Write write, byte @Nullable [] oldValue) {
            byte[] newValue = write.value();
            if (oldValue == null && newValue == null) {
                return null;
            }
            Publication.Operation operation = oldValue == null
                    ? Publication.Operation.INSERT
                    : newValue == null ? Publication.Operation.DELETE : Publication.Operation.UPDATE;
            return new StreamRecord.RowChange(
                    operation,
                    getOid(),
                    write.key(),
                    Objects.requireNonNullElse(oldValue, NO_VALUE),
                    Objects.requireNonNullElse(newValue, NO_VALUE));
        }

        /** Returns the one of validReads that tells all that the stream needs of the row at key, or null. */
        @Nullable
        Read findSufficientRead(byte[] key, List<Read> validReads) {
            if (!needsOldRow && validReads.size() <= MAX_SEARCHED_READ_COUNT) {
                for (Read read : validReads) {
                    if (read.isPointRead() && Arrays.equals(read.key(), key)) {
                        return read;
                    }
                }
            }
            return null;
        }
    }

    final Catalog catalog;
    private final Map<Integer, Entry> entriesByStorageId = new HashMap<>();
    final Map<Integer, PublishedTable> tablesByOid = new TreeMap<>();

    public CapturedTables(Catalog catalog) {
        this.catalog = catalog;
        for (PublishedTable published : PublishedTable.listAll(catalog)) {
            Table table = published.table();
            entriesByStorageId.put(table.storageId(), new Entry(published, !isIdentityInKey(table)));
            tablesByOid.put(table.oid(), published);
        }
    }

    /** Returns whether the key of a row of table holds its replica identity. */
    public static boolean isIdentityInKey(Table table) {
        Index identity = table.findIdentityIndex();
        return identity != null
                && table.isClustered(identity)
                && identity.keys().stream().allMatch(key -> KeyCodec.isLossless(key.type()));
    }

    public boolean isEmpty() {
        return tablesByOid.isEmpty();
    }

    public boolean isForCatalog(Catalog other) {
        return catalog.getVersion().equals(other.getVersion());
    }

    /** Throws 54000 if the stream's definitions of these tables, as state stores them, are too large for heap. */
    public void checkDefinitionSize(StoreReader state, HeapSizeTable.Heap heap) {
        long byteCount = 0;
        for (PublishedTable table : tablesByOid.values()) {
            byteCount += table.encode(new BufferedTransaction(state, BlockingMode.BLOCKING)).length;
            SqlException refusal = findDefinitionRefusal(byteCount, heap);
            if (refusal != null) {
                throw refusal;
            }
        }
    }

    /** Returns the error that {@link #checkDefinitionSize} would throw, by an estimate that reads nothing, or null. */
    public @Nullable SqlException findDefinitionRefusal(HeapSizeTable.Heap heap) {
        return findDefinitionRefusal(
                tablesByOid.values().stream()
                        .mapToLong(table -> table.estimateEncodedBytes(catalog))
                        .sum(),
                heap);
    }

    private static @Nullable SqlException findDefinitionRefusal(long byteCount, HeapSizeTable.Heap heap) {
        return heap.findRefusal(
                "publishedDefinitionBytes",
                byteCount,
                DEFINITIONS_HEAP_DIVISOR,
                "Publish fewer tables with large enums");
    }

    /** Returns about how many bytes of definitions a schema change from previous to these tables stores. */
    public long estimateRedefinitionBytes(CapturedTables previous) {
        return estimateDifferingBytes(previous) + previous.estimateDifferingBytes(this);
    }

    private long estimateDifferingBytes(CapturedTables other) {
        return tablesByOid.values().stream()
                .filter(table ->
                        !table.equals(other.tablesByOid.get(table.table().oid())))
                .mapToLong(table -> table.estimateEncodedBytes(catalog))
                .sum();
    }

    /** Returns null unless write changes one row of a captured table. */
    @Nullable
    Entry findEntry(Write write) {
        return write.end() == null ? entriesByStorageId.get(TableWatches.getStorageId(write.key())) : null;
    }

    /** Returns about how many bytes write adds to the stream, if it is applied to state. */
    public long estimateBytes(Write write, StoreReader state) {
        Entry entry = findEntry(write);
        VersionedValue oldRow =
                entry != null && entry.needsOldRow ? state.get(write.key(), BlockingMode.BLOCKING) : null;
        return entry == null ? 0 : write.getByteCount() + (oldRow == null ? 0L : oldRow.value().length);
    }

    /** Returns the keys of the rows that capturing commit will read, if it is certified. */
    public List<byte[]> listReadKeys(Message.Commit commit) {
        List<byte[]> keys = new ArrayList<>();
        for (Step step : commit.steps()) {
            for (Write write : step.writes()) {
                Entry entry = findEntry(write);
                if (entry != null && entry.findSufficientRead(write.key(), step.reads()) == null) {
                    keys.add(write.key());
                }
            }
        }
        return keys;
    }

    /** Returns the tables whose rows are stored differently than under previous, after a TRUNCATE or a rewrite. */
    Set<Integer> findReplacedTables(CapturedTables previous) {
        Set<Integer> oids = new TreeSet<>();
        tablesByOid.forEach((oid, published) -> {
            if (previous.catalog.findObject(oid) instanceof Table old && isReplaced(old, published.table())) {
                oids.add(oid);
            }
        });
        return oids;
    }

    /** Returns whether the rows of oldTable, an earlier version of table, are stored differently. */
    public static boolean isReplaced(Table oldTable, Table table) {
        return oldTable.storageId() != table.storageId()
                || (oldTable.findClusteredIndex() == null) != (table.findClusteredIndex() == null);
    }

    /** Returns whether oids has every captured table that refers to one of them. */
    boolean containsReferencingTables(List<Integer> oids) {
        return oids.stream()
                .flatMap(oid -> catalog.getReferencingKeys(oid).stream())
                .map(ForeignKey::tableOid)
                .filter(tablesByOid::containsKey)
                .allMatch(Set.copyOf(oids)::contains);
    }

    /** Adds the tables that refer to those of oids, and are empty or in emptiedOids. TRUNCATE skips them, but a subscriber must name them. */
    List<Integer> addEmptyReferencingTables(Set<Integer> oids, Set<Integer> emptiedOids, StoreReader state) {
        List<Integer> allOids = new ArrayList<>(oids);
        for (int index = 0; index < allOids.size(); index++) {
            for (ForeignKey key : catalog.getReferencingKeys(allOids.get(index))) {
                if (tablesByOid.containsKey(key.tableOid()) && !allOids.contains(key.tableOid())) {
                    byte[] prefix = TableLayout.encodePrefix(
                            catalog.getTable(key.tableOid()).storageId());
                    try (Cursor rows =
                            state.scan(prefix, KeyCodec.getPrefixEnd(prefix), false, BlockingMode.BLOCKING)) {
                        if (emptiedOids.contains(key.tableOid()) || !rows.next()) {
                            allOids.add(key.tableOid());
                        }
                    }
                }
            }
        }
        return allOids;
    }
}
