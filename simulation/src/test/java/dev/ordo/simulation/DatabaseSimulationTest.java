package dev.ordo.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

/** The broadcast, the state machine and the sessions under random faults, with SQL transactions. */
class DatabaseSimulationTest {
    @Test
    void keepsPromisesUnderRandomFaults() {
        LongAdder replayCount = new LongAdder();
        SeedRunner.runSeeds(1000, seed -> {
            RandomSimulation simulation =
                    new RandomSimulation(seed, SqlApplication::new, RandomSimulation.Variant.DEFAULT);
            simulation.run();
            replayCount.add(((SqlApplication) simulation.getApplication()).checker.replayCount);
        });
        assertThat(replayCount.sum())
                .as("transactions that committed through replay")
                .isPositive();
    }

    @Test
    void keepsEscrowColumnsExactUnderRandomFaults() {
        LongAdder escrowCommitCount = new LongAdder();
        SeedRunner.runSeeds(100, seed -> {
            RandomSimulation simulation = new RandomSimulation(
                    seed, cluster -> new SqlApplication(cluster, true), RandomSimulation.Variant.DEFAULT);
            simulation.run();
            escrowCommitCount.add(((SqlApplication) simulation.getApplication()).checker.escrowCommitCount);
        });

        assertThat(escrowCommitCount.sum())
                .as("checkouts that committed on a changed value")
                .isPositive();
    }

    @Test
    void keepsPromisesAtReplicasAndInTheChangeStream() {
        LongAdder replicaCommitCount = new LongAdder();
        LongAdder changeCount = new LongAdder();
        SeedRunner.runSeeds(100, seed -> {
            RandomSimulation simulation =
                    new RandomSimulation(seed, SqlApplication::createWithReplicas, RandomSimulation.Variant.DEFAULT);
            simulation.run();
            SqlApplication application = (SqlApplication) simulation.getApplication();
            replicaCommitCount.add(application.checker.replicaCommitCount);
            changeCount.add(application.replicas.getStreamedChangeCount());
        });
        assertThat(replicaCommitCount.sum()).as("commits at replicas").isPositive();
        assertThat(changeCount.sum()).as("streamed changes").isPositive();
    }

    @Test
    void givesOneTracePerSeed() {
        for (long seed = 1; seed <= 20; seed++) {
            assertThat(simulate(seed)).isEqualTo(simulate(seed)).isNotEqualTo(simulate(-seed));
        }
    }

    static long simulate(long seed) {
        return new RandomSimulation(seed, SqlApplication::new, RandomSimulation.Variant.DEFAULT).run();
    }
}
