package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.coordinator.admission.WorkerWaits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
    private final WorkerPool pool = new WorkerPool(1, Duration.ZERO);
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();

    @AfterEach
    void stopPool() {
        release.complete(true);
        pool.stop(Duration.ofMinutes(1));
    }

    @Test
    void waitingTasksDoNotDelayTheTaskThatReleasesThem() {
        for (int index = 0; index < 1100; index++) {
            pool.execute(() -> WorkerWaits.runWait(release::join));
        }
        pool.execute(() -> release.complete(true));
        assertThat(release).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void onlyARefusableTaskExpiresInTheQueue() {
        CompletableFuture<String> refusable = new CompletableFuture<>();
        CompletableFuture<String> required = new CompletableFuture<>();
        pool.execute(release::join);
        pool.execute(release::join); // It takes the thread that resize may add.
        pool.execute(() -> required.complete("run"));
        pool.execute(() -> refusable.complete("run"), () -> refusable.complete("refused"));
        pool.resize();
        assertThat(refusable).isCompletedWithValue("refused");
        release.complete(true);
        assertThat(required).succeedsWithin(Duration.ofMinutes(1));
    }
}
