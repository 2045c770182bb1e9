package dev.ordo.simulation;

import dev.ordo.broadcast.Channel;
import java.util.Arrays;

/** Links with a delay each, which can be cut in either direction, and can lose, duplicate, stall or reorder frames. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index arrays in memory.
final class SimulatedNetwork {
    static final int MAX_SITE_COUNT = 16;

    /** The chance that a frame is lost. */
    double lossProbability;

    double duplicationProbability;
    /** The chance that a frame is held back for up to two seconds while others pass it. */
    double reorderProbability;
    /** The chance that a frame needs a retransmission, which holds up its connection, as in TCP. */
    double retransmissionProbability;

    long jitterNanos;

    private final EventLoop loop;
    private final long[][] delayNanos = new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];
    private final boolean[][][] isCut = new boolean[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1][Channel.values().length];
    private final long[][][] lastArrivalNanos =
            new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1][Channel.values().length];

    private final long[][] lastTransmissionNanos = new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];
    private final long[][] transmissionCounts = new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];

    SimulatedNetwork(EventLoop loop) {
        this.loop = loop;
    }

    void setDelay(int firstId, int secondId, long oneWayNanos) {
        delayNanos[firstId][secondId] = oneWayNanos;
        delayNanos[secondId][firstId] = oneWayNanos;
    }

    void cutChannel(int sourceId, int destinationId, Channel channel) {
        isCut[sourceId][destinationId][channel.ordinal()] = true;
    }

    void cutOneWay(int sourceId, int destinationId) {
        Arrays.fill(isCut[sourceId][destinationId], true);
    }

    void cut(int firstId, int secondId) {
        cutOneWay(firstId, secondId);
        cutOneWay(secondId, firstId);
    }

    void restoreOneWay(int sourceId, int destinationId) {
        Arrays.fill(isCut[sourceId][destinationId], false);
    }

    void restore(int firstId, int secondId) {
        restoreOneWay(firstId, secondId);
        restoreOneWay(secondId, firstId);
    }

    void isolate(int siteId) {
        for (int otherId = 1; otherId <= MAX_SITE_COUNT; otherId++) {
            cut(siteId, otherId);
        }
    }

    void restoreAll() {
        for (boolean[][] row : isCut) {
            for (boolean[] channels : row) {
                Arrays.fill(channels, false);
            }
        }
    }

    boolean isConnected(int firstId, int secondId) {
        int channelIndex = Channel.CATCH_UP.ordinal();
        return !isCut[firstId][secondId][channelIndex] && !isCut[secondId][firstId][channelIndex];
    }

    /** Returns at how many different instants frames were sent on the link. */
    long getTransmissionCount(int sourceId, int destinationId) {
        return transmissionCounts[sourceId][destinationId];
    }

    /** Runs {@code arrival} once for each copy of the frame that arrives. */
    void transmit(int sourceId, int destinationId, Channel channel, byte[] frame, Runnable arrival) {
        loop.addToDigest(Arrays.hashCode(frame));
        if (lastTransmissionNanos[sourceId][destinationId] != loop.getNowNanos()) {
            lastTransmissionNanos[sourceId][destinationId] = loop.getNowNanos();
            transmissionCounts[sourceId][destinationId]++;
        }
        if (isCut[sourceId][destinationId][channel.ordinal()] || loop.drawChance(lossProbability)) {
            return;
        }
        long baseNanos = delayNanos[sourceId][destinationId];
        if (loop.drawChance(duplicationProbability)) {
            loop.schedule(baseNanos + drawHoldBackNanos(), arrival);
        }
        if (loop.drawChance(reorderProbability)) {
            loop.schedule(baseNanos + drawHoldBackNanos(), arrival);
            return;
        }
        long transitNanos = baseNanos + loop.random.nextLong(jitterNanos + 1);
        if (loop.drawChance(retransmissionProbability)) {
            transitNanos += drawRetransmissionNanos(baseNanos);
        }
        long[] arrivals = lastArrivalNanos[sourceId][destinationId];
        arrivals[channel.ordinal()] = Math.max(arrivals[channel.ordinal()], loop.getNowNanos() + transitNanos);
        loop.schedule(arrivals[channel.ordinal()] - loop.getNowNanos(), arrival);
    }

    private long drawHoldBackNanos() {
        return loop.drawDuration(EventLoop.MILLISECOND, 2 * EventLoop.SECOND);
    }

    /** A fast retransmit takes a round trip. One loss in twenty waits for the 200 ms timer as well. */
    private long drawRetransmissionNanos(long oneWayNanos) {
        return 2 * oneWayNanos + (loop.drawChance(0.05) ? 200 * EventLoop.MILLISECOND : 0);
    }
}
