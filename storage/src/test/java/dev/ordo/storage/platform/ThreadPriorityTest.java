package dev.ordo.storage.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPriorityTest {
    @Test
    void raisesOnlyCallingThread() throws Exception {
        int initialNiceValue = readNiceValue();
        List<Integer> niceValues = callOnNewThread(() -> {
            ThreadPriority.raisePriority();
            return List.of(readNiceValue(), callOnNewThread(ThreadPriorityTest::readNiceValue));
        });

        assertThat(readNiceValue()).isEqualTo(initialNiceValue);
        assumeTrue(niceValues.getFirst() != initialNiceValue, "the process may not raise priorities");
        assertThat(niceValues).containsExactly(-10, 0);
    }

    @Test
    void lowersCallingThreadAndThoseThatItStarts() throws Exception {
        int initialNiceValue = readNiceValue();
        int expected = Math.min(19, initialNiceValue + 3);
        List<Integer> niceValues = callOnNewThread(() -> {
            ThreadPriority.lowerPriority(3);
            return List.of(readNiceValue(), callOnNewThread(ThreadPriorityTest::readNiceValue));
        });

        assertThat(readNiceValue()).isEqualTo(initialNiceValue);
        assertThat(niceValues).containsExactly(expected, expected);
    }

    @Test
    void raisesBackgroundThreadOnlyDuringBacklog() throws Exception {
        BacklogPriority priority = new BacklogPriority();
        List<Integer> niceValues = new ArrayList<>();
        try (ExecutorService executor = Executors.newSingleThreadExecutor(priority.createFactory("test", 3))) {
            for (boolean hasBacklog : List.of(false, true, false)) {
                priority.setHasBacklog(hasBacklog);
                niceValues.add(
                        executor.submit(ThreadPriorityTest::readNiceValue).get());
            }
        }

        int lowered = Math.min(19, readNiceValue() + 3);
        assumeTrue(niceValues.get(1) != lowered, "the process may not raise priorities");
        assertThat(niceValues).containsExactly(lowered, -10, lowered);
    }

    private static <T> T callOnNewThread(Callable<T> task) throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            return executor.submit(task).get();
        }
    }

    /** The nice value is the 17th field after the command name. */
    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(") ") + 2).split(" ", -1)[16]);
    }
}
