package dev.ordo.recovery.evidence;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the site's latest incarnation and configuration version (64 bits each) beside its configuration file, as evidence
 * against a data directory that is put back to an earlier state. That directory may be read-only.
 */
public final class LastRunFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(LastRunFile.class);

    private final Path file;
    private final RunRecord runRecord;
    private long incarnation;
    private long configurationVersion;

    /** Evidence of a rollback stays until {@link #discardEvidence}. */
    private boolean keepsEvidence;

    /** {@code pastIncarnations} are those that the data directory records. */
    public LastRunFile(SiteConfiguration configuration, List<Long> pastIncarnations, RecoveredLog recoveredLog) {
        file = resolveFile(configuration, "last-run");
        configurationVersion = recoveredLog.getStableConfiguration().version();
        runRecord = compareFile(file, pastIncarnations, recoveredLog.getLastConfigurationVersion());
        keepsEvidence = runRecord.provesRollback();
        if (keepsEvidence) {
            LOGGER.warn(
                    "The data directory is older than the run in file={}, so this site waits for the other sites. If they are lost, run `ordo site recover-majority`",
                    file);
        }
    }

    /** Returns a hidden file of this site beside its configuration file. */
    static Path resolveFile(SiteConfiguration configuration, String prefix) {
        return configuration
                .getFile()
                .resolveSibling(".%s-%s-%d".formatted(prefix, configuration.getClusterId(), configuration.getSiteId()));
    }

    private static RunRecord compareFile(Path file, List<Long> incarnations, long lastConfigurationVersion) {
        try {
            ByteBuffer content = ByteBuffer.wrap(StateFile.read(file).bytes());
            boolean isKnownRun = incarnations.contains(content.getLong());
            if (content.getLong() > lastConfigurationVersion) {
                return RunRecord.LATER_CONFIGURATION;
            }
            if (isKnownRun) {
                return RunRecord.MATCHING;
            }
            return incarnations.size() < IncarnationFile.MAX_INCARNATION_COUNT
                    ? RunRecord.LATER_RUN
                    : RunRecord.UNAVAILABLE;
        } catch (IOException | BufferUnderflowException _) {
            return RunRecord.UNAVAILABLE;
        }
    }

    public RunRecord getRunRecord() {
        return runRecord;
    }

    /** Records this run, which the data directory must already record. */
    public synchronized void recordStart(long currentIncarnation) {
        incarnation = currentIncarnation;
        writeFile();
    }

    /** Call it once this run is admitted, or the vote on disk is suspect, which keeps the site from voting by itself. */
    public synchronized void discardEvidence() {
        if (keepsEvidence) {
            keepsEvidence = false;
            writeFile();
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
