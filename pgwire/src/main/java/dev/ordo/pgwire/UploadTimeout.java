package dev.ordo.pgwire;

import dev.ordo.sql.error.SqlException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends a connection that stalls inside a large message, whose memory the other connections need. */
final class UploadTimeout {
    /** What a client must send in each period. */
    private static final int MIN_PROGRESS_BYTES = 64 << 10;

    private final MessageReader reader;
    private final Duration period;
    private final Executor eventLoop;
    private final Consumer<SqlException> expiryHandler;
    private @Nullable CompletableFuture<Boolean> timer;

    UploadTimeout(MessageReader reader, Duration period, Executor eventLoop, Consumer<SqlException> expiryHandler) {
        this.reader = reader;
        this.period = period;
        this.eventLoop = eventLoop;
        this.expiryHandler = expiryHandler;
    }

    void startIfUploading() {
        if (timer == null && reader.isReceivingLargeMessage()) {
            long expectedByteCount =
                    reader.getReceivedByteCount() + Math.min(MIN_PROGRESS_BYTES, reader.getMissingLength());
            timer = new CompletableFuture<Boolean>().completeOnTimeout(true, period.toNanos(), TimeUnit.NANOSECONDS);
            var _ = timer.thenRunAsync(() -> checkProgress(expectedByteCount), eventLoop);
        }
    }

    /** Cancels the timer, which would otherwise retain a closed session until the period ends. */
    void cancel() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private void checkProgress(long expectedByteCount) {
        timer = null;
        if (reader.isReceivingLargeMessage() && reader.getReceivedByteCount() < expectedByteCount) {
            expiryHandler.accept(MessageReader.createProtocolError(
                    "terminating connection: a large message has advanced by less than minProgressBytes=%d in timeoutSeconds=%d"
                            .formatted(MIN_PROGRESS_BYTES, period.toSeconds())));
        } else {
            startIfUploading();
        }
    }
}
