package dev.ordo.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.transport.BulkChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class UpstreamLinkTest {
    /** Records the first byte of each submitted payload. */
    private record RecordingChannel(List<Integer> payloadIds) implements BulkChannel {
        @Override
        public int getPeerId() {
            return 1;
        }

        @Override
        public void send(byte[] message, Duration timeout) throws IOException {
            payloadIds.add((int) ((FeedMessage.Submit) FeedCodec.decodeMessage(message)).payload()[0]);
        }

        @Override
        public byte[] receive(Duration timeout) throws IOException {
            throw new IOException("the channel only sends");
        }

        @Override
        public void close() {}
    }

    @Test
    void resubmitsUnorderedPayloadsOfFollowersToNewUpstream() {
        UpstreamLink link = new UpstreamLink(1, Duration.ofHours(1));
        for (byte payloadId = 1; payloadId <= 3; payloadId++) {
            link.forwardPayload(new byte[] {payloadId});
        }
        link.confirmForwardedPayload(new byte[] {1});
        List<Integer> payloadIds = new ArrayList<>();
        link.offerChannel(new FeedChannel(new RecordingChannel(payloadIds)));
        assertThat(payloadIds).containsExactly(2, 3);
    }

    @Test
    void sendsAPayloadThatFoundTheBufferFull() {
        List<Integer> payloadIds = new ArrayList<>();
        BulkChannel recorder = new RecordingChannel(payloadIds);
        AtomicBoolean isFull = new AtomicBoolean(true);
        UpstreamLink link = new UpstreamLink(1, Duration.ofHours(1));
        link.offerChannel(new FeedChannel(Reflection.newProxy(BulkChannel.class, (_, method, arguments) -> {
            if (method.getName().equals("send") && isFull.get()) {
                throw new IOException("the buffer is full");
            }
            return method.invoke(recorder, arguments);
        })));
        link.submitOwnPayload(new byte[] {1});
        isFull.set(false);
        link.submitOwnPayload(new byte[] {2});

        assertThat(payloadIds).as("payloadIds=%s", payloadIds).containsExactly(1, 2);
    }

    @Test
    void keepsCurrentUpstreamWhileBytesOfALargeMessageArrive() {
        UpstreamLink link = new UpstreamLink(1, Duration.ofNanos(1));
        link.offerChannel(new FeedChannel(new RecordingChannel(new ArrayList<>())));
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        assertThat(link.needsCandidate(2)).isFalse();

        link.recordUpstreamState(false);
        assertThat(link.needsCandidate(2)).isTrue();
    }
}
