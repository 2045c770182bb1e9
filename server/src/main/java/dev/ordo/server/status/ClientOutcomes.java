package dev.ordo.server.status;

import dev.ordo.session.tracking.OutcomeListener;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** The commits, aborts and latency of this site's updates, as its clients see them. */
public final class ClientOutcomes implements OutcomeListener {
    /** The outcomes between two calls of {@link #takeInterval}. */
    public record Interval(long commitCount, long replayCount, long abortCount, double p50Millis, double p99Millis) {}

    private final Histogram latency;
    private final Counter aborts;
    private final Recorder recentMicros = new Recorder(2);
    private final LongAdder recentCommits = new LongAdder();
    private final LongAdder recentReplays = new LongAdder();
    private final LongAdder recentAborts = new LongAdder();

    ClientOutcomes(PrometheusRegistry registry) {
        latency = Histogram.builder()
                .name("ordo_client_commit_duration_seconds")
                .help("From the start of the request that commits an update to its outcome")
                .classicOnly()
                .classicUpperBounds(.002, .005, .01, .025, .05, .075, .1, .125, .15, .2, .3, .5, 1, 3)
                .withoutExemplars()
                .register(registry);
        aborts = Counter.builder()
                .name("ordo_client_aborts")
                .help("Answers with 40001")
                .withoutExemplars()
                .register(registry);
    }

    @Override
    public void recordLatency(long durationNanos) {
        latency.observe((double) durationNanos / 1e9);
        recentMicros.recordValue(Math.max(0, durationNanos / 1_000));
    }

    @Override
    public void countCommit(boolean isReplayed) {
        recentCommits.increment();
        if (isReplayed) {
            recentReplays.increment();
        }
    }

    @Override
    public void countAbort() {
        aborts.inc();
        recentAborts.increment();
    }

    public Interval takeInterval() {
        var micros = recentMicros.getIntervalHistogram();
        return new Interval(
                recentCommits.sumThenReset(),
                recentReplays.sumThenReset(),
                recentAborts.sumThenReset(),
                (double) micros.getValueAtPercentile(50) / 1e3,
                (double) micros.getValueAtPercentile(99) / 1e3);
    }
}
