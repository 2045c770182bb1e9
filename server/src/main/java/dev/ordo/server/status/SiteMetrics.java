package dev.ordo.server.status;

import dev.ordo.broadcast.site.BroadcastStatus;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** A site's Prometheus metrics. The components keep plain counters, which are exported from their latest sample. */
public final class SiteMetrics {
    private static final double NANOS_PER_SECOND = 1e9;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Supplier<SiteStatus> status;
    private final ClientOutcomes clientOutcomes = new ClientOutcomes(registry);
    private final Histogram commitDuration = Histogram.builder()
            .name("ordo_commit_duration_seconds")
            .help("From the submission of one of this site's batches to its publication here")
            .classicOnly()
            .classicUpperBounds(.002, .005, .01, .025, .05, .075, .1, .115, .13, .15, .175, .2, .3, .5, 1, 3)
            .withoutExemplars()
            .register(registry);
    private final Histogram logSyncDuration = Histogram.builder()
            .name("ordo_log_sync_duration_seconds")
            .help("Writing a group of log entries, fsync included")
            .classicOnly()
            .classicExponentialUpperBounds(.00025, 2, 14)
            .withoutExemplars()
            .register(registry);
    private final SampledMetrics<SiteMeasurements> metrics = new SampledMetrics<>(registry);
    private final ProtectionMetrics protectionMetrics = new ProtectionMetrics(registry);

    public SiteMetrics(Supplier<SiteStatus> status) {
        this.status = status;
        registerClusterMetrics();
        registerTransactionMetrics();
        registerResourceMetrics();
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
        SchedulerMetrics.registerMetrics(registry);
    }

    public PrometheusRegistry getRegistry() {
        return registry;
    }

    public void setSample(SiteMeasurements measurements) {
        metrics.setSample(measurements);
    }

    public void recordCommit(long durationNanos) {
        commitDuration.observe((double) durationNanos / NANOS_PER_SECOND);
    }

    public void setProtectionStatus(ProtectionStatus protection) {
        protectionMetrics.setSample(protection);
    }

    public void recordLogSync(long durationNanos) {
        logSyncDuration.observe((double) durationNanos / NANOS_PER_SECOND);
    }

    public ClientOutcomes getClientOutcomes() {
        return clientOutcomes;
    }

    private void registerClusterMetrics() {
        GaugeWithCallback.builder()
                .name("ordo_site_state")
                .help("1 for the state of each site, as this site sees it")
                .labelNames("site", "state")
                .callback(callback -> status.get()
                        .sites()
                        .forEach(site ->
                                callback.call(1, site.name(), site.state().getLabel())))
                .register(registry);
        addMemberGauge(
                "ordo_site_is_standby", "1 for a standby, which does not vote", site -> site.isStandby() ? 1 : 0);
        addMemberGauge("ordo_site_lag_entries", "Entries behind the most advanced site", site -> (double) site.lag());
        addMemberGauge(
                "ordo_site_round_trip_seconds", "The round trip to a site", site -> site.roundTripMillis() / 1e3);
        metrics.addGauge(
                "ordo_ready", "1 if this site is active", _ -> status.get().state() == SiteState.ACTIVE ? 1 : 0);
        metrics.addGauge(
                "ordo_is_sequencer", "1 at the sequencer", fromBroadcast(broadcast -> broadcast.isSequencer() ? 1 : 0));
        metrics.addGauge("ordo_view", "The view number", fromBroadcast(broadcast -> broadcast.view()));
        metrics.addGauge(
                "ordo_durable_seqno",
                "The last entry that is durable in this site's log",
                fromBroadcast(broadcast -> broadcast.durableSeqno()));
        metrics.addGauge(
                "ordo_stable_seqno",
                "The last entry known to be stable",
                fromBroadcast(broadcast -> broadcast.stableSeqno()));
        metrics.addGauge(
                "ordo_applied_seqno",
                "The last applied entry",
                site -> site.engine().appliedSeqno());
        metrics.addCounter(
                "ordo_view_changes",
                "View changes",
                fromBroadcast(broadcast -> broadcast.counters().viewChangeCount()));
        metrics.addCounter(
                "ordo_repaired_entries",
                "Entries received from another site's log",
                fromBroadcast(broadcast -> broadcast.counters().repairedEntryCount()));
        metrics.addCounter(
                "ordo_requested_payloads",
                "Payloads requested because their seqno arrived first",
                fromBroadcast(broadcast -> broadcast.counters().requestedPayloadCount()));
        metrics.addCounter(
                "ordo_resubmitted_payloads",
                "Payloads that this site submitted again, after a view change or a timeout",
                fromBroadcast(broadcast -> broadcast.counters().resubmittedPayloadCount()));
        metrics.addCounter(
                "ordo_forwarded_frames",
                "Frames that this site relayed between two sites without a working link",
                fromBroadcast(broadcast -> broadcast.counters().forwardedFrameCount()));
        metrics.addCounter(
                "ordo_timestamp_ordered_entries",
                "Entries that this site ordered by their timestamps, without the sequencer",
                fromBroadcast(broadcast -> broadcast.counters().mergedEntryCount()));
    }

    private void registerTransactionMetrics() {
        metrics.addCounter(
                "ordo_transactions_certified",
                "Certified, of all sites",
                site -> site.engine().certifiedCount());
        metrics.addCounter(
                "ordo_transactions_replayed",
                "Committed by replay, of all sites",
                site -> site.engine().replayedCount());
        metrics.addCounter(
                "ordo_transactions_partially_replayed",
                "Replayed without executing a statement again, of all sites",
                site -> site.engine().partiallyReplayedCount());
        metrics.addCounter(
                "ordo_transactions_aborted",
                "Aborted at delivery, of all sites",
                site -> site.engine().abortedCount());
        metrics.addCounter(
                "ordo_early_aborts",
                "40001 before broadcast",
                site -> site.engine().earlyAbortCount());
        metrics.addCounter(
                "ordo_overload_refusals",
                "Updates refused with 53000",
                site -> site.engine().overloadRefusalCount());
        metrics.addCounter(
                "ordo_cut_off_refusals",
                "Refusals with 25006 or 57P03",
                site -> site.engine().cutOffRefusalCount());
        metrics.addCounter(
                "ordo_unknown_outcomes",
                "Commits answered with 40003",
                site -> site.engine().unknownOutcomeCount());
        metrics.addCounter(
                "ordo_attachment_waits",
                "Commits that waited for another site where their client is attached",
                site -> site.engine().attachmentWaitCount());
        metrics.addCounter(
                "ordo_attachment_wait_seconds",
                "The duration of those waits",
                site -> (double) site.engine().attachmentWaitNanos() / NANOS_PER_SECOND);
        metrics.addGauge(
                "ordo_transactions_in_flight",
                "Submitted, without an outcome",
                site -> site.engine().inFlightCount());
        metrics.addGauge(
                "ordo_client_sessions",
                "Open client sessions",
                site -> site.clients().openSessionCount());
        metrics.addCounter(
                "ordo_statements", "Executed statements", site -> site.clients().statementCount());
        metrics.addCounter(
                "ordo_worker_statements",
                "Statements run on a worker",
                site -> site.clients().workerStatementCount());
        metrics.addCounter(
                "ordo_client_errors", "Error responses", site -> site.clients().errorCount());
        metrics.addCounter(
                "ordo_client_refusals",
                "Refused client connections",
                site -> site.clients().refusedConnectionCount());
        metrics.addCounter(
                "ordo_authentication_failures",
                "Wrong users or passwords",
                site -> site.clients().authenticationFailureCount());
    }

    private void registerResourceMetrics() {

        metrics.addGauge("ordo_log_bytes", "The retained log", SiteMeasurements::logBytes);
        metrics.addGauge(
                "ordo_store_disk_bytes",
                "The live table files",
                site -> site.store().diskBytes());
        metrics.addGauge(
                "ordo_store_overlay_bytes",
                "Rows not yet in RocksDB",
                site -> site.store().overlayBytes());
        metrics.addGauge(
                "ordo_store_native_bytes",
                "The range cache and RocksDB's memory",
                site -> site.store().nativeMemoryBytes());
        metrics.addGauge(
                "ordo_store_pending_compaction_bytes",
                "Compaction debt",
                site -> site.store().pendingCompactionBytes());
        metrics.addGauge(
                "ordo_store_write_pressure",
                "Updates are refused at 1",
                site -> site.store().writePressure());
        metrics.addCounter(
                "ordo_store_point_reads",
                "Point reads that neither the overlay nor the row cache answered",
                site -> site.store().rocksGetCount());
        metrics.addCounter(
                "ordo_store_would_block_reads",
                "Non-blocking reads that missed the block cache",
                site -> site.store().wouldBlockCount());
        metrics.addCounter(
                "ordo_peer_sent_bytes",
                "Protocol messages, before TLS",
                site -> site.transport().getSentBytes());
        metrics.addCounter(
                "ordo_peer_received_bytes",
                "Protocol messages, after TLS",
                site -> site.transport().getReceivedBytes());
        metrics.addCounter(
                "ordo_peer_flushes",
                "Writes to TCP connections",
                site -> site.transport().getFlushCount());
        metrics.addCounter(
                "ordo_peer_sent_datagrams",
                "Sent datagrams",
                site -> site.transport().getSentDatagramCount());
        metrics.addCounter(
                "ordo_peer_missing_datagrams",
                "Lost or overtaken datagrams from peers",
                site -> site.transport().getMissingDatagramCount());
        metrics.addCounter(
                "ordo_peer_restored_datagrams",
                "Missing datagrams restored from parity",
                site -> site.transport().getRestoredDatagramCount());
        metrics.addCounter(
                "ordo_peer_dropped_messages",
                "Messages for a connection that was down or full",
                site -> site.transport().getDroppedMessageCount());
        metrics.addCounter(
                "ordo_peer_connections",
                "Established peer connections",
                site -> site.transport().getConnectionCount());
        metrics.addCounter(
                "ordo_peer_refusals",
                "Incoming peer connections that failed the preamble or TLS",
                site -> site.transport().getRefusedConnectionCount());
    }

    private void addMemberGauge(String name, String help, ToDoubleFunction<SiteStatus.Member> value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("site")
                .callback(callback ->
                        status.get().sites().forEach(site -> callback.call(value.applyAsDouble(site), site.name())))
                .register(registry);
    }

    private static SampledMetrics.Extractor<SiteMeasurements> fromBroadcast(Function<BroadcastStatus, Number> value) {
        return site -> site.broadcast() == null ? null : value.apply(site.broadcast());
    }
}
