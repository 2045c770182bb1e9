package dev.ordo.changestream.recording;

import com.google.common.primitives.Ints;
import dev.ordo.changestream.log.StreamKeys;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

    /**
     * A publication that has lost a table, or its own name.
     *
     * @param remainingOids the publications that still had the table when name became free, or none if the publication has kept name
     */
    record FormerPublication(int oid, String name, List<Integer> remainingOids) {
        boolean isRename() {
            return remainingOids.contains(oid);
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

    /** Returns a new list of the publications, and names of publications, that the table has left. */
    List<FormerPublication> getFormerPublications(int tableOid) {
        List<FormerPublication> publications = new ArrayList<>();
        byte[] value = transaction.get(StreamKeys.createFormerPublicationsKey(tableOid));
        ByteReader in = new ByteReader(value == null ? new byte[0] : value);
        while (in.hasRemaining()) {
            publications.add(new FormerPublication(
                    in.readInt(),
                    in.readString(),
                    IntStream.range(0, in.readVarInt())
                            .mapToObj(_ -> in.readInt())
                            .toList()));
        }
        return publications;
    }

    void putFormerPublications(int tableOid, List<FormerPublication> publications) {
        byte[] key = StreamKeys.createFormerPublicationsKey(tableOid);
        if (!publications.isEmpty()) {
            ByteWriter out = new ByteWriter();
            for (FormerPublication former : publications) {
                out.writeInt(former.oid())
                        .writeString(former.name())
                        .writeVarInt(former.remainingOids().size());
                former.remainingOids().forEach(out::writeInt);
            }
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
