package dev.ordo.storage.compression;

import static dev.ordo.storage.compression.Tokenizer.MIN_PHRASE_BYTES;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntUnaryOperator;

/**
 * Finds the frequent byte strings of a sample. It takes the most frequent four bytes outside the phrases so far, and
 * extends them in both directions as long as most occurrences agree.
 */
final class PhraseFinder {
    private static final int MAX_PHRASE_BYTES = 255;
    private static final int MIN_OCCURRENCE_COUNT = 16;
    private static final double MIN_AGREEMENT = 0.75;
    private static final int NO_BYTE = 256;

    private final byte[] text;
    private final boolean[] startsValue;
    private final boolean[] isCovered;

    PhraseFinder(List<byte[]> sample) {
        text = Bytes.concat(sample.toArray(byte[][]::new));
        startsValue = new boolean[text.length + 1];
        isCovered = new boolean[text.length];
        int offset = 0;
        for (byte[] value : sample) {
            startsValue[offset] = true;
            offset += value.length;
        }
        startsValue[offset] = true;
    }

    /** Returns up to {@code maxCount} phrases, roughly the most frequent first. */
    List<byte[]> findPhrases(int maxCount) {
        PriorityQueue<int[]> seeds = findSeeds();
        List<byte[]> phrases = new ArrayList<>();
        for (int[] seed; phrases.size() < maxCount && (seed = seeds.poll()) != null; ) {
            int[] offsets = Arrays.stream(seed).filter(this::isSeedAvailable).toArray();
            if (offsets.length == seed.length) {
                phrases.add(extendSeed(offsets));
            } else if (offsets.length >= MIN_OCCURRENCE_COUNT) {
                seeds.add(offsets);
            }
        }
        return phrases;
    }

    /** Returns the offsets of each frequent string of four bytes. */
    private PriorityQueue<int[]> findSeeds() {
        long[] occurrences = new long[Math.max(0, text.length - MIN_PHRASE_BYTES + 1)];
        Arrays.setAll(occurrences, offset -> (long) Tokenizer.readPrefix(text, offset) << Integer.SIZE | offset);
        Arrays.sort(occurrences);
        PriorityQueue<int[]> seeds = new PriorityQueue<>(Comparator.comparingInt(offsets -> -offsets.length));
        for (int start = 0, end = 0; start < occurrences.length; start = end) {
            while (end < occurrences.length && (occurrences[end] ^ occurrences[start]) >>> Integer.SIZE == 0) {
                end++;
            }
            if (end - start >= MIN_OCCURRENCE_COUNT) {
                seeds.add(Arrays.stream(occurrences, start, end)
                        .mapToInt(occurrence -> (int) occurrence)
                        .toArray());
            }
        }
        return seeds;
    }

    private boolean isSeedAvailable(int offset) {
        for (int index = 1; index < MIN_PHRASE_BYTES; index++) {
            if (getByteAfter(offset + index) == NO_BYTE) {
                return false;
            }
        }
        return !isCovered[offset];
    }

    private byte[] extendSeed(int[] seedOffsets) {
        int[] offsets = seedOffsets;
        int start = 0;
        int end = MIN_PHRASE_BYTES;
        while (end - start < MAX_PHRASE_BYTES) {
            int currentStart = start;
            int currentEnd = end;
            int[] agreeing = selectAgreeing(offsets, offset -> getByteAfter(offset + currentEnd));
            if (agreeing.length >= MIN_AGREEMENT * seedOffsets.length) {
                end++;
            } else {
                agreeing = selectAgreeing(offsets, offset -> getByteBefore(offset + currentStart));
                if (agreeing.length < MIN_AGREEMENT * seedOffsets.length) {
                    break;
                }
                start--;
            }
            offsets = agreeing;
        }
        for (int offset : offsets) {
            Arrays.fill(isCovered, offset + start, offset + end, true);
        }
        return Arrays.copyOfRange(text, offsets[0] + start, offsets[0] + end);
    }

    /** Returns the offsets that have the most frequent neighbor. */
    private static int[] selectAgreeing(int[] offsets, IntUnaryOperator neighborReader) {
        int[] counts = new int[NO_BYTE + 1];
        int mostFrequent = 0;
        for (int offset : offsets) {
            int neighbor = neighborReader.applyAsInt(offset);
            if (++counts[neighbor] > counts[mostFrequent] && neighbor != NO_BYTE) {
                mostFrequent = neighbor;
            }
        }
        int expected = mostFrequent;
        return Arrays.stream(offsets)
                .filter(offset -> neighborReader.applyAsInt(offset) == expected)
                .toArray();
    }

    private int getByteAfter(int endOffset) {
        return startsValue[endOffset] || isCovered[endOffset] ? NO_BYTE : text[endOffset] & 0xFF;
    }

    private int getByteBefore(int startOffset) {
        return startsValue[startOffset] || isCovered[startOffset - 1] ? NO_BYTE : text[startOffset - 1] & 0xFF;
    }
}
