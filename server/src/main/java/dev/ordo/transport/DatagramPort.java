package dev.ordo.transport;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UDP side of the peer port. A lost TCP packet stalls its stream for a round trip, and with it the whole order. A
 * lost datagram delays nothing else, and parity restores it. Protocol thread only, except for {@link #open}.
 */
final class DatagramPort extends SimpleChannelInboundHandler<DatagramPacket> {
    private static final Logger LOGGER = LoggerFactory.getLogger(DatagramPort.class);
    private static final SecureRandom RANDOM = new SecureRandom();
    /** With less, a pause of a few milliseconds in the receiver would lose packets. */
    private static final int MIN_RECEIVE_BUFFER_BYTES = 2 << 20;

    private static final int RECEIVE_BUFFER_BYTES = 8 << 20;
    private static final int MAX_DATAGRAM_BYTES = 2048;
    private static final int MAX_DATAGRAMS_PER_READ = 256;

    private final int localId;
    private final boolean isProxied;
    private final DatagramSender sender;
    private final Channel channel;
    private final Transport.Receiver receiver;
    private final DatagramRetransmission.Fallback fallback;
    private final TransportCounters counters;
    private final Map<Integer, DatagramLink> links = new HashMap<>();

    private DatagramPort(
            int localId,
            DatagramChannel socket,
            boolean isProxied,
            Transport.Receiver receiver,
            DatagramRetransmission.Fallback fallback,
            TransportCounters counters) {
        this.localId = localId;
        sender = new DatagramSender(socket);
        this.isProxied = isProxied;
        this.receiver = receiver;
        this.fallback = fallback;
        this.counters = counters;
        channel = new NioDatagramChannel(socket);
    }

    /** Binds {@code address}, or returns nothing if the system's limit on receive buffers is too low. */
    static Optional<DatagramPort> open(
            int localId,
            InetSocketAddress address,
            boolean isProxied,
            Transport.Receiver receiver,
            DatagramRetransmission.Fallback fallback,
            TransportCounters counters)
            throws IOException {
        DatagramChannel socket = DatagramChannel.open();
        try {
            socket.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
            socket.setOption(StandardSocketOptions.SO_SNDBUF, MIN_RECEIVE_BUFFER_BYTES);
            if (socket.getOption(StandardSocketOptions.SO_RCVBUF) < MIN_RECEIVE_BUFFER_BYTES) {
                LOGGER.warn("Using only TCP between sites, so packet loss will delay commits: set the sysctl"
                        + " net.core.rmem_max to 4194304 or more");
                socket.close();
                return Optional.empty();
            }
            return Optional.of(
                    new DatagramPort(localId, socket.bind(address), isProxied, receiver, fallback, counters));
        } catch (IOException exception) {
            socket.close();
            throw exception;
        }
    }

    /** Starts to receive on {@code eventLoop}, and returns the channel to close. */
    Channel register(EventLoop eventLoop) {
        channel.config()
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(MAX_DATAGRAM_BYTES).maxMessagesPerRead(MAX_DATAGRAMS_PER_READ));
        channel.pipeline().addLast(this);
        return eventLoop.register(channel).syncUninterruptibly().channel();
    }

    static byte[] generateSecret() {
        byte[] secret = new byte[DatagramCipher.SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return secret;
    }

    /** Replaces the link to the peer. It sends nothing before it has the peer's secret. */
    DatagramLink createLink(int peerId, byte[] sendSecret, @Nullable InetSocketAddress peerAddress) {
        InetSocketAddress destination = isProxied && peerAddress != null
                ? new InetSocketAddress(peerAddress.getAddress(), peerAddress.getPort() + peerId)
                : peerAddress;
        DatagramLink link = new DatagramLink(
                localId, peerId, sendSecret, destination, sender::sendDatagrams, receiver, fallback, counters);
        links.put(peerId, link);
        return link;
    }

    void removeLink(int peerId, DatagramLink link) {
        links.remove(peerId, link);
    }

    /** Queues {@code message} until {@link #flush}, or returns false if it must take TCP. */
    boolean offerMessage(int peerId, int topic, byte[] message) {
        DatagramLink link = links.get(peerId);
        return link != null && link.offerMessage(topic, message, System.nanoTime());
    }

    void handleRetransmissionMessage(int peerId, byte[] message) {
        DatagramLink link = links.get(peerId);
        if (link != null) {
            link.handleRetransmissionMessage(message);
        }
    }

    void flush() {
        long nowNanos = System.nanoTime();
        for (DatagramLink link : links.values()) {
            link.flush(nowNanos);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
        byte[] datagram = ByteBufUtil.getBytes(packet.content());
        if (datagram.length > DatagramCipher.OVERHEAD_BYTES) {
            DatagramLink link = links.get(DatagramCipher.getSourceId(datagram));
            if (link != null) {
                link.handleDatagram(datagram, packet.sender());
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("Ignored a malformed datagram", cause);
    }
}
