package dev.ordo.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.ordo.transport.BulkChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class UpstreamLinkTest {
    /** Records the first byte of each submitted payload. */
    private record RecordingChannel(int peerId, List<Integer> payloadIds) implements BulkChannel {
        @Override
        public int getPeerId() {
            return peerId;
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

    private long nowMillis;

    @Test
    void resubmitsUnorderedPayloadsOfFollowersToNewUpstream() {
        UpstreamLink link = new UpstreamLink(1, Duration.ofHours(1));
        for (byte payloadId = 1; payloadId <= 3; payloadId++) {
            link.forwardPayload(new byte[] {payloadId});
        }
        link.confirmForwardedPayload(new byte[] {1});
        List<Integer> payloadIds = new ArrayList<>();
        followUpstream(link, new FeedChannel(new RecordingChannel(1, payloadIds)));
        assertThat(payloadIds).containsExactly(2, 3);
    }

    @Test
    void submitsOnlyToTheUpstreamThatHasDeliveredTheLastEntry() {
        UpstreamLink link = new UpstreamLink(1, Duration.ofHours(1));
        FeedChannel previous = createChannel(2);
        followUpstream(link, previous);
        link.submitOwnPayload(new byte[] {1});
        List<Integer> payloadIds = new ArrayList<>();
        FeedChannel next = new FeedChannel(new RecordingChannel(1, payloadIds));

        assertThat(link.offerChannel(next)).isTrue();
        link.forwardPayload(new byte[] {2});
        assertThat(payloadIds).isEmpty();
        link.recordDelivery(next);
        link.recordDelivery(previous);
        link.submitOwnPayload(new byte[] {3});
        assertThat(payloadIds).containsExactly(1, 2);
        link.recordDelivery(next);
        assertThat(payloadIds).containsExactly(1, 2, 3);
    }

    @Test
    void sendsAPayloadThatFoundTheBufferFull() {
        List<Integer> payloadIds = new ArrayList<>();
        BulkChannel recorder = new RecordingChannel(1, payloadIds);
        AtomicBoolean isFull = new AtomicBoolean(true);
        UpstreamLink link = new UpstreamLink(1, Duration.ofHours(1));
        followUpstream(link, new FeedChannel(Reflection.newProxy(BulkChannel.class, (_, method, arguments) -> {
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
        UpstreamLink link = leaveSlowUpstream();
        nowMillis += 799;
        assertThat(link.needsCandidate(3)).isFalse();
        nowMillis++;
        assertThat(link.offerChannel(createChannel(3))).isTrue();
        nowMillis += 1599;
        assertThat(link.needsCandidate(1)).isFalse();

        link.recordUpstreamState(false);
        assertThat(link.needsCandidate(2)).isTrue();
    }

    @Test
    void returnsToSlowPreferredUpstreamOnlyAfterADelay() {
        UpstreamLink link = leaveSlowUpstream();

        for (int step = 1; step <= 100; step++) {
            nowMillis += 100;
            link.recordUpstreamState(true);
            assertThat(link.needsCandidate(1)).isEqualTo(step == 100);
        }
    }

    /** Small messages keep arriving, but from so long a queue that the replica's own payloads time out. */
    @Test
    void leavesUpstreamWhoseQueueOutlastsOwnPayloads() {
        UpstreamLink link = new UpstreamLink(1, Duration.ofMillis(400), () -> nowMillis * 1_000_000);
        link.offerChannel(createChannel(1));

        for (int timeoutCount = 0; timeoutCount < 10; timeoutCount++) {
            link.submitOwnPayload(new byte[] {1});
            for (int step = 0; step < 26; step++) {
                nowMillis += 100;
                link.recordUpstreamState(true);
            }
            link.clearPendingPayloads();
        }

        assertThat(link.offerChannel(createChannel(2))).isTrue();
        assertThat(link.needsCandidate(1)).isFalse();
        assertThat(link.needsCandidate(3)).isFalse();
    }

    @Test
    void keepsUpstreamWhileItsOwnPipelineIsFull() {
        UpstreamLink link = new UpstreamLink(1, Duration.ofMillis(400), () -> nowMillis * 1_000_000);
        link.offerChannel(createChannel(1));
        link.submitOwnPayload(new byte[] {1});
        for (int step = 0; step < 100; step++) {
            nowMillis += 100;
            link.recordFullPipeline();
            link.recordUpstreamState(true);
        }
        assertThat(link.needsCandidate(2)).isFalse();
    }

    private static void followUpstream(UpstreamLink link, FeedChannel channel) {
        link.offerChannel(channel);
        link.recordDelivery(channel);
    }

    private UpstreamLink leaveSlowUpstream() {
        UpstreamLink link = new UpstreamLink(1, Duration.ofMillis(400), () -> nowMillis * 1_000_000);
        link.offerChannel(createChannel(1));
        nowMillis += 400;
        assertThat(link.offerChannel(createChannel(2))).isTrue();
        return link;
    }

    /** Returns a channel on which bytes keep arriving. */
    private static FeedChannel createChannel(int peerId) {
        return new FeedChannel(new RecordingChannel(peerId, new ArrayList<>()));
    }
}
