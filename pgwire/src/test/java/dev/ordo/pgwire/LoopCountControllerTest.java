package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class LoopCountControllerTest {
    private static final long INTERVAL_NANOS = LoopCountController.REPORT_INTERVAL_NANOS;

    private final LoopCountController controller = new LoopCountController(4, 6, 0);
    private long nowNanos;

    @Test
    void idleSiteRemovesOneLoopASecond() {
        assertThat(runSeconds(0, 0, 0, 0)).containsExactly(3, 2, 1, 1);
    }

    @Test
    void countFollowsTheLoadWithHysteresis() {
        assertThat(runSeconds(0.7, 0.7, 0.7, 0.9, 1.2, 0.9, 0.7, 1.9)).containsExactly(3, 2, 2, 2, 3, 3, 2, 4);
    }

    @Test
    void oneSaturatedReportDoublesTheCount() {
        runSeconds(0, 0, 0);
        for (int expectedCount : new int[] {2, 4, 4}) {
            nowNanos += INTERVAL_NANOS;
            controller.reportLoad(INTERVAL_NANOS, INTERVAL_NANOS, nowNanos);
            assertThat(controller.getLoopCount()).isEqualTo(expectedCount);
        }
    }

    @Test
    void onlyLoopsThatGetTheirCoresExceedTheRegularMaximum() {
        List<Integer> counts = DoubleStream.of(2, 2.9, 3.5, 4.8, 6, 3.5, 2.8, 2)
                .mapToObj(coreCount -> {
                    nowNanos += TimeUnit.SECONDS.toNanos(1);
                    controller.reportLoad(INTERVAL_NANOS, INTERVAL_NANOS, nowNanos);
                    controller.reportCpuTime((long) (coreCount * TimeUnit.SECONDS.toNanos(1)), nowNanos);
                    return controller.getLoopCount();
                })
                .toList();
        assertThat(counts).containsExactly(4, 4, 5, 6, 6, 6, 5, 4);
    }

    /** Spreads each load, in cores, over four loops for a second. Returns the count after each second. */
    private List<Integer> runSeconds(double... loads) {
        return DoubleStream.of(loads)
                .mapToObj(load -> {
                    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(1);
                    while (nowNanos < endNanos) {
                        nowNanos += INTERVAL_NANOS / 4;
                        controller.reportLoad((long) (load / 4 * INTERVAL_NANOS), INTERVAL_NANOS, nowNanos);
                    }
                    return controller.getLoopCount();
                })
                .toList();
    }
}
