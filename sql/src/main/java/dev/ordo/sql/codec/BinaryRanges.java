package dev.ordo.sql.codec;

import dev.ordo.sql.type.Multiranges;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.List;

/** The binary format of ranges and multiranges in the PostgreSQL protocol. */
final class BinaryRanges {
    private static final int EMPTY = 1;
    private static final int LOWER_INCLUSIVE = 2;
    private static final int UPPER_INCLUSIVE = 4;
    private static final int LOWER_UNBOUNDED = 8;
    private static final int UPPER_UNBOUNDED = 16;

    private BinaryRanges() {}

    static void encode(SqlType type, Object value, ByteWriter out, ValueContext context) {
        if (value instanceof Range range) {
            out.writeByte(
                    range.isEmpty()
                            ? EMPTY
                            : (range.lower().value() == null
                                            ? LOWER_UNBOUNDED
                                            : range.includesLower() ? LOWER_INCLUSIVE : 0)
                                    | (range.upper().value() == null
                                            ? UPPER_UNBOUNDED
                                            : range.includesUpper() ? UPPER_INCLUSIVE : 0));
        } else {
            out.writeInt(Multiranges.of(value).size());
        }
        for (Object member : value instanceof Range range ? range.listValues() : Values.asList(value)) {
            if (member != null) {
                WireFormat.encodeField(Types.getSubtype(type), true, member, out, context);
            }
        }
    }

    static Object decode(SqlType type, ByteReader in, ValueContext context) {
        if (type.kind() == TypeKind.MULTIRANGE) {
            long rangeCount = Integer.toUnsignedLong(in.readInt());
            Values.checkArrayLength(rangeCount);
            List<Range> ranges = new ArrayList<>();
            while (ranges.size() < rangeCount) {
                ranges.add((Range) decodeMember(type, in, context));
            }
            return Multiranges.unite(ranges);
        }
        int flags = in.readByte();
        return (flags & EMPTY) != 0
                ? Range.EMPTY
                : Range.create(
                        type,
                        (flags & LOWER_UNBOUNDED) != 0 ? null : decodeMember(type, in, context),
                        (flags & LOWER_INCLUSIVE) != 0,
                        (flags & UPPER_UNBOUNDED) != 0 ? null : decodeMember(type, in, context),
                        (flags & UPPER_INCLUSIVE) != 0);
    }

    private static Object decodeMember(SqlType type, ByteReader in, ValueContext context) {
        return WireFormat.decode(Types.getSubtype(type), true, in.readBytes(in.readInt()), context);
    }
}
