package dev.ordo.coordinator.contention;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.statemachine.message.Message;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders the attempts of schema changes, which all conflict. After a conflict, those of this site run one at a time, oldest first,
 * and the sites alternate through the {@link TurnQueue} of the catalog's version key. It only delays attempts: certification
 * still decides each outcome. Thread-safe.
 */
public final class SchemaChangeQueue {
    private static final byte[] VERSION_KEY = CatalogKeys.getVersionKey();

    /** A ticket leaves the queue this long after its last {@link Ticket#awaitTurn}, so that slow DDL does not block the others. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The first ticket yields to other sites for this long, unless it has conflicted and so requests a turn of its own. */
    private static final long MAX_YIELD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A schema change without a ticket yields for this long, which leaves its commit time to answer. */
    private static final long MAX_UNQUEUED_YIELD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Another site starves once the schema changes of this one have met its turns for this long, without a pause of {@link #MAX_STARVATION_GAP_NANOS}. */
    private static final long STARVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_STARVATION_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Ends the retries against schema changes that neither queue nor yield. */
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A site keeps its turn for this long after an attempt has ended, since the next attempt enters the queue again. */
    private static final long RELEASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long FIRST_TICKET_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Scheduler scheduler;
    private final Submitter submitter;
    private final RowIntents intents;

    /** Its monitor guards the mutable fields of this queue and its tickets. */
    private final TreeSet<Ticket> tickets = new TreeSet<>(Comparator.comparingLong(ticket -> ticket.index));

    private long ticketCount;

    /** The last request or release of a turn. */
    private CompletableFuture<?> turnRequest = Futures.DONE;

    // The current series of calls of recordPassedTurn that have met another site's turn.
    private long firstPassedTurnNanos;
    private @Nullable Long lastPassedTurnNanos;

    public SchemaChangeQueue(Scheduler scheduler, Submitter submitter, RowIntents intents) {
        this.scheduler = scheduler;
        this.submitter = submitter;
        this.intents = intents;
    }

    public Ticket createTicket() {
        synchronized (tickets) {
            return new Ticket(++ticketCount);
        }
    }

    /** For a schema change without a ticket: returns a future that completes once no other site has the turn, or after a timeout. */
    public CompletableFuture<Void> awaitOtherSitesTurn() {
        CompletableFuture<Void> end = new CompletableFuture<>();
        pollTurn(scheduler.getNanoTime() + MAX_UNQUEUED_YIELD_NANOS, end);
        return end;
    }

    /** Notes that a schema change that rarely yields is about to commit, and returns whether such changes starve the site that has the turn. */
    public boolean recordPassedTurn() {
        if (!intents.isReservedForOtherSite(VERSION_KEY)) {
            return false;
        }
        synchronized (tickets) {
            long nowNanos = scheduler.getNanoTime();
            if (lastPassedTurnNanos == null || nowNanos - lastPassedTurnNanos > MAX_STARVATION_GAP_NANOS) {
                firstPassedTurnNanos = nowNanos;
            }
            lastPassedTurnNanos = nowNanos;
            return nowNanos - firstPassedTurnNanos >= STARVATION_NANOS;
        }
    }

    /** Only a write ends a turn by itself. A retry that fails or has no effect would leave the other sites waiting for its timeout. */
    private void releaseUnusedTurn() {
        synchronized (tickets) {
            if (tickets.isEmpty() && turnRequest.isDone() && intents.hasRequestedTurn(VERSION_KEY)) {
                turnRequest = submitter.submit(new Message.ReleaseTurn(VERSION_KEY));
            }
        }
    }

    private void pollTurn(long deadlineNanos, CompletableFuture<Void> end) {
        if (intents.isReservedForOtherSite(VERSION_KEY) && scheduler.getNanoTime() - deadlineNanos < 0) {
            scheduler.schedule(() -> pollTurn(deadlineNanos, end), FIRST_TICKET_POLL_NANOS);
        } else {
            Futures.complete(end);
        }
    }

    /** The priority of one transaction, in all of its attempts. */
    public final class Ticket {
        private final long index;

        /** The time of its creation, or of the last commit of an older ticket. */
        private long progressNanos = scheduler.getNanoTime();

        private long lastPollNanos;
        private @Nullable Long yieldStartNanos;
        private boolean hasConflicted;
        private CompletableFuture<Void> wait = Futures.DONE;

        private Ticket(long index) {
            this.index = index;
        }

        public void recordConflict() {
            synchronized (tickets) {
                hasConflicted = true;
            }
        }

        public boolean hasTimedOut() {
            synchronized (tickets) {
                return scheduler.getNanoTime() - progressNanos > PROGRESS_TIMEOUT_NANOS;
            }
        }

        /** Call it before each attempt, until the future is complete at once. The future never fails. */
        public CompletableFuture<Void> awaitTurn() {
            synchronized (tickets) {
                long nowNanos = scheduler.getNanoTime();
                while (!tickets.isEmpty() && nowNanos - tickets.first().lastPollNanos > IDLE_TIMEOUT_NANOS) {
                    tickets.removeFirst();
                }
                boolean isContended =
                        hasConflicted || !tickets.isEmpty() || intents.isReservedForOtherSite(VERSION_KEY);
                if (!isContended || hasTimedOut()) {
                    return Futures.DONE;
                }
                lastPollNanos = nowNanos;
                tickets.add(this);
                if (tickets.first().index != index) {
                    wait = Futures.createTimed(scheduler, nowNanos + POLL_NANOS);
                    return wait;
                }
                if (hasConflicted && turnRequest.isDone() && !intents.hasRequestedTurn(VERSION_KEY)) {
                    turnRequest = submitter.submit(new Message.RequestTurn(VERSION_KEY));
                }
                return awaitOtherSites();
            }
        }

        /** As {@link #awaitTurn}, without entering the queue: for an attempt that has run already, and would be outdated after that. */
        public CompletableFuture<Void> awaitOtherSites() {
            synchronized (tickets) {
                long nowNanos = scheduler.getNanoTime();
                yieldStartNanos = yieldStartNanos != null ? yieldStartNanos : Long.valueOf(nowNanos);
                return intents.isReservedForOtherSite(VERSION_KEY)
                                && (hasConflicted || nowNanos - yieldStartNanos < MAX_YIELD_NANOS)
                        ? Futures.createTimed(scheduler, nowNanos + FIRST_TICKET_POLL_NANOS)
                        : Futures.DONE;
            }
        }

        /** Call it when an attempt has ended. A later attempt enters the queue with the same priority. */
        public void leaveQueue(boolean isCommitted) {
            CompletableFuture<Void> nextWait = Futures.DONE;
            synchronized (tickets) {
                if (intents.canReleaseTurns() && (!turnRequest.isDone() || intents.hasRequestedTurn(VERSION_KEY))) {
                    var _ = turnRequest.thenRun(
                            () -> scheduler.schedule(SchemaChangeQueue.this::releaseUnusedTurn, RELEASE_DELAY_NANOS));
                }
                if (tickets.remove(this) && isCommitted && !tickets.isEmpty()) {
                    long nowNanos = scheduler.getNanoTime();
                    tickets.tailSet(this).forEach(younger -> younger.progressNanos = nowNanos);
                    nextWait = tickets.first().wait;
                }
            }
            Futures.complete(nextWait);
        }
    }
}
