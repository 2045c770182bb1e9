package dev.ordo.server.status;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** Metrics whose values come from the latest sample, so that a scrape waits for no component. */
final class SampledMetrics<T> {
    interface Extractor<T> {
        /** Returns null if the metric does not apply. */
        @Nullable
        Number extractValue(T sample);
    }

    private final PrometheusRegistry registry;
    private volatile @Nullable T sample;

    SampledMetrics(PrometheusRegistry registry) {
        this.registry = registry;
    }

    void setSample(T sample) {
        this.sample = sample;
    }

    @Nullable
    T getSample() {
        return sample;
    }

    void addGauge(String name, String help, Extractor<T> value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> exportValue(value, callback::call))
                .register(registry);
    }

    void addCounter(String name, String help, Extractor<T> value) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> exportValue(value, callback::call))
                .register(registry);
    }

    private void exportValue(Extractor<T> value, DoubleConsumer target) {
        T current = sample;
        Number number = current == null ? null : value.extractValue(current);
        if (number != null) {
            target.accept(number.doubleValue());
        }
    }
}
