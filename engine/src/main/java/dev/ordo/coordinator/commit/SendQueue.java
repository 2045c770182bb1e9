package dev.ordo.coordinator.commit;

import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The unsent messages of one {@link TrafficClass}. Any thread adds and reads; removal needs the submitter's lock. */
public final class SendQueue {
    /** The size of this class's messages that are sent and not applied yet. */
    final AtomicLong inFlightBytes = new AtomicLong();

    private final ConcurrentLinkedQueue<Submission> submissions = new ConcurrentLinkedQueue<>();

    /** They are sent before {@link #submissions}. */
    private final ConcurrentLinkedQueue<Submission> holderCommits = new ConcurrentLinkedQueue<>();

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
        return Math.max(getWaitNanos(submissions.peek(), nowNanos), getWaitNanos(holderCommits.peek(), nowNanos));
    }

    private static long getWaitNanos(@Nullable Submission submission, long nowNanos) {
        return submission == null ? 0 : nowNanos - submission.submitNanos;
    }

    /** Returns the size of the next message, or 0 if there is none. */
    int getFirstMessageBytes() {
        Submission submission = getNextQueue().peek();
        return submission == null ? 0 : submission.byteCount;
    }

    boolean isEmpty() {
        return getNextQueue().isEmpty();
    }

    void add(Submission submission) {
        queuedBytes.addAndGet(submission.byteCount);
        (submission.kind == Submission.Kind.LOCK_HOLDER_COMMIT ? holderCommits : submissions).add(submission);
    }

    Submission removeFirst() {
        Submission submission = getNextQueue().remove();
        queuedBytes.addAndGet(-submission.byteCount);
        return submission;
    }

    private Queue<Submission> getNextQueue() {
        return holderCommits.isEmpty() ? submissions : holderCommits;
    }

    /** Moves the matching messages to removed, as far as they were submitted by lastSubmitNanos. */
    void removeMatching(long lastSubmitNanos, Predicate<Submission> condition, List<Submission> removed) {
        for (Queue<Submission> queue : List.of(holderCommits, submissions)) {
            for (Iterator<Submission> iterator = queue.iterator(); iterator.hasNext(); ) {
                Submission submission = iterator.next();
                if (submission.submitNanos - lastSubmitNanos > 0) {
                    break;
                }
                if (condition.test(submission)) {
                    iterator.remove();
                    queuedBytes.addAndGet(-submission.byteCount);
                    removed.add(submission);
                }
            }
        }
    }
}
