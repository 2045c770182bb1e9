package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.server.ReadinessGate.Fault;
import dev.ordo.server.ReadinessGate.Sample;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadinessGateTest {
    private static final Sample HEALTHY = new Sample(true, true, false, false, true, 0, 0);
    private static final Sample CUT_OFF = new Sample(true, false, false, false, false, 0, 0);
    private static final Sample CONGESTED = new Sample(false, false, true, false, false, 0, 0);
    private static final Sample DISK_FULL = new Sample(true, true, false, true, true, 0, 0);
    private static final Sample BEHIND = new Sample(false, true, false, false, true, 0, 0);
    private static final Sample CLUSTER_STALLED = new Sample(false, true, false, false, false, 0, 0);

    private final ReadinessGate gate = new ReadinessGate();

    @ParameterizedTest
    @CsvSource({"0, 1", "3, 6", "30, 40", "1000, 100"})
    void opensOnceTheSiteHasKeptPace(int laggingSampleCount, int expectedSampleCount) {
        gate.recordSample(new Sample(false, true, false, false, true, 1000, 1000));
        int sampleCount = 0;
        while (!gate.isOpen()) {
            long stableSeqno = 1000 + 100L * ++sampleCount;
            long appliedSeqno = stableSeqno - (sampleCount <= laggingSampleCount ? 500 : 20);
            gate.recordSample(new Sample(true, true, false, false, true, appliedSeqno, stableSeqno));
        }
        assertThat(sampleCount).isEqualTo(expectedSampleCount);
    }

    @Test
    void evictsForEachLocalFaultUntilItEnds() {
        Map.of(CUT_OFF, Fault.CUT_OFF, CONGESTED, Fault.NO_MAJORITY, DISK_FULL, Fault.DISK_FULL, BEHIND, Fault.BEHIND)
                .forEach((sample, fault) -> {
                    recordSamples(HEALTHY, 50);
                    assertThat(gate.isOpen()).isTrue();
                    recordSamples(sample, 35);
                    assertThat(gate.getEvictionCause()).isEqualTo(fault);
                    recordSamples(HEALTHY, 1);
                    assertThat(gate.getEvictionCause()).isNull();
                    assertThat(gate.isOpen()).isFalse();
                });
    }

    @Test
    void staysOpenWhileTheWholeClusterStalls() {
        recordSamples(HEALTHY, 1);
        recordSamples(BEHIND, 12); // The other sites' reports are still those from before the stall.
        recordSamples(CLUSTER_STALLED, 600);
        recordSamples(CONGESTED, 25);
        assertThat(gate.isOpen()).isTrue();
        assertThat(gate.getEvictionCause()).isNull();
    }

    @Test
    void staysOpenThroughChangesOfRoutes() {
        for (int change = 0; change < 20; change++) {
            recordSamples(HEALTHY, 2);
            recordSamples(CUT_OFF, 3);
            assertThat(gate.isOpen()).isTrue();
        }
    }

    @Test
    void staysClosedWhileFaultComesAndGoes() {
        for (Sample sample : List.of(DISK_FULL, BEHIND)) {
            recordSamples(HEALTHY, 50);
            for (int period = 0; period < 20; period++) {
                recordSamples(sample, 15);
                recordSamples(HEALTHY, 8);
                assertThat(gate.isOpen()).isFalse();
            }
        }
    }

    @Test
    void reportsUnsteadyLeaseFromSecondLapseUntilItLasts() {
        recordSamples(HEALTHY, 50);
        recordSamples(BEHIND, 5);
        recordSamples(HEALTHY, 5);
        assertThat(gate.isLeaseUnsteady()).isFalse();
        for (int lapse = 0; lapse < 20; lapse++) {
            recordSamples(BEHIND, 1);
            recordSamples(HEALTHY, 1 + lapse);
            assertThat(gate.isLeaseUnsteady()).isTrue();
        }
        recordSamples(HEALTHY, 10);
        assertThat(gate.isLeaseUnsteady()).isFalse();
        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void keepsSessionsDuringFirstCatchUp() {
        recordSamples(BEHIND, 600);
        assertThat(gate.getEvictionCause()).isNull();
    }

    private void recordSamples(Sample sample, int sampleCount) {
        for (int index = 0; index < sampleCount; index++) {
            gate.recordSample(sample);
        }
    }
}
