package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadinessGateTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "3, 6", "30, 40", "1000, 100"})
    void opensOnceTheSiteHasKeptPace(int laggingSampleCount, int expectedSampleCount) {
        ReadinessGate gate = new ReadinessGate();
        gate.recordSample(false, 1000, 1000);
        int sampleCount = 0;
        while (!gate.isOpen()) {
            long stableSeqno = 1000 + 100L * ++sampleCount;
            gate.recordSample(true, stableSeqno - (sampleCount <= laggingSampleCount ? 500 : 20), stableSeqno);
        }
        assertThat(sampleCount).isEqualTo(expectedSampleCount);
    }
}
