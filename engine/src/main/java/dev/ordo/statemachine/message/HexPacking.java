package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Replaces long runs of lower-case hexadecimal digits by their bytes. A commit holds a bytea literal in its statement and the value in its
 * row, which LZ4 can then match. The packed form alternates between sized unchanged bytes and sized runs.
 */
final class HexPacking {
    private static final int MIN_RUN_LENGTH = 256;

    private HexPacking() {}

    /** Returns null if input has no such run. */
    static @Nullable ByteWriter packRuns(ByteWriter input) {
        byte[] bytes = input.array();
        ByteWriter packed = null;
        int copiedEnd = 0;
        for (int index = MIN_RUN_LENGTH - 1; index < input.size(); index += MIN_RUN_LENGTH) {
            int start = index;
            while (start > copiedEnd && isDigit(bytes[start - 1])) {
                start--;
            }
            while (index < input.size() && isDigit(bytes[index])) {
                index++;
            }
            int length = (index - start) & ~1;
            if (length >= MIN_RUN_LENGTH) {
                packed = packed == null ? new ByteWriter(input.size()) : packed;
                packed.writeVarInt(start - copiedEnd).writeBytes(bytes, copiedEnd, start - copiedEnd);
                packed.writeSizedBytes(
                        HexFormat.of().parseHex(new String(bytes, start, length, StandardCharsets.US_ASCII)));
                copiedEnd = start + length;
            }
        }
        int tailLength = input.size() - copiedEnd;
        return packed == null ? null : packed.writeVarInt(tailLength).writeBytes(bytes, copiedEnd, tailLength);
    }

    static byte[] unpackRuns(ByteReader packed) {
        ByteWriter output = new ByteWriter(2 * packed.remaining()).writeBytes(packed.readSizedBytes());
        while (packed.hasRemaining()) {
            output.writeUtf8(HexFormat.of().formatHex(packed.readSizedBytes())).writeBytes(packed.readSizedBytes());
        }
        return output.toByteArray();
    }

    private static boolean isDigit(byte character) {
        return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'f');
    }
}
