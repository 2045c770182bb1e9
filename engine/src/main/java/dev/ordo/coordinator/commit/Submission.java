package dev.ordo.coordinator.commit;

import dev.ordo.sql.codec.ByteWriter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A message between its submission and its answer. */
final class Submission {
    /** How a message is treated while it waits for the congestion window. */
    enum Kind {
        /** A commit, or a transaction's first request for row locks. An overloaded site rejects it after a short wait. */
        NEW_UPDATE,
        /** The commit of a transaction that holds row locks. It overtakes the other messages of its queue. */
        LOCK_HOLDER_COMMIT,
        OTHER
    }

    final CompletableFuture<Submitter.Delivery> future = new CompletableFuture<>();
    final int byteCount;
    final Kind kind;
    final long submitNanos;
    final long deadlineNanos;
    /** Gets the id of the message's batch when that is built. It is set before the submission is queued. */
    @Nullable
    LongConsumer sendListener;

    private @Nullable ByteWriter encoding;

    Submission(ByteWriter encoding, Kind kind, long submitNanos, long deadlineNanos) {
        this.encoding = encoding;
        this.byteCount = encoding.size();
        this.kind = kind;
        this.submitNanos = submitNanos;
        this.deadlineNanos = deadlineNanos;
    }

    /** Appends the message to messages, and releases its own copy. */
    void moveEncoding(ByteWriter messages) {
        messages.writeBytes(Objects.requireNonNull(encoding).array(), 0, byteCount);
        encoding = null;
    }
}
