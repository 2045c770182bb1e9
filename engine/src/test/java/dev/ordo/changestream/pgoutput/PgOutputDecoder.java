package dev.ordo.changestream.pgoutput;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes pgoutput messages as text, without their oids and positions. */
final class PgOutputDecoder {
    /** The type, two positions and a time precede the content of an XLogData. */
    private static final int HEADER_BYTES = 25;

    private record Relation(String name, List<String> columnNames, String definition) {}

    private final boolean includesDefinitions;
    private final Map<Integer, Relation> relationsByOid = new HashMap<>();
    private final Map<Integer, String> typeNamesByOid = new HashMap<>();

    /** With includesDefinitions, each change ends with the schema, replica identity and column types of its Relation message. */
    PgOutputDecoder(boolean includesDefinitions) {
        this.includesDefinitions = includesDefinitions;
    }

    String decodeXLogData(byte[] data) {
        return decodeMessage(new ByteReader(data, HEADER_BYTES, data.length - HEADER_BYTES));
    }

    /** Returns a text such as {@code U seats K(id=1) N(id=2 sold=0)}, which omits NULLs. Returns null for Begin, Relation and Type. */
    String decodeMessage(ByteReader in) {
        char type = (char) in.readByte();
        switch (type) {
            case 'B' -> {}
            case 'Y' -> typeNamesByOid.put(in.readInt(), readString(in) + "." + readString(in));
            case 'R' -> relationsByOid.put(in.readInt(), readRelation(in));
            case 'C' -> {
                return "C";
            }
            case 'M' -> {
                boolean isTransactional = in.readBoolean();
                in.skip(Long.BYTES);
                return "%s %s %s".formatted(isTransactional ? "M" : "m", readString(in), readText(in));
            }
            case 'T' -> {
                int tableCount = in.readInt();
                int options = in.readByte();
                return Stream.generate(() -> relationsByOid.get(in.readInt()).name())
                        .limit(tableCount)
                        .sorted()
                        .collect(Collectors.joining(" ", "T ", options == 0 ? "" : " options=" + options));
            }
            default -> {
                Relation relation = relationsByOid.get(in.readInt());
                StringBuilder text = new StringBuilder(type + " " + relation.name());
                while (in.hasRemaining()) {
                    text.append(' ').append(readTuple(in, relation));
                }
                return text + (includesDefinitions ? " as " + relation.definition() : "");
            }
        }
        return null;
    }

    private Relation readRelation(ByteReader in) {
        String schemaName = readString(in);
        String name = readString(in);
        char identity = (char) in.readByte();
        List<String> columnNames = new ArrayList<>();
        List<String> columns = new ArrayList<>();
        for (int count = in.readShort(); count > 0; count--) {
            boolean isKey = in.readBoolean();
            columnNames.add(readString(in));
            int typeOid = in.readInt();
            columns.add("%s%s %s(%d)"
                    .formatted(
                            isKey ? "key " : "",
                            columnNames.getLast(),
                            typeNamesByOid.getOrDefault(typeOid, String.valueOf(typeOid)),
                            in.readInt()));
        }
        // Ordo gives the full identity to a table that has none in PostgreSQL, as after CREATE TABLE AS.
        if (columns.stream().noneMatch(column -> column.startsWith("key "))) {
            identity = 'f';
            columns.replaceAll(column -> "key " + column);
        }
        return new Relation(
                name, columnNames, "%s identity=%s, %s".formatted(schemaName, identity, String.join(", ", columns)));
    }

    private static String readTuple(ByteReader in, Relation relation) {
        StringJoiner values = new StringJoiner(" ", (char) in.readByte() + "(", ")");
        assertThat(relation.columnNames()).hasSize(in.readShort());
        for (String name : relation.columnNames()) {
            if (in.readByte() == 't') {
                values.add(name + "=" + Ascii.truncate(readText(in), 40, ""));
            }
        }
        return values.toString();
    }

    private static String readString(ByteReader in) {
        ByteWriter bytes = new ByteWriter();
        IntStream.generate(in::readByte).takeWhile(next -> next != 0).forEach(bytes::writeByte);
        return new String(bytes.toByteArray(), UTF_8);
    }

    private static String readText(ByteReader in) {
        return new String(in.readBytes(in.readInt()), UTF_8);
    }
}
