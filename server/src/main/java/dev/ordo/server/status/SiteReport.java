package dev.ordo.server.status;

import dev.ordo.recovery.backup.LastBackupFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a site tells its peers about itself, once a second. The rates cover that second.
 *
 * @param detail the disk error, or the progress of a state transfer
 * @param statementsPerSecond the statements of this site's clients
 * @param clientCommitsPerSecond the updates that this site's clients committed, replayed ones included
 * @param clientAbortsPerSecond their answers with 40001
 * @param commitP99Millis from the start of the request that commits an update to its outcome
 * @param release null for 0.1.0, which does not report it
 * @param warnings as in {@link SiteStatus}; null for 0.3.0 and earlier
 * @param lastBackup the latest backup that the site knows of; null for those releases too
 */
public record SiteReport(
        SiteState state,
        @Nullable String detail,
        long connectionCount,
        double statementsPerSecond,
        double clientCommitsPerSecond,
        double clientReplaysPerSecond,
        double clientAbortsPerSecond,
        double commitP50Millis,
        double commitP99Millis,
        @Nullable String release,
        @Nullable List<String> warnings,
        LastBackupFile.@Nullable LastBackup lastBackup) {}
