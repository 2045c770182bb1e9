package dev.ordo.coordinator.commit;

import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.DecodedEntry;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.MessageCodec;
import dev.ordo.statemachine.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Batches this site's messages into payloads, and tells each sender what became of its message, within a timeout.
 * {@link #submit} is thread-safe; the other methods run on the scheduler, where the futures complete. Batches may be
 * built on another thread, which only appends to {@link #pendingBatches}.
 */
public final class Submitter {
    /** Leaves room within the promised 3 s for the timer's resolution and the reply. */
    public static final long DEFAULT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2700);

    /** No message has a shorter timeout. */
    public static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MAX_BATCH_BYTES = 128 << 10;

    /** What became of a message. */
    public sealed interface Delivery {}

    /** The message was applied at seqno, and readers see its effect. */
    public record Applied(long seqno, Outcome outcome) implements Delivery {}

    /** The message is not in the order, and never will be. */
    public record Dropped() implements Delivery {}

    /** The message may or may not be, or become, part of the order. */
    public record TimedOut() implements Delivery {}

    private static final class Submission {
        final CompletableFuture<Delivery> future = new CompletableFuture<>();
        final long deadlineNanos;

        /** Null once it is copied into a payload. */
        @Nullable
        ByteWriter encoding;

        Submission(ByteWriter encoding, long deadlineNanos) {
            this.encoding = encoding;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private record Batch(long id, long epoch, long submitNanos, int byteCount, List<Submission> submissions) {}

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final long batchIntervalNanos;
    private final ConcurrentLinkedQueue<Submission> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
    private final AtomicLong pendingByteCount = new AtomicLong();

    /** In submission order. */
    private final ConcurrentLinkedQueue<Batch> pendingBatches = new ConcurrentLinkedQueue<>();

    /** Starts at a random value, so that a payload of an earlier engine of this site matches no batch. */
    private volatile long nextBatchId;

    /** Written under this object's lock, so that no payload is submitted after the end of its epoch. */
    private long epoch;

    private volatile long lastFlushNanos;
    private volatile boolean isClosed;

    public Submitter(Cluster cluster, Scheduler scheduler, long batchIntervalNanos, long firstBatchId) {
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.batchIntervalNanos = batchIntervalNanos;
        this.nextBatchId = firstBatchId;
        this.lastFlushNanos = scheduler.getNanoTime() - batchIntervalNanos;
    }

    /** Submits a message whose loss is harmless, or is repaired later. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public void send(Message message) {
        submit(message);
    }

    public CompletableFuture<Delivery> submit(Message message) {
        return submit(MessageCodec.encodeMessage(message), DEFAULT_TIMEOUT_NANOS);
    }

    /** Submits an encoded message. The messages of one thread are ordered as submitted, unless they are dropped. */
    public CompletableFuture<Delivery> submit(ByteWriter encoding, long timeoutNanos) {
        long nowNanos = scheduler.getNanoTime();
        Submission submission = new Submission(encoding, nowNanos + timeoutNanos);
        queue.add(submission);
        if (isClosed) {
            dropQueuedMessages();
        } else if (!isFlushScheduled.get() && isFlushScheduled.compareAndSet(false, true)) {
            scheduler.scheduleBatch(this::flush, lastFlushNanos, batchIntervalNanos);
        }
        return submission.future;
    }

    /** Returns the size of the payloads that are submitted and not applied yet. Thread-safe. */
    public long getPendingByteCount() {
        return pendingByteCount.get();
    }

    private synchronized void flush() {
        lastFlushNanos = scheduler.getNanoTime();
        isFlushScheduled.set(false);
        while (!isClosed && !queue.isEmpty()) {
            List<Submission> submissions = new ArrayList<>();
            ByteWriter messages = new ByteWriter(2048);
            for (Submission next; messages.size() < MAX_BATCH_BYTES && (next = queue.poll()) != null; ) {
                ByteWriter encoding = next.encoding;
                if (encoding != null) {
                    messages.writeBytes(encoding.array(), 0, encoding.size());
                }
                next.encoding = null;
                submissions.add(next);
            }
            long batchId = nextBatchId;
            nextBatchId = batchId + 1;
            byte[] payload = MessageCodec.encodeBatch(batchId, messages);
            pendingBatches.add(new Batch(batchId, epoch, lastFlushNanos, payload.length, submissions));
            pendingByteCount.addAndGet(payload.length);
            cluster.submit(payload);
        }
    }

    /** Completes the submissions in a published entry of this site. Earlier ones that are still pending are lost. */
    public void handlePublished(DecodedEntry entry) {
        Batch oldest = pendingBatches.peek();
        if (oldest == null || Long.compareUnsigned(entry.getBatchId() - oldest.id(), nextBatchId - oldest.id()) >= 0) {
            return; // Timed out already, or from an earlier engine.
        }
        while (pendingBatches.element().id() != entry.getBatchId()) {
            completeOldestBatch(new Dropped());
        }
        List<Submission> submissions = removeOldestBatch().submissions();
        for (int index = 0; index < submissions.size(); index++) {
            submissions.get(index).future.complete(new Applied(entry.getSeqno(), entry.getOutcome(index)));
        }
    }

    /** Reports the submissions that have passed their deadline, and stops their resubmission. */
    public void expireSubmissions(long nowNanos) {
        boolean endsEpoch = false;
        for (Batch batch : pendingBatches) {
            if (nowNanos - batch.submitNanos() < MIN_TIMEOUT_NANOS) {
                break;
            }
            for (Submission submission : batch.submissions()) {
                if (nowNanos - submission.deadlineNanos >= 0 && submission.future.complete(new TimedOut())) {
                    endsEpoch |= batch.epoch() == epoch;
                }
            }
        }
        if (endsEpoch) {
            synchronized (this) {
                epoch++;
                cluster.endEpoch();
            }
        }
        while (!pendingBatches.isEmpty() && isAnswered(pendingBatches.element())) {
            removeOldestBatch();
        }
    }

    /** Answers everything that is pending, and drops later messages. */
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        while (!pendingBatches.isEmpty()) {
            completeOldestBatch(new TimedOut());
        }
        dropQueuedMessages();
    }

    private void dropQueuedMessages() {
        for (Submission next = queue.poll(); next != null; next = queue.poll()) {
            next.future.complete(new Dropped());
        }
    }

    private static boolean isAnswered(Batch batch) {
        return batch.submissions().stream().allMatch(submission -> submission.future.isDone());
    }

    private void completeOldestBatch(Delivery delivery) {
        removeOldestBatch().submissions().forEach(submission -> submission.future.complete(delivery));
    }

    private Batch removeOldestBatch() {
        Batch batch = pendingBatches.remove();
        pendingByteCount.addAndGet(-batch.byteCount());
        return batch;
    }
}
