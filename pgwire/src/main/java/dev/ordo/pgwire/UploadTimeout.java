package dev.ordo.pgwire;

import dev.ordo.sql.error.SqlException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Ends a connection that stalls inside a large message, whose memory the other connections need. */
final class UploadTimeout {
    /** What a client must send in each period. */
    private static final int MIN_PROGRESS_BYTES = 64 << 10;

    private final MessageReader reader;
    private final Duration period;
    private final Executor delayedEventLoop;
    private final Consumer<SqlException> expiryHandler;
    private boolean isStarted;

    UploadTimeout(MessageReader reader, Duration period, Executor eventLoop, Consumer<SqlException> expiryHandler) {
        this.reader = reader;
        this.period = period;
        this.delayedEventLoop = CompletableFuture.delayedExecutor(period.toNanos(), TimeUnit.NANOSECONDS, eventLoop);
        this.expiryHandler = expiryHandler;
    }

    void startIfUploading() {
        if (!isStarted && reader.isReceivingLargeMessage()) {
            isStarted = true;
            long expectedByteCount =
                    reader.getReceivedByteCount() + Math.min(MIN_PROGRESS_BYTES, reader.getMissingLength());
            delayedEventLoop.execute(() -> checkProgress(expectedByteCount));
        }
    }

    private void checkProgress(long expectedByteCount) {
        isStarted = false;
        if (reader.isReceivingLargeMessage() && reader.getReceivedByteCount() < expectedByteCount) {
            expiryHandler.accept(MessageReader.createProtocolError(
                    "terminating connection: a large message has advanced by less than minProgressBytes=%d in timeoutSeconds=%d"
                            .formatted(MIN_PROGRESS_BYTES, period.toSeconds())));
        } else {
            startIfUploading();
        }
    }
}
