package dev.ordo.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.coordinator.admission.CostlyUpdateLimiter.Permit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class CostlyUpdateLimiterTest {
    private static final int COSTLY = 1;
    private static final int OTHER = 2;
    private static final long TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

    private final AtomicLong nowNanos = new AtomicLong();
    private final CostlyUpdateLimiter limiter = new CostlyUpdateLimiter(2, 1, nowNanos::get);

    @Test
    void runsUpdatesUpToTheirCostForEachCore() {
        limiter.recordCost(COSTLY, Duration.ofMillis(50).toNanos());
        Permit first = tryAcquire(COSTLY);
        for (int count = 1; count < 4; count++) {
            assertThat(tryAcquire(COSTLY)).isNotNull();
        }
        assertThat(tryAcquire(COSTLY)).isNull();

        assertThat(limiter.acquirePermit(COSTLY, TIMEOUT_NANOS, () -> limiter.releasePermit(first)))
                .isNotNull();
        assertThat(tryAcquire(COSTLY)).isNull();
    }

    @Test
    void keepsTheCostOfAStatementAfterOneCheapExecution() {
        occupyCores(limiter);
        limiter.recordCost(COSTLY, Duration.ofMillis(1).toNanos() / 2);
        assertThat(tryAcquire(COSTLY)).isNull();

        for (int count = 0; count < 60; count++) {
            limiter.recordCost(COSTLY, Duration.ofMillis(1).toNanos() / 2);
        }
        assertThat(tryAcquire(COSTLY)).isNotNull();
    }

    @Test
    void exemptsAStatementOnlyIfAllOfItsRecentExecutionsWereLong() {
        occupyCores(limiter);
        limiter.recordCost(COSTLY, Duration.ofSeconds(2).toNanos());
        assertThat(tryAcquire(COSTLY)).isNull();

        nowNanos.addAndGet(Duration.ofSeconds(2).toNanos());
        limiter.recordCost(COSTLY, Duration.ofSeconds(2).toNanos());
        nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
        limiter.recordCost(COSTLY, Duration.ofSeconds(2).toNanos());
        assertThat(tryAcquire(COSTLY)).isNotNull();
    }

    @Test
    void grantsNoBurstAfterOneCheapFailure() {
        limiter.recordCost(COSTLY, Duration.ofMillis(50).toNanos());
        limiter.recordFailure(COSTLY, Duration.ofMillis(2).toNanos());
        for (int count = 0; count < 5; count++) {
            assertThat(tryAcquire(COSTLY)).isNotNull();
        }
        assertThat(tryAcquire(COSTLY)).isNull();
    }

    @Test
    void refusesNeitherCheapNorVeryLongNorUnmeasuredStatements() {
        occupyCores(limiter);

        assertThat(tryAcquire(OTHER)).as("the first execution").isNotNull();
        assertThat(tryAcquire(OTHER)).as("beside the first execution").isNotNull();
        limiter.recordCost(OTHER, Duration.ofMillis(1).toNanos() / 2);
        assertThat(tryAcquire(OTHER)).as("cheap").isNotNull();
        limiter.recordCost(OTHER, Duration.ofHours(1).toNanos());
        assertThat(tryAcquire(OTHER)).as("very long").isNotNull();
        assertThat(tryAcquire(COSTLY)).isNull();
    }

    @Test
    void refusesNoStatementThatHasNotCompletedLately() {
        limiter.recordCost(OTHER, Duration.ofMillis(50).toNanos());
        nowNanos.addAndGet(Duration.ofSeconds(2).toNanos());
        occupyCores(limiter);

        assertThat(tryAcquire(OTHER)).isNotNull();
        assertThat(tryAcquire(COSTLY)).isNull();
    }

    @Test
    void refusesNothingOfAFewClients() {
        CostlyUpdateLimiter tolerant = new CostlyUpdateLimiter(2, 2, nowNanos::get);
        occupyCores(tolerant);

        assertThat(tolerant.acquirePermit(COSTLY, 0, () -> {})).isNotNull();
    }

    @Test
    void stopsCountingUpdatesThatBlock() {
        occupyCores(limiter);

        Permit permit = limiter.acquirePermit(
                COSTLY,
                TIMEOUT_NANOS,
                () -> nowNanos.addAndGet(Duration.ofSeconds(2).toNanos()));

        assertThat(permit).isNotNull();
        assertThat(Duration.ofNanos(nowNanos.get())).isEqualTo(Duration.ofSeconds(2));
    }

    @Test
    void forgetsAnInterruptedWaiter() {
        Permit running = occupyCores(limiter);

        assertThatThrownBy(() -> limiter.acquirePermit(COSTLY, TIMEOUT_NANOS, () -> {
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);

        limiter.releasePermit(running);
        assertThat(tryAcquire(COSTLY)).isNotNull();
    }

    @Test
    void grantsACheaperStatementBeforeTheBacklogOfACostlyOne() {
        Permit running = occupyCores(limiter);
        limiter.recordCost(OTHER, Duration.ofMillis(3).toNanos());
        AtomicReference<Permit> cheaperPermit = new AtomicReference<>();

        // The cheaper statement is enqueued second. One permit is released, and then both waits time out.
        limiter.acquirePermit(
                COSTLY,
                1,
                () -> cheaperPermit.set(limiter.acquirePermit(OTHER, 1, () -> {
                    limiter.releasePermit(running);
                    nowNanos.incrementAndGet();
                })));

        assertThat(cheaperPermit.get()).isNotNull();
    }

    /** Whenever a permit is released, a cheaper statement is waiting too. */
    @Test
    void grantsTheOldestWaiterAfterALimitedAmountOfCheaperWork() {
        limiter.recordCost(COSTLY, Duration.ofMillis(100).toNanos());
        assertThat(tryAcquire(COSTLY)).isNotNull();
        limiter.recordCost(OTHER, Duration.ofMillis(50).toNanos());
        Queue<Permit> running = new ArrayDeque<>();
        running.add(tryAcquire(OTHER));
        running.add(tryAcquire(OTHER));
        AtomicInteger roundCount = new AtomicInteger();

        Permit permit = limiter.acquirePermit(COSTLY, TIMEOUT_NANOS, () -> {
            assertThat(roundCount.incrementAndGet()).isLessThanOrEqualTo(3);
            Permit cheaperPermit = limiter.acquirePermit(OTHER, 1, () -> {
                limiter.releasePermit(running.remove());
                nowNanos.addAndGet(Duration.ofMillis(200).toNanos());
            });
            if (cheaperPermit != null) {
                running.add(cheaperPermit);
            }
        });

        assertThat(permit).isNotNull();
        assertThat(roundCount).hasValue(3);
    }

    /** Each costly waiter is passed once and gives up, and a cheaper update is then granted as the oldest waiter. */
    @Test
    void grantsAStatementWhoseEarlierWaitersWerePassed() {
        limiter.recordCost(COSTLY, Duration.ofMillis(100).toNanos());
        assertThat(tryAcquire(COSTLY)).isNotNull();
        limiter.recordCost(OTHER, Duration.ofMillis(50).toNanos());
        Queue<Permit> running = new ArrayDeque<>();
        running.add(tryAcquire(OTHER));
        running.add(tryAcquire(OTHER));
        Runnable replaceCheaperUpdate = () -> tryAcquireDuring(OTHER, () -> limiter.releasePermit(running.remove()))
                .ifPresent(running::add);

        for (int count = 0; count < 2; count++) {
            assertThat(tryAcquireDuring(COSTLY, replaceCheaperUpdate)).isEmpty();
            replaceCheaperUpdate.run();
        }
        assertThat(tryAcquireDuring(COSTLY, replaceCheaperUpdate)).isPresent();
    }

    @Test
    void keepsAHighCostForLongerThanOneExecutionTakes() {
        occupyCores(limiter);
        nowNanos.addAndGet(Duration.ofSeconds(2).toNanos());

        assertThat(tryAcquire(COSTLY)).isNull();
    }

    /** Cheaper updates keep the second core busy until just after the timeout, and have no backlog. */
    @Test
    void waitsBeyondTheTimeoutWhileTheQueueDrains() {
        limiter.recordCost(COSTLY, Duration.ofMillis(200).toNanos());
        assertThat(tryAcquire(COSTLY)).isNotNull();
        limiter.recordCost(OTHER, Duration.ofMillis(50).toNanos());
        Queue<Permit> running = new ArrayDeque<>();
        running.add(tryAcquire(OTHER));
        running.add(tryAcquire(OTHER));
        long timeoutNanos = Duration.ofMillis(150).toNanos();

        Permit permit = limiter.acquirePermit(COSTLY, timeoutNanos, () -> {
            nowNanos.addAndGet(Duration.ofMillis(50).toNanos());
            if (nowNanos.get() > timeoutNanos) {
                limiter.releasePermit(running.remove());
            } else {
                running.add(limiter.acquirePermit(OTHER, 1, () -> limiter.releasePermit(running.remove())));
            }
        });

        assertThat(permit).isNotNull();
    }

    @Test
    void countsOnlyALongSleepAsCost() {
        long startCpuNanos = CostlyUpdateLimiter.getThreadCpuNanos();
        long shortSleepNanos = Duration.ofMillis(500).toNanos();

        assertThat(CostlyUpdateLimiter.measureCostNanos(startCpuNanos, shortSleepNanos))
                .isLessThan(shortSleepNanos);
        assertThat(CostlyUpdateLimiter.measureCostNanos(startCpuNanos, 3 * shortSleepNanos))
                .isGreaterThanOrEqualTo(3 * shortSleepNanos);
    }

    private static Permit occupyCores(CostlyUpdateLimiter target) {
        target.recordCost(COSTLY, Duration.ofMillis(300).toNanos());
        assertThat(target.acquirePermit(COSTLY, 0, () -> {})).isNotNull();
        return target.acquirePermit(COSTLY, 0, () -> {});
    }

    /** Waits for a permit while action runs, and gives up if it has none by then. */
    private Optional<Permit> tryAcquireDuring(int statementHash, Runnable action) {
        AtomicInteger checkCount = new AtomicInteger();
        try {
            return Optional.ofNullable(limiter.acquirePermit(statementHash, TIMEOUT_NANOS, () -> {
                if (checkCount.incrementAndGet() > 1) {
                    throw new CancellationException();
                }
                action.run();
            }));
        } catch (CancellationException _) {
            return Optional.empty();
        }
    }

    private Permit tryAcquire(int statementHash) {
        return limiter.acquirePermit(statementHash, 0, () -> {});
    }
}
