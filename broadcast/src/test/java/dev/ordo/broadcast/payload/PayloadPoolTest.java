package dev.ordo.broadcast.payload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.LocalSite;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadPoolTest {
    private static final long PREVIOUS_INCARNATION = 7;

    @Test
    void epochOfANewRunSkipsNoPayloadOfThePreviousRun() {
        LocalSite site = new LocalSite(1, BroadcastSettings.DEFAULT, () -> 0, new SplittableRandom(1));
        OrderState state =
                OrderState.createFounding(new Configuration(0, List.of(new Configuration.Site(1, true, ""))), 0);
        state.apply(new Entry(1, 0, 0, new Rejoin(1, PREVIOUS_INCARNATION)));
        PayloadPool pool = new PayloadPool(site);
        pool.add(new Payload(1, PREVIOUS_INCARNATION, 8, false, new byte[1]), 1);

        pool.startEpoch(1, site.incarnation, 8);

        assertThat(pool.getQueues().getFirst().findNext(state)).isNull();
    }
}
