package dev.ordo.cli.emulator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import org.HdrHistogram.Recorder;

/** One direction of a proxied connection: the bytes in flight, each with its arrival time. */
final class DelayedStream implements TrafficSource {
    /** Limits a connection to this much per one-way delay, as a TCP window does. */
    private static final int MAX_BYTES_IN_FLIGHT = 4 << 20;

    /** Empty {@code bytes} mark the end of the stream. */
    private record Segment(ByteBuffer bytes, long arrivalNanos) {}

    final SocketChannel source;
    final SocketChannel destination;
    private final LinkState link;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private int bytesInFlight;
    private boolean isSourceEnded;

    DelayedStream(SocketChannel source, SocketChannel destination, LinkState link) {
        this.source = source;
        this.destination = destination;
        this.link = link;
    }

    void send(ByteBuffer bytes, long nowNanos) {
        bytesInFlight += bytes.remaining();
        segments.add(new Segment(bytes, link.transmit(bytes.remaining(), nowNanos)));
    }

    @Override
    public boolean read(ByteBuffer buffer) {
        long nowNanos = System.nanoTime();
        int limit = link.getReadLimit(nowNanos);
        if (isSourceEnded || limit == 0 || bytesInFlight >= MAX_BYTES_IN_FLIGHT) {
            return false;
        }
        try {
            isSourceEnded = source.read(buffer.clear().limit(Math.min(limit, buffer.capacity()))) < 0;
        } catch (IOException _) {
            isSourceEnded = true;
        }
        if (buffer.position() > 0 || isSourceEnded) {
            send(ByteBuffer.allocate(buffer.position()).put(buffer.flip()).flip(), nowNanos);
        }
        return buffer.position() == limit;
    }

    /** Writes the segments that have arrived, and returns false once the end of the stream has. */
    boolean deliver(long nowNanos, Recorder latenessMicros) {
        Segment segment;
        while ((segment = segments.peek()) != null && nowNanos - segment.arrivalNanos() >= 0 && !link.isBlocked()) {
            if (segment.bytes().capacity() == 0) {
                return false;
            }
            try {
                destination.write(segment.bytes());
            } catch (IOException _) {
                // The destination is gone. The opposite stream carries that news, after its own delay.
                segment.bytes().position(segment.bytes().limit());
            }
            if (segment.bytes().hasRemaining()) {
                break;
            }
            latenessMicros.recordValue((System.nanoTime() - segment.arrivalNanos()) / 1000);
            bytesInFlight -= segments.remove().bytes().capacity();
        }
        return true;
    }
}
