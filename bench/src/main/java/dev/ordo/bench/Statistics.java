package dev.ordo.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** Mergeable counts and latencies of a set of requests. Thread-safe. */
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
        UNKNOWN_OUTCOME,
        FAILURE
    }

    record Encoded(Map<Counter, Long> counts, byte[] latencyMicros) {}

    private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    private final Histogram latencyMicros;

    Statistics() {
        this(new Histogram(INFINITE_MICROS, 3));
    }

    private Statistics(Histogram latencyMicros) {
        this.latencyMicros = latencyMicros;
    }

    /** Returns statistics that are slower and much smaller, for the many intervals of a timeline. */
    static Statistics createCompact() {
        return new Statistics(new PackedHistogram(INFINITE_MICROS, 2));
    }

    synchronized void increment(Counter counter) {
        counts.merge(counter, 1L, Long::sum);
    }

    synchronized void recordLatency(long latencyNanos) {
        latencyMicros.recordValue(latencyNanos / 1000);
    }

    synchronized void recordFailure() {
        increment(Counter.FAILURE);
        latencyMicros.recordValue(INFINITE_MICROS);
    }

    /** Adds {@code other}, which must no longer change. */
    synchronized void add(Statistics other) {
        other.counts.forEach((counter, count) -> counts.merge(counter, count, Long::sum));
        latencyMicros.add(other.latencyMicros);
    }

    public synchronized long getCount(Counter counter) {
        return counts.getOrDefault(counter, 0L);
    }

    public synchronized long getRequestCount() {
        return latencyMicros.getTotalCount();
    }

    /** Returns infinity if the percentile falls among the failed requests. */
    public synchronized double getLatencyMillis(double percentile) {
        long micros = latencyMicros.getValueAtPercentile(percentile);
        return micros > INFINITE_MICROS / 2 ? Double.POSITIVE_INFINITY : micros / 1000.0;
    }

    @JsonValue
    synchronized Encoded encode() {
        var buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
        int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
        return new Encoded(counts, Arrays.copyOf(buffer.array(), length));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Statistics decode(Encoded encoded) throws DataFormatException {
        var statistics = new Statistics(PackedHistogram.decodeFromCompressedByteBuffer(
                ByteBuffer.wrap(encoded.latencyMicros()), INFINITE_MICROS));
        statistics.counts.putAll(encoded.counts());
        return statistics;
    }
}
