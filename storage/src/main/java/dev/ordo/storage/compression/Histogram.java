package dev.ordo.storage.compression;

import static dev.ordo.storage.compression.ValueModel.END;
import static dev.ordo.storage.compression.ValueModel.ESCAPE;
import static dev.ordo.storage.compression.ValueModel.MAX_CODE_BITS;
import static dev.ordo.storage.compression.ValueModel.MAX_SYMBOL_COUNT;
import static dev.ordo.storage.compression.ValueModel.SYMBOL_BITS;

import com.google.common.math.DoubleMath;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** The symbols that a sample has in one context, their cost, and their Huffman code. */
final class Histogram {
    /** What a state must save in a sample to be worth its lookup table. */
    private static final int STATE_PENALTY_BITS = 128;
    /** The same for each symbol of a state. It offsets the fit to the sample's noise. */
    private static final int SYMBOL_PENALTY_BITS = 4;

    private final int[] counts = new int[MAX_SYMBOL_COUNT];
    private int totalCount;

    void addSymbol(int symbol) {
        counts[symbol]++;
        totalCount++;
    }

    void addAll(Histogram other) {
        Arrays.setAll(counts, symbol -> counts[symbol] + other.counts[symbol]);
        totalCount += other.totalCount;
    }

    /** Returns the ideal code length of a {@code symbol} that was added. */
    double computeSymbolBits(int symbol) {
        return Math.max(1, DoubleMath.log2((double) totalCount / counts[symbol]));
    }

    /** Returns the cost of these symbols in the state of {@code superset}. */
    double computeBitsIn(Histogram superset) {
        double bitCount = 0;
        for (int symbol = 0; symbol < MAX_SYMBOL_COUNT; symbol++) {
            bitCount += counts[symbol] == 0 ? 0 : counts[symbol] * superset.computeSymbolBits(symbol);
        }
        return bitCount;
    }

    /** Returns the cost of these symbols in a state of their own. */
    double computeStateBits() {
        return computeBitsIn(this) + STATE_PENALTY_BITS + SYMBOL_PENALTY_BITS * listSymbols().length;
    }

    /** A code needs two symbols, so an empty histogram gets {@link ValueModel#END}. */
    private int[] listSymbols() {
        return IntStream.range(0, MAX_SYMBOL_COUNT)
                .filter(symbol -> counts[symbol] > 0 || symbol == ESCAPE || (symbol == END && totalCount == 0))
                .toArray();
    }

    /** Returns the {@link ValueModel.State#codes()}. The escape is as likely as the symbols that occurred once. */
    char[] buildCodes() {
        int[] symbols = listSymbols();
        int escapeCount =
                (int) Arrays.stream(counts).filter(count -> count == 1).count();
        int maxBits = Math.min(MAX_CODE_BITS, IntMath.log2(symbols.length, RoundingMode.CEILING) + 2);
        for (int minWeight = 1; ; minWeight *= 2) {
            int[] weights = new int[symbols.length];
            for (int index = 0; index < symbols.length; index++) {
                weights[index] = Math.max(minWeight, symbols[index] == ESCAPE ? escapeCount : counts[symbols[index]]);
            }
            int[] lengths = computeCodeLengths(weights);
            if (Arrays.stream(lengths).allMatch(length -> length <= maxBits)) {
                char[] codes = new char[symbols.length];
                for (int index = 0; index < symbols.length; index++) {
                    codes[index] = (char) (lengths[index] << SYMBOL_BITS | symbols[index]);
                }
                Arrays.sort(codes);
                return codes;
            }
        }
    }

    /** Huffman's algorithm. The nodes are the leaves, and then the inner nodes in the order of their creation. */
    private static int[] computeCodeLengths(int[] leafWeights) {
        int[] weights = Arrays.copyOf(leafWeights, 2 * leafWeights.length - 1);
        int[] parents = new int[weights.length];
        PriorityQueue<Integer> roots = new PriorityQueue<>(Comparator.comparingInt(node -> weights[node]));
        IntStream.range(0, leafWeights.length).forEach(roots::add);
        for (int node = leafWeights.length; node < weights.length; node++) {
            for (int child : new int[] {roots.remove(), roots.remove()}) {
                parents[child] = node;
                weights[node] += weights[child];
            }
            roots.add(node);
        }
        int[] depths = new int[weights.length];
        for (int node = weights.length - 2; node >= 0; node--) {
            depths[node] = depths[parents[node]] + 1;
        }
        return Arrays.copyOf(depths, leafWeights.length);
    }
}
