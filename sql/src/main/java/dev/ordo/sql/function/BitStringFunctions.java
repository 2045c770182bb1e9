package dev.ordo.sql.function;

import com.google.common.primitives.Bytes;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;

/** The functions and operators of bit and bit varying. */
final class BitStringFunctions {
    private BitStringFunctions() {}

    static void register(Definitions all) {
        defineBitwise(all, "&", (left, right) -> left & right);
        defineBitwise(all, "|", (left, right) -> left | right);
        defineBitwise(all, "#", (left, right) -> left ^ right);
        all.define("~", Types.BIT, Types.BIT).unary((byte[] bits) -> createBits(bits.length, i -> 1 - bits[i]));
        all.define("<<", Types.BIT, Types.BIT, Types.INT4).binary(BitStringFunctions::shiftLeft);
        all.define(">>", Types.BIT, Types.BIT, Types.INT4)
                .binary((byte[] bits, Long distance) -> shiftLeft(bits, -distance));
        all.define("||", Types.VARBIT, Types.VARBIT, Types.VARBIT).binary((byte[] left, byte[] right) -> {
            Values.checkLength((long) left.length + right.length);
            return Bytes.concat(left, right);
        });
        for (String name : List.of("length", "bit_length")) {
            all.define(name, Types.INT4, Types.BIT).unary((byte[] bits) -> (long) bits.length);
        }
        all.define("octet_length", Types.INT4, Types.BIT)
                .unary((byte[] bits) -> Math.ceilDiv((long) bits.length, Byte.SIZE));
        all.define("substring", Types.BIT, Types.BIT, Types.INT4, Types.INT4)
                .optional(1)
                .scalar(BinaryFunctions::getSubstring);
        all.define("get_bit", Types.INT4, Types.BIT, Types.INT4).binary(BinaryFunctions::getByte);
    }

    private static void defineBitwise(Definitions all, String symbol, IntBinaryOperator operator) {
        all.define(symbol, Types.BIT, Types.BIT, Types.BIT).binary((byte[] left, byte[] right) -> {
            if (left.length != right.length) {
                throw SqlException.format(
                        SqlState.STRING_DATA_LENGTH_MISMATCH,
                        "cannot apply %s to bit strings of lengths %d and %d",
                        symbol,
                        left.length,
                        right.length);
            }
            return createBits(left.length, i -> operator.applyAsInt(left[i], right[i]));
        });
    }

    private static byte[] shiftLeft(byte[] bits, Long distance) {
        return createBits(
                bits.length, i -> i + distance >= 0 && i + distance < bits.length ? bits[(int) (i + distance)] : 0);
    }

    private static byte[] createBits(int bitCount, IntUnaryOperator generator) {
        byte[] bits = new byte[bitCount];
        for (int i = 0; i < bitCount; i++) {
            bits[i] = (byte) generator.applyAsInt(i);
        }
        return bits;
    }
}
