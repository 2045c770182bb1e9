package dev.ordo.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.coordinator.commit.Submitter.LatencySample;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller of one site, on a model of one bottleneck with a FIFO queue. */
class CongestionControllerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int MESSAGE_BYTES = 400;

    private record InFlightMessage(long sentNanos, long waitNanos, long completionNanos, long inFlightBytes) {}

    private record Result(long completedCount, long refusedCount, long maxLatencyMillis) {}

    private final CongestionController controller = new CongestionController(128 << 10, 0);
    private final ArrayDeque<Long> backlog = new ArrayDeque<>();
    private final ArrayDeque<InFlightMessage> inFlight = new ArrayDeque<>();
    private long capacityPerSecond = 1_000_000;
    private long baseLatencyMillis = 100;
    private long peerDelayMillis;
    private boolean isPeerLagging;
    private long bottleneckIdleNanos;
    private long nowNanos;
    private LatencySample sample = new LatencySample(Long.MAX_VALUE, 0, 0, 0, 0);

    @ParameterizedTest
    @CsvSource({"1200, 100", "200, 100", "200, 2", "1200, 240"})
    void fillsABottleneckWithAShortQueueAndRecovers(long capacity, long latencyMillis) {
        baseLatencyMillis = latencyMillis;
        offerMessages(2, 2000);
        capacityPerSecond = capacity;
        offerMessages(2, 5000);

        Result overload = offerMessages(2, 120_000);
        capacityPerSecond = 1_000_000;
        offerMessages(2, 2000);
        Result recovered = offerMessages(2, 1000);

        assertThat(overload.completedCount()).isGreaterThan(capacity * 120 * 95 / 100);
        assertThat(overload.maxLatencyMillis()).isLessThan(latencyMillis + 400);
        assertThat(recovered.refusedCount()).isZero();
        assertThat(recovered.maxLatencyMillis()).isLessThan(latencyMillis + 5);
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 500, 900, 1500})
    void refusesNothingAfterAStallAtThreeQuartersOfCapacity(long stallMillis) {
        capacityPerSecond = 16_000;
        offerMessages(12, 3000);
        bottleneckIdleNanos = nowNanos + stallMillis * MILLISECOND;

        Result result = offerMessages(12, 10_000);

        assertThat(result.refusedCount()).isZero();
        assertThat(result.maxLatencyMillis()).isLessThan(stallMillis + baseLatencyMillis + 200);
    }

    @Test
    void queuesASuddenLoadThatFitsTheCapacity() {
        assertThat(offerMessages(20, 1000).refusedCount()).isZero();
        assertThat(offerMessages(20, 1000).maxLatencyMillis()).isLessThan(105);
    }

    @Test
    void learnsALongerRoute() {
        offerMessages(2, 1000);
        baseLatencyMillis = 600;
        offerMessages(2, 10_000);

        Result result = offerMessages(2, 1000);

        assertThat(result.refusedCount()).isZero();
        assertThat(result.maxLatencyMillis()).isLessThan(605);
    }

    @Test
    void yieldsToAQueueAtOtherSites() {
        offerMessages(2, 1000);
        peerDelayMillis = 300;
        offerMessages(2, 2000);

        assertThat(offerMessages(2, 1000).refusedCount()).isGreaterThan(1800);
    }

    /** A relay is the bottleneck for some seconds, while another site copies the rows. */
    @Test
    void forgetsACapacityWhenItsQueueIsGone() {
        isPeerLagging = true;
        offerMessages(2, 1000);
        capacityPerSecond = 300;
        peerDelayMillis = 100;
        assertThat(offerMessages(2, 5000).refusedCount()).isPositive();
        capacityPerSecond = 1_000_000;
        peerDelayMillis = 0;
        offerMessages(2, 2000);

        assertThat(offerMessages(2, 1000).refusedCount()).isZero();
    }

    @Test
    void leavesHeadroomForALaggingPeer() {
        offerMessages(1, 1000);
        capacityPerSecond = 1200;
        long fullCount = overloadMajority(10_000);
        isPeerLagging = true;

        assertThat(overloadMajority(10_000)).isBetween(fullCount / 2, fullCount * 9 / 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, 6000})
    void limitsTheHeadroomAfterTheRouteHasBecomeLonger(long calmMillis) {
        baseLatencyMillis = 2;
        offerMessages(1, 1000);
        baseLatencyMillis = 120;
        offerMessages(1, calmMillis);
        capacityPerSecond = 1200;
        overloadMajority(5000);
        isPeerLagging = true;

        assertThat(overloadMajority(10_000)).isBetween(1200L * 10 * 6 / 10, 1200L * 10 * 9 / 10);
    }

    @Test
    void takesASteadyLatencyForTheDistance() {
        baseLatencyMillis = 2;
        offerMessages(1, 1000);
        baseLatencyMillis = 170;
        offerMessages(1, 6000);

        assertThat(controller.getDelayNanos()).isZero();
    }

    /** Reports the bottleneck's queue as the majority's delay, and returns the number of completed messages. */
    private long overloadMajority(long durationMillis) {
        long completedCount = 0;
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            peerDelayMillis = Math.max(0, bottleneckIdleNanos - nowNanos) / MILLISECOND;
            completedCount += offerMessages(2, 10).completedCount();
        }
        return completedCount;
    }

    private Result offerMessages(int countPerMillisecond, long durationMillis) {
        long completedCount = 0;
        long refusedCount = 0;
        long maxLatencyNanos = 0;
        for (long endNanos = nowNanos + durationMillis * MILLISECOND; nowNanos < endNanos; nowNanos += MILLISECOND) {
            completedCount += completeMessages();
            for (int index = 0; index < countPerMillisecond; index++) {
                backlog.add(nowNanos);
            }
            while (controller.isOverloaded() && nowNanos - backlog.element() > 50 * MILLISECOND) {
                backlog.remove();
                refusedCount++;
            }
            while (!backlog.isEmpty() && (long) inFlight.size() * MESSAGE_BYTES < controller.getWindowBytes()) {
                bottleneckIdleNanos = Math.max(bottleneckIdleNanos, nowNanos) + 1000 * MILLISECOND / capacityPerSecond;
                long completionNanos = bottleneckIdleNanos + baseLatencyMillis * MILLISECOND;
                inFlight.add(new InFlightMessage(
                        nowNanos,
                        nowNanos - backlog.element(),
                        completionNanos,
                        (inFlight.size() + 1L) * MESSAGE_BYTES));
                maxLatencyNanos = Math.max(maxLatencyNanos, completionNanos - backlog.remove());
            }
        }
        return new Result(completedCount, refusedCount, maxLatencyNanos / MILLISECOND);
    }

    private int completeMessages() {
        int count = 0;
        for (; !inFlight.isEmpty() && inFlight.element().completionNanos() <= nowNanos; count++) {
            InFlightMessage message = inFlight.remove();
            sample = new LatencySample(
                    Math.min(sample.minLatencyNanos(), nowNanos - message.sentNanos()),
                    Math.max(sample.maxWaitNanos(), message.waitNanos()),
                    Math.max(sample.maxInFlightBytes(), message.inFlightBytes()),
                    sample.byteCount() + MESSAGE_BYTES,
                    sample.messageCount() + 1);
        }
        if (nowNanos % CongestionController.SAMPLE_INTERVAL_NANOS == 0 && sample.messageCount() > 0) {
            long waitNanos = backlog.isEmpty() ? 0 : nowNanos - backlog.element();
            controller.handleSample(
                    new CongestionController.Sample(
                            sample,
                            0,
                            peerDelayMillis * MILLISECOND,
                            waitNanos,
                            true,
                            isPeerLagging,
                            new TrafficShare.Share(1, 1)),
                    nowNanos);
            sample = new LatencySample(Long.MAX_VALUE, 0, 0, 0, 0);
        }
        return count;
    }
}
