package dev.ordo.transaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.BufferedTransaction;
import dev.ordo.statemachine.CapturedRewrites.Marker;
import dev.ordo.statemachine.CapturedTables;
import dev.ordo.statemachine.TableWatches;
import dev.ordo.storage.ReadMode;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expresses the rewrite of a published table as deletions, updates and insertions that a subscriber can apply one by one. */
final class RewriteDifference {
    /** Values of these kinds name the same row at a subscriber if they have the same text. */
    private static final Set<TypeKind> INTERCHANGEABLE_KINDS =
            Set.of(TypeKind.INTEGER, TypeKind.NUMERIC, TypeKind.TEXT, TypeKind.UUID);

    private static final int HEAP_BYTES_PER_ROW = 200;

    /**
     * A row of either version of the table.
     *
     * @param uniqueHashes for each other unique index, the hash of the row's values, or 0 if one is null
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Row(byte[] key, long primaryKeyHash, long[] uniqueHashes) {}

    /** The change of a row, which must follow those of the rows that hold its new unique values. */
    private static final class Update {
        final byte[] key;
        final List<Long> releasedHashes = new ArrayList<>(0);
        final List<Long> acquiredHashes = new ArrayList<>(0);

        Update(Row oldRow, Row newRow) {
            key = newRow.key;
            for (int index = 0; index < oldRow.uniqueHashes.length; index++) {
                if (oldRow.uniqueHashes[index] != newRow.uniqueHashes[index]) {
                    releasedHashes.add(oldRow.uniqueHashes[index]);
                    acquiredHashes.add(newRow.uniqueHashes[index]);
                }
            }
        }
    }

    private final RecordingTransaction transaction;
    private final KeyValueTransaction committedState;
    private final Table oldTable;
    private final Table table;
    private final List<Publication> publications;
    private final List<List<Integer>> uniqueColumnIds;

    RewriteDifference(RecordingTransaction transaction, Table oldTable, Table table, List<Publication> publications) {
        this.transaction = transaction;
        this.committedState = new BufferedTransaction(transaction.getSnapshot(), ReadMode.BLOCKING);
        this.oldTable = oldTable;
        this.table = table;
        this.publications = publications;
        Set<Integer> oldColumnIds = oldTable.columns().stream().map(Column::id).collect(Collectors.toSet());
        this.uniqueColumnIds = table.indexes().stream()
                .filter(index -> index.isUnique() && index.kind() != Index.Kind.PRIMARY_KEY && !index.isDeferrable())
                .map(index ->
                        index.keys().stream().flatMap(this::listInputColumnIds).toList())
                .filter(oldColumnIds::containsAll)
                .toList();
    }

    private Stream<Integer> listInputColumnIds(Index.Key key) {
        return key.expression() == null
                ? Stream.of(key.columnId())
                : SyntaxTrees.findAll(key.expression(), Expression.ColumnReference.class).stream()
                        .map(reference -> table.findColumn(reference.name()))
                        .filter(Objects::nonNull)
                        .map(Column::id);
    }

    /**
     * Returns the markers and the keys of the table's rows in the order of the stream, no keys if key order will do, or null
     * if only a truncation expresses the rewrite.
     *
     * @param changedKeys the keys that the transaction's other statements have written, in any storage of the table
     */
    @Nullable
    List<byte[]> orderKeys(List<byte[]> changedKeys, MemoryReservation memory) {
        List<byte[]> insertedKeys = new ArrayList<>();
        if (PublishedWrites.isEmpty(committedState, oldTable)) {
            readRows(transaction, table, row -> insertedKeys.add(row.key));
            return joinKeys(List.of(), List.of(), insertedKeys);
        }
        // Updates have no old rows here, which a subscriber without a key would need in order to find the changed ones.
        if (!hasSameKeyColumns() || (!changedKeys.isEmpty() && table.findIdentityIndex() == null)) {
            return null;
        }
        LongSummaryStatistics oldHashes = hashRows(committedState, oldTable);
        LongSummaryStatistics newHashes = hashRows(transaction, table);
        if (oldHashes.getSum() == newHashes.getSum()) {
            return List.of();
        }
        memory.resize((oldHashes.getCount() + newHashes.getCount()) * HEAP_BYTES_PER_ROW);
        Map<Long, Row> unmatchedRows = new LinkedHashMap<>();
        readRows(committedState, oldTable, row -> unmatchedRows.put(row.primaryKeyHash, row));
        Set<Update> updates = new LinkedHashSet<>();
        readRows(transaction, table, row -> {
            Row oldRow = unmatchedRows.remove(row.primaryKeyHash);
            if (oldRow == null) {
                insertedKeys.add(row.key);
            } else {
                updates.add(new Update(oldRow, row));
            }
        });
        List<byte[]> deletedKeys = new ArrayList<>();
        unmatchedRows.values().forEach(row -> deletedKeys.add(moveToNewStorage(row.key)));

        // A subscriber may or may not have converted its own keys, so those that a conversion has changed name no row.
        Set<byte[]> writtenKeys = new TreeSet<>(Arrays::compareUnsigned);
        changedKeys.forEach(key -> writtenKeys.add(moveToNewStorage(key)));
        if (!writtenKeys.containsAll(insertedKeys)
                || !writtenKeys.containsAll(deletedKeys)
                || !(deletedKeys.isEmpty() || hasSameKeyEncoding())) {
            return null;
        }
        List<byte[]> updatedKeys = removeAcyclicUpdates(updates);
        List<byte[]> cyclicKeys = updates.stream().map(update -> update.key).toList();
        if (CapturedTables.isIdentityInKey(table)
                && isAlwaysPublished(publications, Publication.Operation.DELETE)
                && isAlwaysPublished(publications, Publication.Operation.INSERT)) {
            deletedKeys.addAll(cyclicKeys);
            insertedKeys.addAll(cyclicKeys);
        } else if (!cyclicKeys.isEmpty() && isAlwaysPublished(publications, Publication.Operation.TRUNCATE)) {
            return null;
        } else {
            updatedKeys.addAll(cyclicKeys);
        }
        return joinKeys(deletedKeys, updatedKeys, insertedKeys);
    }

    /** Removes each of updates that is in no cycle, and returns their keys in an order without a duplicate. */
    private static List<byte[]> removeAcyclicUpdates(Set<Update> updates) {
        Multiset<Long> heldHashes = HashMultiset.create();
        updates.forEach(update -> heldHashes.addAll(update.releasedHashes));
        Multimap<Long, Update> waitersByHash = ArrayListMultimap.create(0, 1);
        ArrayDeque<Update> readyUpdates = new ArrayDeque<>();
        for (Update update : updates) {
            update.acquiredHashes.removeIf(hash -> hash == 0 || !heldHashes.contains(hash));
            update.acquiredHashes.forEach(hash -> waitersByHash.put(hash, update));
            if (update.acquiredHashes.isEmpty()) {
                readyUpdates.add(update);
            }
        }
        List<byte[]> keys = new ArrayList<>();
        while (!readyUpdates.isEmpty()) {
            Update update = readyUpdates.remove();
            updates.remove(update);
            keys.add(update.key);
            for (Long hash : update.releasedHashes) {
                if (heldHashes.remove(hash, 1) == 1) {
                    for (Update waiter : waitersByHash.removeAll(hash)) {
                        waiter.acquiredHashes.remove(hash);
                        if (waiter.acquiredHashes.isEmpty()) {
                            readyUpdates.add(waiter);
                        }
                    }
                }
            }
        }
        return keys;
    }

    private List<byte[]> joinKeys(List<byte[]> deletedKeys, List<byte[]> updatedKeys, List<byte[]> insertedKeys) {
        List<byte[]> keys = new ArrayList<>();
        deletedKeys.forEach(key -> keys.add(Marker.DELETED_ROW.createKey(table.oid(), key)));
        keys.addAll(updatedKeys);
        keys.add(Marker.NEW_ROWS.createKey(table.oid()));
        keys.addAll(insertedKeys);
        return keys;
    }

    static boolean isAlwaysPublished(List<Publication> publications, Publication.Operation operation) {
        return publications.stream()
                .allMatch(publication -> publication.operations().contains(operation));
    }

    private boolean hasSameKeyColumns() {
        List<Integer> columnIds = getPrimaryKeyIds(table);
        return !columnIds.isEmpty()
                && columnIds.equals(getPrimaryKeyIds(oldTable))
                && columnIds.stream().allMatch(id -> {
                    TypeKind oldKind = oldTable.getColumn(id).type().kind();
                    TypeKind kind = table.getColumn(id).type().kind();
                    return oldKind == kind || INTERCHANGEABLE_KINDS.containsAll(List.of(oldKind, kind));
                });
    }

    /** Returns whether the key of an old row, in the new storage, decodes to that row's primary key. */
    private boolean hasSameKeyEncoding() {
        return CapturedTables.isIdentityInKey(oldTable)
                && CapturedTables.isIdentityInKey(table)
                && getPrimaryKeyIds(table).stream().allMatch(id -> {
                    SqlType oldType = oldTable.getColumn(id).type();
                    SqlType type = table.getColumn(id).type();
                    return oldType.equals(type) || (oldType.kind() == TypeKind.INTEGER && type.isSameAs(Types.INT8));
                });
    }

    private static List<Integer> getPrimaryKeyIds(Table version) {
        Index primaryKey = version.findPrimaryKey();
        return primaryKey == null ? List.of() : primaryKey.getColumnIds();
    }

    private byte[] moveToNewStorage(byte[] key) {
        int prefixLength = TableLayout.encodePrefix(TableWatches.getStorageId(key)).length;
        return Bytes.concat(
                TableLayout.encodePrefix(table.storageId()), Arrays.copyOfRange(key, prefixLength, key.length));
    }

    /** The sum covers the primary and unique keys, and does not depend on the order of the rows. */
    private LongSummaryStatistics hashRows(KeyValueTransaction state, Table version) {
        LongSummaryStatistics hashes = new LongSummaryStatistics();
        readRows(state, version, row -> {
            Hasher hasher = Hashing.murmur3_128().newHasher().putLong(row.primaryKeyHash);
            Arrays.stream(row.uniqueHashes).forEach(hasher::putLong);
            hashes.accept(hasher.hash().asLong());
        });
        return hashes;
    }

    private void readRows(KeyValueTransaction state, Table version, Consumer<Row> consumer) {
        TableLayout layout = new TableLayout(version);
        List<Integer> primaryKeyIds = getPrimaryKeyIds(version);
        try (KeyValueCursor rows = PublishedWrites.scanRows(state, version)) {
            while (rows.next()) {
                @Nullable Object[] values = layout.decodeRow(rows.getKey(), rows.getValue());
                long[] uniqueHashes = new long[uniqueColumnIds.size()];
                Arrays.setAll(uniqueHashes, index -> hashValues(version, uniqueColumnIds.get(index), values));
                consumer.accept(new Row(rows.getKey(), hashValues(version, primaryKeyIds, values), uniqueHashes));
            }
        }
    }

    private static long hashValues(Table version, List<Integer> columnIds, @Nullable Object[] values) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (int columnId : columnIds) {
            Object value = values[version.getColumnIndex(columnId)];
            if (value == null) {
                return 0;
            }
            String text = switch (value) {
                case BigDecimal number -> number.stripTrailingZeros().toPlainString();
                case byte[] bytes -> HexFormat.of().formatHex(bytes);
                default -> value.toString();
            };
            hasher.putInt(columnId).putUnencodedChars(text).putInt(text.length());
        }
        return hasher.hash().asLong();
    }
}
