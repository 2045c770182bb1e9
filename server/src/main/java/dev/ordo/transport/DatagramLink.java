package dev.ordo.transport;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams to and from one peer, for the lifetime of one control connection. A batch is a sequence of messages: a
 * length (16 bits), a topic (8 bits) and the bytes. Protocol thread only.
 */
final class DatagramLink {
    /** A body of this type holds the highest received packet number and the number of missing ones (64 bits each). */
    private static final byte FEEDBACK = 2;

    private static final int MESSAGE_HEADER_BYTES = 3;

    private final int localId;
    private final int peerId;
    private final BiConsumer<List<byte[]>, InetSocketAddress> socket;
    private final Transport.Receiver receiver;
    private final TransportCounters counters;
    private final DatagramCipher sendCipher;
    private final DatagramPolicy policy;
    private final DatagramRetransmission retransmission;
    private final FragmentEncoder encoder = new FragmentEncoder(this::sendBody);
    private final FragmentDecoder decoder = new FragmentDecoder(this::deliverBatch);
    private final ByteBuffer batch = ByteBuffer.allocate(FragmentEncoder.MAX_BATCH_BYTES);
    private final List<byte[]> unsentDatagrams = new ArrayList<>();
    private @Nullable DatagramCipher receiveCipher;
    private @Nullable InetSocketAddress peerAddress;
    private long nextPacketNumber;
    private long flushNanos;
    private long nextFeedbackNanos;
    private long highestReceivedNumber = -1;
    private long missingCount;

    /** @param peerAddress null at the accepting end, which answers to the source of the dialer's datagrams */
    DatagramLink(
            int localId,
            int peerId,
            byte[] sendSecret,
            @Nullable InetSocketAddress peerAddress,
            BiConsumer<List<byte[]>, InetSocketAddress> socket,
            Transport.Receiver receiver,
            DatagramRetransmission.Fallback fallback,
            TransportCounters counters) {
        this.localId = localId;
        this.peerId = peerId;
        this.peerAddress = peerAddress;
        this.socket = socket;
        this.receiver = receiver;
        this.counters = counters;
        sendCipher = new DatagramCipher(sendSecret);
        nextFeedbackNanos = System.nanoTime();
        policy = new DatagramPolicy(nextFeedbackNanos);
        retransmission = new DatagramRetransmission(peerId, sendCipher.computeId(), fallback, nextFeedbackNanos);
    }

    void setReceiveSecret(byte[] secret) {
        receiveCipher = new DatagramCipher(secret);
        retransmission.setReceiveId(receiveCipher.computeId());
    }

    /** Queues {@code message} until {@link #flush}, or returns false if it must take TCP. */
    boolean offerMessage(int topic, byte[] message, long nowNanos) {
        int byteCount = MESSAGE_HEADER_BYTES + message.length;
        if (byteCount > batch.capacity() || !policy.admitMessage(byteCount, nowNanos)) {
            return false;
        }
        if (byteCount > batch.remaining()) {
            flush(nowNanos);
        }
        batch.putChar((char) message.length).put((byte) topic).put(message);
        return true;
    }

    /** Sends the queued messages, and the parity and the feedback when they are due. */
    void flush(long nowNanos) {
        flushNanos = nowNanos;
        if (batch.position() > 0) {
            encoder.encodeBatch(batch.array(), batch.position(), policy.needsParity(nowNanos), nowNanos);
            batch.clear();
        }
        encoder.emitOverdueParity(nowNanos);
        if (policy.isSuspended(nowNanos)) {
            retransmission.announceTail();
        }
        if (nowNanos - nextFeedbackNanos >= 0 && receiveCipher != null) {
            nextFeedbackNanos = nowNanos + DatagramPolicy.FEEDBACK_INTERVAL_NANOS;
            sendBody(ByteBuffer.allocate(1 + 2 * Long.BYTES)
                    .put(FEEDBACK)
                    .putLong(highestReceivedNumber)
                    .putLong(missingCount)
                    .array());
        }
        sendDatagrams();
    }

    private void sendDatagrams() {
        if (peerAddress != null && !unsentDatagrams.isEmpty()) {
            socket.accept(unsentDatagrams, peerAddress);
            unsentDatagrams.clear();
        }
    }

    private void sendBody(byte[] body) {
        if (peerAddress != null) {
            policy.recordSent(nextPacketNumber, flushNanos);
            byte[] datagram = sendCipher.encryptBody(localId, nextPacketNumber++, body);
            if (body[0] == FragmentEncoder.FRAGMENT) {
                retransmission.recordSent(datagram);
            }
            counters.sentBytes.add(datagram.length);
            counters.sentDatagramCount.increment();
            unsentDatagrams.add(datagram);
            // A host's queue drops the datagrams of one call together, and parity restores only one of a group.
            if (policy.needsParity(flushNanos)) {
                sendDatagrams();
            }
        }
    }

    /** Handles a datagram that claims to be from the peer. One that is not authentic has no effect. */
    void handleDatagram(byte[] datagram, InetSocketAddress source) {
        byte[] body = receiveCipher == null ? null : receiveCipher.decryptDatagram(datagram);
        if (body == null) {
            return;
        }
        counters.receivedBytes.add(datagram.length);
        long packetNumber = DatagramCipher.getPacketNumber(datagram);
        retransmission.recordReceived(packetNumber, System.nanoTime());
        if (packetNumber > highestReceivedNumber) {
            // A reordered packet counts as missing, too.
            long gap = highestReceivedNumber < 0 ? 0 : packetNumber - highestReceivedNumber - 1;
            missingCount += gap;
            counters.missingDatagramCount.add(gap);
            highestReceivedNumber = packetNumber;
            peerAddress = source;
        }
        switch (body[0]) {
            case FragmentEncoder.FRAGMENT -> decoder.handleFragment(body);
            case FragmentEncoder.PARITY -> counters.restoredDatagramCount.add(decoder.handleParity(body) ? 1 : 0);
            case FEEDBACK -> {
                ByteBuffer feedback = ByteBuffer.wrap(body).position(1);
                policy.handleFeedback(feedback.getLong(), feedback.getLong(), System.nanoTime());
            }
            default -> throw new IllegalArgumentException("unknown datagram type " + body[0]);
        }
    }

    void handleRetransmissionMessage(byte[] message) {
        byte[] datagram = retransmission.handleMessage(message, System.nanoTime());
        byte[] fragment = datagram == null || receiveCipher == null ? null : receiveCipher.decryptDatagram(datagram);
        if (fragment != null) {
            decoder.handleFragment(fragment);
        }
    }

    private void deliverBatch(ByteBuffer messages) {
        while (messages.hasRemaining()) {
            byte[] message = new byte[messages.getChar()];
            int topic = messages.get() & 0xFF;
            messages.get(message);
            receiver.receiveMessage(peerId, topic, message);
        }
    }
}
