package dev.ordo.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DatagramSenderTest {
    @Test
    void preservesTheBoundariesOfDatagramsOfAnySizes() throws IOException {
        Random random = new Random(1);
        int[] sizes = {1, 40, 1230, 1231, 1232};
        try (DatagramSocket receiver = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                DatagramChannel socket = DatagramChannel.open()) {
            receiver.setSoTimeout(30_000);
            receiver.setReceiveBufferSize(1 << 20);
            DatagramSender sender = new DatagramSender(socket);
            for (int round = 0; round < 200; round++) {
                List<byte[]> sent = new ArrayList<>();
                int size = sizes[random.nextInt(sizes.length)];
                for (int count = random.nextInt(80); count > 0; count--) {
                    size = round % 4 != 0 && random.nextInt(4) == 0 ? sizes[random.nextInt(sizes.length)] : size;
                    sent.add(new byte[size]);
                    random.nextBytes(sent.getLast());
                }
                sender.sendDatagrams(sent, (InetSocketAddress) receiver.getLocalSocketAddress());
                List<byte[]> received = new ArrayList<>();
                while (received.size() < sent.size()) {
                    DatagramPacket packet = new DatagramPacket(new byte[2048], 2048);
                    receiver.receive(packet);
                    received.add(Arrays.copyOf(packet.getData(), packet.getLength()));
                }
                sent.sort(Arrays::compare);
                received.sort(Arrays::compare);
                assertThat(received.toArray(byte[][]::new)).isDeepEqualTo(sent.toArray(byte[][]::new));
            }
        }
    }
}
