package dev.ordo.cli.emulator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts the sites' connections on one loopback port, and routes each by the site ids in its plaintext preamble.
 * Datagrams arrive on a port for each destination site.
 */
public final class LinkEmulator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LinkEmulator.class);
    private static final int PREAMBLE_BYTES = 16;
    private static final int SOURCE_OFFSET = 6;
    private static final int DESTINATION_OFFSET = 8;
    private static final int RECEIVE_BUFFER_BYTES = 8 << 20;
    private static final Duration BLOCK_POLL_INTERVAL = Duration.ofMillis(20);

    private final ServerSocketChannel listener = ServerSocketChannel.open();
    private final IntUnaryOperator peerPortOfSite;
    private final List<List<LinkState>> links;
    private final List<DatagramChannel> datagramSockets = new ArrayList<>();
    private final List<ForwardingLoop> loops = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final Recorder latenessMicros = new Recorder(2);

    public LinkEmulator(
            int port,
            IntUnaryOperator datagramPortOfSite,
            IntUnaryOperator peerPortOfSite,
            Network network,
            int threadCount)
            throws IOException {
        this.peerPortOfSite = peerPortOfSite;
        this.links = network.links().stream()
                .map(row -> row.stream().map(LinkState::new).toList())
                .toList();
        listener.bind(getLoopbackAddress(port), 1024);
        for (int site = 1; site <= links.size(); site++) {
            DatagramChannel socket =
                    DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
            socket.bind(getLoopbackAddress(datagramPortOfSite.applyAsInt(site))).configureBlocking(false);
            datagramSockets.add(socket);
        }
        for (int index = 0; index < threadCount; index++) {
            var relays = new ArrayList<DatagramRelay>();
            for (int site = index + 1; site <= links.size(); site += threadCount) {
                relays.add(createRelay(site));
            }
            loops.add(new ForwardingLoop(relays, latenessMicros));
            threads.add(Thread.ofPlatform().name("forward-" + index).start(loops.getLast()));
        }
        threads.add(Thread.ofPlatform().name("accept").start(this::acceptConnections));
    }

    public int getPort() {
        return listener.socket().getLocalPort();
    }

    int getDatagramPort(int site) {
        return datagramSockets.get(site - 1).socket().getLocalPort();
    }

    public void setNetwork(Network network) {
        for (int source = 1; source <= links.size(); source++) {
            for (int destination = 1; destination <= links.size(); destination++) {
                getLinkState(source, destination).setLink(network.getLink(source, destination));
            }
        }
    }

    /** Returns by how many microseconds segments were written after their arrival time, since the last call. */
    public Histogram takeLatenessMicros() {
        return latenessMicros.getIntervalHistogram();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        for (DatagramChannel socket : datagramSockets) {
            socket.close();
        }
    }

    private static InetSocketAddress getLoopbackAddress(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    private DatagramRelay createRelay(int site) {
        return new DatagramRelay(
                datagramSockets.get(site - 1),
                getLoopbackAddress(peerPortOfSite.applyAsInt(site)),
                datagramSockets,
                links.stream().map(row -> row.get(site - 1)).toList());
    }

    private LinkState getLinkState(int source, int destination) {
        return links.get(source - 1).get(destination - 1);
    }

    private void acceptConnections() {
        try {
            for (int connectionCount = 0; ; connectionCount++) {
                SocketChannel incoming = listener.accept();
                ForwardingLoop loop = loops.get(Math.floorMod(connectionCount, loops.size()));
                Thread.startVirtualThread(() -> connectOrClose(incoming, loop));
            }
        } catch (IOException exception) {
            LOGGER.info("stopped accepting connections: {}", exception.toString());
        }
    }

    private void connectOrClose(SocketChannel incoming, ForwardingLoop loop) {
        try {
            connect(incoming, loop);
        } catch (IOException | InterruptedException exception) {
            LOGGER.debug("closing a connection: {}", exception.toString());
            try {
                incoming.close();
            } catch (IOException closeException) {
                throw new UncheckedIOException(closeException);
            }
        }
    }

    private void connect(SocketChannel incoming, ForwardingLoop loop) throws IOException, InterruptedException {
        ByteBuffer preamble = ByteBuffer.allocate(PREAMBLE_BYTES);
        while (preamble.hasRemaining()) {
            if (incoming.read(preamble) < 0) {
                throw new EOFException("the connection ended inside its preamble");
            }
        }
        int source = preamble.getChar(SOURCE_OFFSET);
        int destination = preamble.getChar(DESTINATION_OFFSET);
        if (Math.min(source, destination) < 1 || Math.max(source, destination) > links.size()) {
            throw new IOException("unknown link: source=%d, destination=%d".formatted(source, destination));
        }
        LinkState forwardLink = getLinkState(source, destination);
        LinkState backwardLink = getLinkState(destination, source);
        // A handshake needs both directions. A source that gives up meanwhile is noticed after the block ends.
        while (forwardLink.isBlocked() || backwardLink.isBlocked()) {
            Thread.sleep(BLOCK_POLL_INTERVAL);
        }
        var outgoing = SocketChannel.open(getLoopbackAddress(peerPortOfSite.applyAsInt(destination)));
        outgoing.setOption(StandardSocketOptions.TCP_NODELAY, true);
        incoming.setOption(StandardSocketOptions.TCP_NODELAY, true);
        var forward = new DelayedStream(incoming, outgoing, forwardLink);
        forward.send(preamble.flip(), System.nanoTime());
        loop.add(forward, new DelayedStream(outgoing, incoming, backwardLink));
    }
}
