package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OutputProgressTest {
    @Test
    void detectsAReaderBeforeItsSocketIsWritable() throws Exception {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = new Bootstrap()
                    .group(loop)
                    .channel(NioSocketChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listener.getLocalSocketAddress())
                    .sync()
                    .channel();
            try (Socket reader = listener.accept()) {
                reader.setSoTimeout(60_000);
                // As one task of the event loop, so that its selector cannot write meanwhile.
                assertThat(loop.submit(() -> readUntilProgress(channel, reader)).get())
                        .isTrue();
            }
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    private static boolean readUntilProgress(Channel channel, Socket reader) throws IOException {
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[64 << 20]));
        await().pollInSameThread().until(() -> !OutputProgress.tryWritePendingOutput(channel));
        for (int readCount = 0; readCount < 32; readCount++) {
            reader.getInputStream().skipNBytes(32 << 10);
            if (OutputProgress.tryWritePendingOutput(channel)) {
                return true;
            }
        }
        return false;
    }
}
