package dev.ordo.storage.platform;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The time since boot that the cores on which this process may run have been idle, and that the hypervisor has taken from them. */
public record CpuTimes(int coreCount, long idleNanos, long stealNanos) {
    private static final long NANOS_PER_TICK = 10_000_000;
    private static final int IDLE_FIELD = 4;
    private static final int IO_WAIT_FIELD = 5;
    private static final int STEAL_FIELD = 8;
    private static final String AFFINITY_PREFIX = "Cpus_allowed:";

    /** Returns no cores and no time if the system has no {@code /proc}. */
    public static CpuTimes readCurrent() {
        try {
            BigInteger affinity = Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith(AFFINITY_PREFIX))
                    .map(line -> new BigInteger(
                            line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""), 16))
                    .findFirst()
                    .orElse(BigInteger.ZERO);
            List<List<String>> cores = Files.readAllLines(Path.of("/proc/stat")).stream()
                    .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
                    .map(line -> Splitter.on(' ').splitToList(line.substring("cpu".length())))
                    .filter(fields -> affinity.testBit(Integer.parseInt(fields.getFirst())))
                    .toList();
            return new CpuTimes(
                    cores.size(),
                    sumNanos(cores, IDLE_FIELD) + sumNanos(cores, IO_WAIT_FIELD),
                    sumNanos(cores, STEAL_FIELD));
        } catch (IOException _) {
            return new CpuTimes(0, 0, 0);
        }
    }

    private static long sumNanos(List<List<String>> cores, int fieldIndex) {
        return NANOS_PER_TICK
                * cores.stream()
                        .mapToLong(fields -> Long.parseLong(fields.get(fieldIndex)))
                        .sum();
    }
}
