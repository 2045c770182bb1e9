package dev.ordo.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Timeouts of a bulk channel on a slow link, with a fake clock. */
@Timeout(60)
class NettyBulkChannelTest {
    private static final Duration TIMEOUT = Duration.ofMillis(3);
    private static final Duration STEP_DURATION = Duration.ofMillis(2);

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicLong clockReadCount = new AtomicLong();
    private final EmbeddedChannel connection = new EmbeddedChannel();
    private final NettyBulkChannel channel = new NettyBulkChannel(1, () -> {
        clockReadCount.incrementAndGet();
        return nowNanos.get();
    });

    @BeforeEach
    void connectChannel() {
        channel.addHandlers(connection.pipeline());
    }

    @Test
    void receivesMessageThatTakesLongerThanTimeout() throws Exception {
        connection.writeInbound(Unpooled.copyInt(4));

        byte[] message = runBesideSteps(
                () -> channel.receive(TIMEOUT), () -> connection.writeInbound(Unpooled.wrappedBuffer(new byte[1])));

        assertThat(message).hasSize(4);
    }

    @Test
    void timesOutWhenIncompleteMessageStopsArriving() {
        connection.writeInbound(Unpooled.copyInt(4));

        assertThatThrownBy(() -> runBesideSteps(() -> channel.receive(TIMEOUT), () -> {}))
                .hasCauseInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void sendsBehindMessageThatTakesLongerThanTimeout() throws Exception {
        Queue<ChannelPromise> pendingWrites = new ConcurrentLinkedQueue<>();
        AtomicLong writtenBytes = new AtomicLong();
        connection.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                writtenBytes.addAndGet(((ByteBuf) message).readableBytes());
                pendingWrites.add(promise);
            }
        });
        channel.send(new byte[8 << 20], TIMEOUT);

        long byteCount = runBesideSteps(
                () -> {
                    channel.send(new byte[1], TIMEOUT);
                    return writtenBytes.get();
                },
                () -> pendingWrites.remove().trySuccess());

        assertThat(byteCount).isEqualTo((8 << 20) + 1 + 2 * Channels.FRAME_HEADER_BYTES);
    }

    /** Until operation ends, advances the clock and runs step whenever operation has read the clock again. */
    private <T> T runBesideSteps(Callable<T> operation, Runnable step) throws Exception {
        FutureTask<T> task = new FutureTask<>(operation);
        long readCount = clockReadCount.get();
        Thread.ofPlatform().daemon().start(task);
        while (!task.isDone()) {
            synchronized (channel) {
                if (clockReadCount.get() > readCount) {
                    nowNanos.addAndGet(STEP_DURATION.toNanos());
                    step.run();
                    readCount = clockReadCount.get();
                }
            }
            Thread.sleep(1);
        }
        return task.get();
    }
}
