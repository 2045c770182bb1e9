package dev.ordo.changestream.pgoutput;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.Utf8;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the length of a value in the wire formats, which can be thousands of times its stored length. */
final class EncodedSizes {
    /** Covers the text of a number, a date or an enum label of ordinary length, with a separator or a length word. */
    private static final long VALUE_BYTES = 16;

    private static final CharMatcher ESCAPED_CHARACTERS = CharMatcher.anyOf("\"\\");
    private static final CharMatcher CONTROL_CHARACTERS = CharMatcher.inRange('\0', '\037');

    private EncodedSizes() {}

    static long estimateBytes(@Nullable Object value) {
        return VALUE_BYTES
                + switch (value) {
                    case String text -> Utf8.countBytes(text);
                    case byte[] bytes -> 2L * bytes.length;
                    case BigDecimal number -> number.unscaledValue().bitLength() / 3 + Math.abs((long) number.scale());
                    case Jsonb document -> estimateMemberBytes(List.of(document.root()));
                    case Map<?, ?> members ->
                        estimateMemberBytes(members.keySet()) + estimateMemberBytes(members.values());
                    case Range range -> 2 * estimateMemberBytes(range.listValues());
                    case List<?> members -> estimateMemberBytes(members);
                    case null, default -> 0;
                };
    }

    private static long estimateMemberBytes(Collection<?> members) {
        long byteCount = 0;
        for (Object member : members) {
            byteCount += estimateBytes(member);
            if (member instanceof String text) {
                byteCount += ESCAPED_CHARACTERS.countIn(text) + 5L * CONTROL_CHARACTERS.countIn(text);
            }
        }
        return byteCount;
    }
}
