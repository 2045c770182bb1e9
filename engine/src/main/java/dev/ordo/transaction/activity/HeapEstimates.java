package dev.ordo.transaction.activity;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a client's input takes. */
public final class HeapEstimates {
    private static final int VALUE_OVERHEAD_BYTES = 24;

    /** A token with its nodes in the syntax tree and in the plan. */
    private static final int TOKEN_BYTES = 128;

    private static final int BYTES_PER_CHARACTER = 4;
    private static final int LARGE_PLAN_BYTES = 128 << 10;

    private HeapEstimates() {}

    /** Returns the size of text once it is parsed and planned. It allocates nothing, so it can precede the lexer. */
    public static long estimatePlanBytes(String text) {
        long tokenCount = 0;
        int index = 0;
        while (index < text.length()) {
            tokenCount += Character.isWhitespace(text.charAt(index)) ? 0 : 1;
            index = findTokenEnd(text, index);
        }
        return tokenCount * TOKEN_BYTES + (long) text.length() * BYTES_PER_CHARACTER;
    }

    /** Returns the size of a prepared statement, whose views can make it far larger than its text. */
    public static long estimateStatementBytes(PreparedSql statement) {
        return Math.max(estimatePlanBytes(statement.getText()), statement.getPlanBytes());
    }

    /** Returns the size of a large plan, and 0 for one of the usual size. */
    public static long getLargePlanBytes(PreparedSql statement) {
        return statement.getPlanBytes() > LARGE_PLAN_BYTES ? statement.getPlanBytes() : 0;
    }

    /** The content of a dollar-quoted string counts as tokens, because it is usually code. */
    private static int findTokenEnd(String text, int start) {
        String terminator = switch (text.charAt(start)) {
            case '\'' -> "'";
            case '"' -> "\"";
            case '-' -> text.startsWith("--", start) ? "\n" : null;
            case '/' -> text.startsWith("/*", start) ? "*/" : null;
            default -> null;
        };
        if (terminator != null) {
            int index = text.indexOf(terminator, start + 1);
            return index < 0 ? text.length() : index + terminator.length();
        }
        int end = start;
        while (end < text.length() && (Character.isLetterOrDigit(text.charAt(end)) || text.charAt(end) == '_')) {
            end++;
        }
        return Math.max(end, start + 1);
    }

    public static long estimateRowBytes(@Nullable Object[] row) {
        long byteCount = 0;
        for (Object value : row) {
            byteCount += estimateValueBytes(value);
        }
        return byteCount;
    }

    private static long estimateValueBytes(@Nullable Object value) {
        return VALUE_OVERHEAD_BYTES
                + switch (value) {
                    case String text -> text.length();
                    case byte[] bytes -> bytes.length;
                    case BigDecimal _, Jsonb _ -> Values.estimateSize(value);
                    case List<?> members -> estimateRowBytes(members.toArray());
                    case null, default -> 0;
                };
    }
}
