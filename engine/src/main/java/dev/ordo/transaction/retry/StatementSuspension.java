package dev.ordo.transaction.retry;

import java.util.concurrent.CompletableFuture;

/** Tells the caller of a statement to call again once the future has completed. The statement has had no effect yet. */
public final class StatementSuspension extends RuntimeException {
    public final CompletableFuture<?> future;

    public StatementSuspension(CompletableFuture<?> future) {
        super("the statement is suspended", null, false, false);
        this.future = future;
    }
}
