package dev.ordo.transaction.sequence;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.SequenceBlocks;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.statemachine.DeferredSkipTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A site's access to the counters of sequences, which it changes through the order. Its methods block. Thread-safe. */
public final class SiteSequences {
    /** A site without unused values does not answer a recall. */
    private static final long RECALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    final LocalDatabase database;
    final SequenceBlocks blocks;
    private final Submitter submitter;
    private final Scheduler scheduler;

    public SiteSequences(LocalDatabase database, SequenceBlocks blocks, Submitter submitter, Scheduler scheduler) {
        this.database = database;
        this.blocks = blocks;
        this.submitter = submitter;
        this.scheduler = scheduler;
    }

    /**
     * Takes back the values that sites have reserved and not used. Returns the latest counter of committed, once it is within the limit of
     * altered or after the timeout.
     */
    SequenceStore.Counter reclaimValues(Sequence committed, Sequence altered) {
        if (altered.isPastLimit(readLatestCounter(committed).lastValue())) {
            Futures.getOutcome(submitter
                    .submit(new Message.RecallSequenceValues(committed.oid()))
                    .join());
        }
        long deadlineNanos = scheduler.getNanoTime() + RECALL_TIMEOUT_NANOS;
        while (true) {
            long nowNanos = scheduler.getNanoTime();
            SequenceStore.Counter counter = readLatestCounter(committed);
            if (!altered.isPastLimit(counter.lastValue()) || nowNanos - deadlineNanos >= 0) {
                return counter;
            }
            Futures.createTimed(scheduler, nowNanos + POLL_INTERVAL_NANOS).join();
        }
    }

    SequenceStore.Counter readLatestCounter(Sequence sequence) {
        return database.readLatest(BlockingMode.BLOCKING, latest -> SequenceStore.readCounter(latest, sequence));
    }

    /** Returns once deferred is ordered. It throws 40001 if the earlier skips of its ticket have taken effect. */
    void deferSkip(Message.DeferSequenceSkip deferred) {
        CompletableFuture<Submitter.Delivery> delivery = submitter.submit(deferred);
        scheduler.awaitCompletion(delivery);
        if (!((Outcome.Answer) Futures.getOutcome(delivery.join())).value()) {
            throw new StatementAbort(DeferredSkipTable.createSkippedError());
        }
    }

    /** Makes sequence continue at nextValue, unless a site has reserved values after lastValue. */
    void returnValues(Sequence sequence, long nextValue, long lastValue) {
        submitter
                .submit(new Message.ReturnSequenceValues(sequence.oid(), sequence.generation(), nextValue, lastValue))
                .join();
    }
}
