package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakeThrottleTest {
    private final AtomicBoolean isCatchingUp = new AtomicBoolean(true);
    private final HandshakeThrottle throttle = new HandshakeThrottle(isCatchingUp::get);
    private final List<EmbeddedChannel> channels =
            Stream.generate(EmbeddedChannel::new).limit(200).toList();

    @Test
    void delaysNothingAtACurrentSite() {
        isCatchingUp.set(false);
        channels.forEach(throttle::admitConnection);
        assertThat(channels).allMatch(HandshakeThrottleTest::isReading);
    }

    @Test
    void delaysAStormUntilTheCatchUpEnds() {
        channels.forEach(throttle::admitConnection);
        assertThat(channels.subList(0, HandshakeThrottle.UNDELAYED_PER_SECOND))
                .allMatch(HandshakeThrottleTest::isReading);
        assertThat(channels).anyMatch(channel -> !channel.config().isAutoRead());

        isCatchingUp.set(false);
        channels.forEach(channel -> channel.advanceTimeBy(1, TimeUnit.SECONDS));
        assertThat(channels).allMatch(HandshakeThrottleTest::isReading);
    }

    @Test
    void boundsTheDelay() {
        channels.forEach(throttle::admitConnection);
        await().pollInSameThread()
                .atMost(HandshakeThrottle.MAX_DELAY.multipliedBy(10))
                .until(() -> channels.stream().allMatch(HandshakeThrottleTest::isReading));
    }

    private static boolean isReading(EmbeddedChannel channel) {
        channel.runScheduledPendingTasks();
        return channel.config().isAutoRead();
    }
}
