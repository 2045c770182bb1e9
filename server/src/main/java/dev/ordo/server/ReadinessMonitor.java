package dev.ordo.server;

import dev.ordo.pgwire.PgServer;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the {@link ReadinessGate} of a site or replica, and ends the sessions when the gate demands it. */
final class ReadinessMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadinessMonitor.class);

    private final int siteId;
    private final ReadinessGate gate;
    private final Supplier<ReadinessGate.Sample> sampler;
    private final PgServer clientListener;
    private final long intervalNanos;
    private final SystemScheduler scheduler;

    /** Starts to sample. A failure timeout above the default lengthens all of the gate's durations in proportion. */
    ReadinessMonitor(
            SiteConfiguration configuration,
            ReadinessGate gate,
            Supplier<ReadinessGate.Sample> sampler,
            PgServer clientListener,
            SiteThreads threads) {
        this.siteId = configuration.getSiteId();
        this.gate = gate;
        this.sampler = sampler;
        this.clientListener = clientListener;
        intervalNanos = Math.max(
                ReadinessGate.SAMPLE_INTERVAL.toNanos(),
                configuration.get(Setting.FAILURE_TIMEOUT).toNanos() / 4);
        scheduler = new SystemScheduler("readiness", threads);
        scheduler.schedule(this::recordSample, 0);
    }

    private void recordSample() {
        ReadinessGate.Fault previousCause = gate.getEvictionCause();
        gate.recordSample(sampler.get());
        ReadinessGate.Fault cause = gate.getEvictionCause();
        if (cause != previousCause && cause == null) {
            clientListener.endEviction();
        } else if (cause != previousCause && cause != null) {
            String reason = "site %d %s".formatted(siteId, cause.description);
            clientListener.beginEviction(reason);
            LOGGER.warn("Ending all sessions without ordo.read_mode=stale, because {}", reason);
        }
        scheduler.schedule(
                this::recordSample, gate.hasOpened() ? intervalNanos : ReadinessGate.SAMPLE_INTERVAL.toNanos());
    }

    @Override
    public void close() {
        scheduler.close();
    }
}
