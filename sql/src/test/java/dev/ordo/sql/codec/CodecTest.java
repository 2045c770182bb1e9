package dev.ordo.sql.codec;

import static dev.ordo.sql.type.SampleValues.CONTEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SampleValues;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Scale;
import org.junit.jupiter.api.Test;

class CodecTest {
    @Test
    void keysOfEveryTypeSortAsTheirValues() {
        for (SqlType type :
                SampleValues.listTypes().stream().filter(KeyCodec::isSupported).toList()) {
            for (Object left : SampleValues.listValues(type)) {
                SampleValues.listValues(type).forEach(right -> checkKeys(type, left, right));
            }
        }
    }

    @Property
    void integerKeysSortAsTheirValues(@ForAll long left, @ForAll long right) {
        checkKeys(Types.INT8, left, right);
    }

    @Property
    void numericKeysSortAsTheirValues(@ForAll @Scale(6) BigDecimal left, @ForAll BigDecimal right) {
        checkKeys(Types.NUMERIC, left, right);
    }

    @Property
    void byteaKeysSortAsTheirValues(@ForAll byte[] left, @ForAll byte[] right) {
        checkKeys(Types.BYTEA, left, right);
    }

    @Test
    void storageAndWireFormatsKeepEveryValue() {
        for (SqlType type : SampleValues.listTypes()) {
            for (Object value : SampleValues.listValues(type)) {
                String expected = TextFormat.format(type, value, CONTEXT);
                ByteWriter out = new ByteWriter();
                ValueCodec.encode(out, type, value);
                assertThat(TextFormat.format(type, ValueCodec.decode(new ByteReader(out.toByteArray()), type), CONTEXT))
                        .isEqualTo(expected);
                for (boolean isBinary : List.of(false, true)) {
                    out.truncate(0);
                    WireFormat.encode(type, isBinary, value, out, CONTEXT);
                    assertThat(TextFormat.format(
                                    type, WireFormat.decode(type, isBinary, out.toByteArray(), CONTEXT), CONTEXT))
                            .isEqualTo(expected);
                }
            }
        }
    }

    @Property
    void arbitraryClientBytesRaiseOnlySqlErrors(@ForAll byte[] bytes, @ForAll boolean isBinary) {
        for (SqlType type : SampleValues.listTypes()) {
            try {
                assertThat(WireFormat.decode(type, isBinary, bytes, CONTEXT)).isNotNull();
            } catch (SqlException e) {
                assertThat(e.code()).matches("(22|08|0A|42|54)...");
            }
        }
    }

    @Test
    void rowsSurviveAddedAndDroppedColumns() {
        RowCodec.Column kept = new RowCodec.Column(2, Types.INT8, 1, null);
        byte[] oldRow = new RowCodec(List.of(new RowCodec.Column(1, Types.TEXT, 0, null), kept))
                .encode(new Object[] {"dropped", 7L});
        RowCodec altered = new RowCodec(List.of(kept, new RowCodec.Column(300, Types.TEXT, 0, "default")));
        Object[] row = new Object[2];

        altered.decode(oldRow, row);
        assertThat(row).containsExactly("default", 7L);

        altered.decode(altered.encode(new Object[] {null, null}), row);
        assertThat(row).containsExactly(null, null);
        assertThatThrownBy(() -> altered.decode(new byte[] {9}, row)).hasMessageContaining("row format version 9");
    }

    private static void checkKeys(SqlType type, Object left, Object right) {
        int expectedOrder = Integer.signum(Values.compare(type, left, right));
        assertThat(Values.toHashKey(type, left).equals(Values.toHashKey(type, right)))
                .isEqualTo(expectedOrder == 0);
        for (boolean isDescending : List.of(false, true)) {
            byte[] leftKey = encodeKey(type, left, isDescending, false);
            assertThat(Integer.signum(Arrays.compareUnsigned(leftKey, encodeKey(type, right, isDescending, false))))
                    .as("%s: %s, %s", type, left, right)
                    .isEqualTo(isDescending ? -expectedOrder : expectedOrder);
            assertThat(Arrays.compareUnsigned(leftKey, encodeKey(type, null, isDescending, false)))
                    .isNegative();
            assertThat(Arrays.compareUnsigned(leftKey, encodeKey(type, null, isDescending, true)))
                    .isPositive();
            ByteReader in = new ByteReader(leftKey);
            Object decoded = KeyCodec.decode(in, type, isDescending);
            assertThat(in.hasRemaining()).isFalse();
            assertThat(Values.compare(type, decoded, left)).isZero();
            if (KeyCodec.isLossless(type)) {
                assertThat(decoded).isEqualTo(left);
            }
        }
    }

    private static byte[] encodeKey(SqlType type, Object value, boolean isDescending, boolean isNullsFirst) {
        ByteWriter out = new ByteWriter(1);
        KeyCodec.encode(out, type, value, isDescending, isNullsFirst);
        return out.toByteArray();
    }

    @Test
    void binaryCharIsAlwaysOneByte() {
        for (int code = 0; code < 256; code++) {
            byte[] bytes = {(byte) code};
            ByteWriter out = new ByteWriter();
            WireFormat.encode(
                    Types.CHAR,
                    true,
                    WireFormat.decode(Types.CHAR, true, bytes, SampleValues.CONTEXT),
                    out,
                    SampleValues.CONTEXT);
            assertThat(out.toByteArray()).isEqualTo(bytes);
        }
    }
}
