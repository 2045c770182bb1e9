package dev.ordo.recovery.evidence;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Configuration;
import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/** Writes the records of each applied configuration on its own thread, so that their fsyncs on a slow disk do not end the site's lease. */
public final class MembershipRecorder implements Closeable {
    private static final Duration MAX_WAIT = Duration.ofMillis(100);

    private final Consumer<Configuration> writer;
    private final ExecutorService executor;

    public MembershipRecorder(Consumer<Configuration> writer, ThreadFactory threadFactory) {
        this.writer = writer;
        this.executor = Executors.newSingleThreadExecutor(threadFactory);
    }

    /** Writes {@code membership} after all earlier ones, and waits for that unless the disk is slow. */
    public void recordMembership(Configuration membership) {
        CountDownLatch written = new CountDownLatch(1);
        executor.execute(() -> {
            writer.accept(membership);
            written.countDown();
        });
        var _ = Uninterruptibles.awaitUninterruptibly(written, MAX_WAIT);
    }

    /** Completes the pending writes. */
    @Override
    public void close() {
        executor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
    }
}
