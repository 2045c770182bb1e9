package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.INT2;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.INT8;
import static dev.ordo.sql.type.Types.TEXT;

import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlType;
import java.math.BigInteger;
import java.util.List;

/** Operators and functions of smallint, integer and bigint. Overflow raises 22003. */
final class IntegerFunctions {
    private IntegerFunctions() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(INT2, INT4, INT8)) {
            all.define("+", type, type, type).binary((Long a, Long b) -> add(type, a, b));
            all.define("-", type, type, type).binary((Long a, Long b) -> subtract(type, a, b));
            all.define("*", type, type, type).binary((Long a, Long b) -> multiply(type, a, b));
            all.define("/", type, type, type)
                    .binary((Long a, Long b) -> b == -1 ? subtract(type, 0, a) : a / checkDivisor(b));
            all.define("%", type, type, type).binary((Long a, Long b) -> a % checkDivisor(b));
            all.define("-", type, type).unary((Long a) -> subtract(type, 0, a));
            all.define("+", type, type).unary((Long a) -> a);
            all.define("abs", type, type).unary((Long a) -> a < 0 ? subtract(type, 0, a) : a);
            all.define("&", type, type, type).binary((Long a, Long b) -> a & b);
            all.define("|", type, type, type).binary((Long a, Long b) -> a | b);
            all.define("#", type, type, type).binary((Long a, Long b) -> a ^ b);
            all.define("~", type, type).unary((Long a) -> ~a);
            int shiftMask = type.length() == 8 ? 63 : 31;
            int unusedBits = 64 - 8 * type.length();
            all.define("<<", type, type, INT4)
                    .binary((Long a, Long b) -> a << (b.intValue() & shiftMask) << unusedBits >> unusedBits);
            all.define(">>", type, type, INT4).binary((Long a, Long b) -> a >> (b.intValue() & shiftMask));
        }
        for (SqlType type : List.of(INT4, INT8)) {
            all.define("gcd", type, type, type).binary((Long a, Long b) -> computeGcd(type, a, b));
            all.define("lcm", type, type, type).binary((Long a, Long b) -> {
                long product = a == 0 || b == 0 ? 0 : multiply(type, a / computeGcd(type, a, b), b);
                return product < 0 ? subtract(type, 0, product) : product;
            });
        }
        all.define("to_hex", TEXT, INT4).unary((Long a) -> Integer.toHexString(a.intValue()));
        all.define("to_hex", TEXT, INT8).unary((Long a) -> Long.toHexString(a));
    }

    static long add(SqlType type, long left, long right) {
        long sum = left + right;
        return checkResult(type, sum, ((left ^ sum) & (right ^ sum)) < 0);
    }

    private static long subtract(SqlType type, long left, long right) {
        long difference = left - right;
        return checkResult(type, difference, ((left ^ right) & (left ^ difference)) < 0);
    }

    private static long multiply(SqlType type, long left, long right) {
        long product = left * right;
        return checkResult(type, product, Math.multiplyHigh(left, right) != product >> 63);
    }

    private static long computeGcd(SqlType type, long left, long right) {
        BigInteger gcd = BigInteger.valueOf(left).gcd(BigInteger.valueOf(right));
        return checkResult(type, gcd.longValue(), gcd.bitLength() > 63);
    }

    private static long checkResult(SqlType type, long result, boolean hasWrapped) {
        if (hasWrapped) {
            throw Numerics.createIntegerOverflow(type);
        }
        return Numerics.checkInteger(type, result);
    }

    private static long checkDivisor(long divisor) {
        if (divisor == 0) {
            throw Definitions.createDivisionByZero();
        }
        return divisor;
    }
}
