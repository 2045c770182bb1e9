package dev.ordo.cli.site;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes to a stream on a thread of its own. While that stream is blocked, it drops what exceeds the queue. */
final class NonBlockingOutputStream extends OutputStream {
    /** A {@code PrintStream} writes a line, or at most 8 KiB, at a time. */
    static final int MAX_QUEUED_WRITE_COUNT = 2048;

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private final PrintStream target;
    private final AtomicLong droppedWriteCount = new AtomicLong();
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_WRITE_COUNT),
            Thread.ofPlatform().daemon().name("ordo-stderr").factory(),
            (_, _) -> droppedWriteCount.incrementAndGet());

    NonBlockingOutputStream(PrintStream target) {
        this.target = target;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        writer.execute(() -> {
            target.writeBytes(copy);
            if (writer.getQueue().isEmpty() && droppedWriteCount.get() > 0) {
                target.printf("%nWARN The log was blocked: droppedLineCount=%d%n", droppedWriteCount.getAndSet(0));
            }
        });
    }

    /** Waits for the queued writes, for at most {@link #CLOSE_TIMEOUT}. */
    @Override
    public void close() {
        writer.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(writer, CLOSE_TIMEOUT);
    }
}
