package dev.ordo.coordinator.commit;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.message.Message;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A message between its submission and its answer. */
final class Submission {
    /** How a message is treated while it waits for the congestion window. */
    enum Kind {
        /** A commit, or a session's first request for locks. An overloaded site rejects it after a short wait. */
        NEW_UPDATE,
        /** The commit of a transaction that holds locks. It overtakes the other messages of its queue. */
        LOCK_HOLDER_COMMIT,
        OTHER
    }

    /** A lock request costs the apply thread about as much as a commit of this size, and admits one. By its own size, a window would hold too many. */
    private static final int MIN_LOCK_REQUEST_BYTES = 256;

    final CompletableFuture<Submitter.Delivery> future = new CompletableFuture<>();
    /** Its share of the congestion window, which is at least its size. */
    final int byteCount;

    final Kind kind;
    final long submitNanos;
    final long deadlineNanos;
    /** Gets the id of the message's batch when that is built. It is set before the submission is queued. */
    @Nullable
    LongConsumer sendListener;

    private @Nullable ByteWriter encoding;

    Submission(Message message, ByteWriter encoding, Kind kind, long submitNanos, long deadlineNanos) {
        this.encoding = encoding;
        this.byteCount = Math.max(
                encoding.size(),
                message instanceof Message.AcquireRowLocks || message instanceof Message.AcquireLock
                        ? MIN_LOCK_REQUEST_BYTES
                        : 0);
        this.kind = kind;
        this.submitNanos = submitNanos;
        this.deadlineNanos = deadlineNanos;
    }

    /** Appends the message to messages, and releases its own copy. */
    void moveEncoding(ByteWriter messages) {
        messages.writeBytes(Objects.requireNonNull(encoding).array(), 0, encoding.size());
        encoding = null;
    }
}
