package dev.ordo.sql.executor.table;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.lock.RowLockMode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the lock that a write of a stored row needs, for the tables of one catalog. Thread-safe. */
public final class RowChanges {
    /** The indexes of a table's columns, by what their change needs. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Columns(TableLayout layout, int[] keyIndexes, int[] plainIndexes, boolean hasEscrow) {}

    private static final LoadingCache<Catalog, RowChanges> INSTANCES =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(RowChanges::new);

    /** By the storage id of their rows, and of each of their indexes. */
    private final Map<Integer, Table> tablesByStorageId = new HashMap<>();

    private final Map<Integer, Columns> columnsByStorageId = new ConcurrentHashMap<>();

    private final ListMultimap<Integer, byte[]> ancestorKeysByStorageId = ArrayListMultimap.create();
    private final Map<Integer, Index> deferrableKeysByStorageId = new HashMap<>();
    private final Map<Integer, ExclusionConstraint> exclusionsByStorageId = new HashMap<>();
    private final boolean hasVersion5Semantics;

    private RowChanges(Catalog catalog) {
        this.hasVersion5Semantics = catalog.hasVersion5Semantics();
        for (Table table : catalog.getObjects(Table.class)) {
            tablesByStorageId.put(table.storageId(), table);
            Partitions.listPathToRoot(catalog, table).stream()
                    .skip(1)
                    .forEach(ancestor -> ancestorKeysByStorageId.put(
                            table.storageId(), TableLayout.encodePrefix(ancestor.storageId())));
            for (Index index : table.indexes()) {
                tablesByStorageId.putIfAbsent(index.storageId(), table);
                if (index.isDeferrable() && index.exclusion() == null && !hasVersion5Semantics) {
                    deferrableKeysByStorageId.put(index.storageId(), index);
                }
                if (index.exclusion() != null && !hasVersion5Semantics) {
                    exclusionsByStorageId.put(
                            index.storageId(), new ExclusionConstraint(table, index, index.exclusion()));
                }
            }
        }
    }

    public static RowChanges of(Catalog catalog) {
        return INSTANCES.get(catalog);
    }

    /** Returns whether key belongs to a table's rows, and not to a secondary index or the catalog. */
    public boolean isRowKey(byte[] key) {
        return findTable(key) != null;
    }

    /** key must belong to a table or an index. */
    public String getTableName(byte[] key) {
        return Objects.requireNonNull(findOwner(key)).name();
    }

    /** Returns the table to whose rows or indexes key belongs, or null. */
    public @Nullable Table findOwner(byte[] key) {
        return tablesByStorageId.get(TableLayout.readStorageId(new ByteReader(key)));
    }

    /** Returns the key prefixes of the partitioned tables above the table of rowKey. */
    public List<byte[]> listAncestorKeys(byte[] rowKey) {
        return List.copyOf(ancestorKeysByStorageId.get(TableLayout.readStorageId(new ByteReader(rowKey))));
    }

    /** Returns whether key belongs to a deferrable PRIMARY KEY or UNIQUE constraint. The lock on such a key is that of its values, from cluster version 6. */
    public boolean isDeferrableKey(byte[] key) {
        return deferrableKeysByStorageId.containsKey(TableLayout.readStorageId(new ByteReader(key)));
    }

    /** Returns whether key belongs to an exclusion constraint. Its entries are locked under their own keys, from cluster version 6. */
    public boolean isExclusionKey(byte[] key) {
        return !exclusionsByStorageId.isEmpty()
                && exclusionsByStorageId.containsKey(TableLayout.readStorageId(new ByteReader(key)));
    }

    /** Returns null unless key is an entry of an exclusion constraint that can conflict with others. */
    public ExclusionConstraint.@Nullable Search findExclusionSearch(byte[] key) {
        if (!isExclusionKey(key)) {
            return null;
        }
        ByteReader in = new ByteReader(key);
        ExclusionConstraint constraint =
                Objects.requireNonNull(exclusionsByStorageId.get(TableLayout.readStorageId(in)));
        try {
            return in.position() == key.length ? null : constraint.createSearch(key, hasVersion5Semantics);
        } catch (RuntimeException _) {
            return null; // Another definition of a type has encoded key, so its transaction changes the schema.
        }
    }

    /** Returns the key of an index entry without its row's locator, or null if entryValue cannot be that of an entry with one. It needs no catalog. */
    public static byte @Nullable [] findValuePrefix(byte[] entryKey, byte[] entryValue) {
        boolean isLength = (entryValue.length == 1 && entryValue[0] > 0)
                || (entryValue.length == 2 && entryValue[0] < 0 && entryValue[1] > 0);
        return isLength && new ByteReader(entryValue).readVarInt() < entryKey.length
                ? DeferrableKey.getValuePrefix(entryKey, entryValue)
                : null;
    }

    /** Returns the lock key of an entry of a deferrable key, or null for another entry, and for one with a null. */
    public byte @Nullable [] findDeferrableKey(byte[] entryKey, byte[] entryValue) {
        ByteReader in = new ByteReader(entryKey);
        Index index = deferrableKeysByStorageId.get(TableLayout.readStorageId(in));
        if (index == null) {
            return null;
        }
        for (Index.Key key : index.keys()) {
            if (KeyCodec.decode(in, key.type(), key.descending()) == null) {
                return null;
            }
        }
        return DeferrableKey.getValuePrefix(entryKey, entryValue);
    }

    private @Nullable Table findTable(byte[] key) {
        int storageId = TableLayout.readStorageId(new ByteReader(key));
        Table table = tablesByStorageId.get(storageId);
        return table != null && table.storageId() == storageId ? table : null;
    }

    /** Returns the mode for replacing oldValue, the row at key, by newValue, which is null for a deletion. */
    public RowLockMode findRequiredMode(byte[] key, byte[] oldValue, byte @Nullable [] newValue) {
        Table table = findTable(key);
        if (table == null || newValue == null) {
            return RowLockMode.UPDATE;
        }
        Columns columns = columnsByStorageId.computeIfAbsent(table.storageId(), _ -> classifyColumns(table));
        @Nullable Object[] oldRow = columns.layout.decodeRow(key, oldValue);
        @Nullable Object[] newRow;
        try {
            newRow = columns.layout.decodeRow(key, newValue);
        } catch (RuntimeException _) {
            return RowLockMode.UPDATE; // Another definition of the table has encoded newValue.
        }
        if (haveDifference(columns.layout, columns.keyIndexes, oldRow, newRow)) {
            return RowLockMode.UPDATE;
        }
        return columns.hasEscrow && !haveDifference(columns.layout, columns.plainIndexes, oldRow, newRow)
                ? RowLockMode.ESCROW
                : RowLockMode.NO_KEY_UPDATE;
    }

    /** Equal values may be unequal objects, as lists of byte arrays are, so their encodings decide. */
    private boolean haveDifference(
            TableLayout layout, int[] columnIndexes, @Nullable Object[] oldRow, @Nullable Object[] newRow) {
        return TableLayout.haveDifference(columnIndexes, oldRow, newRow)
                && (hasVersion5Semantics
                        || !Arrays.equals(
                                encodeColumns(layout, columnIndexes, oldRow),
                                encodeColumns(layout, columnIndexes, newRow)));
    }

    private static byte[] encodeColumns(TableLayout layout, int[] columnIndexes, @Nullable Object[] row) {
        @Nullable Object[] selected = new Object[row.length];
        for (int index : columnIndexes) {
            selected[index] = row[index];
        }
        return layout.encodeValue(selected);
    }

    /** As in PostgreSQL, the key columns are those that a foreign key could reference. A generated column follows its inputs. */
    private static Columns classifyColumns(Table table) {
        int[] keyIndexes = table.indexes().stream()
                .filter(index -> index.isDeclaredUnique()
                        && index.predicate() == null
                        && !index.getColumnIds().contains(0))
                .flatMap(index -> index.getColumnIds().stream())
                .mapToInt(table::getColumnIndex)
                .toArray();
        List<Column> columns = table.columns();
        int[] plainIndexes = IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).escrow() == null
                        && columns.get(index).generation() == null)
                .toArray();
        return new Columns(new TableLayout(table), keyIndexes, plainIndexes, hasEscrowColumn(table));
    }

    /** Returns the mode in which a locking clause locks the rows of table. SKIP LOCKED allocates rows, so it never shares them for escrow. */
    public static RowLockMode getLockMode(Table table, Query.LockStrength strength, Query.WaitPolicy waitPolicy) {
        boolean isEscrow = waitPolicy != Query.WaitPolicy.SKIP_LOCKED && hasEscrowColumn(table);
        return isEscrow && strength != Query.LockStrength.KEY_SHARE ? RowLockMode.ESCROW : getLockMode(strength);
    }

    /** Returns the mode of strength for a table without escrow columns. */
    public static RowLockMode getLockMode(Query.LockStrength strength) {
        return switch (strength) {
            case KEY_SHARE -> RowLockMode.KEY_SHARE;
            case SHARE -> RowLockMode.SHARE;
            case NO_KEY_UPDATE -> RowLockMode.NO_KEY_UPDATE;
            case UPDATE -> RowLockMode.UPDATE;
        };
    }

    private static boolean hasEscrowColumn(Table table) {
        return table.columns().stream().anyMatch(Column::addsDifferences);
    }
}
