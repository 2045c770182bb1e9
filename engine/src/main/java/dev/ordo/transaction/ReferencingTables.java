package dev.ordo.transaction;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.NetChangeCapture.Marker;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.commit.HeapLimit;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** Lets the change stream truncate the published tables that refer to a truncated one, as a subscriber demands. */
final class ReferencingTables {
    private final RecordingTransaction transaction;
    private final Catalog oldCatalog;
    private final Catalog newCatalog;
    private final Set<Integer> visitedOids = new HashSet<>();

    /** The tables whose rows the caller must send again. */
    final List<Table> resentTables = new ArrayList<>();

    ReferencingTables(RecordingTransaction transaction, Catalog oldCatalog, Catalog newCatalog) {
        this.transaction = transaction;
        this.oldCatalog = oldCatalog;
        this.newCatalog = newCatalog;
    }

    /** Covers the tables that refer to truncatedTable, also indirectly. Those that keep rows need mayResend. */
    void addTables(Table truncatedTable, boolean mayResend) {
        ArrayDeque<Table> pendingTables = new ArrayDeque<>(List.of(truncatedTable));
        while (!pendingTables.isEmpty()) {
            for (ForeignKey key :
                    newCatalog.getReferencingKeys(pendingTables.remove().oid())) {
                Table table = newCatalog.getTable(key.tableOid());
                if (!Publication.listByTable(newCatalog, table.oid()).isEmpty()
                        && visitedOids.add(table.oid())
                        && prepareTruncation(table, mayResend)) {
                    pendingTables.add(table);
                }
            }
        }
    }

    /** Returns whether the stream can truncate table. */
    private boolean prepareTruncation(Table table, boolean mayResend) {
        if (!(oldCatalog.findObject(table.oid()) instanceof Table oldTable)
                || CapturedTables.isReplaced(oldTable, table)) {
            return true;
        }
        if (wasEmptied(table)) {
            readRows(transaction, table, (_, _) -> {}); // A concurrent insertion would be truncated too.
            transaction.delete(Marker.EMPTIED.createKey(table.oid()));
            return true;
        }
        if (mayResend
                && (transaction.database.stateMachine.getCapturedTables() != null
                        || !HeapLimit.requireNoSlot(transaction))) {
            resentTables.add(table);
            return true;
        }
        return false;
    }

    /** Returns whether table had no rows at some time in the transaction. */
    private boolean wasEmptied(Table table) {
        // Without a key, only the original order tells which of two equal rows a deletion means.
        List<Write> writes =
                transaction.orderedStorageIds.contains(table.storageId()) || table.findIdentityIndex() != null
                        ? listWrites(transaction, table.storageId())
                        : List.of();
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        try (KeyValueCursor rows = PublishedWrites.scanRows(
                new BufferedTransaction(transaction.getSnapshot(), BlockingMode.BLOCKING), table)) {
            while (keys.size() <= writes.size() && rows.next()) {
                keys.add(rows.getKey());
            }
        }
        for (int index = 0; index < writes.size() && !keys.isEmpty(); index++) {
            if (writes.get(index).value() == null) {
                keys.remove(writes.get(index).key());
            } else {
                keys.add(writes.get(index).key());
            }
        }
        return keys.isEmpty();
    }

    static List<Write> listWrites(RecordingTransaction transaction, int storageId) {
        return transaction.getWrites(0, transaction.getWriteCount()).stream()
                .filter(write -> TableWatches.getStorageId(write.key()) == storageId)
                .toList();
    }

    /** Passes each key and value of table to consumer, and adds the table to the read set. */
    static void readRows(RecordingTransaction transaction, Table table, BiConsumer<byte[], byte[]> consumer) {
        byte[] prefix = TableLayout.encodePrefix(table.storageId());
        try (KeyValueCursor rows = transaction.scan(prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            while (rows.next()) {
                consumer.accept(rows.getKey(), rows.getValue());
            }
        }
    }
}
