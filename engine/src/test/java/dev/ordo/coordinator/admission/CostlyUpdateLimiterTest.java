package dev.ordo.coordinator.admission;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.base.Suppliers;
import dev.ordo.coordinator.admission.CostlyUpdateLimiter.Permit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class CostlyUpdateLimiterTest {
    private static final int COSTLY = 1;
    private static final int OTHER = 2;
    private static final int THIRD = 3;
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
    void keepsLimitingAStatementThatBusyCoresSlowBeyondASecond() {
        limiter.recordCost(COSTLY, Duration.ofMillis(900).toNanos());
        for (int count = 0; count < 10; count++) {
            nowNanos.addAndGet(Duration.ofMillis(1200).toNanos());
            limiter.recordCost(COSTLY, Duration.ofMillis(1200).toNanos());
        }

        assertThat(tryAcquire(COSTLY)).isNotNull();
        assertThat(tryAcquire(COSTLY)).isNotNull();
        assertThat(tryAcquire(COSTLY)).isNull();
    }

    /** Eight updates arrive at once. Whatever their order, the last one ends no sooner than two cores can execute all admitted ones. */
    @Test
    void admitsNoMoreOfAFewClientsThanTheCoresCompleteInThreeSeconds() {
        CostlyUpdateLimiter tolerant = new CostlyUpdateLimiter(2, 32, nowNanos::get);
        Duration cost = Duration.ofMillis(900);
        tolerant.recordCost(COSTLY, cost.toNanos());

        int admittedCount = acquirePermitsAtOnce(tolerant, 8);

        assertStillFails(
                "lastAnswerTime",
                () -> assertThat(cost.multipliedBy(admittedCount).dividedBy(2))
                        .as("lastAnswerTime")
                        .isLessThanOrEqualTo(Duration.ofSeconds(3)));
    }

    /** Cheaper updates take half of the cores, so an execution of 0.9 s lasts for 1.8 s. A waiter arrives 1.4 s before a permit is free. */
    @Test
    void refusesAWaiterWhoseExecutionWouldEndAfterThreeSeconds() {
        Duration executionTime = Duration.ofMillis(1800);
        Duration waitTime = Duration.ofMillis(1400);
        limiter.recordCost(COSTLY, Duration.ofMillis(900).toNanos());
        Permit earlier = tryAcquire(COSTLY);
        nowNanos.addAndGet(executionTime.toNanos());
        limiter.releasePermit(earlier);
        Permit running = tryAcquire(COSTLY);
        assertThat(tryAcquire(COSTLY)).isNotNull();
        nowNanos.addAndGet(executionTime.minus(waitTime).toNanos());
        long releaseNanos = nowNanos.get() + waitTime.toNanos();

        Permit permit = limiter.acquirePermit(COSTLY, Duration.ofMillis(1500).toNanos(), () -> {
            if (nowNanos.addAndGet(waitTime.toNanos() / 2) == releaseNanos) {
                limiter.releasePermit(running);
            }
        });

        Duration answerTime = permit == null ? waitTime : waitTime.plus(executionTime);
        assertStillFails(
                "answerTime", () -> assertThat(answerTime).as("answerTime").isLessThanOrEqualTo(Duration.ofSeconds(3)));
    }

    @Test
    void grantsNoBurstAfterAnOldCheapExecution() {
        assertNoBurstAfterOldExecution(Duration.ZERO);
    }

    @Test
    void grantsNoBurstAfterAnOldLongExecution() {
        assertStillFails("permitOfBurst", () -> assertNoBurstAfterOldExecution(Duration.ofMillis(1400)));
    }

    @Test
    void reservesNoCoreForABatchJobThatStartsAgainAfterAPause() {
        limiter.recordCost(OTHER, Duration.ofSeconds(2).toNanos());
        nowNanos.addAndGet(Duration.ofHours(1).toNanos());
        for (int count = 0; count < 8; count++) {
            assertThat(tryAcquireDuring(OTHER, () -> {})).isPresent();
        }

        limiter.recordCost(COSTLY, Duration.ofMillis(150).toNanos());
        assertThat(tryAcquire(COSTLY)).isNotNull();
    }

    /** A second waiter arrives, and is granted before the first one times out. */
    @Test
    void refusesNothingAfterABurstHasDrained() {
        CostlyUpdateLimiter tolerant = new CostlyUpdateLimiter(2, 2, nowNanos::get);
        occupyCores(tolerant);
        tolerant.recordCost(OTHER, Duration.ofMillis(4).toNanos());

        Permit permit = tolerant.acquirePermit(COSTLY, 1, () -> {
            tolerant.releasePermit(tolerant.acquirePermit(OTHER, 0, () -> {}));
            nowNanos.addAndGet(Duration.ofMillis(500).toNanos());
        });

        assertThat(permit).isNotNull();
    }

    @Test
    void refusesTheLastWaitersOfAnOverloadButNoLaterOne() {
        CostlyUpdateLimiter tolerant = new CostlyUpdateLimiter(2, 32, nowNanos::get);
        tolerant.recordCost(COSTLY, Duration.ofMillis(900).toNanos());

        assertThat(acquirePermitsAtOnce(tolerant, 40)).isEqualTo(2);
        assertThat(tolerant.acquirePermit(COSTLY, 0, () -> {})).isNotNull();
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
        acquirePermitsBeyondCapacity();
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
        acquirePermitsBeyondCapacity();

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
        acquirePermitsBeyondCapacity();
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

    @Test
    void runsOneCheaperUpdateBesideEachThatHasAWholeCore() {
        Permit running = occupyCores(limiter);
        limiter.recordCost(OTHER, Duration.ofMillis(5).toNanos());

        Permit cheaperPermit = tryAcquire(OTHER);
        assertThat(cheaperPermit).isNotNull();
        assertThat(tryAcquire(OTHER)).isNotNull();
        assertThat(tryAcquire(OTHER)).isNull();
        assertThat(tryAcquireDuring(OTHER, () -> limiter.releasePermit(cheaperPermit)))
                .isPresent();

        assertThat(tryAcquire(COSTLY)).isNull();
        assertThat(tryAcquireDuring(COSTLY, () -> limiter.releasePermit(running)))
                .isPresent();
    }

    /** The job's waiters are too few for a refusal, so each starts at its timeout, and together they exceed the capacity. */
    @Test
    void grantsCheaperUpdatesWithoutAWaitBesideAJobThatExceedsTheCapacity() {
        CostlyUpdateLimiter tolerant = new CostlyUpdateLimiter(2, 32, nowNanos::get);
        tolerant.recordCost(COSTLY, Duration.ofMillis(400).toNanos());
        tolerant.recordCost(OTHER, Duration.ofMillis(5).toNanos());
        for (int count = 0; count < 16; count++) {
            assertThat(tolerant.acquirePermit(COSTLY, 0, () -> {})).isNotNull();
        }

        for (int count = 0; count < 16; count++) {
            assertThat(tolerant.acquirePermit(OTHER, TIMEOUT_NANOS, () -> fail("the cheaper update waits")))
                    .isNotNull();
        }
    }

    /** The job's first two permits expire while their updates still run, and two more take the capacity. */
    @Test
    void grantsCheaperUpdatesBesideTheExpiredPermitsOfAJob() {
        Permit expired = occupyCores(limiter);
        Runnable expirePermits =
                () -> nowNanos.addAndGet(Duration.ofMillis(1400).toNanos());
        assertThat(tryAcquireDuring(COSTLY, expirePermits)).isPresent();
        assertThat(tryAcquire(COSTLY)).isNotNull();
        limiter.recordCost(OTHER, Duration.ofMillis(5).toNanos());
        limiter.releasePermit(expired);
        limiter.releasePermit(expired);

        for (int count = 0; count < 3; count++) {
            assertThat(tryAcquire(OTHER)).isNotNull();
        }
        assertThat(tryAcquire(OTHER)).isNull();
    }

    /** Its first execution may be that of a batch job, or one of 0.9 s that cheaper updates slow. */
    @Test
    void exemptsAnUnmeasuredStatementBesideCheaperUpdatesOnlyAfterFiveSeconds() {
        assertThat(tryAcquire(COSTLY)).as("the first execution").isNotNull();
        assertThat(tryAcquire(COSTLY)).isNotNull();
        assertThat(tryAcquire(COSTLY)).isNotNull();
        limiter.recordCost(OTHER, Duration.ofMillis(5).toNanos());

        Permit earlyPermit = acquireBesideCheaperUpdate(Duration.ofMillis(900));
        assertStillFails(
                "earlyPermit", () -> assertThat(earlyPermit).as("earlyPermit").isNull());
        limiter.releasePermit(earlyPermit);
        nowNanos.addAndGet(Duration.ofSeconds(5).toNanos());
        Runnable expirePermits = () -> {};
        assertThat(tryAcquireDuring(COSTLY, expirePermits)).isPresent();
        assertThat(tryAcquire(COSTLY)).isNotNull();
        assertThat(acquireBesideCheaperUpdate(Duration.ofMillis(900))).isNotNull();
    }

    @Test
    void refusesNoNewBatchJobBesideCheaperUpdates() {
        limiter.recordCost(OTHER, Duration.ofMillis(5).toNanos());
        for (int count = 0; count < 3; count++) {
            assertThat(tryAcquire(COSTLY)).isNotNull();
        }

        assertThat(acquireBesideCheaperUpdate(Duration.ofMillis(900))).isNotNull();
    }

    @Test
    void doublesTheLifetimeOfPermitsBesideCheaperUpdates() {
        occupyCores(limiter);
        limiter.recordCost(OTHER, Duration.ofMillis(5).toNanos());
        limiter.releasePermit(tryAcquire(OTHER));

        Permit permit = limiter.acquirePermit(
                COSTLY,
                TIMEOUT_NANOS,
                () -> nowNanos.addAndGet(Duration.ofMillis(1300).toNanos()));

        assertThat(permit).isNotNull();
        assertThat(Duration.ofNanos(nowNanos.get())).isEqualTo(Duration.ofMillis(2600));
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

    private void assertNoBurstAfterOldExecution(Duration cost) {
        limiter.recordCost(COSTLY, cost.toNanos());
        nowNanos.addAndGet(Duration.ofSeconds(2).toNanos());
        for (int count = 0; count < 3; count++) {
            assertThat(tryAcquireDuring(COSTLY, () -> {})).isPresent();
        }

        assertThat(tryAcquireDuring(COSTLY, () -> {})).as("permitOfBurst").isEmpty();
        limiter.recordCost(COSTLY, cost.toNanos());
        assertThat(tryAcquireDuring(COSTLY, () -> {})).isPresent();
    }

    private static Permit occupyCores(CostlyUpdateLimiter target) {
        target.recordCost(COSTLY, Duration.ofMillis(300).toNanos());
        assertThat(target.acquirePermit(COSTLY, 0, () -> {})).isNotNull();
        return target.acquirePermit(COSTLY, 0, () -> {});
    }

    /** Returns how many of updateCount updates get a permit, if all arrive at once and wait for up to 1.5 s. */
    private int acquirePermitsAtOnce(CostlyUpdateLimiter target, int updateCount) {
        long timeoutNanos = Duration.ofMillis(1500).toNanos();
        if (updateCount == 0) {
            nowNanos.addAndGet(timeoutNanos);
            return 0;
        }
        IntSupplier laterCount = Suppliers.memoize(() -> acquirePermitsAtOnce(target, updateCount - 1))::get;
        Permit permit = target.acquirePermit(COSTLY, timeoutNanos, () -> {
            var _ = laterCount.getAsInt();
        });
        return (permit == null ? 0 : 1) + laterCount.getAsInt();
    }

    /** Waits for a permit until timeout, while a cheaper update runs. No other permit is released or expires. */
    private Permit acquireBesideCheaperUpdate(Duration timeout) {
        return limiter.acquirePermit(COSTLY, timeout.toNanos(), () -> {
            limiter.releasePermit(tryAcquire(OTHER));
            nowNanos.addAndGet(timeout.toNanos());
        });
    }

    /** Acquires every permit that cheaper updates get beside those with a whole core. */
    private void acquirePermitsBeyondCapacity() {
        limiter.recordCost(THIRD, Duration.ofMillis(1).toNanos());
        Permit permit;
        do {
            permit = tryAcquire(THIRD);
        } while (permit != null);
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
