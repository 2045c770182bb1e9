package dev.ordo.statemachine.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import dev.ordo.statemachine.message.RowLockRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Searches the graph of the sessions that wait for each other, for advisory locks and row locks alike. */
final class DeadlockDetector {
    /** A session waits for one request, but the release of one that it has given up may still be on its way. */
    private static final Comparator<LockRequest> PRECEDENCE = Comparator.<LockRequest>comparingLong(
                    request -> Objects.requireNonNullElse(request.advisoryLockId, Long.MAX_VALUE))
            .thenComparingLong(request -> request.ticket);

    private final ListMultimap<Long, LockRequest> requestsBySession;

    DeadlockDetector(ListMultimap<Long, LockRequest> requestsBySession) {
        this.requestsBySession = requestsBySession;
    }

    /** Returns the request to cancel if the session of request, which is queued, waits for itself, and otherwise null. It prefers a weak or preemptible one. */
    @Nullable
    LockRequest findVictim(LockRequest request) {
        Set<Long> reachedSessionIds = new HashSet<>();
        List<LockRequest> reachedRequests = new ArrayList<>(List.of(request));

        for (int index = 0; index < reachedRequests.size(); index++) {
            for (long sessionId : listAwaitedSessionIds(reachedRequests.get(index))) {
                if (reachedSessionIds.add(sessionId) && sessionId != request.sessionId) {
                    requestsBySession.get(sessionId).stream()
                            .filter(other -> !other.isGranted)
                            .max(PRECEDENCE)
                            .ifPresent(reachedRequests::add);
                }
            }
        }

        return reachedSessionIds.contains(request.sessionId)
                ? reachedRequests.stream()
                        .filter(other -> other.kind != RowLockRequest.Kind.NORMAL)
                        .max(PRECEDENCE)
                        .orElse(request)
                : null;
    }

    private List<Long> listAwaitedSessionIds(LockRequest request) {
        LockQueue.Entry waiter = request.getAwaitedEntry();
        LockQueue queue = requireNonNull(waiter.queue);
        // An advisory lock has two modes, so its waiter waits for every holder. A holder overtakes the other waiters.
        int modeMask = request.advisoryLockId != null
                ? -1
                : queue.isHeldBy(request.sessionId, requestsBySession.get(request.sessionId))
                        ? LockModes.getConflictMask(waiter.mode)
                        : queue.computeAwaitedModeMask(waiter);
        return queue.listHolders().stream()
                .filter(holder -> (modeMask & 1 << holder.mode) != 0 && holder.request.sessionId != request.sessionId)
                .map(holder -> holder.request.sessionId)
                .toList();
    }
}
