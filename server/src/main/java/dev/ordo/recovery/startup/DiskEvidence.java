package dev.ordo.recovery.startup;

import dev.ordo.broadcast.log.Vote;
import dev.ordo.recovery.evidence.LastRunFile;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.recovery.evidence.VolatileWatermark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a starting site knows about whether its disk holds all that it has acked and voted for.
 *
 * @param vote {@link Vote#LOST} if the file is missing or damaged
 * @param voteDamage why the vote's file cannot be trusted
 * @param pastIncarnations the runs that the data directory records, oldest first
 * @param lastRun the record beside the configuration file
 * @param lastWrite the record in memory, which only a start in the same boot has
 */
record DiskEvidence(
        Vote vote,
        @Nullable String voteDamage,
        Log log,
        List<LogWatermark.Mark> marks,
        List<Long> pastIncarnations,
        LastRunFile.@Nullable LastRun lastRun,
        VolatileWatermark.@Nullable LastWrite lastWrite) {
    /**
     * What the scan of the log found.
     *
     * @param lastPosition the last entry that continues the stored rows, or else their own position
     * @param damage why the log may lack records that were durable
     */
    record Log(
            Continuity continuity,
            LogWatermark.Position lastPosition,
            long lastConfigurationVersion,
            @Nullable String damage) {}

    /** How the log relates to the stored rows, or to the checkpoint that the site was copying. */
    enum Continuity {
        CONTINUES_STORE,
        STARTS_AFTER_STORE,
        CONFLICTS_WITH_STORE,
        ENDS_BEFORE_STORE
    }
}
