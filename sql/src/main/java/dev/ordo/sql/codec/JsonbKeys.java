package dev.ordo.sql.codec;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The key encoding of a jsonb node: the rank of its kind, then its value, or its size and its members. */
final class JsonbKeys {
    private static final int NULL = 0;
    private static final int STRING = 1;
    private static final int NUMBER = 2;
    private static final int BOOLEAN = 3;
    private static final int ARRAY = 4;
    private static final int OBJECT = 5;

    private JsonbKeys() {}

    static void encodeNode(ByteWriter out, Object node) {
        switch (node) {
            case String text -> KeyCodec.encode(encodeInteger(out, STRING), Types.TEXT, text);
            case BigDecimal number -> KeyCodec.encode(encodeInteger(out, NUMBER), Types.NUMERIC, number);
            case Boolean flag -> KeyCodec.encode(encodeInteger(out, BOOLEAN), Types.BOOL, flag);
            case List<?> elements -> {
                encodeInteger(encodeInteger(out, ARRAY), elements.size());
                elements.forEach(element -> encodeNode(out, element));
            }
            case Map<?, ?> members -> {
                encodeInteger(encodeInteger(out, OBJECT), members.size());
                members.forEach((key, value) -> {
                    KeyCodec.encode(out, Types.TEXT, key);
                    encodeNode(out, value);
                });
            }
            default -> encodeInteger(out, NULL);
        }
    }

    static Object decodeNode(ByteReader in, boolean isDescending) {
        return switch (decodeInteger(in, isDescending)) {
            case STRING -> requireNonNull(KeyCodec.decode(in, Types.TEXT, isDescending));
            case NUMBER -> requireNonNull(KeyCodec.decode(in, Types.NUMERIC, isDescending));
            case BOOLEAN -> requireNonNull(KeyCodec.decode(in, Types.BOOL, isDescending));
            case ARRAY -> {
                List<Object> elements = new ArrayList<>();
                for (int count = decodeInteger(in, isDescending); count > 0; count--) {
                    elements.add(decodeNode(in, isDescending));
                }
                yield elements;
            }
            case OBJECT -> {
                Map<String, Object> members = new TreeMap<>(Jsonb.KEY_ORDER);
                for (int count = decodeInteger(in, isDescending); count > 0; count--) {
                    members.put(
                            (String) requireNonNull(KeyCodec.decode(in, Types.TEXT, isDescending)),
                            decodeNode(in, isDescending));
                }
                yield members;
            }
            default -> Jsonb.Null.INSTANCE;
        };
    }

    private static ByteWriter encodeInteger(ByteWriter out, long value) {
        KeyCodec.encode(out, Types.INT4, value);
        return out;
    }

    private static int decodeInteger(ByteReader in, boolean isDescending) {
        return ((Long) requireNonNull(KeyCodec.decode(in, Types.INT4, isDescending))).intValue();
    }
}
