package dev.ordo.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection of one lane to one peer. A frame holds a topic byte and a message. An idle end sends empty frames, and a silent connection is closed: after a
 * partition, a new connection is faster than TCP's retransmission backoff.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnection.class);
    private static final long KEEPALIVE_INTERVAL_MILLIS = 400;
    private static final int SECRET_TOPIC = 255;
    private static final int INITIAL_BATCH_BYTES = 4096;
    /** A longer message is not copied into the batch. */
    private static final int MAX_COPIED_MESSAGE_BYTES = 64 << 10;

    private final int peerId;
    private final ConnectionClass lane;
    private final Channel channel;
    private final Transport.Receiver receiver;
    private final TransportCounters counters;
    /** The frames since the last flush, which become one TLS record and one system call. Sender's thread only. */
    private @Nullable ByteBuf batch;

    private @Nullable DatagramLink datagramLink;

    PeerConnection(
            int peerId,
            ConnectionClass lane,
            Channel channel,
            Transport.Receiver receiver,
            TransportCounters counters) {
        this.peerId = peerId;
        this.lane = lane;
        this.channel = channel;
        this.receiver = receiver;
        this.counters = counters;
    }

    void addHandlers(ChannelPipeline pipeline, Duration silenceTimeout) {
        int maxQueuedBytes = lane.getMaxQueuedBytes();
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(maxQueuedBytes / 2, maxQueuedBytes));
        pipeline.addLast(
                new IdleStateHandler(
                        silenceTimeout.toMillis() / 2, KEEPALIVE_INTERVAL_MILLIS, 0, TimeUnit.MILLISECONDS),
                Channels.createFrameDecoder(1 + Transport.MAX_MESSAGE_BYTES),
                this);
    }

    /** Exchanges the secrets of a datagram link, which ends with this connection. */
    void startDatagramLink(DatagramPort port, boolean isDialer) {
        byte[] secret = DatagramPort.generateSecret();
        DatagramLink link =
                port.createLink(peerId, secret, isDialer ? (InetSocketAddress) channel.remoteAddress() : null);
        datagramLink = link;
        channel.closeFuture().addListener(_ -> port.removeLink(peerId, link));
        appendMessage(SECRET_TOPIC, secret);
        flushBatch();
    }

    boolean canSend() {
        return channel.isActive() && channel.isWritable();
    }

    /** Queues {@code message}, and returns whether it started a batch, which {@link #flushBatch} must send. */
    boolean appendMessage(int topic, byte[] message) {
        boolean startsBatch = batch == null;
        if (batch == null) {
            batch = channel.alloc().heapBuffer(INITIAL_BATCH_BYTES);
        }
        batch.writeInt(1 + message.length).writeByte(topic);
        if (message.length <= MAX_COPIED_MESSAGE_BYTES) {
            batch.writeBytes(message);
        } else {
            writeBuffer(Unpooled.wrappedBuffer(batch, Unpooled.wrappedBuffer(message)));
            batch = channel.alloc().heapBuffer(INITIAL_BATCH_BYTES);
        }
        return startsBatch;
    }

    void flushBatch() {
        if (batch != null) {
            writeBuffer(batch);
            batch = null;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
    private void writeBuffer(ByteBuf buffer) {
        counters.sentBytes.add(buffer.readableBytes());
        counters.flushCount.increment();
        channel.writeAndFlush(buffer);
    }

    void close() {
        Channels.closeChannel(channel);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        counters.receivedBytes.add(Channels.FRAME_HEADER_BYTES + frame.readableBytes());
        if (!frame.isReadable()) {
            return;
        }
        int topic = frame.readUnsignedByte();
        if (topic != SECRET_TOPIC) {
            receiver.receiveMessage(peerId, topic, ByteBufUtil.getBytes(frame));
        } else if (datagramLink != null) {
            datagramLink.setReceiveSecret(ByteBufUtil.getBytes(frame));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof IdleStateEvent idleEvent)) {
            return;
        }
        if (idleEvent.state() == IdleState.WRITER_IDLE) {
            writeBuffer(Unpooled.copyInt(0));
        } else if (!idleEvent.isFirst()) {
            // The first event may only mean that this process was paused.
            LOGGER.debug("Site {} was silent on lane {}", peerId, lane);
            close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("The connection to site {} on lane {} failed: {}", peerId, lane, cause.toString());
        close();
    }
}
