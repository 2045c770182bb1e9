package dev.ordo.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A consumer's copy of all rows, in their stored form. It follows the stream of a publication of all tables. */
public final class StreamCopy {
    /** A row as a version of its table stores it. */
    private record Row(Table table, byte[] key, byte[] value) {
        /** The stream omits a rewrite, so rows from both sides of one are compared in the columns that both have. */
        boolean matches(Row other) {
            if (table.storageId() == other.table.storageId()) {
                return Arrays.equals(value, other.value);
            }
            return Maps.difference(decodeValues(), other.decodeValues())
                    .entriesDiffering()
                    .isEmpty();
        }

        private Map<Integer, Object> decodeValues() {
            Object[] values = new TableLayout(table).decodeRow(key, value);
            Map<Integer, Object> valuesByColumnId = new HashMap<>();
            table.columns().forEach(column -> valuesByColumnId.put(column.id(), values[valuesByColumnId.size()]));
            return valuesByColumnId;
        }
    }

    private final Map<Integer, Map<ByteBuffer, Row>> rowsByTable;
    private final CatalogStore catalogStore = new CatalogStore(List.of());

    /** Those of the current transaction. */
    private final Map<Integer, PublishedTable> definitionsByOid = new HashMap<>();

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
                if (part.isLast()) {
                    position = part.endPosition();
                    definitionsByOid.clear();
                }
            }
        }
        readTables(snapshot).forEach((oid, rows) -> {
            Map<ByteBuffer, Row> copies = getRows(oid);
            assertThat(Sets.union(copies.keySet(), rows.keySet()))
                    .as("StreamAgreement: tableOid=%d, seqno=%d", oid, snapshot.getSeqno())
                    .allMatch(key -> copies.containsKey(key)
                            && rows.containsKey(key)
                            && copies.get(key).matches(rows.get(key)));
        });
    }

    private void applyRecord(StreamRecord record, Snapshot snapshot) {
        if (record instanceof StreamRecord.Truncation truncation) {
            truncation.tableOids().forEach(rowsByTable::remove);
        } else if (record instanceof StreamRecord.Definition definition) {
            definitionsByOid.put(definition.tableOid(), PublishedTable.decode(definition.table()));
        } else if (record instanceof StreamRecord.RowChange change) {
            changeCount++;
            Table table = definitionsByOid
                    .computeIfAbsent(change.tableOid(), oid -> StreamLog.readTable(snapshot, oid, position))
                    .table();
            assertThat(TableWatches.getStorageId(change.key())).isEqualTo(table.storageId());
            Map<ByteBuffer, Row> rows = getRows(table.oid());
            Row oldRow = rows.remove(removeStorageId(change.oldKey()));
            if (change.operation() != Publication.Operation.DELETE) {
                assertThat(rows.put(removeStorageId(change.key()), new Row(table, change.key(), change.newValue())))
                        .isNull();
            }
            assertThat(change.operation() == Publication.Operation.INSERT).isEqualTo(oldRow == null);
            if (oldRow != null && table.findIdentityIndex() == null) {
                assertThat(new Row(table, change.oldKey(), change.oldValue())).matches(oldRow::matches);
            }
        }
    }

    private static ByteBuffer removeStorageId(byte[] key) {
        ByteReader in = new ByteReader(key);
        TableLayout.readStorageId(in);
        return ByteBuffer.wrap(in.readBytes(in.remaining()));
    }

    private Map<ByteBuffer, Row> getRows(int tableOid) {
        return rowsByTable.computeIfAbsent(tableOid, _ -> new HashMap<>());
    }

    private Map<Integer, Map<ByteBuffer, Row>> readTables(Snapshot snapshot) {
        Map<Integer, Map<ByteBuffer, Row>> tables = new HashMap<>();
        for (Table table : catalogStore
                .load(new BufferedTransaction(snapshot, BlockingMode.BLOCKING))
                .getObjects(Table.class)) {
            Map<ByteBuffer, Row> rows = new HashMap<>();
            byte[] prefix = TableLayout.encodePrefix(table.storageId());
            try (Cursor cursor = snapshot.scan(prefix, KeyCodec.getPrefixEnd(prefix), false, BlockingMode.BLOCKING)) {
                while (cursor.next()) {
                    rows.put(removeStorageId(cursor.getKey()), new Row(table, cursor.getKey(), cursor.getValue()));
                }
            }
            tables.put(table.oid(), rows);
        }
        return tables;
    }
}
