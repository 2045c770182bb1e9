package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.simulation.SlowLinkScenario.Bottleneck;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The sequencer of five sites is cut off in the middle of a second with three times the load. */
class FailoverUnderLoadTest {
    private static final int UPDATES_PER_SECOND = 300;
    private static final int VALUE_BYTES = 5000;

    /** The burst takes 90% of the time that each site has for receiving. */
    @Test
    void refusesNothingWithinTheCapacity() {
        assertThat(runBurstWithFailover(50))
                .isNotEmpty()
                .extracting(Answer::sqlState)
                .containsOnly("");
    }

    /** The burst takes 144% of that time, and the spare capacity after it removes the backlog. */
    @Test
    void refusesNothingOfABacklogThatDrains() {
        assertThat(runBurstWithFailover(80))
                .isNotEmpty()
                .allMatch(answer -> answer.getWaitNanos() < 3 * SECOND / 2)
                .extracting(Answer::sqlState)
                .containsOnly("");
    }

    /** The burst takes 198% of that time. */
    @Test
    void sharesTheRefusalsBeyondTheCapacity() {
        List<Answer> answers = runBurstWithFailover(110);

        assertThat(answers)
                .allMatch(answer -> answer.getWaitNanos() < 3 * SECOND)
                .extracting(Answer::sqlState)
                .containsOnly("", "53000");
        Collection<Integer> refusalCounts = answers.stream()
                .collect(Collectors.groupingBy(
                        Answer::siteId,
                        Collectors.summingInt(answer -> answer.sqlState().isEmpty() ? 0 : 1)))
                .values();
        assertStillFails(
                "refusalSpread",
                () -> assertThat(Collections.max(refusalCounts) - Collections.min(refusalCounts))
                        .as("refusalSpread")
                        .isLessThan(UPDATES_PER_SECOND));
    }

    /** Returns the answers of the connected sites. */
    private static List<Answer> runBurstWithFailover(long receiveNanosPerByte) {
        SlowLinkScenario scenario = new SlowLinkScenario(1, 5, Bottleneck.UPLINK);
        scenario.application.startLoad(1, 10);
        scenario.application.addPooledLoad(UPDATES_PER_SECOND, VALUE_BYTES, 4000);
        scenario.cluster.getSites().forEach(site -> site.receiveNanosPerByte = receiveNanosPerByte);
        scenario.runFor(2 * SECOND);
        int sequencerId = scenario.cluster.findSequencerId();

        scenario.application.addBurst(2 * UPDATES_PER_SECOND, VALUE_BYTES, SECOND);
        scenario.runFor(SECOND / 2);
        scenario.cluster.network.isolate(sequencerId);
        scenario.runFor(4 * SECOND);

        return scenario.application.updateAnswers.stream()
                .filter(answer -> answer.siteId() != sequencerId)
                .toList();
    }
}
