package dev.ordo.sql.plpgsql;

import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.ProcedureCalls;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Unwinds the running procedures at COMMIT or ROLLBACK. Each enclosing construct adds what is left of it to the continuation. */
@SuppressWarnings("serial")
final class TransactionEnd extends RuntimeException {
    /** Runs statement, a CALL or DO, again, so that it continues call. */
    private record ResumedCall(Step statement, ProcedureCalls.Continuation call) implements Step {
        @Override
        public @Nullable Jump run(Activation activation) {
            activation.execution.getProcedureCalls().suspendedCall = call;
            return statement.run(activation);
        }
    }

    private final boolean isCommit;

    /** What is left of the statements of the current procedure that have been unwound so far. */
    private Step remainder = _ -> null;

    /** A call that has been unwound, until the statement that has made it is known. */
    private ProcedureCalls.@Nullable Continuation suspendedCall;

    private TransactionEnd(boolean isCommit) {
        super(null, null, false, false);
        this.isCommit = isCommit;
    }

    static Step createStep(boolean isCommit) {
        return activation -> {
            Execution execution = activation.execution;
            execution.denyReplay("a procedure that ends its transaction");
            ProcedureProgress progress = execution.findProcedureProgress();
            if (progress == null || execution.getProcedureCalls().atomicDepth > 0) {
                throw new SqlException(SqlState.INVALID_TRANSACTION_TERMINATION, "invalid transaction termination")
                        .withHint(
                                "Only a CALL or DO that is a transaction of its own, without a request id, can end it, and not inside a function or a block with exception handlers.");
            }
            if (progress.isComplete) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
            }
            activation.checkNoOpenQuery();
            throw new TransactionEnd(isCommit);
        };
    }

    /** Records that the first of steps was running. */
    TransactionEnd continueWith(List<Step> steps) {
        ProcedureCalls.Continuation call = suspendedCall;
        suspendedCall = null;
        List<Step> remainingSteps = new ArrayList<>(steps);
        remainingSteps.set(
                0,
                call == null
                        ? remainder
                        : new ResumedCall(
                                steps.getFirst() instanceof ResumedCall resumed ? resumed.statement : steps.getFirst(),
                                call));
        remainder = Step.ofAll(remainingSteps);
        return this;
    }

    /** Records that the remainder was running inside a loop or block, which wrapper adds to it. */
    TransactionEnd wrapRemainder(UnaryOperator<Step> wrapper) {
        remainder = wrapper.apply(remainder);
        return this;
    }

    /** Replaces the call that has just been unwound by the result of wrapper. */
    TransactionEnd wrapCall(UnaryOperator<ProcedureCalls.Continuation> wrapper) {
        suspendedCall = wrapper.apply(Objects.requireNonNull(suspendedCall));
        return this;
    }

    /** Runs body, which is that of a procedure or DO block that may end the transaction, and returns its output parameters. */
    static @Nullable Object runProcedure(Step body, Activation activation, int levelCount) {
        Execution execution = activation.execution;
        ProcedureCalls calls = execution.getProcedureCalls();
        calls.procedureDepth++;
        try {
            activation.runBody(body);
            return activation.resultType.isSameAs(Types.VOID) ? "" : activation.collectOutputs();
        } catch (TransactionEnd end) {
            Step remainder = end.remainder;
            Function<Execution, Activation> savedState = activation.saveState();
            end.suspendedCall = next -> next.<@Nullable Object>runNested(
                    levelCount, () -> runProcedure(remainder, savedState.apply(next), levelCount));
            if (calls.procedureDepth > 1) {
                throw end;
            }
            Objects.requireNonNull(execution.findProcedureProgress()).end =
                    new ProcedureProgress.Boundary(end.isCommit, end.suspendedCall);
            return null;
        } finally {
            calls.procedureDepth--;
        }
    }
}
