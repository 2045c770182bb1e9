package dev.ordo.sql.catalog;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Hashes a partition key to the same value as PostgreSQL, with Jenkins's lookup3, so that the partitions of a dump accept their rows. */
public final class PartitionHash {
    private static final long SEED = 0x7A5B22367996DCFDL;
    private static final long COMBINATION_ADDEND = 0x49A0F4DD15E5A8E3L;
    private static final int INITIAL_STATE = 0x9E3779B9 + 3_923_095;
    private static final int BLOCK_BYTES = 12;
    private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
    private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};
    private static final int DECIMALS_PER_DIGIT = 4;

    private PartitionHash() {}

    public static boolean isSupported(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, INTEGER, NUMERIC, TEXT, PADDED_TEXT, BYTEA, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID ->
                !type.isSameAs(Types.CHAR);
            default -> false;
        };
    }

    static long hashKey(List<SqlType> types, @Nullable Object[] values) {
        long hash = 0;
        for (int index = 0; index < values.length; index++) {
            Object value = values[index];
            if (value != null) {
                hash ^= hashValue(types.get(index), value) + COMBINATION_ADDEND + (hash << 54) + (hash >>> 7);
            }
        }
        return hash;
    }

    private static long hashValue(SqlType type, Object value) {
        return switch (value) {
            case Boolean flag -> hashInt(flag ? 1 : 0);
            case Long days
            when type.kind() == TypeKind.DATE -> hashInt(Math.clamp(days, Integer.MIN_VALUE, Integer.MAX_VALUE));
            case Long number -> hashInt((int) (number ^ ((number < 0 ? ~number : number) >> Integer.SIZE)));
            case BigDecimal number -> hashNumeric(number.abs().stripTrailingZeros());
            case String text ->
                hashBytes((type.kind() == TypeKind.PADDED_TEXT
                                ? CharMatcher.is(' ').trimTrailingFrom(text)
                                : text)
                        .getBytes(StandardCharsets.UTF_8));
            case UUID uuid ->
                hashBytes(ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(uuid.getMostSignificantBits())
                        .putLong(uuid.getLeastSignificantBits())
                        .array());
            default -> hashBytes((byte[]) value);
        };
    }

    /** Hashes the digits to the base 10,000, and the weight of the first. */
    private static long hashNumeric(BigDecimal number) {
        if (number.signum() == 0) {
            return SEED - 1;
        }
        int fractionDigitCount = Math.ceilDiv(number.scale(), DECIMALS_PER_DIGIT);
        String decimals = number.movePointRight(fractionDigitCount * DECIMALS_PER_DIGIT)
                .toBigIntegerExact()
                .toString();
        int digitCount = Math.ceilDiv(decimals.length(), DECIMALS_PER_DIGIT);
        ByteBuffer digits = ByteBuffer.allocate(digitCount * Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int end = decimals.length() - (digitCount - 1) * DECIMALS_PER_DIGIT;
                digits.hasRemaining();
                end += DECIMALS_PER_DIGIT) {
            digits.putShort(Short.parseShort(decimals.substring(Math.max(0, end - DECIMALS_PER_DIGIT), end)));
        }
        return hashBytes(digits.array()) ^ (digitCount - fractionDigitCount - 1);
    }

    private static long hashInt(int value) {
        return hashBytes(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(value)
                .array());
    }

    private static long hashBytes(byte[] bytes) {
        int initial = INITIAL_STATE + bytes.length;
        int[] state = {initial + (int) (SEED >>> Integer.SIZE), initial + (int) SEED, initial};
        mixState(state);
        ByteBuffer input = ByteBuffer.wrap(Arrays.copyOf(bytes, (bytes.length / BLOCK_BYTES + 1) * BLOCK_BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        while (input.remaining() > BLOCK_BYTES) {
            Arrays.setAll(state, index -> state[index] + input.getInt());
            mixState(state);
        }
        state[0] += input.getInt();
        state[1] += input.getInt();
        state[2] += input.getInt() << Byte.SIZE;
        for (int round = 0; round < FINAL_ROTATIONS.length; round++) {
            int source = state[(round + 1) % 3];
            state[(round + 2) % 3] =
                    (state[(round + 2) % 3] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS[round]);
        }
        return ((long) state[1] << Integer.SIZE) | Integer.toUnsignedLong(state[2]);
    }

    private static void mixState(int[] state) {
        for (int round = 0; round < MIX_ROTATIONS.length; round++) {
            int source = state[(round + 2) % 3];
            state[round % 3] = (state[round % 3] - source) ^ Integer.rotateLeft(source, MIX_ROTATIONS[round]);
            state[(round + 2) % 3] += state[(round + 1) % 3];
        }
    }
}
