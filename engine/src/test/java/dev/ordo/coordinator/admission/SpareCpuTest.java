package dev.ordo.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ordo.storage.platform.CpuTimes;
import java.util.Collections;
import java.util.PriorityQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareCpuTest {
    private static final long SLICE_NANOS = 1_000_000;
    private static final long DURATION_NANOS = 20_000 * SLICE_NANOS;

    private long nowNanos;
    private long taskCpuNanos;

    @ParameterizedTest
    @CsvSource({
        "40, 0, 0, 7",
        "40, 3, 0, 4",
        "40, 3, 1, 3",
        "40, 1, 6, 4.33",
        "40, 7, 0, 0.5",
        "3, 0, 0, 3",
        "1, 7, 0, 0.5"
    })
    void longTasksShareWhatIsSpareOfEightCores(
            int taskCount, int otherCoreCount, int foreignCoreCount, double expectedCoreCount) {
        SpareCpu spareCpu = new SpareCpu(
                8,
                () -> taskCpuNanos + nowNanos * otherCoreCount,
                () -> new CpuTimes(8, nowNanos * (8 - otherCoreCount - foreignCoreCount) - taskCpuNanos, 0),
                0);
        PriorityQueue<Long> sliceEnds = new PriorityQueue<>(Collections.nCopies(taskCount, SLICE_NANOS));
        while (nowNanos < DURATION_NANOS) {
            nowNanos = sliceEnds.remove();
            taskCpuNanos += SLICE_NANOS;
            sliceEnds.add(nowNanos + spareCpu.chargeTime(SLICE_NANOS, nowNanos) + SLICE_NANOS);
        }
        assertThat((double) taskCpuNanos / DURATION_NANOS).isCloseTo(expectedCoreCount, withinPercentage(3));
    }
}
