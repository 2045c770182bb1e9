package dev.ordo.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resends the lost datagrams of one link over TCP. A sudden congestion drops hundreds, and the broadcast's own repair
 * would fetch whole ranges of the log for them, through the congested links.
 *
 * <p>A message is a type byte, the id of the direction that it concerns (64 bits), and the type's fields.
 */
final class DatagramRetransmission {
    /** The TCP side of a link. */
    interface Fallback {
        void sendRetransmissionMessage(int peerId, ConnectionClass lane, byte[] message);

        /** Reports that many datagrams from the peer were lost, and that their copies are on their way. */
        void reportCongestion(int peerId);
    }

    /** From the receiver: the first and the last missing packet number. */
    private static final byte GAP = 0;
    /** From a sender that changes to TCP: its last packet number, which shows a loss at the end. */
    private static final byte TAIL = 1;
    /** From the sender: a datagram. */
    private static final byte COPY = 2;

    private static final int MIN_BURST_COUNT = 16;
    /** Losses form a burst if they are found within this time. After a longer silence, they are an outage. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final int peerId;
    private final long sendId;
    private final Fallback fallback;
    /** The latest datagrams with fragments, by their packet number modulo the size. */
    private final byte[] @Nullable [] sentDatagrams = new byte[FragmentDecoder.WINDOW_SIZE][];

    private long lastSentNumber = -1;
    private long announcedNumber = -1;
    private long receiveId;
    /** All packets up to this number have arrived or were requested. */
    private long accountedNumber = -1;

    private long receivedNanos;
    /** The recent losses, less a share of the recent arrivals. */
    private double burstCount;

    private long congestionEndNanos;

    /** The ids keep a message of an earlier connection from reaching this link. */
    DatagramRetransmission(int peerId, long sendId, Fallback fallback, long nowNanos) {
        this.peerId = peerId;
        this.sendId = sendId;
        this.fallback = fallback;
        receivedNanos = nowNanos - BURST_NANOS;
        congestionEndNanos = nowNanos;
    }

    void setReceiveId(long id) {
        receiveId = id;
    }

    void recordSent(byte[] datagram) {
        lastSentNumber = DatagramCipher.getPacketNumber(datagram);
        sentDatagrams[Math.floorMod(lastSentNumber, sentDatagrams.length)] = datagram;
    }

    void announceTail() {
        if (announcedNumber != lastSentNumber) {
            announcedNumber = lastSentNumber;
            send(
                    ConnectionClass.CONTROL,
                    createMessage(TAIL, sendId, Long.BYTES).putLong(lastSentNumber));
        }
    }

    void recordReceived(long packetNumber, long nowNanos) {
        requestMissing(packetNumber - 1, nowNanos);
        accountedNumber = Math.max(accountedNumber, packetNumber);
        receivedNanos = nowNanos;
        burstCount = Math.max(0, burstCount - 0.1);
    }

    /** Returns the datagram if message is a copy of one. */
    byte @Nullable [] handleMessage(byte[] message, long nowNanos) {
        ByteBuffer fields = ByteBuffer.wrap(message);
        byte type = fields.get();
        if (fields.getLong() != (type == GAP ? sendId : receiveId)) {
            return null;
        }
        switch (type) {
            case GAP -> sendCopies(fields.getLong(), fields.getLong());
            case TAIL -> requestMissing(fields.getLong(), nowNanos);
            case COPY -> {
                if (nowNanos - congestionEndNanos < 0 && burstCount >= MIN_BURST_COUNT) {
                    reportCongestion(nowNanos);
                }
                return Arrays.copyOfRange(message, fields.position(), message.length);
            }
            default -> throw new IllegalArgumentException("unknown retransmission message: type=" + type);
        }
        return null;
    }

    private void requestMissing(long lastNumber, long nowNanos) {
        if (lastNumber <= accountedNumber) {
            return;
        }
        send(
                ConnectionClass.CONTROL,
                createMessage(GAP, receiveId, 2 * Long.BYTES)
                        .putLong(accountedNumber + 1)
                        .putLong(lastNumber));
        if (nowNanos - receivedNanos < BURST_NANOS) {
            burstCount = Math.min(2 * MIN_BURST_COUNT, burstCount + (double) (lastNumber - accountedNumber));
            if (burstCount >= MIN_BURST_COUNT) {
                reportCongestion(nowNanos);
            }
        }
        accountedNumber = lastNumber;
    }

    private void reportCongestion(long nowNanos) {
        congestionEndNanos = nowNanos + 4 * BURST_NANOS;
        fallback.reportCongestion(peerId);
    }

    private void sendCopies(long firstNumber, long lastNumber) {
        for (long number = Math.max(firstNumber, lastSentNumber - sentDatagrams.length + 1);
                number <= Math.min(lastNumber, lastSentNumber);
                number++) {
            byte[] datagram = sentDatagrams[Math.floorMod(number, sentDatagrams.length)];
            if (datagram != null && DatagramCipher.getPacketNumber(datagram) == number) {
                send(
                        ConnectionClass.PAYLOAD,
                        createMessage(COPY, sendId, datagram.length).put(datagram));
            }
        }
    }

    private static ByteBuffer createMessage(byte type, long id, int fieldBytes) {
        return ByteBuffer.allocate(1 + Long.BYTES + fieldBytes).put(type).putLong(id);
    }

    @SuppressWarnings("ByteBufferBackingArray") // createMessage allocates exactly the message.
    private void send(ConnectionClass lane, ByteBuffer message) {
        fallback.sendRetransmissionMessage(peerId, lane, message.array());
    }
}
