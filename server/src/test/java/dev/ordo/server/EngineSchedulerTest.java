package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class EngineSchedulerTest {
    @Test
    void givesTheTimerThePriorityOfTheCommitPath() throws Exception {
        SiteThreads threads = new SiteThreads(_ -> {});
        try (SystemScheduler timer = new SystemScheduler("timer", threads);
                ProtocolThread protocolThread = new ProtocolThread(threads);
                ExecutorService applyThread = threads.createCommitPathThread("apply")) {
            FutureTask<String> timerNiceValue = new FutureTask<>(EngineSchedulerTest::readNiceField);

            new EngineScheduler(timer, protocolThread).schedule(timerNiceValue, 0);

            assertThat(timerNiceValue.get())
                    .isEqualTo(applyThread
                            .submit(EngineSchedulerTest::readNiceField)
                            .get());
        }
    }

    /** The names of a site's threads contain no space. */
    private static String readNiceField() throws IOException {
        return Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[18];
    }
}
