package dev.ordo.storage.compression;

import static dev.ordo.storage.compression.ValueModel.END;
import static dev.ordo.storage.compression.ValueModel.FIRST_PHRASE;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Splits values into symbols: at each position the longest phrase, or else a literal. Immutable. */
final class Tokenizer {
    static final int MIN_PHRASE_BYTES = Integer.BYTES;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HASH_BITS = 12;
    private static final int HASH_MULTIPLIER = 0x9E3779B1;

    private final byte[][] phrases;
    // Hash chains, longest phrase first. An element is a phrase's index plus 1, and 0 ends the chain.
    private final byte[] chainHeads = new byte[1 << HASH_BITS];
    private final byte[] chainLinks;

    Tokenizer(List<byte[]> phrases) {
        this.phrases = phrases.toArray(byte[][]::new);
        this.chainLinks = new byte[phrases.size()];
        IntStream.range(0, phrases.size())
                .boxed()
                .sorted(Comparator.comparingInt(index -> phrases.get(index).length))
                .forEachOrdered(index -> {
                    int bucket = getBucket(phrases.get(index), 0);
                    chainLinks[index] = chainHeads[bucket];
                    chainHeads[bucket] = (byte) (index + 1);
                });
    }

    /** Returns the {@link #MIN_PHRASE_BYTES} at {@code offset}. */
    static int readPrefix(byte[] bytes, int offset) {
        return (int) INT.get(bytes, offset);
    }

    private static int getBucket(byte[] bytes, int offset) {
        return (readPrefix(bytes, offset) * HASH_MULTIPLIER) >>> (Integer.SIZE - HASH_BITS);
    }

    /** Returns the first offset from {@code startOffset} on at which a phrase may begin, or the value's length. */
    int skipLiterals(byte[] value, int startOffset) {
        byte[] heads = chainHeads;
        for (int offset = startOffset; offset <= value.length - MIN_PHRASE_BYTES; offset++) {
            if (heads[getBucket(value, offset)] != 0) {
                return offset;
            }
        }
        return value.length;
    }

    int findSymbol(byte[] value, int offset) {
        if (offset > value.length - MIN_PHRASE_BYTES) {
            return offset == value.length ? END : value[offset] & 0xFF;
        }
        for (int link = chainHeads[getBucket(value, offset)] & 0xFF; link != 0; link = chainLinks[link - 1] & 0xFF) {
            byte[] phrase = phrases[link - 1];
            int endOffset = offset + phrase.length;
            if (endOffset <= value.length && Arrays.equals(phrase, 0, phrase.length, value, offset, endOffset)) {
                return FIRST_PHRASE + link - 1;
            }
        }
        return value[offset] & 0xFF;
    }

    /** Returns the length of a literal or phrase. */
    int getByteCount(int symbol) {
        return symbol < FIRST_PHRASE ? 1 : phrases[symbol - FIRST_PHRASE].length;
    }

    /** Returns the last byte of a phrase, or any other symbol itself. */
    int getLastByte(int symbol) {
        return symbol < FIRST_PHRASE ? symbol : phrases[symbol - FIRST_PHRASE][getByteCount(symbol) - 1] & 0xFF;
    }
}
