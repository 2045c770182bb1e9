package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PriorityBudgetTest {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final PriorityBudget budget = new PriorityBudget();

    @Test
    void halfBusyLoopKeepsItsPriorityThroughABurst() {
        assertThat(countRaisedIntervals(100, 0.5)).isEqualTo(100);
        assertThat(countRaisedIntervals(10, 1)).isEqualTo(10);
    }

    @Test
    void saturatedLoopLosesItsPriorityUntilItsLoadFalls() {
        assertThat(countRaisedIntervals(600, 1)).isEqualTo(12);
        assertThat(countRaisedIntervals(20, 0.2)).isEqualTo(8);
    }

    private int countRaisedIntervals(int intervalCount, double coreShare) {
        int raisedCount = 0;
        for (int index = 0; index < intervalCount; index++) {
            raisedCount += budget.chargeTime((long) (coreShare * INTERVAL_NANOS), INTERVAL_NANOS) ? 1 : 0;
        }
        return raisedCount;
    }
}
