package dev.ordo.cli.cluster;

import java.io.IOException;
import java.time.Duration;

/** Waits for a condition in another process. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(10);

    public interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    private Polling() {}

    /** Returns false if {@code timeout} passes first. */
    public static boolean waitUntil(Duration timeout, Condition condition) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            long elapsedNanos = System.nanoTime() - startNanos;
            if (elapsedNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(INTERVAL.multipliedBy(Math.clamp(elapsedNanos / 200_000_000, 1L, 20L)));
        }
        return true;
    }
}
