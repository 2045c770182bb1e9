package dev.ordo.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapPrefaulterTest {
    private static final long PREFAULTED_BYTES = 200 << 20;

    /** Fails with a JDK whose ZGC no longer has a memory file. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void allocatesTheStartOfTheHeapFile() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseZGC",
                        "-Xms32m",
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Probe.class.getName())
                .redirectErrorStream(true)
                .start();
        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("before=false after=true beyond=false");
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void doesNothingWithAnotherCollector() throws IOException {
        assertThat(HeapPrefaulter.startThreads(PREFAULTED_BYTES, 2)).isEmpty();
    }

    static final class Probe {
        private Probe() {}

        static void main() throws Exception {
            try (FileChannel channel =
                    FileChannel.open(HeapPrefaulter.findHeapFile().orElseThrow())) {
                MemorySegment heap = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global());
                MemorySegment start = heap.asSlice(0, PREFAULTED_BYTES);
                boolean wasLoaded = start.isLoaded();
                for (Thread thread : HeapPrefaulter.startThreads(PREFAULTED_BYTES, 3)) {
                    thread.join();
                }
                System.out.printf(
                        "before=%b after=%b beyond=%b%n",
                        wasLoaded,
                        start.isLoaded(),
                        heap.asSlice(2 * PREFAULTED_BYTES, 4096).isLoaded());
            }
        }
    }
}
