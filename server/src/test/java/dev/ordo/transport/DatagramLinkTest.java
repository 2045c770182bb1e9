package dev.ordo.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DatagramLinkTest {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

    @Test
    void restoresOneLossPerGroupDespiteDuplicatesAndReordering() {
        Random random = new Random(1);
        List<ByteBuffer> sent = new ArrayList<>();
        List<ByteBuffer> received = new ArrayList<>();
        List<byte[]> group = new ArrayList<>();
        FragmentDecoder decoder = new FragmentDecoder(received::add);
        FragmentEncoder encoder = new FragmentEncoder(body -> {
            if (body[0] == FragmentEncoder.FRAGMENT) {
                group.add(body);
                return;
            }
            byte[] lostFragment = group.remove(random.nextInt(group.size()));
            group.addAll(List.copyOf(group));
            Collections.shuffle(group, random);
            group.forEach(decoder::handleFragment);
            group.clear();
            assertThat(decoder.handleParity(body)).isTrue();
            if (random.nextBoolean()) {
                decoder.handleFragment(lostFragment);
            }
        });
        for (int index = 0; index < 2_000; index++) {
            byte[] batch = new byte[1 + random.nextInt(index % 20 == 0 ? FragmentEncoder.MAX_BATCH_BYTES : 3_000)];
            random.nextBytes(batch);
            sent.add(ByteBuffer.wrap(batch));
            encoder.encodeBatch(batch, batch.length, true, index * 2L * MILLISECOND);
            encoder.emitOverdueParity(index * 2L * MILLISECOND);
        }
        encoder.emitOverdueParity(Long.MAX_VALUE);
        assertThat(received.stream().sorted().toList())
                .isEqualTo(sent.stream().sorted().toList());
    }

    @Test
    void twoLossesInOneGroupYieldNoWrongBatch() {
        List<byte[]> bodies = new ArrayList<>();
        FragmentEncoder encoder = new FragmentEncoder(bodies::add);
        for (byte value = 0; value < 3; value++) {
            encoder.encodeBatch(new byte[] {value}, 1, true, 0);
        }
        encoder.emitOverdueParity(Long.MAX_VALUE);
        List<ByteBuffer> received = new ArrayList<>();
        FragmentDecoder decoder = new FragmentDecoder(received::add);
        decoder.handleFragment(bodies.get(1));
        assertThat(decoder.handleParity(bodies.getLast())).isFalse();
        assertThat(received).containsExactly(ByteBuffer.wrap(new byte[] {1}));
    }

    @Test
    void ignoresModifiedForeignAndReplayedDatagrams() {
        byte[] secret = DatagramPort.generateSecret();
        List<byte[]> messages = new ArrayList<>();
        DatagramLink link = new DatagramLink(
                1,
                2,
                DatagramPort.generateSecret(),
                null,
                (_, _) -> {},
                (_, _, message) -> messages.add(message),
                new RecordingFallback(),
                new TransportCounters());
        link.setReceiveSecret(secret);
        List<byte[]> bodies = new ArrayList<>();
        new FragmentEncoder(bodies::add).encodeBatch(new byte[] {0, 2, 9, 42, 43}, 5, false, 0);
        long packetNumber = 5L << 24;
        byte[] datagram = new DatagramCipher(secret).encryptBody(2, packetNumber, bodies.getFirst());
        InetSocketAddress source = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

        for (int bit = Byte.SIZE; bit < datagram.length * Byte.SIZE; bit++) {
            byte[] modified = datagram.clone();
            modified[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            link.handleDatagram(modified, source);
        }
        DatagramCipher foreignCipher = new DatagramCipher(DatagramPort.generateSecret());
        link.handleDatagram(foreignCipher.encryptBody(2, packetNumber, bodies.getFirst()), source);
        assertThat(messages).isEmpty();

        link.handleDatagram(datagram, source);
        link.handleDatagram(datagram, source);
        assertThat(messages).containsExactly(new byte[] {42, 43});
    }

    private static final class RecordingFallback implements DatagramRetransmission.Fallback {
        final List<byte[]> messages = new ArrayList<>();
        boolean isCongested;

        @Override
        public void sendRetransmissionMessage(int peerId, ConnectionClass lane, byte[] message) {
            messages.add(message);
        }

        @Override
        public void reportCongestion(int peerId) {
            isCongested = true;
        }
    }

    @Test
    void retransmitsExactlyTheLostDatagrams() {
        RecordingFallback fromSender = new RecordingFallback();
        RecordingFallback fromReceiver = new RecordingFallback();
        DatagramRetransmission sender = new DatagramRetransmission(2, 11, fromSender, 0);
        DatagramRetransmission receiver = new DatagramRetransmission(1, 22, fromReceiver, 0);
        receiver.setReceiveId(11);
        DatagramCipher cipher = new DatagramCipher(DatagramPort.generateSecret());
        List<Long> lostNumbers = new ArrayList<>();
        for (long number = 0; number < 1000; number++) {
            sender.recordSent(cipher.encryptBody(1, number, new byte[1]));
            if (number % 50 == 7 || number >= 900) {
                lostNumbers.add(number);
            } else {
                receiver.recordReceived(number, 0);
            }
        }
        assertThat(fromReceiver.isCongested).as("at a loss of one in fifty").isFalse();
        sender.announceTail();
        assertThat(receiver.handleMessage(fromSender.messages.removeFirst(), 0)).isNull();
        fromReceiver.messages.forEach(
                gap -> assertThat(sender.handleMessage(gap, 0)).isNull());

        assertThat(fromReceiver.isCongested).isTrue();
        assertThat(fromSender.messages)
                .map(copy -> DatagramCipher.getPacketNumber(Objects.requireNonNull(receiver.handleMessage(copy, 0))))
                .isEqualTo(lostNumbers);
        receiver.setReceiveId(33);
        assertThat(receiver.handleMessage(fromSender.messages.getFirst(), 0))
                .as("on a later connection")
                .isNull();
    }

    @Test
    void fitsTheMinimumMtuOfIpv6() {
        DatagramCipher cipher = new DatagramCipher(DatagramPort.generateSecret());
        List<Integer> packetSizes = new ArrayList<>();
        int ipAndUdpHeaderBytes = 40 + 8;
        new FragmentEncoder(body ->
                        packetSizes.add(ipAndUdpHeaderBytes + cipher.encryptBody(1, packetSizes.size(), body).length))
                .encodeBatch(new byte[FragmentEncoder.MAX_BATCH_BYTES], FragmentEncoder.MAX_BATCH_BYTES, true, 0);

        assertThat(Collections.max(packetSizes)).isEqualTo(1280);
    }

    @Test
    void policyYieldsToTcpWhileAQueueIsStanding() {
        DatagramPolicy policy = new DatagramPolicy(0);
        assertThat(exchangePackets(policy, 0, 10, 50)).isTrue();
        assertThat(exchangePackets(policy, 10, 14, 190))
                .as("after a short pause")
                .isTrue();
        assertThat(exchangePackets(policy, 14, 30, 110)).as("with jitter").isTrue();
        assertThat(exchangePackets(policy, 30, 38, 150)).as("at the onset").isFalse();
        assertThat(exchangePackets(policy, 38, 100, 150)).as("12 s later").isFalse();
        assertThat(exchangePackets(policy, 100, 111, 50))
                .as("2 s after its end")
                .isTrue();
    }

    /** Sends a packet every 200 ms, and returns whether datagrams are in use after the last one's feedback. */
    private static boolean exchangePackets(
            DatagramPolicy policy, long firstNumber, long endNumber, long roundTripMillis) {
        long nowNanos = 0;
        for (long number = firstNumber; number < endNumber; number++) {
            policy.recordSent(number, number * 200 * MILLISECOND);
            nowNanos = (number * 200 + roundTripMillis) * MILLISECOND;
            policy.handleFeedback(number, 0, nowNanos);
        }
        return policy.admitMessage(100, nowNanos);
    }

    @Test
    void policyAdmitsASustainedLoadAndItsBurstAfterAStall() {
        DatagramPolicy policy = new DatagramPolicy(0);
        int bytesPerMillisecond = 4_000;
        for (int millis = 0; millis < 4_000; millis++) {
            policy.recordSent(millis, millis * MILLISECOND);
            policy.handleFeedback(millis, 0, millis * MILLISECOND);
            assertThat(policy.admitMessage(bytesPerMillisecond, millis * MILLISECOND) || millis < 1_000)
                    .isTrue();
        }
        assertThat(policy.admitMessage(100 * bytesPerMillisecond, 4_100 * MILLISECOND))
                .isTrue();

        policy.recordSent(4_000, 30_000 * MILLISECOND);
        policy.handleFeedback(4_000, 0, 30_000 * MILLISECOND);
        assertThat(policy.admitMessage(100 * bytesPerMillisecond, 30_000 * MILLISECOND))
                .as("on an idle link")
                .isFalse();
    }

    @Test
    void policyUsesDatagramsOnlyWhileTheyArrive() {
        DatagramPolicy policy = new DatagramPolicy(0);
        assertThat(policy.admitMessage(100, 0)).as("before any feedback").isFalse();
        policy.handleFeedback(10, 0, 0);
        assertThat(policy.admitMessage(100, MILLISECOND)).isTrue();
        assertThat(policy.needsParity(MILLISECOND)).isFalse();
        assertThat(policy.admitMessage(40_000, MILLISECOND)).isTrue();
        assertThat(policy.admitMessage(40_000, MILLISECOND))
                .as("above the rate")
                .isFalse();

        policy.handleFeedback(10, 0, 100 * MILLISECOND);
        assertThat(policy.admitMessage(100, 200 * MILLISECOND))
                .as("without progress")
                .isFalse();
        policy.handleFeedback(100, 1, 200 * MILLISECOND);
        assertThat(policy.admitMessage(100, 200 * MILLISECOND)).isTrue();
        assertThat(policy.needsParity(200 * MILLISECOND)).isTrue();

        policy.handleFeedback(200, 50, 240 * MILLISECOND);
        assertThat(policy.admitMessage(100, 240 * MILLISECOND))
                .as("under heavy loss")
                .isFalse();
        policy.handleFeedback(300, 50, 5_000 * MILLISECOND);
        assertThat(policy.admitMessage(100, 5_000 * MILLISECOND)).isTrue();
    }
}
