package dev.ordo.transaction.lock;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.coordinator.consistency.SeqnoWaiters;
import dev.ordo.coordinator.contention.RowIntents;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** What the sessions of a site share to take locks through the order. Thread-safe. */
public final class LockManager {
    final LocalDatabase database;
    final Scheduler scheduler;
    final Timeouts timeouts;
    final Submitter submitter;
    final LeaseKeeper lease;
    final SeqnoWaiters seqnoWaiters;
    final RowIntents intents;
    final RandomGenerator random;

    /** The workers that wait for an advisory lock. */
    final Map<Long, Thread> waitersByTicket = new ConcurrentHashMap<>();

    /** random must be thread-safe. */
    public LockManager(
            LocalDatabase database,
            Scheduler scheduler,
            Timeouts timeouts,
            Submitter submitter,
            LeaseKeeper lease,
            SeqnoWaiters seqnoWaiters,
            RowIntents intents,
            RandomGenerator random) {
        this.database = database;
        this.scheduler = scheduler;
        this.timeouts = timeouts;
        this.submitter = submitter;
        this.lease = lease;
        this.seqnoWaiters = seqnoWaiters;
        this.intents = intents;
        this.random = random;
        database.stateMachine.getLocks().setTicketListener(ticket -> LockSupport.unpark(waitersByTicket.get(ticket)));
    }
}
