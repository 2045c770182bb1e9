package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.ordo.broadcast.Broadcast;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.link.Network;
import dev.ordo.broadcast.log.DeliveryListener;
import dev.ordo.broadcast.log.LogStore;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.site.BroadcastSettings;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProtocolThreadTest {
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final ProtocolThread thread = new ProtocolThread(new SiteThreads(failures::add));

    @BeforeEach
    void startThread() {
        Configuration configuration = new Configuration(1, List.of(new Configuration.Site(1, true, "")));
        thread.start(
                new Broadcast(
                        1,
                        BroadcastSettings.DEFAULT,
                        Vote.FOUNDING,
                        RecoveredLog.create(OrderState.createFounding(configuration, 0)),
                        createIgnoringProxy(Network.class),
                        createIgnoringProxy(LogStore.class),
                        createIgnoringProxy(DeliveryListener.class),
                        System::nanoTime,
                        new SplittableRandom(1)),
                () -> {});
    }

    @AfterEach
    void closeThread() {
        thread.close();
        assertThat(failures).isEmpty();
    }

    /** A site that hears no peer for the failure timeout resigns, or deposes the sequencer. */
    @Test
    void readsSocketsWhileEventsNeverEnd() throws IOException {
        AtomicInteger receivedCount = new AtomicInteger();
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (DatagramChannel socket = DatagramChannel.open().bind(address)) {
            Channel channel = new NioDatagramChannel(socket);
            channel.pipeline().addLast(new SimpleChannelInboundHandler<DatagramPacket>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                    receivedCount.incrementAndGet();
                    thread.post(_ -> sendToSelf(socket));
                }
            });
            thread.getEventLoop().register(channel).syncUninterruptibly();
            postForever();
            sendToSelf(socket);
            await().atMost(Duration.ofSeconds(10)).until(() -> receivedCount.get() > 50);
        }
    }

    @Test
    void runsWaitingBatchWithDiskEventAfterHalfOfInterval() {
        AtomicInteger runCount = new AtomicInteger();
        long intervalNanos = Duration.ofHours(1).toNanos();
        thread.scheduleBatch(runCount::incrementAndGet, System.nanoTime() - intervalNanos, intervalNanos);
        await().until(() -> runCount.get() == 1);

        thread.scheduleBatch(runCount::incrementAndGet, System.nanoTime() - intervalNanos / 2, intervalNanos);
        await().during(Duration.ofMillis(200)).until(() -> runCount.get() == 1);
        thread.postDiskEvent(_ -> {});
        await().until(() -> runCount.get() == 2);

        thread.scheduleBatch(runCount::incrementAndGet, System.nanoTime(), intervalNanos);
        thread.postDiskEvent(_ -> {});
        await().during(Duration.ofMillis(200)).until(() -> runCount.get() == 2);
    }

    private void postForever() {
        thread.post(_ -> postForever());
    }

    private static void sendToSelf(DatagramChannel socket) {
        try {
            socket.send(ByteBuffer.allocate(1), socket.getLocalAddress());
        } catch (IOException _) {
            // The test has ended and closed the socket.
        }
    }

    private static <T> T createIgnoringProxy(Class<T> type) {
        return Reflection.newProxy(type, (_, _, _) -> null);
    }
}
