package dev.ordo.storage.compression;

import static dev.ordo.storage.compression.ValueModel.END;
import static dev.ordo.storage.compression.ValueModel.ESCAPE;
import static dev.ordo.storage.compression.ValueModel.FIRST_PHRASE;
import static dev.ordo.storage.compression.ValueModel.MAX_CODE_BITS;
import static dev.ordo.storage.compression.ValueModel.MAX_SYMBOL_COUNT;
import static dev.ordo.storage.compression.ValueModel.SYMBOL_BITS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Decodes the values of one {@link ValueModel}, with one table lookup for each symbol. Immutable. */
public final class ValueDecoder {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    // From the lowest bit, a table entry is the code's length, the symbol and the next state's descriptor. A descriptor
    // is
    // the state's maximum code length and its table's offset, in units of TABLE_ALIGNMENT.
    private static final int LENGTH_BITS = 4;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
    private static final int DESCRIPTOR_SHIFT = LENGTH_BITS + SYMBOL_BITS;
    private static final int TABLE_ALIGNMENT = 1 << LENGTH_BITS;
    private static final int MAX_ENTRY_COUNT = 1 << (Integer.SIZE - DESCRIPTOR_SHIFT);

    private final byte[][] phrases;
    private final int[] descriptorAfterSymbol;
    /** By a table's offset in units of TABLE_ALIGNMENT, the descriptor after any literal, or 0 if that depends on it. */
    private final int[] descriptorAfterLiteral;
    /** For each state, a table of the code that each bit string of its maximum code length begins with. */
    private final int[] entries;

    public ValueDecoder(ValueModel model) {
        List<ValueModel.State> states = model.states();
        int[] descriptors = new int[states.size()];
        int entryCount = 0;
        for (int index = 0; index < descriptors.length; index++) {
            descriptors[index] = entryCount | states.get(index).getMaxCodeBits();
            entryCount += countEntries(states.get(index));
        }
        phrases = model.phrases().toArray(byte[][]::new);
        descriptorAfterSymbol = new int[model.stateAfterSymbol().length];
        Arrays.setAll(descriptorAfterSymbol, symbol -> descriptors[model.stateAfterSymbol()[symbol]]);
        descriptorAfterLiteral = new int[entryCount / TABLE_ALIGNMENT];
        entries = new int[entryCount];
        for (int index = 0; index < descriptors.length; index++) {
            int offset = descriptors[index] & ~LENGTH_MASK;
            if (states.get(index).advancesOnLiteral()) {
                descriptorAfterLiteral[offset / TABLE_ALIGNMENT] = descriptors[index + 1];
            }
            for (char code : states.get(index).codes()) {
                int symbol = code % MAX_SYMBOL_COUNT;
                int bitCount = code >>> SYMBOL_BITS;
                int entry = getNextDescriptor(descriptors[index], symbol) << DESCRIPTOR_SHIFT
                        | symbol << LENGTH_BITS
                        | bitCount;
                int endOffset = offset + (1 << (states.get(index).getMaxCodeBits() - bitCount));
                Arrays.fill(entries, offset, endOffset, entry);
                offset = endOffset;
            }
        }
    }

    /** Returns whether descriptors can address all tables of {@code model}. */
    static boolean supportsModel(ValueModel model) {
        return model.states().stream().mapToInt(ValueDecoder::countEntries).sum() <= MAX_ENTRY_COUNT;
    }

    private static int countEntries(ValueModel.State state) {
        return Math.max(TABLE_ALIGNMENT, 1 << state.getMaxCodeBits());
    }

    private int getNextDescriptor(int descriptor, int symbol) {
        int next = descriptorAfterLiteral[descriptor / TABLE_ALIGNMENT];
        return symbol < END && next != 0 ? next : descriptorAfterSymbol[symbol];
    }

    /**
     * Decodes the value whose code begins at {@code offset} into {@code buffer}, and returns its length.
     *
     * @param input extends at least 7 bytes beyond the code
     * @param buffer has {@link ValueModel#MAX_VALUE_BYTES}
     */
    public int decode(byte[] input, int offset, byte[] buffer) {
        int[] table = entries;
        int inputOffset = offset;
        int usedBits = 0;
        int length = 0;
        int descriptor = descriptorAfterSymbol[END];
        while (true) {
            inputOffset += usedBits >>> 3;
            usedBits &= 7;
            long window = (long) LONG.get(input, inputOffset) << usedBits;
            while (usedBits <= Long.SIZE - MAX_CODE_BITS - SYMBOL_BITS) {
                int entry = table[(descriptor & ~LENGTH_MASK) + (int) (window >>> -(descriptor & LENGTH_MASK))];
                window <<= entry & LENGTH_MASK;
                usedBits += entry & LENGTH_MASK;
                int symbol = (entry >>> LENGTH_BITS) & (MAX_SYMBOL_COUNT - 1);
                if (symbol == ESCAPE) {
                    symbol = (int) (window >>> (Long.SIZE - SYMBOL_BITS));
                    window <<= SYMBOL_BITS;
                    usedBits += SYMBOL_BITS;
                    descriptor = getNextDescriptor(descriptor, symbol);
                } else {
                    descriptor = entry >>> DESCRIPTOR_SHIFT;
                }
                if (symbol < END) {
                    buffer[length++] = (byte) symbol;
                } else if (symbol == END) {
                    return length;
                } else {
                    byte[] phrase = phrases[symbol - FIRST_PHRASE];
                    System.arraycopy(phrase, 0, buffer, length, phrase.length);
                    length += phrase.length;
                }
            }
        }
    }
}
