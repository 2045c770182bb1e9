package dev.ordo.sql.executor.sort;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes values by their Java class, since an operator does not know the types of the slots that it saves. */
final class SpillCodec {
    private static final int NULL_TAG = 0;
    private static final int LIST_TAG = 1;
    private static final int RANGE_TAG = 2;
    private static final int FIRST_TYPE_TAG = 3;

    /** One type for each class, in the order of {@link #getTypeIndex}. */
    private static final SqlType[] TYPES = {
        Types.INT8,
        Types.TEXT,
        Types.NUMERIC,
        Types.BOOL,
        Types.FLOAT8,
        Types.BYTEA,
        Types.UUID,
        Types.INTERVAL,
        Types.JSONB
    };

    private SpillCodec() {}

    static void encodeValues(ByteWriter out, @Nullable Object[] values) {
        out.writeVarInt(values.length);
        for (Object value : TracedValue.guardAll(values)) {
            if (value == null) {
                out.writeByte(NULL_TAG);
            } else if (value instanceof List<?> members) {
                encodeValues(out.writeByte(LIST_TAG), members.toArray());
            } else if (value instanceof Range range) {
                encodeValues(out.writeByte(RANGE_TAG), range.listValues().toArray());
                out.writeBoolean(range.lower().isAbove())
                        .writeBoolean(range.upper().isAbove());
            } else {
                int index = getTypeIndex(value);
                ValueCodec.encodeNonNull(out.writeByte(FIRST_TYPE_TAG + index), TYPES[index], value);
            }
        }
    }

    private static int getTypeIndex(Object value) {
        return switch (value) {
            case Long _ -> 0;
            case String _ -> 1;
            case BigDecimal _ -> 2;
            case Boolean _ -> 3;
            case Double _ -> 4;
            case byte[] _ -> 5;
            case UUID _ -> 6;
            case Interval _ -> 7;
            case Jsonb _ -> 8;
            default -> throw new IllegalArgumentException("not a SQL value: " + value.getClass());
        };
    }

    static @Nullable Object[] decodeValues(ByteReader in) {
        @Nullable Object[] values = new Object[in.readVarInt()];
        for (int i = 0; i < values.length; i++) {
            int tag = in.readByte();
            values[i] = switch (tag) {
                case NULL_TAG -> null;
                case LIST_TAG -> Arrays.asList(decodeValues(in));
                case RANGE_TAG -> {
                    @Nullable Object[] bounds = decodeValues(in);
                    yield new Range(
                            new Range.Bound(bounds[0], in.readBoolean()), new Range.Bound(bounds[1], in.readBoolean()));
                }
                default -> ValueCodec.decodeNonNull(in, TYPES[tag - FIRST_TYPE_TAG]);
            };
        }
        return values;
    }
}
