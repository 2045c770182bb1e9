package dev.ordo.transport;

import io.netty.channel.Channel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SocketChannel;

/** What all connections share. Inside TLS, each message is a frame: a 32-bit length, then that many bytes. */
final class Channels {
    static final int FRAME_HEADER_BYTES = Integer.BYTES;

    private Channels() {}

    static LengthFieldBasedFrameDecoder createFrameDecoder(int maxMessageBytes) {
        return new LengthFieldBasedFrameDecoder(
                maxMessageBytes + FRAME_HEADER_BYTES, 0, FRAME_HEADER_BYTES, 0, FRAME_HEADER_BYTES);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
    static void closeChannel(Channel channel) {
        channel.close();
    }

    static void closeSocket(SocketChannel socket) {
        try {
            socket.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
