package dev.ordo.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.transport.BulkChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
}
