package dev.ordo.transaction.commit;

import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.admission.AdmissionControl;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.coordinator.consistency.LoginVisibility;
import dev.ordo.coordinator.contention.HotRows;
import dev.ordo.coordinator.contention.RowIntents;
import dev.ordo.memory.SiteMemory;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The components that a commit passes between its encoding and its answer.
 *
 * @param isEarlyAbortEnabled whether a transaction that replay cannot save is aborted before its broadcast
 * @param pendingChunkBytes the size of the site's chunks that are submitted and not answered
 */
public record CommitPath(
        int siteId,
        boolean isEarlyAbortEnabled,
        LocalDatabase database,
        Scheduler scheduler,
        Timeouts timeouts,
        Cluster cluster,
        LeaseKeeper lease,
        AdmissionControl admission,
        HeapLimit heapLimit,
        SiteMemory memory,
        AtomicLong pendingChunkBytes,
        RowIntents intents,
        Submitter submitter,
        Attachments attachments,
        LoginVisibility logins,
        HotRows hotRows,
        Counters counters) {}
