package dev.ordo.transaction.commit;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.SendQueue;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.commit.TrafficClass;
import dev.ordo.memory.SiteMemory;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.HeapPadding;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends the chunks of one large transaction through the order, paced so that other transactions pass between them. It
 * runs on the scheduler.
 */
final class ChunkSender {
    /** A chunk is sent only while the site's pending bulk data is below this size. */
    private static final long MAX_PENDING_BYTES = 2 << 20;

    private static final long MAX_BYTES_PER_INTERVAL = 128 << 10;

    private static final double MAX_WRITE_PRESSURE = 0.5;
    private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Longer than a commit's timeout, because applying another large transaction can take seconds. */
    private static final long CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Other commits wait while the apply thread stages these, and 2 MB of small rows would take it a second. */
    static final int MAX_PENDING_WRITE_COUNT = 16_000;

    private static final byte[] SENT_CHUNK = {};

    private final CommitPath path;
    private final RecordingTransaction transaction;
    private final long groupId;
    private final List<byte[]> chunks;
    private final Consumer<Boolean> listener;
    private long unsentBytes;
    private int sentCount;
    private int answeredCount;
    private int pendingWriteCount;
    private boolean hasFailed;
    private long lastSendNanos;

    /** listener gets true when the last chunk has been applied, or false when the transfer is given up. */
    ChunkSender(
            CommitPath path,
            RecordingTransaction transaction,
            long groupId,
            List<byte[]> chunks,
            Consumer<Boolean> listener) {
        this.path = path;
        this.groupId = groupId;
        this.transaction = transaction;
        this.chunks = chunks;
        this.unsentBytes =
                chunks.stream().mapToLong(ChunkSender::estimateHeapBytes).sum();
        this.listener = listener;
        this.lastSendNanos = path.scheduler().getNanoTime();
    }

    private static long estimateHeapBytes(byte[] chunk) {
        return (long) chunk.length + HeapPadding.estimateBytes(chunk.length);
    }

    void start() {
        path.scheduler().schedule(this::sendNextChunks, 0);
    }

    private void sendNextChunks() {
        long nowNanos = path.scheduler().getNanoTime();
        boolean isEvicted =
                unsentBytes >= SiteMemory.MIN_LIMITED_BYTES && path.memory().isOvercommitted();
        if (hasFailed || isEvicted || path.lease().isRevoked() || nowNanos - lastSendNanos > CHUNK_TIMEOUT_NANOS) {
            Collections.fill(chunks, SENT_CHUNK);
            listener.accept(false);
            return;
        }
        long byteCount = 0;
        while (sentCount < chunks.size() && byteCount < MAX_BYTES_PER_INTERVAL && canSend()) {
            lastSendNanos = nowNanos;
            byte[] step = chunks.set(sentCount, SENT_CHUNK);
            int chunkBytes = step.length;
            byteCount += chunkBytes;
            unsentBytes -= estimateHeapBytes(step);
            path.pendingChunkBytes().addAndGet(chunkBytes);
            int writeCount = Step.countChunkWrites(step);
            pendingWriteCount += writeCount;
            Futures.whenDone(
                    path.submitter().submit(new Message.Chunk(groupId, sentCount++, step), CHUNK_TIMEOUT_NANOS, null),
                    delivery -> handleDelivery(delivery, writeCount, chunkBytes));
        }
        transaction.footprint.shrinkTo(unsentBytes);
        if (sentCount < chunks.size()) {
            path.scheduler().schedule(this::sendNextChunks, byteCount == 0 ? RETRY_NANOS : SEND_INTERVAL_NANOS);
        }
    }

    /** The commit's timeout starts only after the last answer, since slow links can take longer for the chunks in flight. */
    private void handleDelivery(Submitter.Delivery delivery, int writeCount, int chunkBytes) {
        path.pendingChunkBytes().addAndGet(-chunkBytes);
        pendingWriteCount -= writeCount;
        hasFailed |= !(delivery instanceof Submitter.Applied);
        if (++answeredCount == chunks.size()) {
            listener.accept(!hasFailed);
        }
    }

    /** No more than one window waits at the site, so that no chunk times out there. */
    private boolean canSend() {
        SendQueue queue = path.submitter().getQueue(TrafficClass.BULK);
        long windowBytes = Math.min(
                path.submitter().getEffectiveWindowBytes(), path.submitter().getBulkLimitBytes());
        boolean isQueueShort = queue.getPendingBytes() < MAX_PENDING_BYTES && queue.getQueuedBytes() < windowBytes;
        // Commits without chunks can keep the queue long, so the chunks always get one window.
        return (isQueueShort || path.pendingChunkBytes().get() < Math.min(MAX_PENDING_BYTES, windowBytes))
                && pendingWriteCount < MAX_PENDING_WRITE_COUNT
                && path.database().store.getWritePressure() < MAX_WRITE_PRESSURE
                && path.lease().isCurrent();
    }
}
