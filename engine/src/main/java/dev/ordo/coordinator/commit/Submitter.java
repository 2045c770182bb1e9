package dev.ordo.coordinator.commit;

import dev.ordo.broadcast.entry.Payload;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Batches this site's messages into payloads within a congestion window, and tells each sender what became of its
 * message, within a timeout. A message is queued, then in flight, and then has one {@link Delivery}.
 *
 * <p>{@link #submit} is thread-safe; the other methods run on the scheduler, where the futures complete. Batches may be
 * built on another thread, which only appends to {@link #pendingBatches}.
 */
public final class Submitter {
    /** A batch of small messages fits the datagrams of one message even if it does not compress. */
    private static final int MAX_BATCH_BYTES = 48 << 10;

    /** A larger message might not fit a payload, beside earlier messages and the headers. */
    private static final int MAX_MESSAGE_BYTES = Payload.MAX_DATA_BYTES - (256 << 10);

    /** A window is sent in at least this many payloads, so that it opens gradually. */
    private static final int MIN_BATCHES_PER_WINDOW = 8;

    /** A queued commit is rejected once its remaining time is below this multiple of the last latency. */
    private static final int LATENCY_MARGIN_FACTOR = 3;

    /** Large transactions get this much however small the window is, within the {@link InFlightLimit}. */
    private static final int MIN_BULK_WINDOW_BYTES = 128 << 10;

    /** What became of a message. */
    public sealed interface Delivery {}

    /** The message has left this site, at index of the batch with batchId. */
    public sealed interface Sent extends Delivery {
        long batchId();

        int index();
    }

    /** The message was applied at seqno, and readers see its effect. */
    public record Applied(long seqno, Outcome outcome, long batchId, int index) implements Sent {}

    /** The message is not in the order, and never will be. */
    public record Dropped() implements Delivery {}

    /** The message was never sent, because the congestion window had no room for it in time. */
    public record Rejected() implements Delivery {}

    /** The message may or may not be, or become, part of the order. */
    public record TimedOut(long batchId, int index) implements Sent {}

    /**
     * The payloads that were applied since the previous sample.
     *
     * @param minLatencyNanos the least time from sending to publication
     * @param maxWaitNanos the longest wait in the queue of {@link TrafficClass#TRANSACTION} when one of them was sent
     * @param maxInFlightBytes the most that was in flight when one of them had been sent
     */
    public record LatencySample(
            long minLatencyNanos, long maxWaitNanos, long maxInFlightBytes, long byteCount, int messageCount) {}

    private record Batch(
            long id,
            long epoch,
            long sentNanos,
            long waitNanos,
            long transactionBytes,
            long bulkBytes,
            long inFlightBytes,
            List<Submission> submissions) {}

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final Timeouts timeouts;
    private final long batchIntervalNanos;
    private final BooleanSupplier mayPackHex;
    private final SendQueue controlQueue = new SendQueue();
    private final SendQueue transactionQueue = new SendQueue();
    private final SendQueue bulkQueue = new SendQueue();
    private final InFlightLimit inFlightLimit;
    private final AtomicLong creditBytes = new AtomicLong(Integer.MAX_VALUE);
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();

    /** In submission order. */
    private final ConcurrentLinkedQueue<Batch> pendingBatches = new ConcurrentLinkedQueue<>();

    /** Starts at a random value, so that a payload of an earlier engine of this site matches no batch. */
    private volatile long nextBatchId;

    /** Written under this object's lock, so that no payload is submitted after the end of its epoch. */
    private long epoch;

    private volatile long windowBytes = 1;
    private volatile long lastFlushNanos;
    private volatile boolean isClosed;
    private long minLatencyNanos = Long.MAX_VALUE;
    private long maxWaitNanos;
    private long maxInFlightBytes;
    private long completedBytes;
    private int completedCount;
    private long sampledLatencyNanos = Long.MAX_VALUE;

    /** When {@link Cluster#isRerouting} was last seen to hold. */
    private long reroutingNanos;

    /** initialInFlightBytes is the {@link InFlightLimit} while the capacity is unknown. */
    public Submitter(
            Cluster cluster,
            Scheduler scheduler,
            Timeouts timeouts,
            long batchIntervalNanos,
            long initialInFlightBytes,
            long firstBatchId,
            BooleanSupplier mayPackHex) {
        this.mayPackHex = mayPackHex;
        this.inFlightLimit = new InFlightLimit(initialInFlightBytes, scheduler.getNanoTime());
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.timeouts = timeouts;
        this.batchIntervalNanos = batchIntervalNanos;
        this.nextBatchId = firstBatchId;
        this.reroutingNanos = scheduler.getNanoTime();
        this.lastFlushNanos = scheduler.getNanoTime() - batchIntervalNanos;
    }

    /** Submits a message whose loss is harmless, or is repaired later. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public void send(Message message) {
        submit(message);
    }

    public CompletableFuture<Delivery> submit(Message message) {
        return submit(message, timeouts.submissionNanos(), null);
    }

    /** Submits a message that begins an update, and that {@link #shedNewUpdates} therefore rejects like a commit. */
    public CompletableFuture<Delivery> submitNewUpdate(Message message, long timeoutNanos) {
        return enqueueMessage(message, true, timeoutNanos, null, null);
    }

    /**
     * Submits a message. One thread's messages of one {@link TrafficClass} are ordered as submitted, or not at all. Only the
     * commit of a transaction that holds locks overtakes earlier ones.
     *
     * @param successor a message whose loss is harmless, to be ordered after message whatever its class
     */
    public CompletableFuture<Delivery> submit(Message message, long timeoutNanos, @Nullable Message successor) {
        return enqueueMessage(message, message instanceof Message.Commit, timeoutNanos, successor, null);
    }

    /**
     * Submits commit.
     *
     * @param isNew false if it has been ordered and has yielded, so that {@link #shedNewUpdates} keeps it
     * @param sendListener unless it is null, progress reports are requested. It gets the id of the batch, on any thread, and must not block
     */
    public CompletableFuture<Delivery> submitCommit(
            Message.Commit commit, long timeoutNanos, boolean isNew, @Nullable LongConsumer sendListener) {
        return enqueueMessage(
                commit, isNew, timeoutNanos, sendListener == null ? null : new Message.RequestProgress(), sendListener);
    }

    private CompletableFuture<Delivery> enqueueMessage(
            Message message,
            boolean isUpdate,
            long timeoutNanos,
            @Nullable Message successor,
            @Nullable LongConsumer sendListener) {
        ByteWriter encoding = MessageCodec.encodeMessage(message);
        if (encoding.size() > MAX_MESSAGE_BYTES) {
            return CompletableFuture.completedFuture(new Rejected());
        }
        TrafficClass trafficClass = TrafficClass.classifyMessage(message, encoding.size());
        SendQueue queue = getQueue(trafficClass);
        long nowNanos = scheduler.getNanoTime();
        long deadlineNanos = nowNanos + Math.max(timeoutNanos, timeouts.minSubmissionNanos());
        Submission.Kind kind = isUpdate ? classifyUpdate(message, trafficClass) : Submission.Kind.OTHER;
        Submission submission = new Submission(message, encoding, kind, nowNanos, deadlineNanos);
        submission.sendListener = sendListener;
        queue.add(submission);
        if (successor != null) {
            queue.add(new Submission(successor, MessageCodec.encodeMessage(successor), kind, nowNanos, deadlineNanos));
        }
        if (isClosed) {
            dropQueuedMessages();
        } else {
            scheduleFlush();
        }
        return submission.future;
    }

    /** A commit of {@link TrafficClass#BULK} must not overtake its chunks. */
    private static Submission.Kind classifyUpdate(Message message, TrafficClass trafficClass) {
        return trafficClass == TrafficClass.TRANSACTION
                        && message instanceof Message.Commit commit
                        && commit.guards().holdsLocks()
                ? Submission.Kind.LOCK_HOLDER_COMMIT
                : Submission.Kind.NEW_UPDATE;
    }

    /** Thread-safe. */
    public SendQueue getQueue(TrafficClass trafficClass) {
        return switch (trafficClass) {
            case CONTROL -> controlQueue;
            case TRANSACTION -> transactionQueue;
            case BULK -> bulkQueue;
        };
    }

    /** Sets the size in flight from which messages wait. It must be positive. */
    public void setWindowBytes(long byteCount) {
        windowBytes = byteCount;
        scheduleFlush();
    }

    /** Sets the time from sending to publication without a queue on the links, and whether the site refuses excess load. */
    public void setCongestionState(long baseLatencyNanos, boolean isOverloaded) {
        inFlightLimit.setCongestionState(baseLatencyNanos, isOverloaded);
    }

    /** Returns the size in flight from which messages wait at present. Thread-safe. */
    public long getEffectiveWindowBytes() {
        return Math.min(windowBytes, inFlightLimit.getLimitBytes());
    }

    /** Returns the size in flight that {@link TrafficClass#BULK} must not exceed. It would keep the whole limit filled. Thread-safe. */
    public long getBulkLimitBytes() {
        return inFlightLimit.getLimitBytes() / 2;
    }

    /** Lets byteCount more of {@link TrafficClass#TRANSACTION} be sent, and at most maxBurstBytes at once. */
    public void grantCredit(long byteCount, long maxBurstBytes) {
        creditBytes.updateAndGet(remainingBytes -> Math.min(remainingBytes + byteCount, maxBurstBytes));
        scheduleFlush();
    }

    /** Returns null if no payload was applied since the last call. */
    public @Nullable LatencySample takeLatencySample() {
        LatencySample sample = minLatencyNanos == Long.MAX_VALUE
                ? null
                : new LatencySample(minLatencyNanos, maxWaitNanos, maxInFlightBytes, completedBytes, completedCount);
        minLatencyNanos = Long.MAX_VALUE;
        maxWaitNanos = 0;
        maxInFlightBytes = 0;
        completedBytes = 0;
        completedCount = 0;
        return sample;
    }

    /** Completes the submissions in a published entry of this site. Earlier ones that are still pending are lost. */
    public void handlePublished(DecodedEntry entry) {
        Batch oldest = pendingBatches.peek();
        if (oldest == null || Long.compareUnsigned(entry.getBatchId() - oldest.id(), nextBatchId - oldest.id()) >= 0) {
            return; // Timed out already, or from an earlier engine.
        }
        while (pendingBatches.element().id() != entry.getBatchId()) {
            completeAll(removeOldestBatch().submissions(), new Dropped());
        }
        Batch batch = removeOldestBatch();
        recordLatency(batch);
        updateInFlightLimit(scheduler.getNanoTime());
        List<Submission> submissions = batch.submissions();
        for (int index = 0; index < submissions.size(); index++) {
            submissions
                    .get(index)
                    .future
                    .complete(new Applied(entry.getSeqno(), entry.getOutcome(index), batch.id(), index));
        }
    }

    /** Reports the submissions that have passed their deadline, which at an isolated site are all, and stops their resubmission. */
    public void expireSubmissions(long nowNanos) {
        trackRerouting();
        boolean isIsolated = cluster.isIsolated();
        long minNanos = timeouts.minSubmissionNanos();
        // A message that would probably time out in flight gets a definite answer instead.
        long requiredNanos = Math.max(
                minNanos,
                Math.min(
                        LATENCY_MARGIN_FACTOR * inFlightLimit.getLastDataLatencyNanos(),
                        timeouts.submissionNanos() / 2));
        Predicate<Submission> isTooLate = submission -> isIsolated
                || submission.deadlineNanos - nowNanos
                        < (submission.kind == Submission.Kind.OTHER ? minNanos : requiredNanos);
        rejectMatching(transactionQueue, minNanos / 2, isTooLate, nowNanos);
        rejectMatching(bulkQueue, minNanos / 2, isTooLate, nowNanos);
        boolean endsEpoch = false;
        for (Batch batch : pendingBatches) {
            if (nowNanos - batch.sentNanos() < minNanos / 2) {
                break;
            }
            for (int index = 0; index < batch.submissions().size(); index++) {
                Submission submission = batch.submissions().get(index);
                if ((isIsolated || nowNanos - submission.deadlineNanos >= 0)
                        && submission.future.complete(new TimedOut(batch.id(), index))) {
                    endsEpoch |= batch.epoch() == epoch;
                }
            }
        }
        if (endsEpoch) {
            inFlightLimit.recordTimeout();
            synchronized (this) {
                epoch++;
                cluster.endEpoch();
            }
        }
        while (!pendingBatches.isEmpty() && isAnswered(pendingBatches.element())) {
            removeOldestBatch();
        }
        updateInFlightLimit(nowNanos);
    }

    /** Rejects the new updates of {@link TrafficClass#TRANSACTION} that have been queued for waitNanos. */
    public void shedNewUpdates(long waitNanos, long nowNanos) {
        rejectMatching(
                transactionQueue, waitNanos, submission -> submission.kind == Submission.Kind.NEW_UPDATE, nowNanos);
    }

    /** Answers everything that is pending, and drops later messages. */
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        while (!pendingBatches.isEmpty()) {
            Batch batch = removeOldestBatch();
            for (int index = 0; index < batch.submissions().size(); index++) {
                batch.submissions().get(index).future.complete(new TimedOut(batch.id(), index));
            }
        }
        dropQueuedMessages();
    }

    private void scheduleFlush() {
        if (!isFlushScheduled.get() && findSendableQueue() != null && isFlushScheduled.compareAndSet(false, true)) {
            scheduler.scheduleBatch(this::flush, lastFlushNanos, batchIntervalNanos);
        }
    }

    private @Nullable SendQueue findSendableQueue() {
        long transactionBytes = transactionQueue.inFlightBytes.get();
        long bulkBytes = bulkQueue.inFlightBytes.get();
        SendQueue queue = null;
        if (!transactionQueue.isEmpty() && hasRoom(transactionQueue, transactionBytes) && creditBytes.get() > 0) {
            queue = transactionQueue;
        } else if (!bulkQueue.isEmpty() && hasRoom(bulkQueue, transactionBytes + bulkBytes)) {
            queue = bulkQueue;
        }
        // Checked last, so that no message overtakes an earlier control message.
        if (!controlQueue.isEmpty()) {
            queue = controlQueue;
        }
        return isClosed ? null : queue;
    }

    /** Returns whether the first message of queue may follow inFlightBytes. A class always has room for one message. */
    private boolean hasRoom(SendQueue queue, long inFlightBytes) {
        boolean isBulk = queue.equals(bulkQueue);
        long limitBytes = isBulk ? getBulkLimitBytes() : inFlightLimit.getLimitBytes();
        boolean fitsWindow =
                inFlightBytes < windowBytes || (isBulk && queue.inFlightBytes.get() < MIN_BULK_WINDOW_BYTES);
        return queue.inFlightBytes.get() == 0
                || (fitsWindow && inFlightBytes + queue.getFirstMessageBytes() <= limitBytes);
    }

    private long getInFlightBytes() {
        return transactionQueue.inFlightBytes.get() + bulkQueue.inFlightBytes.get();
    }

    private void updateInFlightLimit(long nowNanos) {
        Batch oldest = pendingBatches.peek();
        inFlightLimit.updateLimit(
                oldest == null || isRerouted(oldest) ? 0 : nowNanos - oldest.sentNanos(),
                getInFlightBytes(),
                !transactionQueue.isEmpty() || !bulkQueue.isEmpty(),
                nowNanos);
        scheduleFlush();
    }

    private synchronized void flush() {
        lastFlushNanos = scheduler.getNanoTime();
        isFlushScheduled.set(false);
        for (SendQueue queue = findSendableQueue(); queue != null; queue = findSendableQueue()) {
            sendBatch(queue);
        }
    }

    private void sendBatch(SendQueue firstQueue) {
        int maxBatchBytes = Math.clamp(windowBytes / MIN_BATCHES_PER_WINDOW, 1, MAX_BATCH_BYTES);
        List<Submission> submissions = new ArrayList<>();
        ByteWriter messages = new ByteWriter(2048);
        long transactionBytes = 0;
        long bulkBytes = 0;
        long waitNanos = transactionQueue.getWaitNanos(lastFlushNanos);
        for (SendQueue queue = firstQueue;
                queue != null && messages.size() < maxBatchBytes;
                queue = findSendableQueue()) {
            Submission submission = queue.removeFirst();
            submission.moveEncoding(messages);
            submissions.add(submission);
            if (submission.sendListener != null) {
                submission.sendListener.accept(nextBatchId);
            }
            if (queue.equals(transactionQueue)) {
                transactionBytes += submission.byteCount;
                creditBytes.addAndGet(-submission.byteCount);
                queue.inFlightBytes.addAndGet(submission.byteCount);
            } else if (queue.equals(bulkQueue)) {
                bulkBytes += submission.byteCount;
                queue.inFlightBytes.addAndGet(submission.byteCount);
            }
        }
        long batchId = nextBatchId;
        nextBatchId = batchId + 1;
        long inFlightBytes = getInFlightBytes();
        pendingBatches.add(new Batch(
                batchId, epoch, lastFlushNanos, waitNanos, transactionBytes, bulkBytes, inFlightBytes, submissions));
        cluster.submit(
                mayPackHex.getAsBoolean()
                        ? MessageCodec.encodePackedBatch(batchId, messages)
                        : MessageCodec.encodeBatch(batchId, messages));
    }

    private void recordLatency(Batch batch) {
        trackRerouting();
        long latencyNanos = scheduler.getNanoTime() - batch.sentNanos();
        long byteCount = batch.transactionBytes() + batch.bulkBytes();
        inFlightLimit.recordCompletion(byteCount, batch.inFlightBytes(), getInFlightBytes(), latencyNanos);
        // As in Karn's algorithm, a batch that may have waited for lost frames does not raise the sampled latency.
        sampledLatencyNanos = isRerouted(batch) ? Math.min(sampledLatencyNanos, latencyNanos) : latencyNanos;
        minLatencyNanos = Math.min(minLatencyNanos, sampledLatencyNanos);
        maxWaitNanos = Math.max(maxWaitNanos, batch.waitNanos());
        maxInFlightBytes = Math.max(maxInFlightBytes, batch.inFlightBytes());
        completedBytes += byteCount;
        completedCount += batch.submissions().size();
    }

    private boolean isRerouted(Batch batch) {
        return batch.sentNanos() - reroutingNanos < 0;
    }

    private void trackRerouting() {
        if (cluster.isRerouting()) {
            reroutingNanos = scheduler.getNanoTime();
        }
    }

    private void rejectMatching(SendQueue queue, long minWaitNanos, Predicate<Submission> condition, long nowNanos) {
        if (queue.getWaitNanos(nowNanos) >= minWaitNanos) {
            List<Submission> rejected = new ArrayList<>();
            synchronized (this) {
                queue.removeMatching(nowNanos - minWaitNanos, condition, rejected);
            }
            completeAll(rejected, new Rejected());
        }
    }

    private void dropQueuedMessages() {
        List<Submission> dropped = new ArrayList<>();
        synchronized (this) {
            for (SendQueue queue : List.of(controlQueue, transactionQueue, bulkQueue)) {
                while (!queue.isEmpty()) {
                    dropped.add(queue.removeFirst());
                }
            }
        }
        completeAll(dropped, new Dropped());
    }

    private static boolean isAnswered(Batch batch) {
        return batch.submissions().stream().allMatch(submission -> submission.future.isDone());
    }

    private static void completeAll(List<Submission> submissions, Delivery delivery) {
        submissions.forEach(submission -> submission.future.complete(delivery));
    }

    private Batch removeOldestBatch() {
        Batch batch = pendingBatches.remove();
        transactionQueue.inFlightBytes.addAndGet(-batch.transactionBytes());
        bulkQueue.inFlightBytes.addAndGet(-batch.bulkBytes());
        scheduleFlush();
        return batch;
    }
}
