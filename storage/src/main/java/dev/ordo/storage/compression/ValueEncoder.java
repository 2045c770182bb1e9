package dev.ordo.storage.compression;

import static dev.ordo.storage.compression.ValueModel.END;
import static dev.ordo.storage.compression.ValueModel.ESCAPE;
import static dev.ordo.storage.compression.ValueModel.MAX_CODE_BITS;
import static dev.ordo.storage.compression.ValueModel.MAX_SYMBOL_COUNT;
import static dev.ordo.storage.compression.ValueModel.SYMBOL_BITS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Encodes values with one {@link ValueModel}. Immutable. */
public final class ValueEncoder {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Tokenizer tokenizer;
    private final char[] stateAfterSymbol;
    private final boolean[] advancesOnLiteral;
    /** By state and symbol, {@code length << MAX_CODE_BITS | codeWord}, or 0 for a symbol that needs an escape. */
    private final char[] codes;

    public ValueEncoder(ValueModel model) {
        tokenizer = new Tokenizer(model.phrases());
        stateAfterSymbol = model.stateAfterSymbol();
        advancesOnLiteral = new boolean[model.states().size()];
        codes = new char[advancesOnLiteral.length * stateAfterSymbol.length];
        for (int index = 0; index < advancesOnLiteral.length; index++) {
            ValueModel.State state = model.states().get(index);
            advancesOnLiteral[index] = state.advancesOnLiteral();
            int paddedWord = 0;
            for (char code : state.codes()) {
                int bitCount = code >>> SYMBOL_BITS;
                codes[index * stateAfterSymbol.length + code % MAX_SYMBOL_COUNT] =
                        (char) (bitCount << MAX_CODE_BITS | paddedWord >>> (MAX_CODE_BITS - bitCount));
                paddedWord += 1 << (MAX_CODE_BITS - bitCount);
            }
        }
    }

    /**
     * Writes the code of {@code value} at {@code offset}, and may overwrite the 8 bytes after it.
     *
     * @return the offset after the code, or -1 if {@code output} is too small
     */
    public int encode(byte[] value, byte[] output, int offset) {
        int outputOffset = offset;
        long pendingBits = 0;
        int pendingCount = 0;
        int state = stateAfterSymbol[END];
        char[] table = codes;
        boolean[] advances = advancesOnLiteral;
        char[] nextStates = stateAfterSymbol;
        int literalsEnd = tokenizer.skipLiterals(value, 0);
        for (int index = 0; outputOffset <= output.length - Long.BYTES; ) {
            int symbol;
            if (index < literalsEnd) {
                symbol = value[index++] & 0xFF;
            } else {
                symbol = tokenizer.findSymbol(value, index);
                index += tokenizer.getByteCount(symbol);
                literalsEnd = tokenizer.skipLiterals(value, index);
            }
            int code = table[state * nextStates.length + symbol];
            boolean isEscaped = code == 0;
            if (isEscaped) {
                code = table[state * nextStates.length + ESCAPE];
            }
            pendingBits = pendingBits << (code >>> MAX_CODE_BITS) | (code & ((1 << MAX_CODE_BITS) - 1));
            pendingCount += code >>> MAX_CODE_BITS;
            if (isEscaped) {
                pendingBits = pendingBits << SYMBOL_BITS | symbol;
                pendingCount += SYMBOL_BITS;
            }
            if (symbol == END) {
                LONG.set(output, outputOffset, pendingBits << (Long.SIZE - pendingCount));
                return outputOffset + Math.ceilDiv(pendingCount, Byte.SIZE);
            }
            if (pendingCount >= Integer.SIZE) {
                LONG.set(output, outputOffset, pendingBits << (Long.SIZE - pendingCount));
                outputOffset += Integer.BYTES;
                pendingCount -= Integer.SIZE;
            }
            state = symbol < END && advances[state] ? state + 1 : nextStates[symbol];
        }
        return -1;
    }
}
