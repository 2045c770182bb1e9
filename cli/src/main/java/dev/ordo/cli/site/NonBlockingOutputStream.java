package dev.ordo.cli.site;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.session.tracking.AuditLog;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes to a stream on a thread of its own. While that stream is blocked, it drops what exceeds the queue. The audit log's statements and
 * its logins each have a share that no other line can use. */
final class NonBlockingOutputStream extends OutputStream {
    /** A {@code PrintStream} writes a line, or at most 8 KiB, at a time. */
    static final int MAX_QUEUED_WRITE_COUNT = 2048;

    /** For each of the two shares of the audit log. */
    static final int MAX_QUEUED_AUDIT_BYTES = 8 << 20;

    private static final int WRITE_OVERHEAD_BYTES = 64;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private final PrintStream target;
    private final AtomicLong droppedWriteCount = new AtomicLong();
    private final Semaphore otherWrites = new Semaphore(MAX_QUEUED_WRITE_COUNT + 1);
    private final Semaphore statementBytes = new Semaphore(MAX_QUEUED_AUDIT_BYTES);
    private final Semaphore loginBytes = new Semaphore(MAX_QUEUED_AUDIT_BYTES);
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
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
        AuditLog.Line line = AuditLog.findCurrentLine();
        Semaphore share = line == null ? otherWrites : line.isStatement ? statementBytes : loginBytes;
        int permitCount = line == null ? 1 : length + WRITE_OVERHEAD_BYTES;
        if (!share.tryAcquire(permitCount)) {
            droppedWriteCount.incrementAndGet();
            if (line != null) {
                line.markDropped();
            }
            return;
        }
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        writer.execute(() -> {
            target.writeBytes(copy);
            share.release(permitCount);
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
