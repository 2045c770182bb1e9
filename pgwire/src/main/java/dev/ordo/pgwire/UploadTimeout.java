package dev.ordo.pgwire;

import dev.ordo.sql.error.SqlException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Ends a connection that stalls inside a large message, whose memory the other connections need. */
final class UploadTimeout {
    /** What a client must send in each period. */
    private static final int MIN_PROGRESS_BYTES = 64 << 10;

    /** While other messages wait, it must send a sixteenth of its message in this period. */
    private static final Duration CONTENDED_PERIOD = Duration.ofSeconds(2);

    private static final int MAX_CONTENDED_PERIOD_COUNT = 16;

    private final MessageReader reader;
    private final Duration period;
    private final Executor eventLoop;
    private final Consumer<SqlException> expiryHandler;

    /** Null if the timeout always applies. Otherwise it tells whether other messages wait. */
    private final @Nullable BooleanSupplier contention;

    private @Nullable CompletableFuture<Boolean> timer;

    UploadTimeout(MessageReader reader, Duration period, Executor eventLoop, Consumer<SqlException> expiryHandler) {
        this(reader, period, eventLoop, expiryHandler, null);
    }

    /** Returns the shorter timeout that applies while contention holds. */
    static UploadTimeout createForContention(
            MessageReader reader,
            BooleanSupplier contention,
            Executor eventLoop,
            Consumer<SqlException> expiryHandler) {
        return new UploadTimeout(reader, CONTENDED_PERIOD, eventLoop, expiryHandler, contention);
    }

    private UploadTimeout(
            MessageReader reader,
            Duration period,
            Executor eventLoop,
            Consumer<SqlException> expiryHandler,
            @Nullable BooleanSupplier contention) {
        this.contention = contention;
        this.reader = reader;
        this.period = period;
        this.eventLoop = eventLoop;
        this.expiryHandler = expiryHandler;
    }

    void startIfUploading() {
        if (timer == null && reader.isReceivingLargeMessage()) {
            long expectedByteCount =
                    reader.getReceivedByteCount() + Math.min(getMinProgressBytes(), reader.getMissingLength());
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

    private int getMinProgressBytes() {
        return contention == null ? MIN_PROGRESS_BYTES : reader.getReservedLength() / MAX_CONTENDED_PERIOD_COUNT;
    }

    private void checkProgress(long expectedByteCount) {
        timer = null;
        if (reader.isReceivingLargeMessage()
                && reader.getReceivedByteCount() < expectedByteCount
                && (contention == null || contention.getAsBoolean())) {
            expiryHandler.accept(MessageReader.createProtocolError(
                    "terminating connection: a large message has advanced by less than minProgressBytes=%d in timeoutSeconds=%d"
                            .formatted(getMinProgressBytes(), period.toSeconds())));
        } else {
            startIfUploading();
        }
    }
}
