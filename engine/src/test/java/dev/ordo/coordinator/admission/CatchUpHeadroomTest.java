package dev.ordo.coordinator.admission;

import static dev.ordo.coordinator.Timeouts.TARGET_DELAY_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.ordo.coordinator.Counters;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CatchUpHeadroomTest {
    private static final long LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Counters counters = new Counters();
    private final CatchUpHeadroom headroom = new CatchUpHeadroom(counters, (double) TARGET_DELAY_NANOS, 0);
    private long nowNanos;

    @Test
    void doesNotTakeThrottledRateAsCapacity() {
        runWithRefusals(3, LAG_NANOS);
        runWithRefusals(3, 0);
        assertEquals(0, headroom.limitDelayNanos(LAG_NANOS, nowNanos));
    }

    @Test
    void takesRateAtTargetDelayAsCapacity() {
        runWithRefusals(5000, TARGET_DELAY_NANOS);
        runWithRefusals(3750, 0);
        assertEquals((double) TARGET_DELAY_NANOS, headroom.limitDelayNanos(LAG_NANOS, nowNanos), 1);
    }

    private void runWithRefusals(int commitsPerSample, long majorityDelayNanos) {
        for (int sampleIndex = 0; sampleIndex < 8; sampleIndex++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(250);
            counters.certified.add(commitsPerSample);
            counters.overloadRefusals.increment();
            headroom.tick(majorityDelayNanos, nowNanos);
        }
    }
}
