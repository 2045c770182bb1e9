package dev.ordo.server;

import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.log.SegmentedLog;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.persistent.RocksStore;
import java.io.File;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives a {@link DiskSpaceMonitor}, tells the peers of a shortage, and meanwhile reclaims the space of dropped tables. */
final class DiskSpaceTasks implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceTasks.class);
    private static final long INTERVAL_MILLIS = 100;

    private final SiteThreads threads;
    private final ScheduledExecutorService executor;

    DiskSpaceTasks(
            SiteConfiguration configuration,
            DiskSpaceMonitor monitor,
            TimedLogRetention retention,
            File dataDirectory,
            SegmentedLog log,
            RocksStore store,
            PeerNetwork network,
            Supplier<BroadcastStatus> status,
            SiteThreads threads) {
        this.threads = threads;
        executor = Executors.newScheduledThreadPool(2, threads.createFactory("disk-space"));
        network.setTopicHandler(
                PeerNetwork.DISK_SHORTAGE_TOPIC, (peerId, _) -> monitor.handlePeerShortage(peerId, System.nanoTime()));
        repeatTask(() -> {
            monitor.setAbsentSiteIds(status.get().peers().stream()
                    .filter(peer -> !peer.isConnected()
                            || peer.hasDiskFailed()
                            || peer.participation() != BroadcastStatus.Participation.ACTIVE)
                    .map(BroadcastStatus.PeerStatus::siteId)
                    .toList());
            monitor.update(
                    dataDirectory.getUsableSpace(),
                    dataDirectory.getTotalSpace(),
                    log.getSizeBytes() + log.getSpareBytes(),
                    status.get().configuration(),
                    System.nanoTime());
            if (monitor.isLow()) {
                status.get()
                        .peers()
                        .forEach(peer ->
                                network.sendMessage(peer.siteId(), PeerNetwork.DISK_SHORTAGE_TOPIC, new byte[1]));
            }
        });
        if (configuration.get(Setting.LOG_RETENTION).isEmpty()) {
            repeatTask(() -> retention.update(
                    log.getFirstSeqno(),
                    status.get().lastSeqno(),
                    log.getSizeBytes() - configuration.getMinLogRetentionBytes(),
                    dataDirectory.getUsableSpace(),
                    System.nanoTime()));
        }
        repeatTask(() -> {
            try {
                if (monitor.isLow()) {
                    store.compactDeletedRanges();
                }
            } catch (StorageException exception) {
                LOGGER.warn("Cannot reclaim the space of dropped tables: {}", exception.getMessage());
            }
        });
    }

    private void repeatTask(Runnable task) {
        var _ = executor.scheduleWithFixedDelay(threads.guardTask(task), 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        SiteThreads.stopExecutors(executor);
    }
}
