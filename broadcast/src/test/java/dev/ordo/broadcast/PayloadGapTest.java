package dev.ordo.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.payload.PayloadFetcher;
import dev.ordo.broadcast.payload.PayloadPool;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.LocalSite;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadGapTest {
    private long nowNanos;
    private final LocalSite site = new LocalSite(1, BroadcastSettings.DEFAULT, () -> nowNanos, new SplittableRandom(1));
    private final PayloadPool pool = new PayloadPool(site);
    private final OrderState state =
            OrderState.createFounding(new Configuration(1, List.of(new Configuration.Site(2, true, ""))), 0);
    private final PayloadPool.OriginQueue queue;

    PayloadGapTest() {
        state.apply(new Entry(1, 0, 0, new Rejoin(2, 7)));
        pool.add(createPayload(PayloadFetcher.MAX_REQUESTED_PAYLOADS + 11), 2);
        queue = pool.getQueues().getFirst();
    }

    @Test
    void repeatsUnansweredRequestAfterFailureTimeout() {
        List<Message.PayloadId> ids = queue.takeOverdueGap(state, site.getNowNanos(), 0);

        for (int step = 1; step <= 4; step++) {
            nowNanos += site.timeouts.failureNanos / 4;
            site.advanceTime();
            pool.prune(state);
            assertThat(queue.takeOverdueGap(state, site.getNowNanos(), 0)).isEqualTo(step < 4 ? List.of() : ids);
        }
    }

    @Test
    void requestsEachPartOfLongGapOnce() {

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
