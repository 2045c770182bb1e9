package dev.ordo.bench;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Zipf's law with the exponent 0.99, over the ranks from 1. Thread-safe. */
final class ZipfDistribution {
    private static final double EXPONENT = 0.99;

    private final double[] cumulativeWeights;

    ZipfDistribution(int rankCount) {
        cumulativeWeights = new double[rankCount];
        Arrays.setAll(cumulativeWeights, index -> Math.pow(index + 1, -EXPONENT));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    int drawRank() {
        int index = Arrays.binarySearch(
                cumulativeWeights, ThreadLocalRandom.current().nextDouble(getTotalWeight()));
        return 1 + (index >= 0 ? index : -index - 1);
    }

    /** Returns the probability of the ranks up to {@code rank}, inclusive. */
    double getCumulativeProbability(int rank) {
        return rank == 0 ? 0 : cumulativeWeights[rank - 1] / getTotalWeight();
    }

    private double getTotalWeight() {
        return cumulativeWeights[cumulativeWeights.length - 1];
    }
}
