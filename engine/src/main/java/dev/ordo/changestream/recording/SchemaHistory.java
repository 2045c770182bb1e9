package dev.ordo.changestream.recording;

import com.google.common.primitives.Ints;
import dev.ordo.changestream.log.StreamKeys;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What recorded transactions store for later ones: former names, former publications, and the statements of unfinished online changes.
 * These rows are deleted with the last slot.
 */
final class SchemaHistory {
    /**
     * The oids of the tables that have had a name, or 0.
     *
     * @param lastPublishedOid the last one that was published under it
     * @param earlierPublishedOid another one that was published under it
     * @param lastOid the last one, published or not
     */
    record FormerTables(int lastPublishedOid, int earlierPublishedOid, int lastOid) {
        /** Returns the oid of a table, other than that with oid, that was published under the name, or 0. */
        int findOtherPublishedOid(int oid) {
            return lastPublishedOid != oid ? lastPublishedOid : earlierPublishedOid;
        }
    }

    private final KeyValueTransaction transaction;

    SchemaHistory(KeyValueTransaction transaction) {
        this.transaction = transaction;
    }

    /** Returns the id of the last column of the table that had name, or 0 if there was none. */
    int findFormerOwner(int tableOid, String name) {
        byte[] value = transaction.get(StreamKeys.createFormerNameKey(tableOid, name));
        return value == null ? 0 : Ints.fromByteArray(value);
    }

    void putFormerOwner(int tableOid, String name, int columnId) {
        transaction.put(StreamKeys.createFormerNameKey(tableOid, name), Ints.toByteArray(columnId));
    }

    FormerTables getFormerTables(String qualifiedName) {
        byte[] value = transaction.get(StreamKeys.createFormerNameKey(0, qualifiedName));
        if (value == null) {
            return new FormerTables(0, 0, 0);
        }
        ByteReader in = new ByteReader(value);
        int lastPublishedOid = in.readInt(); // Release 0.4.0 writes and reads only this.
        return in.hasRemaining()
                ? new FormerTables(lastPublishedOid, in.readInt(), in.readInt())
                : new FormerTables(lastPublishedOid, 0, lastPublishedOid);
    }

    /** Notes that the table with oid has lost qualifiedName, or is no longer published under it. */
    void addFormerTable(String qualifiedName, int oid, boolean wasPublished) {
        FormerTables former = getFormerTables(qualifiedName);
        transaction.put(
                StreamKeys.createFormerNameKey(0, qualifiedName),
                new ByteWriter()
                        .writeInt(wasPublished ? oid : former.lastPublishedOid())
                        .writeInt(wasPublished ? former.findOtherPublishedOid(oid) : former.earlierPublishedOid())
                        .writeInt(oid)
                        .toByteArray());
    }

    /** Returns a new map of the publications that the table has left: their names at that time, by oid. */
    Map<Integer, String> getFormerPublications(int tableOid) {
        Map<Integer, String> namesByOid = new TreeMap<>();
        byte[] value = transaction.get(StreamKeys.createFormerPublicationsKey(tableOid));
        for (ByteReader in = new ByteReader(value == null ? new byte[0] : value); in.hasRemaining(); ) {
            namesByOid.put(in.readInt(), in.readString());
        }
        return namesByOid;
    }

    void putFormerPublications(int tableOid, Map<Integer, String> namesByOid) {
        byte[] key = StreamKeys.createFormerPublicationsKey(tableOid);
        if (!namesByOid.isEmpty()) {
            ByteWriter out = new ByteWriter();
            namesByOid.forEach((oid, name) -> out.writeInt(oid).writeString(name));
            transaction.put(key, out.toByteArray());
        } else if (transaction.get(key) != null) {
            transaction.delete(key);
        }
    }

    /** Returns null if the change started while no slot existed. */
    StreamRecord.@Nullable Ddl findPendingStatement(int changeOid) {
        byte[] value = transaction.get(StreamKeys.createPendingStatementKey(changeOid));
        return value == null ? null : (StreamRecord.Ddl) StreamRecord.decode(new ByteReader(value));
    }

    void putPendingStatement(int changeOid, StreamRecord.Ddl statement) {
        ByteWriter out = new ByteWriter();
        statement.encode(out);
        transaction.put(StreamKeys.createPendingStatementKey(changeOid), out.toByteArray());
    }

    void removePendingStatement(int changeOid) {
        transaction.delete(StreamKeys.createPendingStatementKey(changeOid));
    }
}
