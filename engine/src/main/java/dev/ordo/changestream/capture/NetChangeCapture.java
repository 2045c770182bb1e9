package dev.ordo.changestream.capture;

import dev.ordo.changestream.log.StreamAppender;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Captures the truncations and rewrites of a commit from below cluster version 5, which has net writes under its final schema. An
 * origin of release 0.3.0 adds markers, as deletions of keys that never exist. Logs and archives hold such commits, so the records
 * that this class appends must never change.
 */
public final class NetChangeCapture {
    private static final byte[] PREFIX =
            SystemKeys.begin(SystemKeys.REWRITE_MARKER).toByteArray();

    /** What a marker says of its table. The ordinals are part of the message format. */
    private enum Marker {
        /** Its writes are copies of its rows, which a consumer cannot match with the old ones. */
        COPIED_WITH_OTHER_KEYS,
        /** Its writes are copies of its rows with the same primary keys, up to {@link #NEW_ROWS}. */
        COPIED_WITH_SAME_KEYS,
        /** It keeps its storage, but all its rows are written, so that it can be truncated with the table that it refers to. */
        RESENT,
        /** It was empty at some time in the transaction, so that it can be truncated before its changes. */
        EMPTIED,
        /** The row whose key follows has no copy. */
        DELETED_ROW,
        /** Its further writes are not copies. */
        NEW_ROWS,
        /** The next write is a temporary version of a copy, which only a consumer that keeps its old rows needs. */
        TEMPORARY_ROW,
        /** The transaction deletes the old row whose key follows. That precedes the truncation, which some consumers ignore. */
        DELETED_OLD_ROW,
        /** Its writes precede the change of its definition, and are sent with the previous one. */
        PREVIOUS_DEFINITION,
        /** It is truncated here, with the tables whose oids follow, and the transaction drops it later. */
        TRUNCATED_BEFORE_DROP
    }

    private static final List<Marker> MARKERS = List.of(Marker.values());

    private final StoreReader state;
    private final StreamAppender appender;

    private final Map<Integer, Boolean> keepsKeysByTableOid = new TreeMap<>();
    private final Set<Integer> resentTableOids = new TreeSet<>();
    private final Set<Integer> emptiedTableOids = new TreeSet<>();
    private final Set<Integer> previousDefinitionOids = new TreeSet<>();
    private final List<StreamRecord> oldRowDeletions = new ArrayList<>();
    private Set<Integer> replacedTableOids = Set.of();
    private boolean isNextWriteTemporary;
    private boolean isWriteTemporary;

    NetChangeCapture(StoreReader state, StreamAppender appender) {
        this.state = state;
        this.appender = appender;
    }

    /** Returns the tables whose rows are stored differently in current than in previous, after a TRUNCATE or a rewrite. */
    public static Set<Integer> findReplacedTables(CapturedTables previous, CapturedTables current) {
        Set<Integer> oids = new TreeSet<>();
        for (PublishedTable published : current.listTables()) {
            Table table = published.table();
            if (previous.getCatalog().findObject(table.oid()) instanceof Table old
                    && (old.storageId() != table.storageId()
                            || (old.findClusteredIndex() == null) != (table.findClusteredIndex() == null))) {
                oids.add(table.oid());
            }
        }
        return oids;
    }

    /** Returns the record that belongs at the position of write, or null. */
    @Nullable
    StreamRecord examineWrite(Write write) {
        isWriteTemporary = isNextWriteTemporary;
        isNextWriteTemporary = false;
        if (Arrays.mismatch(write.key(), PREFIX) != PREFIX.length) {
            return null;
        }
        ByteReader in = new ByteReader(write.key(), PREFIX.length, write.key().length - PREFIX.length);
        int tableOid = in.readInt();
        switch (MARKERS.get(in.readByte())) {
            case COPIED_WITH_OTHER_KEYS -> keepsKeysByTableOid.put(tableOid, false);
            case COPIED_WITH_SAME_KEYS -> keepsKeysByTableOid.put(tableOid, true);
            case RESENT -> resentTableOids.add(tableOid);
            case EMPTIED -> emptiedTableOids.add(tableOid);
            case PREVIOUS_DEFINITION -> previousDefinitionOids.add(tableOid);
            case TEMPORARY_ROW -> isNextWriteTemporary = true;
            case DELETED_OLD_ROW -> oldRowDeletions.add(decodeDeletion(tableOid, in));
            case DELETED_ROW -> {
                return decodeDeletion(tableOid, in).toRowChange();
            }
            case TRUNCATED_BEFORE_DROP -> {
                List<Integer> tableOids = new ArrayList<>(List.of(tableOid));
                while (in.hasRemaining()) {
                    tableOids.add(in.readInt());
                }
                return new StreamRecord.Truncation(tableOids);
            }
            case NEW_ROWS -> {
                return new StreamRecord.RewriteEnd(tableOid);
            }
        }
        return null;
    }

    private static StreamRecord.OldRowDeletion decodeDeletion(int tableOid, ByteReader in) {
        return new StreamRecord.OldRowDeletion(tableOid, in.readBytes(in.remaining()));
    }

    /** Returns whether the write that was examined last follows {@link Marker#TEMPORARY_ROW}. */
    boolean isWriteTemporary() {
        return isWriteTemporary;
    }

    /** Returns whether the current transaction has been stored with a truncation of the table. */
    boolean isReplaced(int tableOid) {
        return !replacedTableOids.isEmpty() && replacedTableOids.contains(tableOid);
    }

    @Nullable
    StreamRecord findDefinitionMarker(int tableOid) {
        return previousDefinitionOids.contains(tableOid) ? new StreamRecord.PreviousDefinition(tableOid) : null;
    }

    /** Appends one truncation of all tables that a schema change from previous to current has replaced. */
    void captureTruncation(CapturedTables previous, CapturedTables current) {
        replacedTableOids = findReplacedTables(previous, current);
        replacedTableOids.addAll(resentTableOids);
        if (!replacedTableOids.isEmpty()) {
            List<Integer> truncatedOids = addEmptyReferencingTables(current);
            boolean isTruncatable = truncatedOids.stream()
                    .flatMap(oid -> current.getCatalog().getReferencingKeys(oid).stream())
                    .map(ForeignKey::tableOid)
                    .filter(current.getOids()::contains)
                    .allMatch(Set.copyOf(truncatedOids)::contains);
            oldRowDeletions.forEach(appender::appendRecord);
            keepsKeysByTableOid.forEach((oid, keepsKeys) -> appender.appendRecord(
                    new StreamRecord.Rewrite(oid, keepsKeys, isTruncatable, replacedTableOids.size())));
            appender.appendRecord(
                    new StreamRecord.Truncation(addDroppedReferencingTables(truncatedOids, previous, current)));
        }
        keepsKeysByTableOid.clear();
        oldRowDeletions.clear();
        resentTableOids.clear();
        emptiedTableOids.clear();
        previousDefinitionOids.clear();
    }

    void endTransaction() {
        replacedTableOids = Set.of();
    }

    /** Returns the replaced tables, and the empty or emptied ones that refer to them. TRUNCATE skips those, but a subscriber must name them. */
    private List<Integer> addEmptyReferencingTables(CapturedTables current) {
        List<Integer> oids = new ArrayList<>(replacedTableOids);
        for (int index = 0; index < oids.size(); index++) {
            for (ForeignKey key : current.getCatalog().getReferencingKeys(oids.get(index))) {
                PublishedTable referencing = current.findTable(key.tableOid());
                if (referencing != null
                        && !oids.contains(key.tableOid())
                        && (emptiedTableOids.contains(key.tableOid()) || isEmpty(referencing.table()))) {
                    oids.add(key.tableOid());
                }
            }
        }
        return oids;
    }

    private boolean isEmpty(Table table) {
        byte[] prefix = TableLayout.encodePrefix(table.storageId());
        try (Cursor rows = state.scan(prefix, KeyCodec.getPrefixEnd(prefix), false, BlockingMode.BLOCKING)) {
            return !rows.next();
        }
    }

    /** Returns tableOids, and the tables that referred to them and that the transaction has truncated and dropped. */
    private List<Integer> addDroppedReferencingTables(
            List<Integer> tableOids, CapturedTables previous, CapturedTables current) {
        List<Integer> oids = new ArrayList<>(tableOids);
        for (int index = 0; index < oids.size(); index++) {
            for (ForeignKey key : previous.getCatalog().getReferencingKeys(oids.get(index))) {
                if (emptiedTableOids.contains(key.tableOid())
                        && current.getCatalog().findObject(key.tableOid()) == null
                        && !oids.contains(key.tableOid())) {
                    oids.add(key.tableOid());
                }
            }
        }
        return oids;
    }
}
