package dev.ordo.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.RewriteDifference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A consumer's copy of all rows, in their stored form. It follows the stream of a publication of all tables. */
public final class StreamCopy {
    private final Map<Integer, Map<ByteBuffer, ByteBuffer>> rowsByTable;
    private final CatalogStore catalogStore = new CatalogStore(List.of());
    private long position;
    private int changeCount;

    /** Starts with the rows of snapshot. */
    public StreamCopy(Snapshot snapshot) {
        rowsByTable = readTables(snapshot);
        position = StreamLog.readEndPosition(snapshot);
    }

    public long getPosition() {
        return position;
    }

    public int getChangeCount() {
        return changeCount;
    }

    /** Applies the stream of a later snapshot, from any site, and checks that the result is that snapshot's rows. */
    public void advanceTo(Snapshot snapshot) {
        try (Cursor parts = StreamLog.scanParts(snapshot, position)) {
            while (parts.next()) {
                StreamLog.Part part = StreamLog.Part.read(parts);
                assertThat(part.transactionStart()).isEqualTo(position);
                while (part.records().hasRemaining()) {
                    applyRecord(StreamRecord.decode(part.records()), snapshot);
                }
                position = part.isLast() ? part.endPosition() : position;
            }
        }
        readTables(snapshot)
                .forEach((oid, rows) -> assertThat(
                                Maps.difference(getRows(oid), rows).toString())
                        .as("StreamAgreement: tableOid=%d, seqno=%d", oid, snapshot.getSeqno())
                        .isEqualTo("equal"));
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
    private void applyRecord(StreamRecord record, Snapshot snapshot) {
        if (record instanceof StreamRecord.Truncation truncation) {
            truncation.tableOids().forEach(rowsByTable::remove);
        } else if (record instanceof StreamRecord.OldRowDeletion deletion) {
            Table table =
                    StreamLog.readTable(snapshot, deletion.tableOid(), position).table();
            assertThat(getRows(table.oid()).keySet())
                    .anyMatch(
                            key -> Arrays.equals(RewriteDifference.moveToStorage(key.array(), table), deletion.key()));
        } else if (record instanceof StreamRecord.RowChange change) {
            changeCount++;
            Table table =
                    StreamLog.readTable(snapshot, change.tableOid(), position).table();
            assertThat(TableWatches.getStorageId(change.key())).isEqualTo(table.storageId());
            ByteBuffer key = ByteBuffer.wrap(change.key());
            ByteBuffer oldValue = change.operation() == Publication.Operation.DELETE
                    ? getRows(table.oid()).remove(key)
                    : getRows(table.oid()).put(key, ByteBuffer.wrap(change.newValue()));
            assertThat(change.operation() == Publication.Operation.INSERT).isEqualTo(oldValue == null);
            if (oldValue != null && table.findIdentityIndex() == null) {
                assertThat(ByteBuffer.wrap(change.oldValue())).isEqualTo(oldValue);
            }
        }
    }

    private Map<ByteBuffer, ByteBuffer> getRows(int tableOid) {
        return rowsByTable.computeIfAbsent(tableOid, _ -> new HashMap<>());
    }

    private Map<Integer, Map<ByteBuffer, ByteBuffer>> readTables(Snapshot snapshot) {
        Map<Integer, Map<ByteBuffer, ByteBuffer>> tables = new HashMap<>();
        for (Table table : catalogStore
                .load(new BufferedTransaction(snapshot, BlockingMode.BLOCKING))
                .getObjects(Table.class)) {
            Map<ByteBuffer, ByteBuffer> rows = new HashMap<>();
            byte[] prefix = TableLayout.encodePrefix(table.storageId());
            try (Cursor cursor = snapshot.scan(prefix, KeyCodec.getPrefixEnd(prefix), false, BlockingMode.BLOCKING)) {
                while (cursor.next()) {
                    rows.put(ByteBuffer.wrap(cursor.getKey()), ByteBuffer.wrap(cursor.getValue()));
                }
            }
            tables.put(table.oid(), rows);
        }
        return tables;
    }
}
