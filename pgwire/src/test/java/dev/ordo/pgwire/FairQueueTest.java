package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private static final long CHEAP_NANOS = 50_000;
    private static final long COSTLY_NANOS = 800_000;

    private final FairQueue queue = new FairQueue();

    @Test
    void sessionsGetTimeInProportionToTheirNumberWhateverTheirCost() {
        Map<FairQueue.Task, Long> costNanosByTask = new HashMap<>();
        for (int index = 0; index < 1000; index++) {
            var task = new FairQueue.Task(() -> {});
            costNanosByTask.put(task, index < 100 ? CHEAP_NANOS : COSTLY_NANOS);
            queue.addTask(task);
        }
        Map<Long, Long> totalNanosByCost = new HashMap<>();
        for (int turn = 0; turn < 200_000; turn++) {
            FairQueue.Task task = queue.removeTask();
            long costNanos = costNanosByTask.get(task);
            totalNanosByCost.merge(costNanos, costNanos, Long::sum);
            task.recordTurn(costNanos);
            queue.addTask(task);
        }
        assertThat(totalNanosByCost.get(COSTLY_NANOS))
                .isCloseTo(9 * totalNanosByCost.get(CHEAP_NANOS), withinPercentage(5));
    }

    @Test
    void cheapTasksKeepTheirOrder() {
        List<FairQueue.Task> tasks = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            tasks.add(new FairQueue.Task(() -> {}));
            tasks.getLast().recordTurn(CHEAP_NANOS - index);
            queue.addTask(tasks.getLast());
        }
        tasks.forEach(task -> assertThat(queue.removeTask()).isSameAs(task));
    }

    @Test
    void preemptedTaskIsOvertakenABoundedNumberOfTimes() {
        var preempted = new FairQueue.Task(() -> {});
        preempted.recordTurn(Long.MAX_VALUE);
        queue.addTask(preempted);
        var cheap = new FairQueue.Task(() -> {});
        int overtakeCount = 0;
        for (queue.addTask(cheap); queue.removeTask().equals(cheap); queue.addTask(cheap)) {
            overtakeCount++;
        }
        assertThat(overtakeCount).isEqualTo(19);
    }
}
