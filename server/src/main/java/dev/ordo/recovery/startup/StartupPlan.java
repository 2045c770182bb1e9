package dev.ordo.recovery.startup;

import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.recovery.evidence.LogWatermark;
import java.util.List;

/**
 * How far a starting site trusts its disk.
 *
 * @param vote the vote to start with. It must be durable before any other evidence is overwritten
 * @param suspicions what this start has found against the disk
 * @param lastRunVerdict what the record beside the configuration file says
 * @param lastWriteVerdict what the record in memory says
 * @param knowsPastIncarnations whether the disk would record each run that a peer can know of
 * @param durablePosition what the log watermark keeps saying until the first write of this run
 */
public record StartupPlan(
        Vote vote,
        List<String> suspicions,
        RunRecord lastRunVerdict,
        RunRecord lastWriteVerdict,
        boolean knowsPastIncarnations,
        LogWatermark.Position durablePosition) {
    /** Returns the verdict that decides how long the site waits for absent voters. A proof of a rollback overrides the other record. */
    public RunRecord getRunRecord() {
        return lastWriteVerdict == RunRecord.UNAVAILABLE || lastRunVerdict.provesRollback()
                ? lastRunVerdict
                : lastWriteVerdict;
    }
}
