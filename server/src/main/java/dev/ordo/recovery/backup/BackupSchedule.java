package dev.ordo.recovery.backup;

import com.google.common.collect.Comparators;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.platform.ThreadPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a backup of this site every {@code backup.interval}. See journal/decisions/scheduled-backups.md. */
public final class BackupSchedule implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackupSchedule.class);
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofHours(1);

    /** Twice the free space below which a site refuses updates. */
    private static final long MIN_FREE_BYTES = 2L << 30;

    /** {@link #close} does not wait for the backup's file system, so a thread can outlive the site's restart. */
    private static final ReentrantLock SERIES_LOCK = new ReentrantLock();

    /** Writes a checkpoint with all acknowledged commits into a directory that does not exist yet. */
    public interface CheckpointCreator {
        void createCheckpoint(Path directory) throws IOException, InterruptedException;
    }

    private final Duration interval;
    private final CheckpointCreator checkpointCreator;
    private final StoreDirectories directories;
    private final BackupSeries series;
    private final Thread thread =
            ThreadPriority.createBackgroundFactory("ordo-backup-schedule").newThread(this::runSchedule);

    /** Guarded by this, as is the use of {@code checkpointCreator}. */
    private boolean isClosed;

    public BackupSchedule(SiteConfiguration configuration, Duration interval, CheckpointCreator checkpointCreator) {
        this.interval = interval;
        this.checkpointCreator = checkpointCreator;
        this.directories = new StoreDirectories(configuration.getDataDirectory());
        this.series = new BackupSeries(
                configuration
                        .getFile()
                        .resolveSibling(configuration.get(Setting.BACKUP_DIRECTORY))
                        .resolve(configuration.getClusterId().toString())
                        .resolve("site-" + configuration.getSiteId()),
                configuration.get(Setting.BACKUP_RETENTION_COUNT),
                configuration.get(Setting.TRANSFER_RATE),
                MIN_FREE_BYTES);
    }

    public void start() {
        thread.start();
    }

    private void runSchedule() {
        Duration checkInterval = Comparators.min(interval.dividedBy(10), MAX_CHECK_INTERVAL);
        Duration delay = checkInterval;
        try {
            while (true) {
                Thread.sleep(delay);
                SERIES_LOCK.lockInterruptibly();
                try {
                    takeBackupIfDue();
                    delay = checkInterval;
                } catch (IOException | UncheckedIOException | SqlException | StorageException exception) {
                    delay = Comparators.min(delay.multipliedBy(2), Comparators.min(interval, MAX_RETRY_DELAY));
                    LOG.warn(
                            "The scheduled backup failed, and is repeated after delay={}: {}",
                            delay,
                            exception.toString());
                } finally {
                    SERIES_LOCK.unlock();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void takeBackupIfDue() throws IOException, InterruptedException {
        Instant latestTime = series.findLatestTime();
        if (latestTime != null
                && Duration.between(latestTime, Instant.now()).abs().compareTo(interval) < 0) {
            return;
        }
        Path checkpointDirectory = directories.getCheckpoints().resolve("scheduled-backup");
        try {
            createCheckpoint(checkpointDirectory);
            Backup.Summary backup = series.addBackup(checkpointDirectory);
            LastBackupFile.recordBackup(directories.dataDirectory(), backup);
            LOG.info("Created {}", backup.format());
        } finally {
            StoreDirectories.deleteRecursively(checkpointDirectory);
        }
    }

    private synchronized void createCheckpoint(Path directory) throws IOException, InterruptedException {
        if (isClosed) {
            throw new InterruptedException("the site has stopped");
        }
        Files.createDirectories(directories.getCheckpoints());
        checkpointCreator.createCheckpoint(directory);
    }

    /** Returns once the schedule no longer uses the store. */
    @Override
    public void close() {
        Interrupts.interruptWithoutBlocking(thread);
        synchronized (this) {
            isClosed = true;
        }
    }
}
