package dev.ordo.transaction;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.statemachine.RequestTable;
import dev.ordo.storage.ReadMode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The engine's state for one client session. One thread at a time uses it and its transactions. */
public final class Connection implements AutoCloseable {
    final SiteServices site;
    final ClientContext client;

    /** The values of {@code currval}, by sequence OID. */
    final Map<Integer, Long> currentSequenceValues = new HashMap<>();

    /** The value of {@code lastval}. */
    @Nullable
    Long lastSequenceValue;

    private Attachments.@Nullable LocalClient localClient;
    private @Nullable SessionLocks sessionLocks;

    Connection(SiteServices site, ClientContext client) {
        this.site = site;
        this.client = client;
    }

    /** Begins a transaction. It takes its snapshot at its first statement. End it with a commit or a rollback. */
    public Transaction beginTransaction(TransactionOptions options) {
        return new Transaction(this, options);
    }

    /**
     * Makes the outcome of the user's requestId final, and yields whether it has committed. Like a commit, it completes
     * only when the client sees that transaction at all of its sites. It fails with 57P03 if this site is cut off.
     */
    public CompletableFuture<Boolean> resolveRequest(String requestId) {
        Message message = new Message.ResolveRequest(RequestTable.createRequestKey(client.getUserName(), requestId));
        Attachments.LocalClient requester = getLocalClient();
        long deadlineNanos = site.scheduler.getNanoTime() + Submitter.DEFAULT_TIMEOUT_NANOS;
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        Futures.whenDone(site.submitter.submit(message), delivery -> {
            if (delivery instanceof Submitter.Applied(long seqno, Outcome.Answer answer)) {
                site.attachments.awaitVisibility(requester, seqno, deadlineNanos, isVisible -> {
                    if (isVisible || !answer.value()) {
                        result.complete(answer.value());
                    } else {
                        result.completeExceptionally(Futures.createUnreachableError());
                    }
                });
            } else {
                result.completeExceptionally(Futures.createUnreachableError());
            }
        });
        return result;
    }

    /** Forgets {@code currval} and releases the session's advisory locks, as DISCARD ALL does. */
    public void resetState() {
        currentSequenceValues.clear();
        lastSequenceValue = null;
        if (sessionLocks != null) {
            sessionLocks.releaseAll();
        }
    }

    /** Releases the session's advisory locks. Its transactions must have ended. */
    @Override
    public void close() {
        resetState();
    }

    /** Returns the site's record of the client's current identity. */
    Attachments.LocalClient getLocalClient() {
        String identity = client.getClientIdentity();
        Attachments.LocalClient cached = localClient;
        if (cached == null || cached.isRetired() || !cached.getIdentity().equals(identity)) {
            cached = site.attachments.getLocalClient(identity);
            localClient = cached;
        }
        return cached;
    }

    void checkSessionLocks(ReadMode mode) {
        if (sessionLocks != null) {
            sessionLocks.checkHeld(mode);
        }
    }

    SessionLocks getSessionLocks() {
        if (sessionLocks == null) {
            sessionLocks = new SessionLocks(site);
        }
        return sessionLocks;
    }
}
