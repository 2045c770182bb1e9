package dev.ordo.bench;

import java.util.concurrent.ThreadLocalRandom;

/** Poisson arrivals, independent of the answers. */
final class ArrivalSchedule {
    static final long END = Long.MAX_VALUE;

    private final double peakRate;
    private final RunSettings.Burst burst;
    private final RunSettings settings;
    private long arrivalNanos;

    ArrivalSchedule(double rate, RunSettings.Burst burst, RunSettings settings) {
        this.peakRate = rate * Math.max(1, burst.factor());
        this.burst = burst;
        this.settings = settings;
    }

    /** Returns the next arrival in nanoseconds from the start of the warm-up, or {@link #END}. */
    long takeNextArrival() {
        var random = ThreadLocalRandom.current();
        // Thinning: draws at the peak rate, and keeps each arrival with the probability of the current rate.
        while (true) {
            arrivalNanos += Math.round(random.nextExponential() / peakRate * 1e9);
            double elapsedSeconds = arrivalNanos / 1e9;
            if (elapsedSeconds >= settings.warmUpSeconds() + settings.durationSeconds()) {
                return END;
            }
            if (random.nextDouble(Math.max(1, burst.factor())) < getRateFactor(elapsedSeconds)) {
                return arrivalNanos;
            }
        }
    }

    /** The rate rises linearly over the first half of the warm-up, while the generator's own code is compiled. */
    private double getRateFactor(double elapsedSeconds) {
        double measuredSeconds = elapsedSeconds - settings.warmUpSeconds();
        if (measuredSeconds < 0) {
            return Math.min(1, 2 * elapsedSeconds / settings.warmUpSeconds());
        }
        boolean isBurst = measuredSeconds >= burst.startSecond()
                && measuredSeconds < burst.startSecond() + burst.durationSeconds();
        return isBurst ? burst.factor() : 1;
    }
}
