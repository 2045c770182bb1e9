package dev.ordo.simulation;

import dev.ordo.broadcast.message.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** One direction of a slow link. As in the link emulator, its connections transmit segments in a random order. */
final class CappedLink {
    private static final int MAX_SEGMENT_BYTES = 16 << 10;

    private static final class QueuedFrame {
        final Runnable departure;
        long remainingBytes;

        QueuedFrame(long byteCount, Runnable departure) {
            this.remainingBytes = byteCount;
            this.departure = departure;
        }
    }

    /** 0 for no limit. */
    long bytesPerSecond;

    private final EventLoop loop;
    private final Map<Channel, Deque<QueuedFrame>> queuesByChannel = new EnumMap<>(Channel.class);
    private boolean isTransmitting;

    CappedLink(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs departure when the frame's last byte has been transmitted. */
    void enqueueFrame(Channel channel, long byteCount, Runnable departure) {
        queuesByChannel.computeIfAbsent(channel, _ -> new ArrayDeque<>()).add(new QueuedFrame(byteCount, departure));
        if (!isTransmitting) {
            isTransmitting = true;
            loop.schedule(0, this::transmitSegment);
        }
    }

    private void transmitSegment() {
        List<Deque<QueuedFrame>> queues = queuesByChannel.values().stream()
                .filter(queue -> !queue.isEmpty())
                .toList();
        if (queues.isEmpty()) {
            isTransmitting = false;
            return;
        }
        Deque<QueuedFrame> queue = queues.get(loop.random.nextInt(queues.size()));
        List<Runnable> departures = new ArrayList<>();
        long segmentBytes = 0;
        while (!queue.isEmpty() && segmentBytes < MAX_SEGMENT_BYTES) {
            QueuedFrame frame = queue.element();
            long byteCount = Math.min(frame.remainingBytes, MAX_SEGMENT_BYTES - segmentBytes);
            segmentBytes += byteCount;
            frame.remainingBytes -= byteCount;
            if (frame.remainingBytes == 0) {
                departures.add(queue.remove().departure);
            }
        }
        loop.schedule(bytesPerSecond == 0 ? 0 : segmentBytes * EventLoop.SECOND / bytesPerSecond, () -> {
            departures.forEach(Runnable::run);
            transmitSegment();
        });
    }
}
