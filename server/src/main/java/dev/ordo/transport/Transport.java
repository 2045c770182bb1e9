package dev.ordo.transport;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import dev.ordo.transport.Connector.PeerSocket;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's connections to its peers. Protocol messages are best effort: they are dropped while a connection is down or
 * its queue is full. Of two sites, the one with the higher id dials, and keeps redialing. The other dials too, but rarely,
 * in case the first has an outdated address.
 *
 * <p>The latency-critical lanes run on the protocol's own event loop, so that a message crosses no thread between the
 * socket and the protocol. Catch-up and bulk data each have their own event loops. With {@link #enableDatagrams}, messages
 * of those lanes take UDP whenever {@link DatagramPolicy} permits, so they may overtake each other.
 */
public final class Transport implements BulkTransport, Closeable {
    public static final int MAX_MESSAGE_BYTES = 16 << 20;
    public static final int MAX_SITE_ID = 63;
    private static final Logger LOGGER = LoggerFactory.getLogger(Transport.class);
    private static final ConnectionClass[] LANES = ConnectionClass.values();
    private static final Duration REDIAL_DELAY = Duration.ofMillis(100);
    private static final Duration REFUSED_REDIAL_DELAY = Duration.ofSeconds(1);
    private static final Duration LOWER_ID_REDIAL_DELAY = Duration.ofSeconds(3);
    private static final int RETRANSMISSION_TOPIC = 254;
    private static final int MAX_LOGGED_CAUSE_LENGTH = 300;
    private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 512;

    /** Receives messages: those of {@link ConnectionClass#CATCH_UP} on a background thread, the others on the protocol's. */
    @FunctionalInterface
    public interface Receiver {
        void receiveMessage(int peerId, int topic, byte[] message);
    }

    private final int localId;
    private final EventLoop protocolLoop;
    private final Receiver receiver;
    private final ServerSocketChannel listener;
    private final Connector connector;
    private final EventLoopGroup backgroundLoops =
            new MultiThreadIoEventLoopGroup(2, new DefaultThreadFactory("ordo-bulk", true), NioIoHandler.newFactory());
    private final EventLoopGroup catchUpLoops = new MultiThreadIoEventLoopGroup(
            2, new DefaultThreadFactory("ordo-catch-up", true), NioIoHandler.newFactory());
    private final ExecutorService connectorThreads = Executors.newVirtualThreadPerTaskExecutor();
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final Semaphore handshakePermits = new Semaphore(MAX_UNAUTHENTICATED_CONNECTIONS);
    private final TransportCounters counters = new TransportCounters();
    private final Cache<String, Boolean> recentWarnings = CacheBuilder.newBuilder()
            .maximumSize(256)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();
    private final Map<Integer, List<InetSocketAddress>> peerAddresses = new ConcurrentHashMap<>();
    private final Set<Integer> dialedPeerIds = new HashSet<>();
    private final Set<Integer> removedPeerIds = ConcurrentHashMap.newKeySet();
    private final AtomicReferenceArray<@Nullable PeerConnection> connections =
            new AtomicReferenceArray<>((MAX_SITE_ID + 1) * LANES.length);
    /** The connections with a batch to flush. Protocol thread only. */
    private final List<PeerConnection> unflushedConnections = new ArrayList<>();

    /** By peer id, the run id of the process that holds the connections. Guarded by its own monitor. */
    private final int[] peerRunIds = new int[MAX_SITE_ID + 1];

    private @Nullable DatagramPort datagrams;
    private volatile @Nullable Handler bulkHandler;
    private volatile @Nullable Handler replicaHandler;
    private volatile IntPredicate hasRevokedKey = _ -> false;
    private volatile IntConsumer congestionListener = _ -> {};
    private volatile Duration silenceTimeout = Duration.ofSeconds(2);
    private volatile IntConsumer disconnectListener = _ -> {};

    /** Binds {@code listenAddress}. No connection is made or accepted before {@link #start}. */
    public Transport(
            int localId,
            InetSocketAddress listenAddress,
            PeerSecurity security,
            EventLoop protocolLoop,
            Receiver receiver)
            throws IOException {
        this.localId = localId;
        this.protocolLoop = protocolLoop;
        this.receiver = receiver;
        connector = new Connector(localId, security, connectorThreads);
        listener = ServerSocketChannel.open().setOption(StandardSocketOptions.SO_REUSEADDR, true);
        try {
            listener.bind(listenAddress, MAX_UNAUTHENTICATED_CONNECTIONS);
        } catch (IOException exception) {
            close();
            throw new IOException("cannot listen for peers on %s: %s".formatted(listenAddress, exception), exception);
        }
    }

    /** Applies to the connections that are made from now on. */
    public void replaceSecurity(PeerSecurity security) {
        connector.replaceSecurity(security);
    }

    /** Closes one connection that {@link #replaceSecurity} has made untrusted, if there is any. It is then dialed again. */
    public void closeUntrustedConnection() {
        connector.closeUntrustedConnection();
    }

    /**
     * Also carries the latency-critical lanes over UDP, on the same port number. Call it before any connection.
     *
     * @param isProxied whether the peers' addresses are a proxy, which takes datagrams on its port plus the peer's id
     * @return false if the system permits too small a receive buffer
     */
    public boolean enableDatagrams(boolean isProxied) throws IOException {
        InetSocketAddress address = (InetSocketAddress) listener.getLocalAddress();
        try {
            datagrams = DatagramPort.open(localId, address, isProxied, receiver, new TcpFallback(), counters)
                    .orElse(null);
        } catch (IOException exception) {
            throw new IOException("cannot listen for UDP on %s: %s".formatted(address, exception), exception);
        }
        if (datagrams != null) {
            channels.add(datagrams.register(protocolLoop));
        }
        return datagrams != null;
    }

    /** Runs {@code task} once on each thread of {@link ConnectionClass#CATCH_UP}. */
    public void executeOnCatchUpThreads(Runnable task) {
        catchUpLoops.forEach(loop -> loop.execute(task));
    }

    /** Starts to accept connections. */
    public void start() {

        connectorThreads.execute(this::acceptConnections);
    }

    /**
     * Adds a peer, or changes where it is dialed. Thread-safe.
     *
     * @param addresses tried in turn; each host is resolved at each attempt
     */
    public synchronized void putPeer(int peerId, List<InetSocketAddress> addresses) {
        if (peerId == localId || connectorThreads.isShutdown()) {
            return;
        }
        peerAddresses.put(peerId, List.copyOf(addresses));
        removedPeerIds.remove(peerId);
        if (dialedPeerIds.add(peerId)) {
            for (ConnectionClass lane : LANES) {
                connectorThreads.execute(() -> maintainConnection(peerId, lane));
            }
        }
    }

    /**
     * Marks all peers but {@code peerIds} as removed. They get no bulk channel, and are dialed rarely and silently, only
     * so that they can learn of their removal. Thread-safe.
     */
    public synchronized void retainPeers(Set<Integer> peerIds) {
        removedPeerIds.addAll(Sets.difference(peerAddresses.keySet(), peerIds));
    }

    /**
     * Queues {@code message} until {@link #flush}. The array must not be modified afterwards. Protocol thread only.
     *
     * @param topic 0 to 253; tells the receiver which component the message is for
     */
    public void send(int peerId, ConnectionClass lane, int topic, byte[] message) {
        if (datagrams != null && lane != ConnectionClass.CATCH_UP && datagrams.offerMessage(peerId, topic, message)) {
            return;
        }
        sendOverTcp(peerId, lane, topic, message);
    }

    private void sendOverTcp(int peerId, ConnectionClass lane, int topic, byte[] message) {
        PeerConnection connection = connections.get(getConnectionIndex(peerId, lane));
        if (connection == null || !connection.canSend()) {
            counters.droppedMessageCount.increment();
        } else if (connection.appendMessage(topic, message)) {
            unflushedConnections.add(connection);
        }
    }

    /** Sends the queued messages, with one system call for each connection. Protocol thread only. */
    public void flush() {
        if (datagrams != null) {
            datagrams.flush();
        }
        for (PeerConnection connection : unflushedConnections) {
            connection.flushBatch();
        }
        unflushedConnections.clear();
    }

    /** Returns whether every lane to the peer is connected. */
    public boolean isConnected(int peerId) {
        for (ConnectionClass lane : LANES) {
            if (connections.get(getConnectionIndex(peerId, lane)) == null) {
                return false;
            }
        }
        return true;
    }

    public TransportCounters getCounters() {
        return counters;
    }

    @Override
    public BulkChannel openChannel(int peerId, Duration timeout) throws IOException {
        NettyBulkChannel bulkChannel = new NettyBulkChannel(peerId, System::nanoTime);
        SocketChannel socket = dialPeer(peerId, Preamble.BULK_CHANNEL).socket();
        channels.add(connector.secureConnection(
                socket, peerId, true, backgroundLoops.next(), timeout, bulkChannel::addHandlers));
        if (hasRevokedKey.test(peerId)) {
            bulkChannel.close();
            throw new IOException("the peer with id=%d has been removed from the cluster".formatted(peerId));
        }
        return bulkChannel;
    }

    /** Sets the test for the peers that get no bulk channel. The handler of replicas decides for the channels that those open. */
    public void setRevocationTest(IntPredicate hasRevokedKey) {
        this.hasRevokedKey = hasRevokedKey;
    }

    /** Returns when the oldest certificate among the open connections to the peer was issued. */
    public Optional<Instant> findOldestIssueTime(int peerId) {
        return connector.findOldestIssueTime(peerId);
    }

    @Override
    public void setBulkHandler(Handler handler) {
        bulkHandler = handler;
    }

    /** Sets the handler of the channels that replicas open. A replica's id exceeds {@link #MAX_SITE_ID}. */
    public void setReplicaHandler(Handler handler) {
        replicaHandler = handler;
    }

    /** As {@link #putPeer}, for a peer that gets only bulk channels. */
    public void putBulkPeer(int peerId, List<InetSocketAddress> addresses) {
        peerAddresses.put(peerId, List.copyOf(addresses));
    }

    private PeerSocket dialPeer(int peerId, int channel) throws IOException {
        IOException failure = new IOException("the address of site %d is unknown".formatted(peerId));
        for (InetSocketAddress address : peerAddresses.getOrDefault(peerId, List.of())) {
            try {
                InetAddress host = InetAddress.getByName(address.getHostString());
                return connector.dialPeer(new InetSocketAddress(host, address.getPort()), peerId, channel);
            } catch (IOException exception) {
                failure = exception;
            }
        }
        throw failure;
    }

    private void maintainConnection(int peerId, ConnectionClass lane) {
        try {
            while (listener.isOpen()) {
                if (peerId > localId) {
                    Thread.sleep(LOWER_ID_REDIAL_DELAY);
                }
                Duration delay = REDIAL_DELAY;
                try {
                    if (connections.get(getConnectionIndex(peerId, lane)) == null) {
                        establishLane(dialPeer(peerId, lane.getChannel()), lane, true)
                                .closeFuture()
                                .await();
                    }
                } catch (IOException exception) {
                    boolean isRemoved = removedPeerIds.contains(peerId);
                    if (isRemoved
                            || exception instanceof ProtocolException
                            || exception.getCause() instanceof SSLException) {
                        delay = REFUSED_REDIAL_DELAY;
                    }
                    if (!isRemoved) {
                        warnOnce("Cannot connect to site " + peerId, exception);
                    }
                }
                Thread.sleep(delay);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void acceptConnections() {
        try {
            while (listener.isOpen()) {
                handshakePermits.acquire();
                try {
                    SocketChannel socket = listener.accept();
                    connectorThreads.execute(() -> serveConnection(socket));
                } catch (IOException exception) {
                    handshakePermits.release();
                    warnOnce("Cannot accept a peer connection", exception);
                    Thread.sleep(REDIAL_DELAY);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void serveConnection(SocketChannel socket) {
        NettyBulkChannel bulkChannel;
        SocketAddress remoteAddress = socket.socket().getRemoteSocketAddress();
        try {
            Preamble preamble = connector.answerPreamble(socket);
            int peerId = preamble.sourceId();
            if (preamble.channel() != Preamble.BULK_CHANNEL) {
                establishLane(new PeerSocket(socket, preamble), LANES[preamble.channel()], false);
                return;
            }
            bulkChannel = new NettyBulkChannel(peerId, System::nanoTime);
            channels.add(connector.secureConnection(
                    socket,
                    peerId,
                    false,
                    backgroundLoops.next(),
                    Connector.HANDSHAKE_TIMEOUT,
                    bulkChannel::addHandlers));
        } catch (IOException exception) {
            counters.refusedConnectionCount.increment();
            String host = remoteAddress instanceof InetSocketAddress address ? address.getHostString() : "a peer";
            warnOnce("Refused a connection from " + host, exception);
            Channels.closeSocket(socket);
            return;
        } finally {
            handshakePermits.release();
        }
        // A platform thread, because handlers call into native code and read files.
        Thread.ofPlatform().daemon().name("ordo-bulk-handler").start(() -> serveBulkChannel(bulkChannel));
    }

    private void serveBulkChannel(BulkChannel channel) {
        try (channel) {
            int peerId = channel.getPeerId();
            Handler handler = peerId > MAX_SITE_ID ? replicaHandler : bulkHandler;
            if (handler != null
                    && (peerId > MAX_SITE_ID || !(removedPeerIds.contains(peerId) || hasRevokedKey.test(peerId)))) {
                handler.serveChannel(channel);
            }
        } catch (IOException exception) {
            LOGGER.debug("The bulk channel from site {} ended: {}", channel.getPeerId(), exception.toString());
        }
    }

    private Channel establishLane(PeerSocket peer, ConnectionClass lane, boolean isDialer) throws IOException {
        int peerId = peer.preamble().sourceId();
        if (isHeldByAnotherRun(peer.preamble())) {
            peer.socket().close();
            throw new ProtocolException(
                    ("duplicate site id: another process is still connected as site %d. Unless that site has"
                                    + " just restarted, stop the copy or the replaced machine")
                            .formatted(peerId));
        }
        EventLoop eventLoop = lane == ConnectionClass.CATCH_UP ? catchUpLoops.next() : protocolLoop;
        return connector.secureConnection(
                peer.socket(), peerId, isDialer, eventLoop, Connector.HANDSHAKE_TIMEOUT, pipeline -> {
                    synchronized (peerRunIds) {
                        if (isHeldByAnotherRun(peer.preamble())) {
                            Channels.closeChannel(pipeline.channel());
                        } else {
                            peerRunIds[peerId] = peer.preamble().runId();
                            registerConnection(pipeline, peerId, lane, isDialer);
                        }
                    }
                });
    }

    /** The first process keeps a site id until all its connections have closed, as they do when it is silent. */
    private boolean isHeldByAnotherRun(Preamble peer) {
        synchronized (peerRunIds) {
            return peerRunIds[peer.sourceId()] != peer.runId()
                    && Arrays.stream(LANES)
                            .anyMatch(lane -> connections.get(getConnectionIndex(peer.sourceId(), lane)) != null);
        }
    }

    /** Sets the listener that gets a peer's id when its control connection closes and has not been replaced. */
    public void setDisconnectListener(IntConsumer listener) {
        disconnectListener = listener;
    }

    /** Sets the listener that gets a peer's id on the protocol thread while a burst of its lost datagrams is being retransmitted. */
    public void setCongestionListener(IntConsumer listener) {
        congestionListener = listener;
    }

    /** Sets the silence after which later connections are closed. */
    public void setSilenceTimeout(Duration timeout) {
        silenceTimeout = timeout;
    }

    private void receiveOnProtocolThread(int peerId, int topic, byte[] message) {
        if (topic != RETRANSMISSION_TOPIC) {
            receiver.receiveMessage(peerId, topic, message);
        } else if (datagrams != null) {
            datagrams.handleRetransmissionMessage(peerId, message);
        }
    }

    private final class TcpFallback implements DatagramRetransmission.Fallback {
        @Override
        public void sendRetransmissionMessage(int peerId, ConnectionClass lane, byte[] message) {
            sendOverTcp(peerId, lane, RETRANSMISSION_TOPIC, message);
        }

        @Override
        public void reportCongestion(int peerId) {
            congestionListener.accept(peerId);
        }
    }

    private void registerConnection(ChannelPipeline pipeline, int peerId, ConnectionClass lane, boolean isDialer) {
        PeerConnection connection = new PeerConnection(
                peerId,
                lane,
                pipeline.channel(),
                lane == ConnectionClass.CATCH_UP ? receiver : this::receiveOnProtocolThread,
                counters);
        connection.addHandlers(pipeline, silenceTimeout);
        if (lane == ConnectionClass.CONTROL && datagrams != null) {
            connection.startDatagramLink(datagrams, isDialer);
        }
        int index = getConnectionIndex(peerId, lane);
        PeerConnection replacedConnection = connections.getAndSet(index, connection);
        if (replacedConnection != null) {
            replacedConnection.close();
        }
        pipeline.channel().closeFuture().addListener(_ -> {
            if (connections.compareAndSet(index, connection, null) && lane == ConnectionClass.CONTROL) {
                disconnectListener.accept(peerId);
            }
        });
        channels.add(pipeline.channel());
        counters.connectionCount.increment();
    }

    private static int getConnectionIndex(int peerId, ConnectionClass lane) {
        return peerId * LANES.length + lane.getChannel();
    }

    /** Logs each {@code event} at most once a minute for each type of cause. */
    private void warnOnce(String event, IOException exception) {
        String key = event + Throwables.getRootCause(exception).getClass();
        if (listener.isOpen() && recentWarnings.asMap().putIfAbsent(key, true) == null) {
            String cause = Objects.requireNonNullElse(exception.getMessage(), "the connection was closed");
            LOGGER.warn("{}: {}", event, Ascii.truncate(cause, MAX_LOGGED_CAUSE_LENGTH, "..."));
        }
    }

    /** Closes all connections. Not from the protocol thread, whose event loop must still run. */
    @Override
    public void close() throws IOException {
        listener.close();
        synchronized (this) {
            connectorThreads.shutdownNow();
        }
        channels.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
        backgroundLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        catchUpLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
