package dev.ordo.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ordo.transaction.client.RowLockPolicy;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Row locks under random faults. */
class RowLockSimulationTest {
    @Test
    void noTwoSessionsHoldOneRow() {
        LongAdder commitCount = new LongAdder();
        LongAdder supersededCount = new LongAdder();
        SeedRunner.runSeeds(200, seed -> {
            LockChecker checker = simulate(seed, RowLockPolicy.FAIL, RowLockPolicy.WAIT);
            commitCount.add(checker.commitCount);
            supersededCount.add(checker.supersededCount);
        });
        assertThat(commitCount.sum()).as("rows that holders have written").isPositive();
        assertThat(supersededCount.sum())
                .as("holders that have lost a row to another")
                .isPositive();
    }

    @Test
    void checkerFindsLocksThatDoNotExclude() {
        assertThat(LongStream.rangeClosed(1, 20)
                        .mapToObj(seed -> catchThrowable(() -> simulate(seed, RowLockPolicy.OFF))))
                .anySatisfy(failure -> assertThat(failure).hasStackTraceContaining("AssertionError: Lock"));
    }

    private static LockChecker simulate(long seed, RowLockPolicy... policies) {
        RandomSimulation simulation = new RandomSimulation(
                seed,
                cluster -> SqlApplication.createWithRowLocks(cluster, policies),
                RandomSimulation.Variant.DEFAULT);
        simulation.run();
        return ((SqlApplication) simulation.getApplication()).lockChecker;
    }
}
