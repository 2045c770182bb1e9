package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.SendQueue;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.commit.TrafficClass;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Step;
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

    /** No more than this, or than is in flight, waits for the congestion window, so that no chunk times out there. */
    private static final long MAX_QUEUED_BYTES = 192 << 10;

    private static final double MAX_WRITE_PRESSURE = 0.5;
    private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Longer than a commit's timeout, because applying another large transaction can take seconds. */
    private static final long CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Other commits wait while the apply thread stages these, and 2 MB of small rows would take it a second. */
    static final int MAX_PENDING_WRITE_COUNT = 16_000;

    private static final byte[] SENT_CHUNK = {};

    private final SiteServices site;
    private final long groupId;
    private final List<byte[]> chunks;
    private final Consumer<Boolean> listener;
    private int sentCount;
    private int pendingWriteCount;
    private boolean hasFailed;
    private long lastSendNanos;

    /** listener gets true when the last chunk has been submitted, or false when the transfer is given up. */
    ChunkSender(SiteServices site, long groupId, List<byte[]> chunks, Consumer<Boolean> listener) {
        this.site = site;
        this.groupId = groupId;
        this.chunks = chunks;
        this.listener = listener;
        this.lastSendNanos = site.scheduler.getNanoTime();
    }

    void start() {
        site.scheduler.schedule(this::sendNextChunk, 0);
    }

    private void sendNextChunk() {
        long nowNanos = site.scheduler.getNanoTime();
        if (hasFailed || site.lease.isRevoked() || nowNanos - lastSendNanos > CHUNK_TIMEOUT_NANOS) {
            listener.accept(false);
            return;
        }
        SendQueue queue = site.submitter.getQueue(TrafficClass.BULK);
        if (queue.getPendingBytes() >= MAX_PENDING_BYTES
                || queue.getQueuedBytes() > Math.max(MAX_QUEUED_BYTES, queue.getPendingBytes() / 2)
                || pendingWriteCount >= MAX_PENDING_WRITE_COUNT
                || site.store.getWritePressure() >= MAX_WRITE_PRESSURE
                || !site.lease.isCurrent()) {
            site.scheduler.schedule(this::sendNextChunk, RETRY_NANOS);
            return;
        }
        lastSendNanos = nowNanos;
        int writeCount = Step.countChunkWrites(chunks.get(sentCount));
        pendingWriteCount += writeCount;
        Message chunk = new Message.Chunk(groupId, sentCount, chunks.set(sentCount, SENT_CHUNK));
        Futures.whenDone(site.submitter.submit(chunk, CHUNK_TIMEOUT_NANOS, null), delivery -> {
            pendingWriteCount -= writeCount;
            hasFailed |= !(delivery instanceof Submitter.Applied);
        });
        if (++sentCount == chunks.size()) {
            listener.accept(true);
        } else {
            site.scheduler.schedule(this::sendNextChunk, SEND_INTERVAL_NANOS);
        }
    }
}
