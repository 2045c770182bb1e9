package dev.ordo.cli.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class DatagramRelayTest {
    private static final Link OPEN_LINK = new Link(0, 0, 0, 0, false);
    private static final InetAddress HOST = InetAddress.getLoopbackAddress();

    private DatagramSocket first;
    private DatagramSocket second;
    private LinkEmulator emulator;

    @BeforeEach
    void startEmulator() throws IOException {
        first = new DatagramSocket(0, HOST);
        second = new DatagramSocket(0, HOST);
        emulator = new LinkEmulator(
                0,
                _ -> 0,
                site -> (site == 1 ? first : second).getLocalPort(),
                Network.create(0, 2, (_, _) -> OPEN_LINK),
                1);
    }

    @AfterEach
    void closeAll() throws IOException {
        first.close();
        second.close();
        emulator.close();
    }

    @Test
    void delaysDatagramAndRoutesAnswerToItsSourceAddress() throws IOException {
        setForwardLink(new Link(80, 0, 0, 0, false));
        long startNanos = System.nanoTime();
        sendDatagram(first, emulator.getDatagramPort(2), 1, 7);
        DatagramPacket request = receiveDatagram(second, 1, 7);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(80));
        sendDatagram(second, request.getPort(), 2, 8);
        assertThat(receiveDatagram(first, 2, 8).getPort()).isEqualTo(emulator.getDatagramPort(2));
    }

    @ParameterizedTest
    @CsvSource({"100, false", "0, true"})
    void dropsDatagramsOfOneDirectionPermanently(double lossPercent, boolean isBlocked) throws IOException {
        setForwardLink(new Link(0, 0, 0, lossPercent, isBlocked));
        sendDatagram(first, emulator.getDatagramPort(2), 1, 7);
        sendDatagram(second, emulator.getDatagramPort(1), 2, 8);
        receiveDatagram(first, 2, 8);
        second.setSoTimeout(200);
        assertThatThrownBy(() -> receiveDatagram(second, 1, 7)).isInstanceOf(SocketTimeoutException.class);

        setForwardLink(OPEN_LINK);
        second.setSoTimeout(0);
        sendDatagram(first, emulator.getDatagramPort(2), 1, 9);
        receiveDatagram(second, 1, 9);
    }

    private void setForwardLink(Link link) {
        emulator.setNetwork(Network.create(1, 2, (sourceSite, _) -> sourceSite == 1 ? link : OPEN_LINK));
    }

    private static void sendDatagram(DatagramSocket socket, int port, int sourceSite, int value) throws IOException {
        socket.send(new DatagramPacket(new byte[] {(byte) sourceSite, (byte) value}, 2, HOST, port));
    }

    private static DatagramPacket receiveDatagram(DatagramSocket socket, int... expectedBytes) throws IOException {
        var packet = new DatagramPacket(new byte[16], 16);
        socket.receive(packet);
        assertThat(Arrays.copyOf(packet.getData(), packet.getLength())).containsExactly(expectedBytes);
        return packet;
    }
}
