package dev.ordo.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopSocketTest {
    private EventLoop loop;
    private EventLoopSocket client;
    private Socket server;

    @BeforeEach
    void connect() throws Exception {
        loop = new EventLoop("test", 100_000);
        client = new EventLoopSocket();
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            client.connect(listener.getLocalSocketAddress());
            server = listener.accept();
        }
        callOnLoop(() -> {
                    client.attach(loop);
                    return null;
                })
                .get();
    }

    @AfterEach
    void close() throws Exception {
        client.close();
        server.close();
        loop.close();
    }

    @Test
    void transfersMoreThanTheSocketBuffersHold() throws Exception {
        byte[] bytes = new byte[16 << 20];
        new Random(1).nextBytes(bytes);
        Future<byte[]> echo = callOnLoop(() -> {
            client.getOutputStream().write(bytes);
            return client.getInputStream().readAllBytes();
        });
        server.getOutputStream().write(server.getInputStream().readNBytes(bytes.length));
        server.close();
        assertThat(echo.get()).isEqualTo(bytes);
    }

    @Test
    void runsOtherThreadsWhileOneWaitsForInput() throws Exception {
        Future<Integer> read = callOnLoop(() -> client.getInputStream().read());
        assertThat(callOnLoop(read::isDone).get()).isFalse();
        server.getOutputStream().write(200);
        assertThat(read.get()).isEqualTo(200);
    }

    @Test
    void readsInputThatArrivesAfterATimeout() throws Exception {
        client.setSoTimeout(20);
        assertThatThrownBy(callOnLoop(() -> client.getInputStream().read())::get)
                .hasCauseInstanceOf(SocketTimeoutException.class);
        client.setSoTimeout(0);
        server.getOutputStream().write(7);
        assertThat(callOnLoop(() -> client.getInputStream().read()).get()).isEqualTo(7);
    }

    private <T> Future<T> callOnLoop(Callable<T> callable) {
        var task = new FutureTask<>(callable);
        loop.startThread(task);
        return task;
    }
}
