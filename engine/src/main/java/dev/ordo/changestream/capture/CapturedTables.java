package dev.ordo.changestream.capture;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tables whose changes go to the {@link dev.ordo.changestream.log.StreamLog}, under one catalog. Immutable. */
public final class CapturedTables {
    /** The search of more reads would cost more than reading the row. */
    private static final int MAX_SEARCHED_READ_COUNT = 64;

    /** A schema change stores the old and the new definitions, which must fit into a transaction's third of the heap. */
    private static final int DEFINITIONS_HEAP_DIVISOR = 6;

    static final byte[] NO_VALUE = {};

    /** needsOldRow is false if a row's key holds its replica identity. */
    public record Entry(PublishedTable published, boolean needsOldRow) {
        public int getOid() {
            return published.table().oid();
        }

        /** Returns what the stream keeps of the row at key: null if there is none, and no bytes if its value is not needed. */
        public byte @Nullable [] readOldValue(StoreReader state, byte[] key) {
            VersionedValue row = state.get(key, BlockingMode.BLOCKING);
            return selectOldValue(row == null ? null : row.value());
        }

        public byte @Nullable [] selectOldValue(byte @Nullable [] storedValue) {
            return storedValue == null || needsOldRow ? storedValue : NO_VALUE;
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

    private final Catalog catalog;
    private final Map<Integer, Entry> entriesByStorageId = new HashMap<>();
    private final Map<Integer, PublishedTable> tablesByOid = new TreeMap<>();

    public CapturedTables(Catalog catalog) {
        this.catalog = catalog;
        for (PublishedTable published : PublishedTable.listAll(catalog)) {
            Table table = published.table();
            entriesByStorageId.put(table.storageId(), new Entry(published, !isIdentityInKey(table)));
            tablesByOid.put(table.oid(), published);
        }
    }

    /** Returns whether the key of a row of table holds its replica identity. */
    private static boolean isIdentityInKey(Table table) {
        Index identity = table.findIdentityIndex();
        return identity != null
                && table.isClustered(identity)
                && identity.keys().stream().allMatch(key -> KeyCodec.isLossless(key.type()));
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns the tables in oid order. */
    public Collection<PublishedTable> listTables() {
        return Collections.unmodifiableCollection(tablesByOid.values());
    }

    public @Nullable PublishedTable findTable(int oid) {
        return tablesByOid.get(oid);
    }

    Set<Integer> getOids() {
        return tablesByOid.keySet();
    }

    /** Returns the definition of a table as state stores it, or null if it is not one of these. */
    byte @Nullable [] encodeDefinition(int oid, StoreReader state) {
        PublishedTable table = findTable(oid);
        return table == null ? null : table.encode(new BufferedTransaction(state, BlockingMode.BLOCKING));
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
    public @Nullable Entry findEntry(Write write) {
        return write.end() == null ? entriesByStorageId.get(write.getStorageId()) : null;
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
}
