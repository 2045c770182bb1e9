package dev.ordo.sql.parser;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Decodes the backslash escapes of an {@code E'...'} string. Octal and hexadecimal escapes denote UTF-8 bytes. */
final class StringEscapes {
    private final byte[] input;
    private final int tokenStart;
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private int offset;

    private StringEscapes(String text, int tokenStart) {
        this.input = text.getBytes(StandardCharsets.UTF_8);
        this.tokenStart = tokenStart;
    }

    /** Decodes {@code text}, in which a character follows every backslash. Errors point to {@code tokenStart}. */
    static String decode(String text, int tokenStart) {
        return new StringEscapes(text, tokenStart).decodeAll();
    }

    private String decodeAll() {
        while (offset < input.length) {
            byte next = input[offset++];
            if (next == '\\') {
                decodeEscape();
            } else {
                output.write(next);
            }
        }
        try {
            String value = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(output.toByteArray()))
                    .toString();
            if (value.indexOf('\0') >= 0) {
                throw createEncodingError();
            }
            return value;
        } catch (CharacterCodingException e) {
            throw createEncodingError();
        }
    }

    private void decodeEscape() {
        if (getDigit(8) >= 0) {
            output.write((int) readDigits(8, 3));
            return;
        }
        byte escape = input[offset++];
        switch (escape) {
            case 'b' -> output.write('\b');
            case 'f' -> output.write('\f');
            case 'n' -> output.write('\n');
            case 'r' -> output.write('\r');
            case 't' -> output.write('\t');
            case 'x' -> output.write(getDigit(16) >= 0 ? (int) readDigits(16, 2) : 'x');
            case 'u' -> writeCodePoint(readCodePoint(4));
            case 'U' -> writeCodePoint(readCodePoint(8));
            default -> output.write(escape);
        }
    }

    private void writeCodePoint(int first) {
        int codePoint = first;
        if (Character.isBmpCodePoint(first) && Character.isSurrogate((char) first)) {
            int second = 0;
            if (offset + 1 < input.length && input[offset] == '\\' && input[offset + 1] == 'u') {
                offset += 2;
                second = readCodePoint(4);
            }
            if (!Character.isSurrogatePair((char) first, (char) second)) {
                throw createError(SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair");
            }
            codePoint = Character.toCodePoint((char) first, (char) second);
        }
        output.writeBytes(Character.toString(codePoint).getBytes(StandardCharsets.UTF_8));
    }

    private int readCodePoint(int digitCount) {
        int start = offset;
        long value = readDigits(16, digitCount);
        if (offset - start < digitCount) {
            throw createError(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
        }
        if (value == 0 || value > Character.MAX_CODE_POINT) {
            throw createError(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
        }
        return (int) value;
    }

    private long readDigits(int radix, int maxCount) {
        long value = 0;
        for (int count = 0; count < maxCount && getDigit(radix) >= 0; count++) {
            value = value * radix + getDigit(radix);
            offset++;
        }
        return value;
    }

    private int getDigit(int radix) {
        return offset < input.length && input[offset] > 0 ? Character.digit(input[offset], radix) : -1;
    }

    private SqlException createEncodingError() {
        return createError(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }

    private SqlException createError(SqlState state, String message) {
        return new SqlException(state, message).withPosition(tokenStart + 1);
    }
}
