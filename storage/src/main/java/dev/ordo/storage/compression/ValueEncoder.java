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
        for (int index = 0; outputOffset <= output.length - Long.BYTES; ) {
            int symbol = tokenizer.findSymbol(value, index);
            int code = codes[state * stateAfterSymbol.length + symbol];
            boolean isEscaped = code == 0;
            if (isEscaped) {
                code = codes[state * stateAfterSymbol.length + ESCAPE];
            }
            pendingBits = pendingBits << (code >>> MAX_CODE_BITS) | (code & ((1 << MAX_CODE_BITS) - 1));
            pendingCount += code >>> MAX_CODE_BITS;
            if (isEscaped) {
                pendingBits = pendingBits << SYMBOL_BITS | symbol;
                pendingCount += SYMBOL_BITS;
            }
            LONG.set(output, outputOffset, pendingBits << (Long.SIZE - pendingCount));
            outputOffset += pendingCount >>> 3;
            pendingCount &= 7;
            if (symbol < END) {
                index++;
                state = advancesOnLiteral[state] ? state + 1 : stateAfterSymbol[symbol];
            } else if (symbol == END) {
                return outputOffset + Integer.signum(pendingCount);
            } else {
                index += tokenizer.getByteCount(symbol);
                state = stateAfterSymbol[symbol];
            }
        }
        return -1;
    }
}
