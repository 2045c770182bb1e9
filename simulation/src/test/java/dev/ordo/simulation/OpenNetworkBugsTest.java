package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;

import dev.ordo.simulation.SlowLinkScenario.Bottleneck;
import org.junit.jupiter.api.Test;

/** Open bugs of slow links, with the whole database on five simulated sites. */
class OpenNetworkBugsTest {
    @Test
    void keepsLeasesBesideLargePayloadsOnSlowLinks() {
        SlowLinkScenario scenario = new SlowLinkScenario(1, 5, Bottleneck.UPLINK);
        scenario.runWithCap(0.7, 1);
        scenario.application.startLoad(2, 60_000);
        scenario.runFor(10 * SECOND);
        assertStillFails("Answer[", scenario::assertOnlyOverloadErrors);
    }

    @Test
    void answersInTimeAfterAFallToAFortieth() {
        SlowLinkScenario scenario = new SlowLinkScenario(1, 5, Bottleneck.UPLINK);
        scenario.application.startLoad(200, 8000);
        scenario.runWithCap(0, 3);
        scenario.runWithCap(0.32, 4);
        assertStillFails("Answer[", scenario::assertOnlyOverloadErrors);
    }

    /** About one seed in eight fails. The run ends at the first. */
    @Test
    void keepsLeasesUnderACapInTwoStepsWithOtherSeeds() {
        assertStillFails("Answer[", () -> {
            for (int seed = 8; seed < 72; seed++) {
                SlowLinkScenario scenario = new SlowLinkScenario(seed, 5, Bottleneck.UPLINK);
                scenario.application.startLoad(100, 4000);
                scenario.runWithCap(0, 3);
                scenario.runWithCap(4, 10);
                scenario.runWithCap(0.35, 10);
                scenario.assertOnlyOverloadErrors();
            }
        });
    }
}
