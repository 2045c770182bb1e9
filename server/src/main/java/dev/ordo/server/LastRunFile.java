package dev.ordo.server;

import com.google.common.primitives.Longs;
import dev.ordo.broadcast.Entry;
import dev.ordo.broadcast.Rejoin;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the site's latest incarnation beside its configuration file, as evidence against a data directory that is put back
 * to an earlier run. That directory may be read-only, in which case there is no evidence.
 */
final class LastRunFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(LastRunFile.class);

    private final Path file;
    private final boolean isLastRunMissing;
    private volatile long incarnation;

    /** {@code pastIncarnations} are those that the data directory records. */
    LastRunFile(SiteConfiguration configuration, List<Long> pastIncarnations) {
        file = configuration
                .getFile()
                .resolveSibling(".last-run-%s-%d".formatted(configuration.getClusterId(), configuration.getSiteId()));
        isLastRunMissing = pastIncarnations.size() < IncarnationFile.MAX_INCARNATION_COUNT
                && namesOtherIncarnation(file, pastIncarnations);
        if (isLastRunMissing) {
            LOGGER.warn(
                    "The data directory is older than the run in file={}, so this site votes only once a majority has readmitted it, or all voters are connected",
                    file);
        }
    }

    private static boolean namesOtherIncarnation(Path file, List<Long> incarnations) {
        try {
            return !incarnations.contains(
                    Longs.fromByteArray(StateFile.read(file).bytes()));
        } catch (IOException _) {
            return false;
        }
    }

    boolean isLastRunMissing() {
        return isLastRunMissing;
    }

    /** Records this run, which the data directory must already record. Evidence stays until this run is admitted. */
    void recordStart(long currentIncarnation) {
        incarnation = currentIncarnation;
        if (!isLastRunMissing) {
            writeFile();
        }
    }

    void handleApplied(Entry entry) {
        if (isLastRunMissing && entry.body() instanceof Rejoin rejoin && rejoin.incarnation() == incarnation) {
            writeFile();
        }
    }

    private void writeFile() {
        try {
            StateFile.writePortable(file, Longs.toByteArray(incarnation));
        } catch (IOException exception) {
            LOGGER.debug("Cannot record this run in file={}: {}", file, exception.toString());
        }
    }
}
