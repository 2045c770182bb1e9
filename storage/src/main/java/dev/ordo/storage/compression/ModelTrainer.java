package dev.ordo.storage.compression;

import static dev.ordo.storage.compression.ValueModel.END;
import static dev.ordo.storage.compression.ValueModel.FIRST_PHRASE;
import static dev.ordo.storage.compression.ValueModel.MAX_SYMBOL_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds a {@link ValueModel} from sample values. A symbol's state is the first of these that saves bits in the sample:
 * its distance from the preceding phrase or from the value's start, which identifies a field and a position in it; the
 * preceding byte, which suits free text; or one state for all the rest.
 */
public final class ModelTrainer {
    /** Rare phrases are mostly chance matches inside a field, and they hide the position in it. */
    private static final List<Integer> PHRASE_COUNTS = List.of(0, 8, 16, 32, 64, MAX_SYMBOL_COUNT - FIRST_PHRASE);

    private static final int MAX_DISTANCE = 48;
    private static final int MIN_STATE_SYMBOL_COUNT = 32;

    private final List<byte[]> phrases;
    private final Tokenizer tokenizer;
    /** {@link ValueModel#END}, and then the symbols of all values. */
    private final int[] symbols;
    /** By index in {@code symbols}, whether the state is a distance. */
    private final boolean[] hasDistanceState;

    /** Zero is the state for all the rest. */
    private final char[] stateAfterSymbol;

    private final List<Histogram> histograms = new ArrayList<>();
    private final List<Boolean> advancesOnLiteral = new ArrayList<>();
    private final double sampleBits;

    private ModelTrainer(List<byte[]> sample, List<byte[]> phrases) {
        this.phrases = phrases;
        this.tokenizer = new Tokenizer(phrases);
        this.symbols = tokenizeSample(sample, tokenizer);
        this.hasDistanceState = new boolean[symbols.length];
        this.stateAfterSymbol = new char[FIRST_PHRASE + phrases.size()];
        addState(new Histogram(), false);
        addDistanceStates();
        addPrecedingByteStates();
        this.sampleBits =
                histograms.stream().mapToDouble(Histogram::computeStateBits).sum();
    }

    /** Returns a model that can encode every value, and encodes those like {@code sample} compactly. */
    public static ValueModel trainModel(List<byte[]> sample) {
        List<byte[]> phrases = new PhraseFinder(sample).findPhrases(PHRASE_COUNTS.getLast());
        return PHRASE_COUNTS.stream()
                .map(count -> Math.min(count, phrases.size()))
                .distinct()
                .map(count -> new ModelTrainer(sample, phrases.subList(0, count)))
                .sorted(Comparator.comparingDouble(trainer -> trainer.sampleBits))
                .map(ModelTrainer::buildModel)
                .filter(ValueDecoder::supportsModel) // The one without phrases has at most 306 states, and passes.
                .findFirst()
                .orElseThrow();
    }

    private static int[] tokenizeSample(List<byte[]> sample, Tokenizer tokenizer) {
        IntStream.Builder symbols = IntStream.builder().add(END);
        for (byte[] value : sample) {
            for (int offset = 0, symbol; offset < value.length; offset += tokenizer.getByteCount(symbol)) {
                symbol = tokenizer.findSymbol(value, offset);
                symbols.add(symbol);
            }
            symbols.add(END);
        }
        return symbols.build().toArray();
    }

    /** Counts the symbols that have no distance state, by their preceding byte. */
    private Histogram[] countByPrecedingByte() {
        Histogram[] contexts = new Histogram[FIRST_PHRASE];
        Arrays.setAll(contexts, _ -> new Histogram());
        for (int index = 1; index < symbols.length; index++) {
            if (!hasDistanceState[index]) {
                contexts[tokenizer.getLastByte(symbols[index - 1])].addSymbol(symbols[index]);
            }
        }
        return contexts;
    }

    private void addDistanceStates() {
        IntStream.Builder[] successorIndexes = new IntStream.Builder[stateAfterSymbol.length - END];
        Arrays.setAll(successorIndexes, _ -> IntStream.builder());
        for (int index = 1; index < symbols.length; index++) {
            if (symbols[index - 1] >= END) {
                successorIndexes[symbols[index - 1] - END].add(index);
            }
        }
        Histogram[] byteContexts = countByPrecedingByte();
        for (int symbol = END; symbol < stateAfterSymbol.length; symbol++) {
            addStatesAfter(symbol, successorIndexes[symbol - END].build().toArray(), byteContexts);
        }
    }

    /** Adds a state for each distance from {@code symbol}, up to the distance with the greatest total saving. */
    private void addStatesAfter(int symbol, int[] successorIndexes, Histogram[] byteContexts) {
        List<Histogram> candidates = new ArrayList<>();
        List<int[]> indexesByDistance = new ArrayList<>();
        double savedBits = 0;
        double maxSavedBits = 0;
        int stateCount = 0;
        int[] indexes = successorIndexes;
        while (indexes.length >= MIN_STATE_SYMBOL_COUNT && candidates.size() < MAX_DISTANCE) {
            Histogram histogram = new Histogram();
            for (int index : indexes) {
                histogram.addSymbol(symbols[index]);
                savedBits += byteContexts[tokenizer.getLastByte(symbols[index - 1])].computeSymbolBits(symbols[index]);
            }
            savedBits -= histogram.computeStateBits();
            candidates.add(histogram);
            indexesByDistance.add(indexes);
            if (savedBits > maxSavedBits) {
                maxSavedBits = savedBits;
                stateCount = candidates.size();
            }
            indexes = Arrays.stream(indexes)
                    .filter(index -> symbols[index] < END)
                    .map(index -> index + 1)
                    .toArray();
        }
        stateAfterSymbol[symbol] = (char) (stateCount == 0 ? 0 : histograms.size());
        for (int distance = 0; distance < stateCount; distance++) {
            addState(candidates.get(distance), distance + 1 < stateCount);
            for (int index : indexesByDistance.get(distance)) {
                hasDistanceState[index] = true;
            }
        }
    }

    private void addPrecedingByteStates() {
        Histogram[] contexts = countByPrecedingByte();
        Histogram total = new Histogram();
        Arrays.stream(contexts).forEach(total::addAll);
        char[] stateAfterByte = new char[contexts.length];
        for (int index = 0; index < contexts.length; index++) {
            if (contexts[index].computeStateBits() < contexts[index].computeBitsIn(total)) {
                stateAfterByte[index] = (char) histograms.size();
                addState(contexts[index], false);
            } else {
                histograms.getFirst().addAll(contexts[index]);
            }
        }
        for (int symbol = 0; symbol < stateAfterSymbol.length; symbol++) {
            if (stateAfterSymbol[symbol] == 0) {
                stateAfterSymbol[symbol] = stateAfterByte[tokenizer.getLastByte(symbol)];
            }
        }
    }

    private void addState(Histogram histogram, boolean advances) {
        histograms.add(histogram);
        advancesOnLiteral.add(advances);
    }

    private ValueModel buildModel() {
        return new ValueModel(
                phrases,
                stateAfterSymbol,
                IntStream.range(0, histograms.size())
                        .mapToObj(index -> new ValueModel.State(
                                advancesOnLiteral.get(index),
                                histograms.get(index).buildCodes()))
                        .toList());
    }
}
