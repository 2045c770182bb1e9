package dev.ordo.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayCostSearchTest {
    /** Allocation stands in for time, which depends on the machine's load. */
    @Test
    void endsEveryReplayWithinItsBudget() {
        ReplayCostSearch search = new ReplayCostSearch(4000, 4000);
        List<ReplayCostSearch.Measurement> measurements = ReplayCostSearch.listStatements().stream()
                .map(search::measureReplay)
                .toList();

        assertThat(measurements)
                .filteredOn(measurement -> measurement.allocatedBytes() > 128 << 20
                        || measurement.outcome().startsWith("40003"))
                .isEmpty();
        assertThat(measurements)
                .filteredOn(measurement -> measurement.outcome().startsWith("40001 replay exceeds"))
                .hasSizeGreaterThan(500);
        assertThat(measurements)
                .filteredOn(measurement -> measurement.outcome().startsWith("40001 replay does not support"))
                .hasSizeGreaterThan(100);
    }
}
