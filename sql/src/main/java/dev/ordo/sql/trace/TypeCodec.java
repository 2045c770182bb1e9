package dev.ordo.sql.trace;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;

/** Encodes the types that have the same meaning without a catalog. */
final class TypeCodec {
    private TypeCodec() {}

    static boolean isSupported(SqlType type) {
        return switch (type.kind()) {
            case ENUM, OBJECT_ID, PSEUDO -> false;
            case ARRAY ->
                type.elementType().kind() != TypeKind.RECORD
                        && type.lowerBound() == 1
                        && isSupported(type.elementType());
            case RECORD ->
                !type.fields().isEmpty()
                        && type.isSameAs(Types.RECORD)
                        && type.fields().stream().allMatch(field -> isSupported(field.type()));
            default -> Types.findByOid(type.oid()) != null;
        };
    }

    static void encodeType(ByteWriter out, SqlType type) {
        out.writeVarInt(type.oid() << 1 | (type.modifier() == -1 ? 0 : 1));
        if (type.modifier() != -1) {
            out.writeSignedVarLong(type.modifier());
        }
        if (type.kind() == TypeKind.RECORD) {
            out.writeVarInt(type.fields().size());
            type.fields().forEach(field -> encodeType(out.writeString(field.name()), field.type()));
        }
    }

    static SqlType decodeType(ByteReader in) {
        int header = in.readVarInt();
        SqlType type = requireNonNull(Types.findByOid(header >>> 1))
                .withModifier((header & 1) == 0 ? -1 : (int) in.readSignedVarLong());
        if (type.kind() != TypeKind.RECORD) {
            return type;
        }
        List<SqlType.Field> fields = new ArrayList<>();
        for (int count = in.readVarInt(); count > 0; count--) {
            fields.add(new SqlType.Field(in.readString(), decodeType(in)));
        }
        return SqlType.createRecord(fields);
    }

    static void encodeTypes(ByteWriter out, List<SqlType> types) {
        out.writeVarInt(types.size());
        types.forEach(type -> encodeType(out, type));
    }

    static List<SqlType> decodeTypes(ByteReader in) {
        List<SqlType> types = new ArrayList<>();
        for (int count = in.readVarInt(); count > 0; count--) {
            types.add(decodeType(in));
        }
        return types;
    }
}
