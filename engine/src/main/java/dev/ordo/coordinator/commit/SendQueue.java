package dev.ordo.coordinator.commit;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The unsent messages of one {@link TrafficClass}. Any thread adds and reads; removal needs the submitter's lock. */
public final class SendQueue {
    /** The size of this class's messages that are sent and not applied yet. */
    final AtomicLong inFlightBytes = new AtomicLong();

    private final ConcurrentLinkedQueue<Submission> submissions = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    SendQueue() {}

    public long getQueuedBytes() {
        return queuedBytes.get();
    }

    /** Returns the size of the messages that are queued or in flight. */
    public long getPendingBytes() {
        return queuedBytes.get() + inFlightBytes.get();
    }

    /** Returns how long the oldest message has waited, or 0 if there is none. */
    public long getWaitNanos(long nowNanos) {
        Submission submission = submissions.peek();
        return submission == null ? 0 : nowNanos - submission.submitNanos;
    }

    /** Returns the size of the oldest message, or 0 if there is none. */
    int getFirstMessageBytes() {
        Submission submission = submissions.peek();
        return submission == null ? 0 : submission.byteCount;
    }

    boolean isEmpty() {
        return submissions.isEmpty();
    }

    void add(Submission submission) {
        queuedBytes.addAndGet(submission.byteCount);
        submissions.add(submission);
    }

    Submission removeFirst() {
        Submission submission = submissions.remove();
        queuedBytes.addAndGet(-submission.byteCount);
        return submission;
    }

    /** Moves the matching messages to removed, as far as they were submitted by lastSubmitNanos. */
    void removeMatching(long lastSubmitNanos, Predicate<Submission> condition, List<Submission> removed) {
        for (Iterator<Submission> iterator = submissions.iterator(); iterator.hasNext(); ) {
            Submission submission = iterator.next();
            if (submission.submitNanos - lastSubmitNanos > 0) {
                return;
            }
            if (condition.test(submission)) {
                iterator.remove();
                queuedBytes.addAndGet(-submission.byteCount);
                removed.add(submission);
            }
        }
    }
}
