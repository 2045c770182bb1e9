package dev.ordo.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class WorkingHeapTest {
    @Test
    void growsUpToHalfOfHeapOnlyWhileCollectionsAreBusyAndHeapIsFull() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseZGC",
                        "-Xms16m",
                        "-Xmx128m",
                        "-XX:SoftMaxHeapSize=32m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Probe.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .endsWith("32 32 48 64 64 ");
        assertThat(process.waitFor()).isZero();
    }

    static final class Probe {
        private Probe() {}

        static void main() {
            WorkingHeap heap = new WorkingHeap();
            printAdjustedSize(heap, 0.1, 30);
            printAdjustedSize(heap, 0.9, 10);
            printAdjustedSize(heap, 0.9, 30);
            printAdjustedSize(heap, 0.9, 40);
            printAdjustedSize(heap, 0.9, 60);
        }

        private static void printAdjustedSize(WorkingHeap heap, double collectionShare, long usedMebibytes) {
            heap.adjustSize(collectionShare, usedMebibytes << 20);
            System.out.print((heap.getSizeBytes() >> 20) + " ");
        }
    }
}
