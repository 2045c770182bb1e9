package dev.ordo.sql.executor;

import dev.ordo.sql.ProcedureProgress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls of one statement that COMMIT and ROLLBACK can suspend; see {@link ProcedureProgress}. */
public final class ProcedureCalls {
    /** The rest of a suspended call. It can run any number of times. */
    @FunctionalInterface
    public interface Continuation {
        @Nullable
        Object resumeCall(Execution execution);
    }

    /** The number of running procedures and DO blocks. */
    public int procedureDepth;

    /** The number of running functions and blocks with exception handlers, inside which no transaction can end. */
    public int atomicDepth;

    /** What the next CALL or DO inside a procedure continues, or null. */
    public @Nullable Continuation suspendedCall;

    /** Runs action, inside which no transaction can end. */
    public <T extends @Nullable Object> T runAtomically(Supplier<T> action) {
        atomicDepth++;
        try {
            return action.get();
        } finally {
            atomicDepth--;
        }
    }

    /** Returns what the CALL or DO that is about to start has to run instead, or null. */
    public @Nullable Continuation takeContinuation(Execution execution) {
        ProcedureProgress progress = procedureDepth + atomicDepth == 0 ? execution.findProcedureProgress() : null;
        if (progress == null) {
            Continuation continuation = suspendedCall;
            suspendedCall = null;
            return continuation;
        }
        progress.end = null;
        if (progress.start == null) {
            return null;
        }
        execution.denyReplay("a procedure that ends its transaction");
        return (Continuation) progress.start.continuation();
    }
}
