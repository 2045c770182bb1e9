package dev.ordo.recovery;

import dev.ordo.transport.BulkChannel;
import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Bulk channels in memory, with a hook that corrupts, drops or fails messages. */
public final class TestNetwork {
    /** Returns the message to deliver, or null to drop it silently. Throwing breaks the channel. */
    public interface Interceptor {
        byte[] interceptMessage(int sourceSiteId, byte[] message) throws IOException;
    }

    private final Map<Integer, BulkTransport.Handler> handlers = new ConcurrentHashMap<>();
    public volatile Interceptor interceptor = (_, message) -> message;

    public BulkTransport getTransport(int siteId) {
        return new BulkTransport() {
            @Override
            public BulkChannel openChannel(int peerId, Duration timeout) {
                BlockingQueue<byte[]> requests = new ArrayBlockingQueue<>(4);
                BlockingQueue<byte[]> responses = new ArrayBlockingQueue<>(4);
                AtomicBoolean isClosed = new AtomicBoolean();
                Thread.ofVirtual().start(() -> {
                    try (BulkChannel channel = new Endpoint(peerId, siteId, requests, responses, isClosed)) {
                        handlers.get(peerId).serveChannel(channel);
                    } catch (IOException _) {
                        // A closed or silent channel is how every served channel ends.
                    }
                });
                return new Endpoint(siteId, peerId, responses, requests, isClosed);
            }

            @Override
            public void setBulkHandler(Handler handler) {
                handlers.put(siteId, handler);
            }
        };
    }

    private final class Endpoint implements BulkChannel {
        private final int siteId;
        private final int peerId;
        private final BlockingQueue<byte[]> inbound;
        private final BlockingQueue<byte[]> outbound;
        private final AtomicBoolean isClosed;

        Endpoint(
                int siteId,
                int peerId,
                BlockingQueue<byte[]> inbound,
                BlockingQueue<byte[]> outbound,
                AtomicBoolean isClosed) {
            this.siteId = siteId;
            this.peerId = peerId;
            this.inbound = inbound;
            this.outbound = outbound;
            this.isClosed = isClosed;
        }

        @Override
        public int getPeerId() {
            return peerId;
        }

        @Override
        public void send(byte[] message, Duration timeout) throws IOException {
            byte[] delivered = interceptor.interceptMessage(siteId, message);
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            try {
                while (delivered != null && !outbound.offer(delivered, 5, TimeUnit.MILLISECONDS)) {
                    checkOpen(deadlineNanos);
                }
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            }
        }

        @Override
        public byte[] receive(Duration timeout) throws IOException {
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            try {
                while (true) {
                    byte[] message = inbound.poll(5, TimeUnit.MILLISECONDS);
                    if (message != null) {
                        return message;
                    }
                    checkOpen(deadlineNanos);
                }
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            }
        }

        private void checkOpen(long deadlineNanos) throws IOException {
            if (isClosed.get() || System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("the channel is closed or timed out");
            }
        }

        @Override
        public void close() {
            isClosed.set(true);
        }
    }
}
