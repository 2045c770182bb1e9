package dev.ordo.transaction.snapshot;

import dev.ordo.coordinator.Counters;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.coordinator.consistency.SeqnoWaiters;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.Store;

/** Decides, for all connections of a site, whether its state is current enough to answer from. Thread-safe. */
public final class ReadAuthority {
    final Store store;
    final Scheduler scheduler;
    final Timeouts timeouts;
    final Submitter submitter;
    final LeaseKeeper lease;
    final Attachments attachments;
    final SeqnoWaiters seqnoWaiters;
    final StateConfirmation confirmation;
    private final int siteId;
    private final Counters counters;

    public ReadAuthority(
            int siteId,
            Store store,
            Scheduler scheduler,
            Timeouts timeouts,
            Submitter submitter,
            LeaseKeeper lease,
            Attachments attachments,
            SeqnoWaiters seqnoWaiters,
            StateConfirmation confirmation,
            Counters counters) {
        this.siteId = siteId;
        this.store = store;
        this.scheduler = scheduler;
        this.timeouts = timeouts;
        this.submitter = submitter;
        this.lease = lease;
        this.attachments = attachments;
        this.seqnoWaiters = seqnoWaiters;
        this.confirmation = confirmation;
        this.counters = counters;
    }

    /** Counts and returns the error of a site that is cut off or recovering. */
    SqlException createRefusal(boolean isUpdate) {
        counters.cutOffRefusals.increment();
        String reason = "site %d is not in contact with a majority, or is catching up".formatted(siteId);
        return isUpdate
                ? new SqlException(SqlState.READ_ONLY_SQL_TRANSACTION, "update not submitted: " + reason)
                        .withHint("Use another site.")
                : new SqlException(SqlState.CANNOT_CONNECT_NOW, "read refused: " + reason)
                        .withHint("Use another site, or SET ordo.read_mode = 'stale'.");
    }
}
