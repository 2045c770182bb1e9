package dev.ordo.changestream.log;

import com.google.common.collect.ImmutableMap;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The stored format of {@link StreamRecord}s: a byte for the kind, and the fields. */
final class StreamRecordCodec {
    private static final int INSERT = 0;
    private static final int UPDATE = 1;
    private static final int DELETE = 2;
    private static final int TRUNCATION = 3;
    private static final int REDEFINITION = 4;
    private static final int REWRITE = 5;
    private static final int REWRITE_END = 6;
    private static final int OLD_ROW_DELETION = 7;
    private static final int PREVIOUS_DEFINITION = 8;

    // From cluster version 5.
    private static final int MOVE = 9;
    private static final int TRUNCATION_WITH_OPTIONS = 10;
    private static final int DEFINITION = 11;
    private static final int PUBLICATION_NAMES = 12;
    private static final int DDL = 13;
    private static final int STOP = 14;

    private StreamRecordCodec() {}

    static void encodeRecord(StreamRecord streamRecord, ByteWriter out) {
        switch (streamRecord) {
            case StreamRecord.RowChange change -> encodeRowChange(change, out);
            case StreamRecord.Truncation(List<Integer> tableOids, boolean cascades, boolean restartsIdentity) -> {
                boolean hasOptions = cascades || restartsIdentity;
                encodeList(
                        tableOids, out::writeVarInt, out.writeByte(hasOptions ? TRUNCATION_WITH_OPTIONS : TRUNCATION));
                if (hasOptions) {
                    out.writeBoolean(cascades).writeBoolean(restartsIdentity);
                }
            }
            case StreamRecord.Redefinition(int tableOid) ->
                out.writeByte(REDEFINITION).writeVarInt(tableOid);
            case StreamRecord.Definition(int tableOid, byte[] table) ->
                out.writeByte(DEFINITION).writeVarInt(tableOid).writeSizedBytes(table);
            case StreamRecord.PublicationNames(Map<Integer, String> namesByOid) ->
                encodeList(
                        namesByOid.entrySet(),
                        entry -> out.writeVarInt(entry.getKey()).writeString(entry.getValue()),
                        out.writeByte(PUBLICATION_NAMES));
            case StreamRecord.Ddl(SchemaEvent.StatementStart statement) -> {
                out.writeByte(DDL).writeString(statement.commandTag()).writeString(statement.text());
                encodeList(statement.searchPath(), out::writeString, out.writeString(statement.roleName()));
            }
            case StreamRecord.Stop stop -> {
                encodeList(
                        stop.reasons(),
                        reason -> encodeList(
                                reason.publicationNames(), out::writeString, out.writeString(reason.description())),
                        out.writeByte(STOP));
                out.writeBoolean(stop.needsCopy());
            }
            case StreamRecord.Rewrite rewrite ->
                out.writeByte(REWRITE)
                        .writeVarInt(rewrite.tableOid())
                        .writeBoolean(rewrite.keepsKeys())
                        .writeBoolean(rewrite.isTruncatable())
                        .writeVarInt(rewrite.replacedTableCount());
            case StreamRecord.OldRowDeletion(int tableOid, byte[] key) ->
                out.writeByte(OLD_ROW_DELETION).writeVarInt(tableOid).writeSizedBytes(key);
            case StreamRecord.PreviousDefinition(int tableOid) ->
                out.writeByte(PREVIOUS_DEFINITION).writeVarInt(tableOid);
            case StreamRecord.RewriteEnd(int tableOid) ->
                out.writeByte(REWRITE_END).writeVarInt(tableOid);
        }
    }

    private static void encodeRowChange(StreamRecord.RowChange change, ByteWriter out) {
        int kind = switch (change.operation()) {
            case INSERT -> INSERT;
            case UPDATE -> change.isMove() ? MOVE : UPDATE;
            default -> DELETE;
        };
        out.writeByte(kind).writeVarInt(change.tableOid());
        if (kind == MOVE) {
            out.writeSizedBytes(change.oldKey());
        }
        out.writeSizedBytes(change.key()).writeSizedBytes(change.oldValue()).writeSizedBytes(change.newValue());
    }

    static StreamRecord decodeRecord(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case INSERT -> decodeRowChange(Publication.Operation.INSERT, in);
            case UPDATE -> decodeRowChange(Publication.Operation.UPDATE, in);
            case DELETE -> decodeRowChange(Publication.Operation.DELETE, in);
            case MOVE ->
                new StreamRecord.RowChange(
                        Publication.Operation.UPDATE,
                        in.readVarInt(),
                        in.readSizedBytes(),
                        in.readSizedBytes(),
                        in.readSizedBytes(),
                        in.readSizedBytes());
            case TRUNCATION -> new StreamRecord.Truncation(decodeList(in, in::readVarInt));
            case TRUNCATION_WITH_OPTIONS ->
                new StreamRecord.Truncation(decodeList(in, in::readVarInt), in.readBoolean(), in.readBoolean());
            case REDEFINITION -> new StreamRecord.Redefinition(in.readVarInt());
            case DEFINITION -> new StreamRecord.Definition(in.readVarInt(), in.readSizedBytes());
            case PUBLICATION_NAMES ->
                new StreamRecord.PublicationNames(
                        ImmutableMap.copyOf(decodeList(in, () -> Map.entry(in.readVarInt(), in.readString()))));
            case DDL ->
                new StreamRecord.Ddl(new SchemaEvent.StatementStart(
                        in.readString(), in.readString(), in.readString(), decodeList(in, in::readString)));
            case STOP ->
                new StreamRecord.Stop(
                        decodeList(
                                in,
                                () -> new StreamRecord.Stop.Reason(in.readString(), decodeList(in, in::readString))),
                        in.readBoolean());
            case REWRITE ->
                new StreamRecord.Rewrite(in.readVarInt(), in.readBoolean(), in.readBoolean(), in.readVarInt());
            case OLD_ROW_DELETION -> new StreamRecord.OldRowDeletion(in.readVarInt(), in.readSizedBytes());
            case PREVIOUS_DEFINITION -> new StreamRecord.PreviousDefinition(in.readVarInt());
            case REWRITE_END -> new StreamRecord.RewriteEnd(in.readVarInt());
            default -> throw new IllegalStateException("unknown stream record: kind=" + kind);
        };
    }

    private static StreamRecord decodeRowChange(Publication.Operation operation, ByteReader in) {
        return new StreamRecord.RowChange(
                operation, in.readVarInt(), in.readSizedBytes(), in.readSizedBytes(), in.readSizedBytes());
    }

    private static <T> void encodeList(Collection<T> elements, Consumer<T> encoder, ByteWriter out) {
        out.writeVarInt(elements.size());
        elements.forEach(encoder);
    }

    private static <T> List<T> decodeList(ByteReader in, Supplier<T> decoder) {
        return Stream.generate(decoder).limit(in.readVarInt()).toList();
    }
}
