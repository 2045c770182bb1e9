package dev.ordo.cli.emulator;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The datagrams in flight to one site. The emulator has a socket for each site, which receives that site's datagrams and
 * is the source address of those that the site sends. A datagram names its source site in its first byte.
 */
final class DatagramRelay implements TrafficSource {
    private static final int MAX_DATAGRAMS_PER_READ = 64;

    private record Datagram(int sourceIndex, byte[] bytes, long arrivalNanos) {}

    final DatagramChannel socket;
    private final InetSocketAddress destination;
    private final List<DatagramChannel> socketsBySource;
    private final List<LinkState> linksBySource;
    private final PriorityQueue<Datagram> datagrams =
            new PriorityQueue<>(Comparator.comparingLong(Datagram::arrivalNanos));

    DatagramRelay(
            DatagramChannel socket,
            InetSocketAddress destination,
            List<DatagramChannel> socketsBySource,
            List<LinkState> linksBySource) {
        this.socket = socket;
        this.destination = destination;
        this.socketsBySource = socketsBySource;
        this.linksBySource = linksBySource;
    }

    @Override
    public boolean read(ByteBuffer buffer) throws IOException {
        for (int count = 0; count < MAX_DATAGRAMS_PER_READ; count++) {
            if (socket.receive(buffer.clear()) == null) {
                return false;
            }
            byte[] bytes = new byte[buffer.position()];
            buffer.get(0, bytes);
            int sourceIndex = bytes.length == 0 ? -1 : bytes[0] - 1;
            if (sourceIndex >= 0 && sourceIndex < linksBySource.size()) {
                LinkState link = linksBySource.get(sourceIndex);
                long nowNanos = System.nanoTime();
                if (!link.dropsDatagram(nowNanos)) {
                    datagrams.add(new Datagram(sourceIndex, bytes, link.transmit(bytes.length, nowNanos)));
                }
            }
        }
        return true;
    }

    /** Sends the datagrams that have arrived, except over a link that is blocked by now. */
    void deliver(long nowNanos) throws IOException {
        Datagram datagram;
        while ((datagram = datagrams.peek()) != null && nowNanos - datagram.arrivalNanos() >= 0) {
            datagrams.remove();
            if (!linksBySource.get(datagram.sourceIndex()).isBlocked()) {
                socketsBySource.get(datagram.sourceIndex()).send(ByteBuffer.wrap(datagram.bytes()), destination);
            }
        }
    }
}
