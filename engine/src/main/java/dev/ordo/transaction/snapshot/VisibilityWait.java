package dev.ordo.transaction.snapshot;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.statemachine.message.Message;
import java.util.concurrent.CompletableFuture;

/** Waits, within one timeout, until all sites of a client show a position. Its futures fail with 57P03 if this site is cut off. */
public final class VisibilityWait {
    private final ReadAuthority authority;
    private final Attachments.LocalClient client;
    private final long deadlineNanos;

    VisibilityWait(ReadAuthority authority, Attachments.LocalClient client) {
        this.authority = authority;
        this.client = client;
        this.deadlineNanos = authority.scheduler.getNanoTime() + authority.timeouts.submissionNanos();
    }

    /** Completes when the site holds a lease. A view change or a jump of the wall clock interrupts one briefly. */
    public CompletableFuture<?> awaitLease() {
        return authority.lease.awaitUsable(false, deadlineNanos).thenRun(() -> {
            if (!authority.lease.isCurrent()) {
                throw Futures.createUnreachableError();
            }
        });
    }

    /** Yields true once all sites of the client show what this site has applied. It never blocks. */
    public CompletableFuture<Boolean> awaitAppliedState() {
        return submitMessage(new Message.Barrier()).thenCompose(this::awaitDelivery);
    }

    public CompletableFuture<Submitter.Delivery> submitMessage(Message message) {
        return authority.submitter.submit(message, deadlineNanos - authority.scheduler.getNanoTime(), null);
    }

    /** Yields true once all sites of the client show delivery. */
    public CompletableFuture<Boolean> awaitDelivery(Submitter.Delivery delivery) {
        if (!(delivery instanceof Submitter.Applied applied)) {
            throw Futures.createUnreachableError();
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        authority.attachments.awaitVisibility(client, applied.seqno(), deadlineNanos, isVisible -> {
            if (isVisible) {
                result.complete(true);
            } else {
                result.completeExceptionally(Futures.createUnreachableError());
            }
        });
        return result;
    }

    /** Returns whether twice the timeout has passed, as after a long pause of this process. */
    public boolean isOverdue() {
        return authority.scheduler.getNanoTime() - deadlineNanos > authority.timeouts.submissionNanos();
    }
}
