package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
    private static final int TASK_COUNT = 100_000;

    @Test
    void runsDispatchedTasksInOrderAndNeverBesideOthers() {
        List<Throwable> failures = new CopyOnWriteArrayList<>();
        List<Integer> indexes = new ArrayList<>();
        AtomicBoolean isDone = new AtomicBoolean();
        SplittableRandom random = new SplittableRandom(1);
        try (SystemScheduler scheduler = new SystemScheduler("test", new SiteThreads(failures::add))) {
            for (int index = 0; index < TASK_COUNT; index++) {
                int taskIndex = index;
                scheduler.dispatch(() -> indexes.add(taskIndex), random.nextInt(1000) > 0);
                if (index % 100 == 0) {
                    // The iteration throws if a dispatched task runs meanwhile.
                    scheduler.schedule(() -> indexes.forEach(_ -> {}), 0);
                }
            }
            scheduler.dispatch(() -> isDone.set(true), true);
            await().untilTrue(isDone);
        }
        assertThat(failures).isEmpty();
        assertThat(indexes).isEqualTo(IntStream.range(0, TASK_COUNT).boxed().toList());
    }
}
