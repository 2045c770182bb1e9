package dev.ordo.cli.site;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enlarges the working heap, which is ZGC's soft maximum, while the live objects make collections run almost continuously. It
 * never shrinks, since the heap's memory is not returned. See journal/decisions/cost-of-applying.md.
 */
final class WorkingHeap {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkingHeap.class);
    private static final String OPTION_NAME = "SoftMaxHeapSize";
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

    /** Growth takes 2 to 4 s of CPU time for each GB, so one slow collection must not cause it. */
    private static final double MAX_COLLECTION_SHARE = 0.25;

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private long sampleNanos = System.nanoTime();
    private long collectionMillis = readCollectionMillis();

    /** Starts to adjust the size, unless the operator's JVM options have replaced initialBytes. */
    void startAdjusting(long initialBytes) {
        if (getSizeBytes() >> 20 == initialBytes >> 20) {
            long intervalMillis = SAMPLE_INTERVAL.toMillis();
            var _ = Executors.newSingleThreadScheduledExecutor(
                            Thread.ofPlatform().name("ordo-heap-size").daemon().factory())
                    .scheduleWithFixedDelay(this::takeSample, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
        }
    }

    long getSizeBytes() {
        return Long.parseLong(options.getVMOption(OPTION_NAME).getValue());
    }

    private void takeSample() {
        long previousNanos = sampleNanos;
        long previousMillis = collectionMillis;
        sampleNanos = System.nanoTime();
        collectionMillis = readCollectionMillis();
        adjustSize(
                1e6 * (double) (collectionMillis - previousMillis) / (double) (sampleNanos - previousNanos),
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }

    /** Grows by half, up to half of the heap, if collections ran for a large collectionShare of the time and usedBytes is high. */
    void adjustSize(double collectionShare, long usedBytes) {
        long sizeBytes = getSizeBytes();
        long nextBytes = Math.min(sizeBytes * 3 / 2, Runtime.getRuntime().maxMemory() / 2) >> 20 << 20;
        if (collectionShare > MAX_COLLECTION_SHARE && usedBytes > sizeBytes / 2 && nextBytes > sizeBytes) {
            // A late collection exceeds the working heap by up to a quarter.
            HeapPrefaulter.allocatePages(
                    Math.max(sizeBytes * 5 / 4, Runtime.getRuntime().totalMemory()), nextBytes * 5 / 4);
            options.setVMOption(OPTION_NAME, Long.toString(nextBytes));
            LOGGER.info(
                    "The working heap grows to {} MiB, because collections ran for {}% of the time",
                    nextBytes >> 20, Math.round(100 * collectionShare));
            // The samples so far say nothing about the new size.
            sampleNanos = System.nanoTime();
            collectionMillis = readCollectionMillis();
        }
    }

    private static long readCollectionMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
