package dev.ordo.transaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.BufferedTransaction;
import dev.ordo.statemachine.Write;
import dev.ordo.storage.ReadMode;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Orders the net updates of a table so that no two rows have the same unique value at a subscriber, which applies one at a time. */
final class UpdateOrder {
    /** The change of a row, which must follow those of the rows that hold its new unique values. */
    private static final class Update {
        final Write write;
        final List<Long> releasedHashes = new ArrayList<>(0);
        final List<Long> acquiredHashes = new ArrayList<>(0);

        Update(Write write) {
            this.write = write;
        }
    }

    /**
     * A secondary unique index.
     *
     * @param columnIds the columns that stand for its key, or null if its entries do
     * @param oldEntries null, as newEntries is, if every row counts as having an entry
     */
    private record UniqueKey(
            @Nullable List<Integer> columnIds,
            @Nullable UniqueEntries oldEntries,
            @Nullable UniqueEntries newEntries) {
        long hashRow(Table version, byte[] rowKey, @Nullable Object[] row, boolean isOld) {
            UniqueEntries entries = isOld ? oldEntries : newEntries;
            long entryHash = entries == null ? 1 : entries.getHash(rowKey);
            return entryHash == 0 || columnIds == null ? entryHash : hashValues(version, columnIds, row);
        }
    }

    private final List<UniqueKey> uniqueKeys = new ArrayList<>();
    private final Set<Update> updates = new LinkedHashSet<>();

    /** oldTable is table as the transaction found it. */
    UpdateOrder(RecordingTransaction transaction, Table oldTable, Table table) {
        // Without a rewrite, the old rows are read with the new definition.
        Set<Integer> oldColumnIds = (oldTable.storageId() == table.storageId() ? table : oldTable)
                .columns().stream().map(Column::id).collect(Collectors.toSet());
        KeyValueTransaction committedState = new BufferedTransaction(transaction.getSnapshot(), ReadMode.BLOCKING);
        for (Index index : listUniqueIndexes(table)) {
            List<Integer> columnIds = index.keys().stream()
                    .flatMap(key -> listInputColumnIds(table, key))
                    .toList();
            Index oldIndex = listUniqueIndexes(oldTable).stream()
                    .filter(candidate ->
                            candidate.oid() == index.oid() || candidate.name().equals(index.name()))
                    .findFirst()
                    .orElse(null);
            if (!oldColumnIds.containsAll(columnIds)) {
                continue;
            }
            if (oldIndex == null || index.getExpressions().isEmpty()) {
                uniqueKeys.add(new UniqueKey(columnIds, null, null));
                continue;
            }
            List<byte[]> entryKeys = oldIndex.storageId() != index.storageId()
                    ? null
                    : ReferencingTables.listWrites(transaction, index.storageId()).stream()
                            .map(Write::key)
                            .toList();
            uniqueKeys.add(new UniqueKey(
                    index.getColumnIds().contains(0) ? null : columnIds,
                    new UniqueEntries(committedState, oldTable, oldIndex.withName(index.name()), entryKeys),
                    new UniqueEntries(transaction, table, index, entryKeys)));
        }
    }

    /** Returns the secondary indexes of table that a subscriber checks at each row. */
    static List<Index> listUniqueIndexes(Table table) {
        return table.indexes().stream()
                .filter(index -> index.isUnique() && !table.isClustered(index) && !index.isDeferrable())
                .toList();
    }

    private static Stream<Integer> listInputColumnIds(Table table, Index.Key key) {
        return key.expression() == null
                ? Stream.of(key.columnId())
                : SyntaxTrees.findAll(key.expression(), Expression.ColumnReference.class).stream()
                        .map(reference -> table.findColumn(reference.name()))
                        .filter(Objects::nonNull)
                        .map(Column::id);
    }

    boolean hasUniqueIndexes() {
        return !uniqueKeys.isEmpty();
    }

    /** Returns the hashes of what the old or new row at key holds in the secondary unique indexes, with 0 for nothing. */
    long[] hashUniqueValues(Table version, byte[] key, @Nullable Object[] row, boolean isOld) {
        return uniqueKeys.stream()
                .mapToLong(unique -> unique.hashRow(version, key, row, isOld))
                .toArray();
    }

    void addUpdate(Write write, long[] oldHashes, long[] newHashes) {
        Update update = new Update(write);
        for (int index = 0; index < oldHashes.length; index++) {
            if (oldHashes[index] != newHashes[index]) {
                update.releasedHashes.add(oldHashes[index]);
                update.acquiredHashes.add(newHashes[index]);
            }
        }
        updates.add(update);
    }

    /** Returns the updates that {@link #removeAcyclicUpdates} has left. Only deleting their rows first avoids a duplicate. */
    List<Write> listCyclicUpdates() {
        return updates.stream().map(update -> update.write).toList();
    }

    /** Returns whether each of publications can express an update as a deletion and an insertion. */
    static boolean canSplitUpdates(List<Publication> publications) {
        return isAlwaysPublished(publications, Publication.Operation.DELETE)
                && isAlwaysPublished(publications, Publication.Operation.INSERT);
    }

    static boolean isAlwaysPublished(List<Publication> publications, Publication.Operation operation) {
        return publications.stream()
                .allMatch(publication -> publication.operations().contains(operation));
    }

    /** Removes the updates that are in no cycle, and returns them in an order without a duplicate. */
    List<Write> removeAcyclicUpdates() {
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
        List<Write> writes = new ArrayList<>();
        while (!readyUpdates.isEmpty()) {
            Update update = readyUpdates.remove();
            updates.remove(update);
            writes.add(update.write);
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
        return writes;
    }

    /** Returns 0 if one of the values with columnIds is null. */
    static long hashValues(Table version, List<Integer> columnIds, @Nullable Object[] values) {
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
