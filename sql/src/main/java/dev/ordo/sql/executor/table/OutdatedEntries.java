package dev.ordo.sql.executor.table;

import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.ValueContext;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Corrects the entries that release 0.1.0 may have computed for a unique index, before a write depends on them. */
record OutdatedEntries(TableLayout table, IndexLayout index) {
    /** Corrects all entries, once for each statement, if that of row depends on a former offset of MSK. */
    void repairBeforeWrite(@Nullable Object[] row, Execution execution) {
        if (execution.isReplay() && execution.getClusterVersion() < ValueContext.CORRECTED_CLUSTER_VERSION) {
            return;
        }
        execution.hasReadZoneHistory = false;
        var _ = index.findUniqueKey(Frame.forRow(execution, row));
        if (execution.hasReadZoneHistory
                && execution.markIndexRepaired(index.getIndex().oid())) {
            execution.denyReplay("a unique index on a former offset of the time zone MSK");
            deleteWrongEntries(execution);
            addMissingEntries(execution);
        }
    }

    private void deleteWrongEntries(Execution execution) {
        KeyValueTransaction transaction = execution.getTransaction();
        scanPrefix(TableLayout.encodePrefix(index.getIndex().storageId()), execution, (key, value) -> {
            byte[] rowKey = IndexLayout.decodeRowKey(table.getPrefix(), key, value);
            byte[] rowValue = transaction.getUnrecorded(rowKey); // The scan of the table records it.
            IndexLayout.Entry expected = rowValue == null ? null : computeEntry(rowKey, rowValue, execution);
            if (expected == null || !Arrays.equals(expected.key(), key)) {
                transaction.delete(key);
            }
        });
    }

    /** Of the duplicates that an earlier release has accepted, one gets the entry. */
    private void addMissingEntries(Execution execution) {
        KeyValueTransaction transaction = execution.getTransaction();
        scanPrefix(table.getPrefix(), execution, (rowKey, rowValue) -> {
            IndexLayout.Entry entry = computeEntry(rowKey, rowValue, execution);
            if (entry != null && transaction.getUnrecorded(entry.key()) == null) {
                transaction.put(entry.key(), entry.value());
            }
        });
    }

    private IndexLayout.@Nullable Entry computeEntry(byte[] rowKey, byte[] rowValue, Execution execution) {
        return index.createEntry(Frame.forRow(execution, table.decodeRow(rowKey, rowValue, execution)), rowKey);
    }

    private static void scanPrefix(byte[] prefix, Execution execution, BiConsumer<byte[], byte[]> consumer) {
        try (KeyValueCursor cursor = execution.getTransaction().scan(prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            while (cursor.next()) {
                execution.chargeRows(1);
                consumer.accept(cursor.getKey(), cursor.getValue());
            }
        }
    }
}
