package dev.ordo.coordinator.commit;

import dev.ordo.sql.codec.ByteWriter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A message between its submission and its answer. */
final class Submission {
    final CompletableFuture<Submitter.Delivery> future = new CompletableFuture<>();
    final int byteCount;
    final boolean isCommit;
    final long submitNanos;
    final long deadlineNanos;
    private @Nullable ByteWriter encoding;

    Submission(ByteWriter encoding, boolean isCommit, long submitNanos, long deadlineNanos) {
        this.encoding = encoding;
        this.byteCount = encoding.size();
        this.isCommit = isCommit;
        this.submitNanos = submitNanos;
        this.deadlineNanos = deadlineNanos;
    }

    /** Appends the message to messages, and releases its own copy. */
    void moveEncoding(ByteWriter messages) {
        messages.writeBytes(Objects.requireNonNull(encoding).array(), 0, byteCount);
        encoding = null;
    }
}
