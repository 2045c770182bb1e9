package dev.ordo.cli.emulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;

/**
 * Forwards a share of the connections and datagrams on one thread. It polls, because a selector's timeout has a resolution of a
 * millisecond, and because senders then wake no thread.
 */
final class ForwardingLoop implements Runnable {
    /** On a small machine, frequent polling would take a large share of the CPU from the sites. */
    private static final long POLL_INTERVAL_NANOS = Runtime.getRuntime().availableProcessors() > 8 ? 100_000 : 600_000;

    private static final long IDLE_POLL_INTERVAL_NANOS = 5_000_000;

    private record Connection(DelayedStream forward, DelayedStream backward) {}

    private final Selector selector = Selector.open();
    private final Queue<Connection> newConnections = new ConcurrentLinkedQueue<>();
    private final List<Connection> connections = new ArrayList<>();
    private final List<SelectionKey> readyKeys = new ArrayList<>();
    private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(256 * 1024);
    private final Recorder latenessMicros;
    private final List<DatagramRelay> relays;

    ForwardingLoop(List<DatagramRelay> relays, Recorder latenessMicros) throws IOException {
        this.relays = relays;
        for (DatagramRelay relay : relays) {
            relay.socket.register(selector, SelectionKey.OP_READ, relay);
        }
        this.latenessMicros = latenessMicros;
    }

    void add(DelayedStream forward, DelayedStream backward) {
        newConnections.add(new Connection(forward, backward));
    }

    @Override
    public void run() {
        try (selector) {
            while (!Thread.interrupted()) {
                registerNewConnections();
                boolean hasMoreInput = readSources();
                deliverSegments();
                for (DatagramRelay relay : relays) {
                    relay.deliver(System.nanoTime());
                }
                if (!hasMoreInput) {
                    LockSupport.parkNanos(connections.isEmpty() ? IDLE_POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS);
                }
            }
            for (Connection connection : connections) {
                close(connection);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether more input may be waiting. */
    private boolean readSources() throws IOException {
        boolean hasMoreInput = false;
        selector.selectNow(readyKeys::add);
        // In a fixed order, one connection of a capped link would starve the others.
        Collections.shuffle(readyKeys, ThreadLocalRandom.current());
        for (SelectionKey key : readyKeys) {
            hasMoreInput |= ((TrafficSource) key.attachment()).read(readBuffer);
        }
        readyKeys.clear();
        return hasMoreInput;
    }

    private void registerNewConnections() throws IOException {
        Connection connection;
        while ((connection = newConnections.poll()) != null) {
            for (DelayedStream stream : List.of(connection.forward(), connection.backward())) {
                stream.source.configureBlocking(false).register(selector, SelectionKey.OP_READ, stream);
            }
            connections.add(connection);
        }
    }

    private void deliverSegments() throws IOException {
        long nowNanos = System.nanoTime();
        for (int index = connections.size() - 1; index >= 0; index--) {
            Connection connection = connections.get(index);
            if (!connection.forward().deliver(nowNanos, latenessMicros)
                    || !connection.backward().deliver(nowNanos, latenessMicros)) {
                close(connections.remove(index));
            }
        }
    }

    private static void close(Connection connection) throws IOException {
        connection.forward().source.close();
        connection.forward().destination.close();
    }
}
