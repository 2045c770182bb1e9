package dev.ordo.statemachine.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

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

    /** Returns whether the session of request, which is queued, waits for itself. */
    boolean closesCycle(LockRequest request) {
        Set<Long> reachedSessionIds = new HashSet<>();
        Deque<LockRequest> pendingRequests = new ArrayDeque<>(List.of(request));
        while (!pendingRequests.isEmpty()) {
            for (long sessionId : listAwaitedSessionIds(pendingRequests.remove())) {
                if (sessionId == request.sessionId) {
                    return true;
                }
                if (reachedSessionIds.add(sessionId)) {
                    requestsBySession.get(sessionId).stream()
                            .filter(other -> !other.isGranted)
                            .max(PRECEDENCE)
                            .ifPresent(pendingRequests::add);
                }
            }
        }
        return false;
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
