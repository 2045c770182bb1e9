package dev.ordo.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadGapTest {
    @Test
    void requestsEachPartOfLongGapOnce() {
        PayloadPool pool =
                new PayloadPool(new LocalSite(1, BroadcastSettings.DEFAULT, () -> 0, new SplittableRandom(1)));
        OrderState state =
                OrderState.createFounding(new Configuration(1, List.of(new Configuration.Site(2, true, ""))), 0);
        state.apply(new Entry(1, 0, 0, new Rejoin(2, 7)));
        pool.add(createPayload(PayloadFetcher.MAX_REQUESTED_PAYLOADS + 11), 2);
        PayloadPool.OriginQueue queue = pool.getQueues().getFirst();

        List<Message.PayloadId> firstIds = queue.takeOverdueGap(state, 0, 0);
        assertThat(queue.takeOverdueGap(state, 0, 0)).isEmpty();
        firstIds.forEach(id -> state.apply(new Entry(state.getSeqno() + 1, 0, 0, createPayload(id.counter()))));

        assertThat(queue.takeOverdueGap(state, 0, 0)).hasSize(10);
        assertThat(queue.takeOverdueGap(state, 0, 0)).isEmpty();
    }

    private static Payload createPayload(long counter) {
        return new Payload(2, 7, counter, false, new byte[1]);
    }
}
