package dev.ordo.sql.executor.expression;

import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.ProcedureCalls;
import dev.ordo.sql.executor.Scalar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The call of CALL. When a suspended procedure continues, the arguments are not evaluated again. */
public final class ProcedureCall extends Scalar {
    public ProcedureCall(Scalar call) {
        super(call.getType(), "CALL", true, List.of(call));
    }

    @Override
    public @Nullable Object compute(Frame frame) {
        ProcedureCalls.Continuation continuation =
                frame.execution.getProcedureCalls().takeContinuation(frame.execution);
        return continuation == null ? operands[0].compute(frame) : continuation.resumeCall(frame.execution);
    }

    @Override
    public String toString() {
        return operands[0].toString();
    }
}
