package dev.ordo.cli.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LinkEmulatorTest {
    private static final Link OPEN_LINK = new Link(0, 0, 0, 0, false);

    private ServerSocket listener;
    private LinkEmulator emulator;
    private Socket source;
    private Socket destination;

    @BeforeEach
    void connectThroughEmulator() throws IOException {
        listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        emulator =
                new LinkEmulator(0, _ -> 0, _ -> listener.getLocalPort(), Network.create(0, 2, (_, _) -> OPEN_LINK), 1);
        source = new Socket(InetAddress.getLoopbackAddress(), emulator.getPort());
        byte[] preamble = ByteBuffer.allocate(16)
                .putChar(6, (char) 1)
                .putChar(8, (char) 2)
                .array();
        source.getOutputStream().write(preamble);
        destination = listener.accept();
        assertThat(destination.getInputStream().readNBytes(16)).isEqualTo(preamble);
    }

    @AfterEach
    void closeAll() throws IOException {
        source.close();
        destination.close();
        listener.close();
        emulator.close();
    }

    @Test
    void neverDeliversBeforeTheDelay() throws Exception {
        setForwardLink(new Link(80, 0, 0, 0, false));
        assertThat(transferRandomBytes(1)).isGreaterThanOrEqualTo(Duration.ofMillis(80));
    }

    @Test
    void keepsByteOrderUnderJitter() throws Exception {
        setForwardLink(new Link(1, 10, 0, 0, false));
        assertThat(transferRandomBytes(20_000_000)).isPositive();
    }

    @Test
    void capsBandwidth() throws Exception {
        setForwardLink(new Link(0, 0, 16, 0, false));
        assertThat(transferRandomBytes(1_000_000)).isGreaterThanOrEqualTo(Duration.ofMillis(500));
    }

    @Test
    void blocksOneDirectionSilentlyUntilHealed() throws IOException {
        setForwardLink(OPEN_LINK.withBlocked(true));
        source.getOutputStream().write(7);
        source.shutdownOutput();
        destination.getOutputStream().write(8);
        assertThat(source.getInputStream().read()).isEqualTo(8);
        destination.setSoTimeout(200);
        assertThatThrownBy(destination.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

        setForwardLink(OPEN_LINK);
        destination.setSoTimeout(0);
        assertThat(destination.getInputStream().readAllBytes()).containsExactly(7);
    }

    private void setForwardLink(Link link) {
        emulator.setNetwork(Network.create(1, 2, (sourceSite, _) -> sourceSite == 1 ? link : OPEN_LINK));
    }

    private Duration transferRandomBytes(int byteCount) throws Exception {
        byte[] bytes = new byte[byteCount];
        new Random(1).nextBytes(bytes);
        try (var executor = Executors.newSingleThreadExecutor()) {
            long startNanos = System.nanoTime();
            var received = executor.submit(() -> destination.getInputStream().readNBytes(byteCount));
            source.getOutputStream().write(bytes);
            assertThat(received.get()).isEqualTo(bytes);
            return Duration.ofNanos(System.nanoTime() - startNanos);
        }
    }
}
