package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

/** Open bugs in which a second history forms, because no connected site has evidence of the first, or a site waits for such evidence. */
class UndetectableFaultTest {
    @Test
    void keepsOneOrderAfterRollbackWithoutWitness() {
        Scenario scenario = Scenario.start(3);
        scenario.network.isolate(3);
        AbsentVoterScenarioTest.rollBackSite2(scenario);
        scenario.cluster.start(2);
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(20 * SECOND));
    }

    @Test
    void resumesPromptlyAfterRebootBesideAbsentVoter() {
        Scenario scenario = Scenario.start(3);
        scenario.cluster.crash(3, 0);
        scenario.loop.runFor(SECOND);
        scenario.cluster.crash(2, 0);
        long stallMillis = scenario.measureWorstLatencyMillis(() -> scenario.cluster.start(2), 15 * SECOND, 1);
        assertStillFails(
                "stallMillis", () -> assertThat(stallMillis).as("stallMillis").isLessThan(3000));
    }

    @Test
    void keepsOneOrderWhenFormerOnlyVoterIsCutOff() {
        Scenario scenario = Scenario.start(1);
        SimulatedDisk image = scenario.cluster.getSite(1).disk.copy();
        ReconfigurationScenarioTest.addSite(scenario, 2);
        scenario.network.isolate(1);
        scenario.cluster.kill(1);
        scenario.loop.runFor(SECOND);
        scenario.cluster.getSite(1).disk = image;
        scenario.cluster.start(1);
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(20 * SECOND));
    }

    @Test
    void keepsOneOrderAfterForcedRecoveryBesideLiveMajority() {
        Scenario scenario = Scenario.start(3);
        scenario.network.isolate(3);
        scenario.loop.runFor(3 * SECOND);
        SiteProcess process = scenario.cluster.findProcess(3);
        process.execute(() -> process.broadcast.forceConfiguration(Set.of(3)));
        assertStillFails("SequencerCompleteness", () -> scenario.loop.runFor(5 * SECOND));
    }
}
