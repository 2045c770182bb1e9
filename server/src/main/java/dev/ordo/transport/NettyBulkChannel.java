package dev.ordo.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A blocking view of a Netty channel, with a bounded buffer in each direction. */
final class NettyBulkChannel extends SimpleChannelInboundHandler<ByteBuf> implements BulkChannel {
    private static final int BUFFER_BYTES = 4 << 20;
    private static final long CLOSE_TIMEOUT_SECONDS = 30;

    /** A longer message is written in parts, whose completions show its progress. */
    private static final int MAX_WRITE_BYTES = 512 << 10;

    private final int peerId;
    private final LongSupplier nanoClock;
    private final Queue<byte[]> receivedMessages = new ArrayDeque<>();
    private volatile @Nullable Channel channel;
    private volatile long lastReadNanos;
    private long lastWriteNanos;
    private long receivedBytes;
    private long unsentBytes;
    private @Nullable String failure;

    NettyBulkChannel(int peerId, LongSupplier nanoClock) {
        this.peerId = peerId;
        this.nanoClock = nanoClock;
        this.lastReadNanos = nanoClock.getAsLong();
        this.lastWriteNanos = lastReadNanos;
    }

    void addHandlers(ChannelPipeline pipeline) {
        channel = pipeline.channel();
        pipeline.addLast(Channels.createFrameDecoder(MAX_MESSAGE_BYTES), this);
    }

    @Override
    public int getPeerId() {
        return peerId;
    }

    @Override
    public void send(byte[] message, Duration timeout) throws IOException {
        if (message.length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "messageBytes=%d exceeds maxMessageBytes=%d".formatted(message.length, MAX_MESSAGE_BYTES));
        }
        synchronized (this) {
            waitUntil(() -> failure == null && unsentBytes < BUFFER_BYTES, () -> lastWriteNanos, timeout);
            ByteBuf frame = Unpooled.wrappedBuffer(Unpooled.copyInt(message.length), Unpooled.wrappedBuffer(message));
            unsentBytes += frame.readableBytes();
            while (frame.isReadable()) {
                int partBytes = Math.min(frame.readableBytes(), MAX_WRITE_BYTES);
                getChannel().write(frame.readRetainedSlice(partBytes)).addListener(_ -> releaseSendBuffer(partBytes));
            }
            frame.release();
        }
        getChannel().flush();
    }

    private synchronized void releaseSendBuffer(int byteCount) {
        unsentBytes -= byteCount;
        lastWriteNanos = nanoClock.getAsLong();
        notifyAll();
    }

    @Override
    public synchronized byte[] receive(Duration timeout) throws IOException {
        waitUntil(() -> !receivedMessages.isEmpty(), () -> lastReadNanos, timeout);
        byte[] message = receivedMessages.remove();
        receivedBytes -= message.length + Channels.FRAME_HEADER_BYTES;
        lastReadNanos = nanoClock.getAsLong(); // A full buffer may have suspended the reads.
        getChannel().config().setAutoRead(receivedBytes < BUFFER_BYTES);
        return message;
    }

    /** The timeout starts again at progressNanos, so that a message of any size can pass a slow link. */
    private void waitUntil(BooleanSupplier condition, LongSupplier progressNanos, Duration timeout) throws IOException {
        long startNanos = nanoClock.getAsLong();
        while (!condition.getAsBoolean()) {
            if (failure != null) {
                throw new IOException("bulk channel to site %d: %s".formatted(peerId, failure));
            }
            long idleSinceNanos = startNanos + Math.max(0, progressNanos.getAsLong() - startNanos);
            long remainingNanos = timeout.toNanos() - (nanoClock.getAsLong() - idleSinceNanos);
            if (remainingNanos <= 0) {
                throw new SocketTimeoutException(
                        "bulk channel to site %d: no progress in %s".formatted(peerId, timeout));
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("bulk channel to site %d: interrupted".formatted(peerId));
            }
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The delayed close is never cancelled.
    public void close() {
        recordFailure("closed by this site");
        Channel connection = getChannel();
        if (connection.isActive()) {
            connection.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            connection
                    .eventLoop()
                    .schedule(() -> Channels.closeChannel(connection), CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    @Override
    protected synchronized void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        receivedMessages.add(ByteBufUtil.getBytes(frame));
        receivedBytes += frame.readableBytes() + Channels.FRAME_HEADER_BYTES;
        context.channel().config().setAutoRead(receivedBytes < BUFFER_BYTES);
        notifyAll();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        lastReadNanos = nanoClock.getAsLong();
    }

    @Override
    public Duration getReadIdleTime() {
        return getChannel().config().isAutoRead()
                ? Duration.ofNanos(nanoClock.getAsLong() - lastReadNanos)
                : Duration.ZERO;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        recordFailure("the connection was closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        recordFailure(cause.toString());
        Channels.closeChannel(context.channel());
    }

    private synchronized void recordFailure(String description) {
        if (failure == null) {
            failure = description;
        }
        notifyAll();
    }

    private Channel getChannel() {
        return Objects.requireNonNull(channel);
    }
}
