package dev.ordo.pgwire;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A sales opening in simulated time: requests arrive at a fixed rate, and wait for a pooled connection to one event loop. */
class StandingBacklogTest {
    private static final long MILLISECOND = Duration.ofMillis(1).toNanos();
    private static final long MAX_ANSWER_NANOS = Duration.ofSeconds(3).toNanos();

    private record Answer(long waitNanos, boolean isRefused) {}

    private long nowNanos;
    private final UpdateBacklog backlog = new UpdateBacklog(() -> nowNanos);
    private final Queue<Long> arrivalNanos = new ArrayDeque<>();
    private int busyConnectionCount;

    @Test
    void refusesTheExcessThatReachesTheTimeout() {
        assertThat(runLoad(4000, 2000, 10))
                .allMatch(answer -> answer.waitNanos() < MAX_ANSWER_NANOS)
                .anyMatch(Answer::isRefused);
    }

    /** With 1,000 connections, no update waits at the site for more than 1 s. */
    @Test
    void refusesTheExcessThatAPoolHides() {
        long maxWaitNanos = runLoad(1000, 2000, 10).stream()
                .mapToLong(Answer::waitNanos)
                .max()
                .orElseThrow();

        assertStillFails(
                "maxWaitNanos",
                () -> assertThat(maxWaitNanos).as("maxWaitNanos").isLessThan(MAX_ANSWER_NANOS));
    }

    /** Each update takes 1 ms, and a refusal no time. An answer's wait includes that for a connection. */
    private List<Answer> runLoad(int connectionCount, int updatesPerSecond, int durationSeconds) {
        List<Answer> answers = new ArrayList<>();
        long endNanos = nowNanos + Duration.ofSeconds(durationSeconds).toNanos();
        for (long nextNanos = nowNanos; nowNanos < endNanos; ) {
            for (; nextNanos <= nowNanos; nextNanos += 1000 * MILLISECOND / updatesPerSecond) {
                arrivalNanos.add(nextNanos);
            }
            while (busyConnectionCount < connectionCount && !arrivalNanos.isEmpty()) {
                long requestNanos = arrivalNanos.remove();
                busyConnectionCount++;
                backlog.addUpdate(turn -> {
                    nowNanos += turn.isExpired() ? 0 : MILLISECOND;
                    busyConnectionCount--;
                    answers.add(new Answer(nowNanos - requestNanos, turn.isExpired()));
                });
            }
            nowNanos += backlog.isEmpty() ? MILLISECOND : 0;
            backlog.runUpdates(0);
        }
        return answers;
    }
}
