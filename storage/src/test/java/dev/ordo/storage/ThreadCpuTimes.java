package dev.ordo.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The CPU time of this process's threads, by their names without digits. It needs Linux. */
record ThreadCpuTimes(Map<String, Long> nanosByName) {
    static ThreadCpuTimes read() throws IOException {
        Map<String, Long> nanos = new TreeMap<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    String statistics = Files.readString(thread.resolve("schedstat"));
                    nanos.merge(
                            Files.readString(thread.resolve("comm")).replaceAll("[#0-9\n]", ""),
                            Long.parseLong(statistics.substring(0, statistics.indexOf(' '))),
                            Long::sum);
                } catch (IOException _) {
                    // The thread has ended since it was listed.
                }
            }
        }
        return new ThreadCpuTimes(nanos);
    }

    /** Returns what each thread has used since these times were read. */
    Map<String, Long> readElapsedNanos() throws IOException {
        Map<String, Long> elapsed = read().nanosByName();
        elapsed.replaceAll((name, nanos) -> nanos - nanosByName.getOrDefault(name, 0L));
        return elapsed;
    }
}
