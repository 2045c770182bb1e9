package dev.ordo.changestream.capture;

import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.keyspace.SystemKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What an origin tells the change capture about its rewrites and truncations. A marker is the deletion of a key that never exists. */
public final class NetChangeCapture {
    private static final byte[] PREFIX =
            SystemKeys.begin(SystemKeys.REWRITE_MARKER).toByteArray();

    /** What a marker says of its table. The ordinals are part of the message format. */
    public enum Marker {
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
        TRUNCATED_BEFORE_DROP;

        public byte[] createKey(int tableOid, byte... rowKey) {
            return new ByteWriter()
                    .writeBytes(PREFIX)
                    .writeInt(tableOid)
                    .writeByte(MARKERS.indexOf(this))
                    .writeBytes(rowKey)
                    .toByteArray();
        }
    }

    private static final List<Marker> MARKERS = List.of(Marker.values());

    private final Map<Integer, Boolean> keepsKeysByTableOid = new TreeMap<>();
    final Set<Integer> resentTableOids = new TreeSet<>();
    final Set<Integer> emptiedTableOids = new TreeSet<>();
    final Set<Integer> previousDefinitionOids = new TreeSet<>();

    private final List<StreamRecord> oldRowDeletions = new ArrayList<>();
    private boolean isNextWriteTemporary;

    /** Whether the write that was examined last follows {@link Marker#TEMPORARY_ROW}. */
    boolean isWriteTemporary;

    NetChangeCapture() {}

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

    /** Returns the records of the copied tables. */
    List<StreamRecord> listRecords(boolean isTruncatable, int replacedTableCount) {
        List<StreamRecord> records = new ArrayList<>(oldRowDeletions);
        keepsKeysByTableOid.forEach((oid, keepsKeys) ->
                records.add(new StreamRecord.Rewrite(oid, keepsKeys, isTruncatable, replacedTableCount)));
        return records;
    }

    void clear() {
        keepsKeysByTableOid.clear();
        oldRowDeletions.clear();
        resentTableOids.clear();
        emptiedTableOids.clear();
        previousDefinitionOids.clear();
    }
}
