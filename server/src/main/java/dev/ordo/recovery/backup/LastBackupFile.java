package dev.ordo.recovery.backup;

import dev.ordo.log.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the latest backup that was taken at a site, because operators move the backup itself away. Layout: the seqno and the time, 64 bits each. */
public final class LastBackupFile {
    private static final Logger LOG = LoggerFactory.getLogger(LastBackupFile.class);
    private static final String FILE_NAME = "last-backup";

    /** A backup's seqno and Unix time. Both are 0 if there is none. */
    public record LastBackup(long seqno, long timeSeconds) {
        public static final LastBackup NONE = new LastBackup(0, 0);
    }

    private LastBackupFile() {}

    /** Only logs a failure, because a backup must succeed on a full data disk. All calls share one temporary file. */
    public static synchronized void recordBackup(Path dataDirectory, Backup.Summary backup) {
        long timeSeconds = Instant.parse(backup.createdAt()).getEpochSecond();
        try {
            StateFile.writePortable(
                    dataDirectory.resolve(FILE_NAME),
                    ByteBuffer.allocate(2 * Long.BYTES)
                            .putLong(backup.seqno())
                            .putLong(timeSeconds)
                            .array());
        } catch (IOException exception) {
            LOG.warn("Cannot record the backup in directory={}: {}", dataDirectory, exception.toString());
        }
    }

    public static LastBackup readBackup(Path dataDirectory) {
        try {
            ByteBuffer content = ByteBuffer.wrap(
                    StateFile.read(dataDirectory.resolve(FILE_NAME)).bytes());
            return new LastBackup(content.getLong(), content.getLong());
        } catch (IOException _) {
            return LastBackup.NONE;
        }
    }
}
