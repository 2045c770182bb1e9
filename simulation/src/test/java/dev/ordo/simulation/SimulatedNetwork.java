package dev.ordo.simulation;

import dev.ordo.broadcast.message.Channel;
import java.util.Arrays;

/** Links with a delay each, which can be cut in either direction, and can lose, duplicate, stall or reorder frames. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index arrays in memory.
final class SimulatedNetwork {
    static final int MAX_SITE_COUNT = 16;

    /** An impaired link drops the frames that would wait longer than this. */
    private static final long MAX_QUEUE_NANOS = EventLoop.SECOND;

    /** The headers of IPv4, UDP, the datagram's encryption and its fragment. Frames of one instant share a packet. */
    private static final int PACKET_HEADER_BYTES = 66;

    private static final int PACKET_DATA_BYTES = 1193;

    private record Impairment(long extraDelayNanos, long bytesPerSecond, long endNanos) {}

    /** The chance that a frame is lost. */
    double lossProbability;

    double duplicationProbability;
    /** The chance that a frame is held back for up to two seconds while others pass it. */
    double reorderProbability;
    /** The chance that a frame needs a retransmission, which holds up its connection, as in TCP. */
    double retransmissionProbability;

    long jitterNanos;
    /** The bandwidth of each link for all channels but the control channel, with an unbounded queue; 0 for no limit. */
    long dataBytesPerSecond;

    private final EventLoop loop;
    private final long[][] delayNanos = new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];
    private final boolean[][][] isCut = new boolean[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1][Channel.values().length];
    private final long[][][] lastArrivalNanos =
            new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1][Channel.values().length];

    private final long[][] lastTransmissionNanos = new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];
    private final long[][] transmissionCounts = new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];

    /** By site id, or null. */
    private final Impairment[] impairments = new Impairment[MAX_SITE_COUNT + 1];

    private final long[][] dialEndNanos = new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];
    private final long[][] queueEndNanos = new long[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];

    private final long[] uplinkBytesPerSecond = new long[MAX_SITE_COUNT + 1];
    private final long[] uplinkQueueEndNanos = new long[MAX_SITE_COUNT + 1];

    /** By source and destination, or null if the link was never capped. */
    private final CappedLink[][] cappedLinks = new CappedLink[MAX_SITE_COUNT + 1][MAX_SITE_COUNT + 1];

    private final long[] sentBytesByChannel = new long[Channel.values().length];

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

    /** Restores the control channel of a link now, and its other channels after dialNanos. Both ends know of that. */
    void redialLink(int firstId, int secondId, long dialNanos) {
        restore(firstId, secondId);
        dialEndNanos[firstId][secondId] = loop.getNowNanos() + dialNanos;
        dialEndNanos[secondId][firstId] = loop.getNowNanos() + dialNanos;
    }

    boolean isDialing(int sourceId, int destinationId) {
        return loop.getNowNanos() < dialEndNanos[sourceId][destinationId];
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

    /** Slows each link of the site in both directions. All channels of a link share its bandwidth. */
    void impair(int siteId, long extraDelayNanos, long bytesPerSecond, long durationNanos) {
        impairments[siteId] = new Impairment(extraDelayNanos, bytesPerSecond, loop.getNowNanos() + durationNanos);
    }

    /** Passes all that the site sends, with packet headers, through one unbounded queue. 0 removes the cap. */
    void capUplink(int siteId, long bytesPerSecond) {
        uplinkBytesPerSecond[siteId] = bytesPerSecond;
    }

    /** Makes one direction of a link a {@link CappedLink}. 0 removes the cap. */
    void capLink(int sourceId, int destinationId, long bytesPerSecond) {
        if (cappedLinks[sourceId][destinationId] == null) {
            cappedLinks[sourceId][destinationId] = new CappedLink(loop);
        }
        cappedLinks[sourceId][destinationId].bytesPerSecond = bytesPerSecond;
    }

    /** Returns the size of the frames that all sites have sent on channel. */
    long getSentBytes(Channel channel) {
        return sentBytesByChannel[channel.ordinal()];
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

    /** Returns whether the link works at its full speed in both directions. */
    boolean isHealthy(int firstId, int secondId) {
        return isConnected(firstId, secondId)
                && findImpairment(firstId, secondId) == null
                && Math.max(queueEndNanos[firstId][secondId], queueEndNanos[secondId][firstId]) <= loop.getNowNanos();
    }

    /** Runs {@code arrival} once for each copy of the frame that arrives. */
    void transmit(int sourceId, int destinationId, Channel channel, byte[] frame, Runnable arrival) {
        loop.addToDigest(Arrays.hashCode(frame));
        long wireBytes = frame.length + (long) frame.length * PACKET_HEADER_BYTES / PACKET_DATA_BYTES;
        if (lastTransmissionNanos[sourceId][destinationId] != loop.getNowNanos()) {
            wireBytes += PACKET_HEADER_BYTES;
            lastTransmissionNanos[sourceId][destinationId] = loop.getNowNanos();
            transmissionCounts[sourceId][destinationId]++;
        }
        if (isCut[sourceId][destinationId][channel.ordinal()] || loop.drawChance(lossProbability)) {
            return;
        }
        if (channel != Channel.CONTROL && isDialing(sourceId, destinationId)) {
            return;
        }
        sentBytesByChannel[channel.ordinal()] += frame.length;
        long byteCount = wireBytes;
        Runnable departure = () -> propagateFrame(sourceId, destinationId, channel, frame, byteCount, arrival);
        if (cappedLinks[sourceId][destinationId] == null) {
            departure.run();
        } else {
            cappedLinks[sourceId][destinationId].enqueueFrame(channel, byteCount, departure);
        }
    }

    private void propagateFrame(
            int sourceId, int destinationId, Channel channel, byte[] frame, long wireBytes, Runnable arrival) {
        long baseNanos = delayNanos[sourceId][destinationId];
        if (uplinkBytesPerSecond[sourceId] != 0) {
            uplinkQueueEndNanos[sourceId] = Math.max(uplinkQueueEndNanos[sourceId], loop.getNowNanos())
                    + wireBytes * EventLoop.SECOND / uplinkBytesPerSecond[sourceId];
            baseNanos += uplinkQueueEndNanos[sourceId] - loop.getNowNanos();
        }
        Impairment impairment = findImpairment(sourceId, destinationId);
        if (impairment != null) {
            long queueNanos = computeQueueNanos(sourceId, destinationId, frame, impairment.bytesPerSecond());
            if (queueNanos > MAX_QUEUE_NANOS) {
                return;
            }
            queueEndNanos[sourceId][destinationId] = loop.getNowNanos() + queueNanos;
            baseNanos += queueNanos + impairment.extraDelayNanos();
        } else if (dataBytesPerSecond != 0 && channel != Channel.CONTROL) {
            long queueNanos = computeQueueNanos(sourceId, destinationId, frame, dataBytesPerSecond);
            queueEndNanos[sourceId][destinationId] = loop.getNowNanos() + queueNanos;
            baseNanos += queueNanos;
        }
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

    private long computeQueueNanos(int sourceId, int destinationId, byte[] frame, long bytesPerSecond) {
        return Math.max(0, queueEndNanos[sourceId][destinationId] - loop.getNowNanos())
                + frame.length * EventLoop.SECOND / bytesPerSecond;
    }

    private Impairment findImpairment(int firstId, int secondId) {
        Impairment impairment = findImpairment(firstId);
        return impairment != null ? impairment : findImpairment(secondId);
    }

    private Impairment findImpairment(int siteId) {
        Impairment impairment = impairments[siteId];
        return impairment != null && loop.getNowNanos() < impairment.endNanos() ? impairment : null;
    }

    private long drawHoldBackNanos() {
        return loop.drawDuration(EventLoop.MILLISECOND, 2 * EventLoop.SECOND);
    }

    /** A fast retransmit takes a round trip. One loss in twenty waits for the 200 ms timer as well. */
    private long drawRetransmissionNanos(long oneWayNanos) {
        return 2 * oneWayNanos + (loop.drawChance(0.05) ? 200 * EventLoop.MILLISECOND : 0);
    }
}
