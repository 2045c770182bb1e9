package dev.ordo.transaction;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.NetChangeCapture.Marker;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Expresses the rewrite of a published table as deletions, updates and insertions that a subscriber can apply one by one. */
public final class RewriteDifference {
    /** Values of these kinds name the same row at a subscriber if they have the same text. */
    private static final Set<TypeKind> INTERCHANGEABLE_KINDS =
            Set.of(TypeKind.INTEGER, TypeKind.NUMERIC, TypeKind.TEXT, TypeKind.UUID);

    private static final int HEAP_BYTES_PER_ROW = 200;

    /** A row of either version of the table. That of the old one has no value. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Row(Write write, long primaryKeyHash, long[] uniqueHashes) {}

    private final RecordingTransaction transaction;
    private final KeyValueTransaction committedState;
    private final Table oldTable;
    private final Table table;
    private final List<Publication> publications;
    private final UpdateOrder order;

    RewriteDifference(
            RecordingTransaction transaction,
            ExecutionContext context,
            Table oldTable,
            Table table,
            List<Publication> publications) {
        this.transaction = transaction;
        this.committedState = new BufferedTransaction(transaction.getSnapshot(), BlockingMode.BLOCKING);
        this.oldTable = oldTable;
        this.table = table;
        this.publications = publications;
        this.order = new UpdateOrder(transaction, context, oldTable, table);
    }

    /** Marks the old rows among changedKeys that have no copy, if their keys identify them in the new definition. */
    void markDeletedRows(List<byte[]> changedKeys) {
        if (!hasSameKeyColumns() || !hasSameKeyEncoding()) {
            return;
        }
        for (byte[] changedKey : changedKeys) {
            byte[] key = moveToStorage(changedKey, table);
            if (transaction.getUnrecorded(key) == null
                    && committedState.getUnrecorded(moveToStorage(changedKey, oldTable)) != null) {
                transaction.delete(Marker.DELETED_OLD_ROW.createKey(table.oid(), key));
            }
        }
    }

    /**
     * Follows {@link #markDeletedRows}. Returns the markers and the writes of the table's rows in the order of the stream, none if key order will do, or null
     * if only a truncation expresses the rewrite.
     *
     * @param changedKeys the keys that the transaction's other statements have written, in any storage of the table
     */
    @Nullable
    List<Write> orderWrites(List<byte[]> changedKeys, MemoryAccount memory) {
        List<Write> insertions = new ArrayList<>();
        if (PublishedWrites.isEmpty(committedState, oldTable)) {
            readRows(transaction, table, row -> insertions.add(row.write));
            return joinWrites(List.of(), List.of(), insertions);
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
        readRows(transaction, table, row -> {
            Row oldRow = unmatchedRows.remove(row.primaryKeyHash);
            if (oldRow == null) {
                insertions.add(row.write);
            } else {
                order.addUpdate(row.write, oldRow.uniqueHashes, row.uniqueHashes);
            }
        });
        List<byte[]> deletedKeys = new ArrayList<>();
        unmatchedRows.values().forEach(row -> deletedKeys.add(moveToStorage(row.write.key(), table)));

        // A subscriber may or may not have converted its own keys, so those that a conversion has changed name no row.
        Set<byte[]> writtenKeys = new TreeSet<>(Arrays::compareUnsigned);
        changedKeys.forEach(key -> writtenKeys.add(moveToStorage(key, table)));
        if (!insertions.stream().map(Write::key).allMatch(writtenKeys::contains)
                || !writtenKeys.containsAll(deletedKeys)
                || !(deletedKeys.isEmpty() || hasSameKeyEncoding())) {
            return null;
        }
        order.orderAcyclicUpdates();
        List<Write> updates = new ArrayList<>();
        for (UpdateOrder.OrderedWrite update : order.completeOrder()) {
            if (update.isTemporary()) {
                updates.add(new Write(Marker.TEMPORARY_ROW.createKey(table.oid()), null, null));
            }
            updates.add(update.write());
        }
        List<Write> cyclicUpdates = order.listCyclicUpdates();
        List<byte[]> splitKeys = new ArrayList<>();
        if (CapturedTables.isIdentityInKey(table) && UpdateOrder.canSplitUpdates(publications)) {
            cyclicUpdates.forEach(write -> splitKeys.add(write.key()));
            insertions.addAll(cyclicUpdates);
        } else if (!cyclicUpdates.isEmpty() && UpdateOrder.canResendRows(publications)) {
            return null;
        } else {
            updates.addAll(cyclicUpdates);
        }
        return joinWrites(splitKeys, updates, insertions);
    }

    private List<Write> joinWrites(List<byte[]> deletedKeys, List<Write> updates, List<Write> insertions) {
        List<Write> writes = new ArrayList<>();
        deletedKeys.forEach(key -> writes.add(writeMarker(Marker.DELETED_ROW.createKey(table.oid(), key))));
        writes.addAll(updates);
        writes.add(writeMarker(Marker.NEW_ROWS.createKey(table.oid())));
        writes.addAll(insertions);
        return writes;
    }

    private Write writeMarker(byte[] markerKey) {
        transaction.delete(markerKey);
        return new Write(markerKey, null, null);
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

    public static byte[] moveToStorage(byte[] key, Table table) {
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
        boolean isOld = version.storageId() != table.storageId();
        List<Integer> primaryKeyIds = getPrimaryKeyIds(version);
        try (KeyValueCursor rows = PublishedWrites.scanRows(state, version)) {
            while (rows.next()) {
                @Nullable Object[] values = layout.decodeRow(rows.getKey(), rows.getValue());
                consumer.accept(new Row(
                        new Write(rows.getKey(), isOld ? null : rows.getValue(), null),
                        SubscriberConstraints.hashColumns(version, primaryKeyIds, values),
                        order.constraints.hashUniqueValues(version, values)));
            }
        }
    }
}
