package dev.ordo.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Mergeable counts and latencies of a set of requests. It is lock-free, because a lock convoy among the workers would be measured as latency. */
public final class Statistics {
    /** Stands for the latency of a failed request. */
    private static final long INFINITE_MICROS = 60_000_000;

    /** What is counted. A request that commits after its deadline counts as a commit and as a failure. */
    public enum Counter {
        /** An update that wrote, or a read that was answered. */
        COMMIT,
        /** An update that matched no row. */
        REFUSAL,
        /** An attempt that ended in a serialization failure. */
        ABORT,
        /** A request that the site refused as overload. */
        OVERLOAD,
        /** A train on which a customer found no free seat. */
        NEXT_TRAIN,
        UNKNOWN_OUTCOME,
        FAILURE
    }

    record Encoded(Map<Counter, Long> counts, byte[] latencyMicros) {}

    private final Map<Counter, LongAdder> counts = Maps.toMap(EnumSet.allOf(Counter.class), _ -> new LongAdder());
    private final Histogram latencyMicros;

    Statistics() {
        this(new AtomicHistogram(INFINITE_MICROS, 3));
    }

    private Statistics(Histogram latencyMicros) {
        this.latencyMicros = latencyMicros;
    }

    /** Returns statistics that are less precise and much smaller, for the many intervals of a timeline. */
    static Statistics createCompact() {
        return new Statistics(new AtomicHistogram(INFINITE_MICROS, 2));
    }

    void increment(Counter counter) {
        getAdder(counter).increment();
    }

    void recordLatency(long latencyNanos) {
        latencyMicros.recordValue(Math.min(latencyNanos / 1000, INFINITE_MICROS));
    }

    void recordFailure() {
        increment(Counter.FAILURE);
        latencyMicros.recordValue(INFINITE_MICROS);
    }

    /** Adds {@code other}, which must no longer change. */
    void add(Statistics other) {
        other.counts.forEach((counter, count) -> getAdder(counter).add(count.sum()));
        latencyMicros.add(other.latencyMicros);
    }

    public long getCount(Counter counter) {
        return getAdder(counter).sum();
    }

    public long getRequestCount() {
        return latencyMicros.getTotalCount();
    }

    /** Returns infinity if the percentile falls among the failed requests. */
    public double getLatencyMillis(double percentile) {
        long micros = latencyMicros.getValueAtPercentile(percentile);
        return micros > INFINITE_MICROS / 2 ? Double.POSITIVE_INFINITY : micros / 1000.0;
    }

    private LongAdder getAdder(Counter counter) {
        return Objects.requireNonNull(counts.get(counter));
    }

    @JsonValue
    Encoded encode() {
        var buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
        int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
        return new Encoded(Maps.transformValues(counts, LongAdder::sum), Arrays.copyOf(buffer.array(), length));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Statistics decode(Encoded encoded) throws DataFormatException {
        var statistics = new Statistics(
                Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.latencyMicros()), INFINITE_MICROS));
        encoded.counts()
                .forEach((counter, count) -> statistics.getAdder(counter).add(count));
        return statistics;
    }
}
