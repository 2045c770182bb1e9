package dev.ordo.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class TimeoutsTest {
    @Test
    void answersWithinThreeSecondsUnlessTheFailureTimeoutIsRaised() {
        assertThat(Timeouts.DEFAULT.getAnswerNanos()).isEqualTo(MILLISECONDS.toNanos(2800));
        assertThat(Timeouts.deriveFrom(MILLISECONDS.toNanos(50))).isEqualTo(Timeouts.DEFAULT);
    }

    @Test
    void outlastsALongFailureTimeout() {
        Timeouts timeouts = Timeouts.deriveFrom(SECONDS.toNanos(5));

        assertThat(timeouts.connectionSilenceNanos()).isGreaterThan(SECONDS.toNanos(5));
        assertThat(timeouts.submissionNanos()).isGreaterThan(SECONDS.toNanos(10));
    }

    @Test
    void rejectsAConnectionTimeoutBelowTheFailureDetector() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Timeouts(27, 2, 4, 10, 30, 3))
                .withMessageContaining("connectionSilenceNanos=3");
    }
}
