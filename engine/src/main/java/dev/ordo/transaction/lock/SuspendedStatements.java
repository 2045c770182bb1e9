package dev.ordo.transaction.lock;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.error.SqlException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Resumes a statement that waits for locks before their grant only if it has something to do. Thread-safe. */
final class SuspendedStatements {
    private final Map<LockSession, CompletableFuture<Void>> wakeUpsBySession = new ConcurrentHashMap<>();

    /** Returns a future that completes with condition, when the statement is interrupted, or when its lock has a new holder. It never fails. */
    CompletableFuture<Void> suspendStatement(LockSession session, CompletableFuture<?> condition) {
        CompletableFuture<Void> wakeUp = new CompletableFuture<>();
        wakeUpsBySession.put(session, wakeUp);
        var _ = condition.whenComplete((_, _) -> resumeStatement(session, wakeUp));
        return wakeUp;
    }

    private void resumeStatement(LockSession session, CompletableFuture<Void> wakeUp) {
        wakeUpsBySession.remove(session, wakeUp);
        Futures.complete(wakeUp);
    }

    void tick() {
        wakeUpsBySession.forEach((session, wakeUp) -> {
            if (session.hasNewHolder() || isInterrupted(session)) {
                resumeStatement(session, wakeUp);
            }
        });
    }

    private static boolean isInterrupted(LockSession session) {
        try {
            session.client.checkInterrupted();
            return false;
        } catch (SqlException _) {
            return true;
        }
    }
}
