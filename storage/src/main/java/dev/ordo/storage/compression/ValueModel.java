package dev.ordo.storage.compression;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.util.ArrayList;
import java.util.List;

/**
 * A state machine over symbols, with a Huffman code for each state. Immutable.
 *
 * <p>A symbol is a literal byte, the end of the value, or a phrase. A value is the codes of its symbols, most significant
 * bit first. A symbol without a code in the current state is the code of {@link #ESCAPE} and then {@link #SYMBOL_BITS} bits.
 *
 * @param stateAfterSymbol by symbol, the index of the next state. A value begins in the state after {@link #END}
 */
public record ValueModel(List<byte[]> phrases, char[] stateAfterSymbol, List<State> states) {
    public static final int MAX_VALUE_BYTES = 32 << 10;

    static final int END = 256;
    static final int ESCAPE = 257;
    static final int FIRST_PHRASE = 258;
    static final int SYMBOL_BITS = 9;
    static final int MAX_SYMBOL_COUNT = 1 << SYMBOL_BITS;
    static final int MAX_CODE_BITS = 10;

    /**
     * One state.
     *
     * @param advancesOnLiteral whether a literal leads to the state at the next index, whatever its value
     * @param codes {@code length << SYMBOL_BITS | symbol}, ascending, which is also the order of the code words
     */
    public record State(boolean advancesOnLiteral, char[] codes) {
        int getMaxCodeBits() {
            return codes[codes.length - 1] >>> SYMBOL_BITS;
        }
    }

    /** The store's format version covers this form. */
    public byte[] serialize() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeChar(phrases.size());
        for (byte[] phrase : phrases) {
            output.writeChar(phrase.length);
            output.write(phrase);
        }
        writeChars(output, stateAfterSymbol);
        output.writeChar(states.size());
        for (State state : states) {
            output.writeBoolean(state.advancesOnLiteral());
            writeChars(output, state.codes());
        }
        return output.toByteArray();
    }

    public static ValueModel deserialize(byte[] serialized) {
        ByteArrayDataInput input = ByteStreams.newDataInput(serialized);
        List<byte[]> phrases = new ArrayList<>();
        for (int count = input.readChar(); count > 0; count--) {
            phrases.add(new byte[input.readChar()]);
            input.readFully(phrases.getLast());
        }
        char[] stateAfterSymbol = readChars(input);
        List<State> states = new ArrayList<>();
        for (int count = input.readChar(); count > 0; count--) {
            states.add(new State(input.readBoolean(), readChars(input)));
        }
        return new ValueModel(phrases, stateAfterSymbol, states);
    }

    private static void writeChars(ByteArrayDataOutput output, char[] chars) {
        output.writeChar(chars.length);
        for (char value : chars) {
            output.writeChar(value);
        }
    }

    private static char[] readChars(ByteArrayDataInput input) {
        char[] chars = new char[input.readChar()];
        for (int index = 0; index < chars.length; index++) {
            chars[index] = input.readChar();
        }
        return chars;
    }
}
