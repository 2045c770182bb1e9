package dev.ordo.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Reads a change stream through pgjdbc, a transaction at a time. */
public final class PgOutputReader implements AutoCloseable {
    /**
     * One change.
     *
     * @param type I, U, D or T
     * @param oldRow empty if the message has none, as is newRow
     */
    public record Change(
            char type, String tableName, Map<String, @Nullable String> oldRow, Map<String, @Nullable String> newRow) {}

    /** A transaction, and the position at which the stream resumes after it. */
    public record Commit(long endPosition, List<Change> changes) {}

    private record Relation(String name, List<String> columnNames) {}

    private final PGReplicationStream stream;
    private final Map<Integer, Relation> relationsByOid = new HashMap<>();
    private List<Change> changes = new ArrayList<>();
    private long announcedPosition;

    public PgOutputReader(Connection connection, String slotName, String publicationName, long position)
            throws SQLException {
        stream = connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(slotName)
                .withStartPosition(LogSequenceNumber.valueOf(position))
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", publicationName)
                .start();
    }

    /** Returns the next transaction, or null if it has not arrived completely. */
    public @Nullable Commit pollCommit() throws SQLException {
        for (ByteBuffer message = stream.readPending(); message != null; message = stream.readPending()) {
            char type = (char) message.get();
            switch (type) {
                case 'B' -> {
                    announcedPosition = message.getLong();
                    changes = new ArrayList<>();
                }
                case 'C' -> {
                    message.get();
                    Preconditions.checkState(
                            message.getLong() == announcedPosition, "Begin and Commit differ in their positions");
                    return new Commit(message.getLong(), changes);
                }
                case 'R' -> relationsByOid.put(message.getInt(), readRelation(message));
                case 'I', 'U', 'D' -> {
                    Relation relation = getRelation(message.getInt());
                    boolean hasOldRow = message.get(message.position()) != 'N';
                    changes.add(new Change(
                            type,
                            relation.name,
                            hasOldRow ? readRow(message, relation) : Map.of(),
                            type == 'D' ? Map.of() : readRow(message, relation)));
                }
                case 'T' -> {
                    for (message.position(message.position() + Integer.BYTES + 1); message.hasRemaining(); ) {
                        changes.add(new Change(type, getRelation(message.getInt()).name, Map.of(), Map.of()));
                    }
                }
                default -> Preconditions.checkState(type == 'Y', "unknown message: type=%s", type);
            }
        }
        return null;
    }

    public void confirmPosition(long position) throws SQLException {
        stream.setFlushedLSN(LogSequenceNumber.valueOf(position));
        stream.forceUpdateStatus();
    }

    @Override
    public void close() throws SQLException {

        stream.close();
    }

    private Relation getRelation(int oid) {
        return Objects.requireNonNull(relationsByOid.get(oid), "a change precedes its Relation message");
    }

    private static Relation readRelation(ByteBuffer message) {
        readString(message);
        Relation relation = new Relation(readString(message), new ArrayList<>());
        message.get();
        for (int columnCount = message.getShort(); relation.columnNames.size() < columnCount; ) {
            message.get();
            relation.columnNames.add(readString(message));
            message.getLong();
        }
        return relation;
    }

    private static Map<String, @Nullable String> readRow(ByteBuffer message, Relation relation) {
        message.get();
        Preconditions.checkState(
                message.getShort() == relation.columnNames.size(), "a row does not match %s", relation);
        Map<String, @Nullable String> row = new LinkedHashMap<>();
        for (String name : relation.columnNames) {
            row.put(name, message.get() == 'n' ? null : readText(message, message.getInt()));
        }
        return row;
    }

    private static String readString(ByteBuffer message) {
        int length = 0;
        while (message.get(message.position() + length) != 0) {
            length++;
        }
        String text = readText(message, length);
        message.get();
        return text;
    }

    private static String readText(ByteBuffer message, int length) {
        byte[] bytes = new byte[length];
        message.get(bytes);
        return new String(bytes, UTF_8);
    }
}
