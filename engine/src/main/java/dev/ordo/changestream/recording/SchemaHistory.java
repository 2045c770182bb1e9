package dev.ordo.changestream.recording;

import com.google.common.primitives.Ints;
import dev.ordo.changestream.log.StreamKeys;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What recorded transactions store for later ones: former names, former publications, and the statements of unfinished online changes.
 * These rows are deleted with the last slot.
 */
final class SchemaHistory {
    /**
     * The tables that have had a name.
     *
     * @param lastPublishedOid the last one that was published under it, or 0
     * @param lastOid the last one, published or not, or 0
     * @param members the last one in each publication
     */
    record FormerTables(int lastPublishedOid, int lastOid, List<FormerMember> members) {}

    /** A table that a publication has had. publicationOid is 0 if release 0.4.0 has recorded it, and then stands for any. */
    record FormerMember(int tableOid, int publicationOid, String publicationName) {}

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
            return new FormerTables(0, 0, List.of());
        }
        ByteReader in = new ByteReader(value);
        int lastPublishedOid = in.readInt(); // Release 0.4.0 writes and reads only this.
        if (!in.hasRemaining()) {
            return new FormerTables(
                    lastPublishedOid, lastPublishedOid, List.of(new FormerMember(lastPublishedOid, 0, "")));
        }
        int lastOid = in.readInt();
        List<FormerMember> members = new ArrayList<>();
        while (in.hasRemaining()) {
            members.add(new FormerMember(in.readInt(), in.readInt(), in.readString()));
        }
        return new FormerTables(lastPublishedOid, lastOid, members);
    }

    /** Notes that the table with oid has lost qualifiedName, or no longer has it in the publications of namesByOid. */
    void addFormerTable(String qualifiedName, int oid, Map<Integer, String> namesByOid) {
        FormerTables former = getFormerTables(qualifiedName);
        List<FormerMember> members = new ArrayList<>(former.members());
        members.removeIf(member ->
                namesByOid.containsKey(member.publicationOid()) || namesByOid.containsValue(member.publicationName()));
        namesByOid.forEach((publicationOid, name) -> members.add(new FormerMember(oid, publicationOid, name)));
        ByteWriter out = new ByteWriter()
                .writeInt(namesByOid.isEmpty() ? former.lastPublishedOid() : oid)
                .writeInt(oid);
        members.forEach(member -> out.writeInt(member.tableOid())
                .writeInt(member.publicationOid())
                .writeString(member.publicationName()));
        transaction.put(StreamKeys.createFormerNameKey(0, qualifiedName), out.toByteArray());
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
