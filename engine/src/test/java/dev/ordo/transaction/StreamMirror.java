package dev.ordo.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Read;
import dev.ordo.statemachine.SlotTable;
import dev.ordo.statemachine.StreamLog;
import dev.ordo.statemachine.StreamRecord;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** A copy of the stored rows of all tables, which must be published, that only the change stream updates. */
final class StreamMirror {
    private static final HexFormat HEX = HexFormat.of();

    private final VirtualCluster.VirtualSite site;
    private final Map<Integer, Map<String, String>> rowsByTableOid;

    StreamMirror(VirtualCluster cluster) {
        cluster.apply(new Message.ChangeSlot(SlotTable.Action.CREATE, "mirror", 1, 0));
        site = cluster.getSite(1);
        rowsByTableOid = readTables();
    }

    /** Applies the whole stream, and compares the result with each table that still exists. */
    void checkAgainstTables() {
        try (Snapshot snapshot = site.store.acquireSnapshot();
                Cursor parts = StreamLog.scanParts(snapshot, 0)) {
            while (parts.next()) {
                StreamLog.Part part = StreamLog.Part.read(parts);
                while (part.records().hasRemaining()) {
                    applyRecord(StreamRecord.decode(part.records()));
                }
            }
        }
        readTables()
                .forEach((oid, rows) ->
                        assertThat(Maps.difference(getRows(oid), rows)).hasToString("equal"));
    }

    private void applyRecord(StreamRecord streamRecord) {
        if (streamRecord instanceof StreamRecord.Truncation truncation) {
            truncation.tableOids().forEach(rowsByTableOid::remove);
        } else if (streamRecord instanceof StreamRecord.RowChange change) {
            Map<String, String> rows = getRows(change.tableOid());
            String key = HEX.formatHex(change.key());
            String oldValue = change.operation() == Publication.Operation.DELETE
                    ? rows.remove(key)
                    : rows.put(key, HEX.formatHex(change.newValue()));
            assertThat(oldValue == null)
                    .as("whether key=%s is absent before its %s", key, change.operation())
                    .isEqualTo(change.operation() == Publication.Operation.INSERT);
        }
    }

    private Map<String, String> getRows(int tableOid) {
        return rowsByTableOid.computeIfAbsent(tableOid, _ -> new HashMap<>());
    }

    private Map<Integer, Map<String, String>> readTables() {
        Map<Integer, Map<String, String>> tables = new HashMap<>();
        for (Table table : site.engine.getCatalog().getObjects(Table.class)) {
            Read range = Read.ofStorage(table.storageId());
            Map<String, String> rows = new HashMap<>();
            try (Snapshot snapshot = site.store.acquireSnapshot();
                    Cursor cursor = snapshot.scan(range.key(), range.end(), false, ReadMode.BLOCKING)) {
                while (cursor.next()) {
                    rows.put(HEX.formatHex(cursor.getKey()), HEX.formatHex(cursor.getValue()));
                }
            }
            tables.put(table.oid(), rows);
        }
        return tables;
    }
}
