package dev.ordo.transport;

import java.util.concurrent.TimeUnit;

/** Detects a standing queue on the path to one peer, from the round trips of its datagrams. */
final class PathQueueDetector {
    /** A round trip includes up to one feedback interval, which is no sign of a queue. */
    private static final long MAX_EXCESS_NANOS =
            DatagramPolicy.FEEDBACK_INTERVAL_NANOS + TimeUnit.MILLISECONDS.toNanos(30);

    /** A paused process delays only the few feedback messages that were on their way. */
    private static final int LATE_SAMPLE_COUNT = 8;

    /** The base round trip is the minimum over one or two such windows, so that it follows a longer route. */
    private static final long BASE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final long[] sentNanos = new long[4096];
    private long lastSentNumber = -1;
    private long windowStartNanos;
    private long windowMinimumNanos = Long.MAX_VALUE;
    private long previousWindowMinimumNanos = Long.MAX_VALUE;
    private int lateSampleCount;

    PathQueueDetector(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    void recordSent(long packetNumber, long nowNanos) {
        lastSentNumber = packetNumber;
        sentNanos[Math.floorMod(packetNumber, sentNanos.length)] = nowNanos;
    }

    /** Records that the peer has received packetNumber, and returns whether a queue is standing. */
    boolean recordAcknowledged(long packetNumber, long nowNanos) {
        if (packetNumber > lastSentNumber) {
            return false;
        }
        long retainedNumber = Math.max(packetNumber, lastSentNumber - sentNanos.length + 1);
        long roundTripNanos = nowNanos - sentNanos[Math.floorMod(retainedNumber, sentNanos.length)];
        if (nowNanos - windowStartNanos >= BASE_WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            previousWindowMinimumNanos = windowMinimumNanos;
            windowMinimumNanos = Long.MAX_VALUE;
        }
        windowMinimumNanos = Math.min(windowMinimumNanos, roundTripNanos);
        boolean isLate = roundTripNanos - Math.min(windowMinimumNanos, previousWindowMinimumNanos) > MAX_EXCESS_NANOS;
        lateSampleCount = isLate ? lateSampleCount + 1 : 0;
        return lateSampleCount >= LATE_SAMPLE_COUNT;
    }
}
