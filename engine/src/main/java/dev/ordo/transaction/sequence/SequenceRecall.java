package dev.ordo.transaction.sequence;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.engine.SiteServices;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.statemachine.Message;
import dev.ordo.storage.BlockingMode;
import java.util.concurrent.TimeUnit;

/** Takes back the values of a sequence that sites have reserved and not used, so that a lower limit fits its counter. */
public final class SequenceRecall {
    /** A site without unused values does not answer. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private SequenceRecall() {}

    /** Returns the latest counter of committed, once it is within the limit of altered or after the timeout. It blocks. */
    public static SequenceStore.Counter reclaimValues(SiteServices site, Sequence committed, Sequence altered) {
        if (altered.isPastLimit(readLatestCounter(site, committed).lastValue())) {
            Futures.getOutcome(site.submitter
                    .submit(new Message.RecallSequenceValues(committed.oid()))
                    .join());
        }
        long deadlineNanos = site.scheduler.getNanoTime() + TIMEOUT_NANOS;
        while (true) {
            long nowNanos = site.scheduler.getNanoTime();
            SequenceStore.Counter counter = readLatestCounter(site, committed);
            if (!altered.isPastLimit(counter.lastValue()) || nowNanos - deadlineNanos >= 0) {
                return counter;
            }
            Futures.createTimed(site.scheduler, nowNanos + POLL_INTERVAL_NANOS).join();
        }
    }

    static SequenceStore.Counter readLatestCounter(SiteServices site, Sequence sequence) {
        return site.readLatest(BlockingMode.BLOCKING, latest -> SequenceStore.readCounter(latest, sequence));
    }
}
