package dev.ordo.recovery.evidence;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the site's latest incarnation and configuration version (64 bits each) beside its configuration file, as evidence
 * against a data directory that is put back to an earlier state. That directory may be read-only.
 */
public final class LastRunFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(LastRunFile.class);

    private static final String FILE_PREFIX = "last-run";

    private final Path file;

    private long incarnation;
    private long configurationVersion;

    /** Evidence of a rollback stays until {@link #discardEvidence}. */
    private volatile boolean keepsEvidence;

    /** The content of {@code file}. */
    public record LastRun(Path file, long incarnation, long configurationVersion) {}

    /** @param provesRollback whether the existing file proves that the data directory is old */
    public LastRunFile(SiteConfiguration configuration, Configuration stableConfiguration, boolean provesRollback) {
        file = resolveFile(configuration, FILE_PREFIX);
        configurationVersion = stableConfiguration.version();
        keepsEvidence = provesRollback;
    }

    /** Returns a hidden file of this site beside its configuration file. */
    static Path resolveFile(SiteConfiguration configuration, String prefix) {
        return configuration
                .getFile()
                .resolveSibling(".%s-%s-%d".formatted(prefix, configuration.getClusterId(), configuration.getSiteId()));
    }

    /** Returns null if the file is missing or unreadable. */
    public static @Nullable LastRun readLastRun(SiteConfiguration configuration) {
        Path file = resolveFile(configuration, FILE_PREFIX);
        try {
            ByteBuffer content = ByteBuffer.wrap(StateFile.read(file).bytes());
            return new LastRun(file, content.getLong(), content.getLong());
        } catch (IOException | BufferUnderflowException _) {
            return null;
        }
    }

    /** Records this run, which the data directory must already record. */
    public synchronized void recordStart(long currentIncarnation) {
        incarnation = currentIncarnation;
        writeFile();
    }

    /** Call it once this run is admitted, or the vote on disk is suspect, which keeps the site from voting by itself. */
    public void discardEvidence() {
        // The apply thread calls it at each publication, and must not wait for another thread's write.
        if (keepsEvidence) {
            synchronized (this) {
                keepsEvidence = false;
                writeFile();
            }
        }
    }

    public synchronized void recordConfiguration(Configuration configuration) {
        configurationVersion = configuration.version();
        writeFile();
    }

    private void writeFile() {
        if (keepsEvidence) {
            return;
        }
        try {
            StateFile.writePortable(
                    file,
                    ByteBuffer.allocate(2 * Long.BYTES)
                            .putLong(incarnation)
                            .putLong(configurationVersion)
                            .array());
        } catch (IOException exception) {
            LOGGER.debug("Cannot record this run in file={}: {}", file, exception.toString());
        }
    }
}
