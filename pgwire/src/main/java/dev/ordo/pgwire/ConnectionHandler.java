package dev.ordo.pgwire;

import dev.ordo.sql.error.SqlException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The buffers and the error handling of a connection, which both of its phases use. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close reaches exceptionCaught or channelInactive.
abstract class ConnectionHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);

    /** The time in which a client must read a fatal error. */
    private static final long CLOSE_TIMEOUT_SECONDS = 2;

    final ServerState server;
    final Channel channel;
    final MessageReader reader;
    final MessageWriter writer;

    /** Whether the connection is closed or about to be, so that its input is ignored. */
    boolean isClosing;

    ConnectionHandler(ServerState server, Channel channel, MessageReader reader, MessageWriter writer) {
        this.server = server;
        this.channel = channel;
        this.reader = reader;
        this.writer = writer;
    }

    /** Handles the buffered messages. */
    abstract void processInput();

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf data = (ByteBuf) message;
        try {
            if (isClosing) {
                return;
            }
            reader.append(data);
        } finally {
            data.release();
        }
        processInput();
    }

    /** Called when the client has closed its sending direction, or the whole connection. */
    void handleEndOfInput() {
        close();
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            handleEndOfInput();
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfterFailure(cause);
    }

    final void closeAfterFailure(Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOGGER.debug("closing the connection from {}", channel.remoteAddress(), cause);
        } else {
            LOGGER.error("closing the connection from {} after an internal error", channel.remoteAddress(), cause);
        }
        close();
    }

    /** Sends the released messages. */
    final void sendOutput() {
        ByteBuf output = writer.takeReleased(channel.alloc());
        if (output != null) {
            channel.writeAndFlush(output, channel.voidPromise());
        }
    }

    final void closeWithError(SqlException error) {
        writer.writeFatalError(error);
        closeAfterOutput();
    }

    final void closeAfterOutput() {
        isClosing = true;
        sendOutput();
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        channel.eventLoop().schedule(this::close, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    final void close() {
        isClosing = true;
        channel.close();
    }
}
