package dev.ordo.cli.emulator;

import java.util.concurrent.ThreadLocalRandom;

/** The conditions and the transmit queue that all connections and datagrams in one direction between two sites share. */
final class LinkState {
    /** A capped link accepts no more data while its queue is this long. */
    private static final long MAX_QUEUE_NANOS = 5_000_000;

    private static final int MAX_READ_BYTES = 256 * 1024;
    private static final int CAPPED_READ_BYTES = 16 * 1024;

    private volatile Link link;
    private volatile long queueEndNanos = System.nanoTime();

    LinkState(Link link) {
        this.link = link;
    }

    void setLink(Link link) {
        this.link = link;
    }

    boolean isBlocked() {
        return link.isBlocked();
    }

    /** Returns how many bytes a connection may send now. Small reads let the connections of a capped link interleave. */
    int getReadLimit(long nowNanos) {
        if (link.megabitsPerSecond() == 0) {
            return MAX_READ_BYTES;
        }
        return queueEndNanos - nowNanos > MAX_QUEUE_NANOS ? 0 : CAPPED_READ_BYTES;
    }

    /** Decides whether a datagram that is sent now is lost: to a block, to a full queue, or at random. */
    boolean dropsDatagram(long nowNanos) {
        return isBlocked()
                || getReadLimit(nowNanos) == 0
                || ThreadLocalRandom.current().nextDouble(100) < link.lossPercent();
    }

    /** Queues {@code byteCount} bytes, and returns their arrival time. */
    synchronized long transmit(int byteCount, long nowNanos) {
        Link current = link;
        long sendNanos = nowNanos;
        if (current.megabitsPerSecond() > 0) {
            sendNanos +=
                    Math.max(0, queueEndNanos - nowNanos) + (long) (byteCount * 8000.0 / current.megabitsPerSecond());
            queueEndNanos = sendNanos;
        }
        double delayMillis = current.delayMillis()
                + current.jitterMillis() * ThreadLocalRandom.current().nextDouble();
        return sendNanos + (long) (delayMillis * 1e6);
    }
}
