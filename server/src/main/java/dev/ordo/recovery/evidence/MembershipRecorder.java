package dev.ordo.recovery.evidence;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Configuration;
import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Writes the records of each applied configuration on its own thread, so that their fsyncs on a slow disk do not end the site's lease. */
public final class MembershipRecorder implements Closeable {
    private static final Duration MAX_WAIT = Duration.ofMillis(100);
    private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(2);

    private final Consumer<Configuration> writer;
    private final ExecutorService executor;

    public MembershipRecorder(Consumer<Configuration> writer, ThreadFactory threadFactory) {
        this.writer = writer;
        this.executor = Executors.newSingleThreadExecutor(threadFactory);
    }

    /** Writes {@code membership} after all earlier ones, and waits for that unless the disk is slow. */
    public void recordMembership(Configuration membership) {
        recordMembership(membership, () -> true);
    }

    /** Writes {@code membership} only once isDurable holds. A record that is ahead of the log would prove a rollback to the next start. */
    public void recordMembership(Configuration membership, BooleanSupplier isDurable) {
        CountDownLatch written = new CountDownLatch(1);
        executor.execute(() -> {
            while (!isDurable.getAsBoolean() && !executor.isShutdown()) {
                Uninterruptibles.sleepUninterruptibly(LOG_POLL_INTERVAL);
            }
            if (isDurable.getAsBoolean()) {
                writer.accept(membership);
            }
            written.countDown();
        });
        var _ = Uninterruptibles.awaitUninterruptibly(written, MAX_WAIT);
    }

    /** Completes the pending writes of durable configurations. */
    @Override
    public void close() {
        executor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
    }
}
