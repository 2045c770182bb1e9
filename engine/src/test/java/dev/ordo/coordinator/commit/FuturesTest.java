package dev.ordo.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
    @Test
    void passesTheExceptionOfACallbackToItsHandler() {
        RuntimeException failure = new IllegalStateException("the read failed");
        CompletableFuture<Long> answer = new CompletableFuture<>();
        Futures.whenDone(
                Futures.DONE,
                _ -> {
                    throw failure;
                },
                answer::completeExceptionally);
        assertThat(answer.exceptionNow()).isSameAs(failure);
    }
}
