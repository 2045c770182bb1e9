package dev.ordo.pgwire;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.platform.CLibrary;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Connections whose keepalive settings add up to 2 s. */
class ClientChannelTest {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;
    private static final long BPF_RETURN_ZERO = 6;

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
    private final Channel listener = new ServerBootstrap()
            .group(loops)
            .channelFactory(ClientChannel.Listener::new)
            .childHandler(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    TcpKeepalive.configureProbes(channel, 1, 1, 1);
                    accepted.complete(channel);
                }
            })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();

    @AfterEach
    void stopLoops() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void closesWhenAnAnswerIsNeverAcknowledged() throws Exception {
        try (SocketChannel client = SocketChannel.open(listener.localAddress())) {
            dropInboundPackets(client);
            accepted.get().writeAndFlush(Unpooled.wrappedBuffer(new byte[100])).sync();

            assertThat(accepted.get().closeFuture().await(30, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void staysOpenForALiveClientThatDoesNotRead() throws Exception {
        try (SocketChannel _ = SocketChannel.open(listener.localAddress())) {
            var write = accepted.get().writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 20]));

            assertThat(accepted.get().closeFuture().await(3, TimeUnit.SECONDS)).isFalse();
            assertThat(write.isDone()).isFalse();
        }
    }

    private static void dropInboundPackets(SocketChannel socket) throws NoSuchFieldException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment program = arena.allocateFrom(
                    JAVA_LONG, 1, arena.allocateFrom(JAVA_LONG, BPF_RETURN_ZERO).address());
            Object result = CLibrary.callFunction(
                    "setsockopt",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT),
                    TcpInfo.getDescriptor(socket),
                    SOL_SOCKET,
                    SO_ATTACH_FILTER,
                    program,
                    (int) program.byteSize());
            assertThat(result).isEqualTo(0);
        }
    }
}
