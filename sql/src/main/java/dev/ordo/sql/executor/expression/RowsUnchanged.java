package dev.ordo.sql.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Types;
import java.util.List;

/** Whether the transaction has left the rows of a {@link RowVersions} as they were when its cursor was opened. */
public final class RowsUnchanged extends Scalar {
    public RowsUnchanged(RowVersions versions) {
        super(Types.BOOL, "ROWS UNCHANGED", false, List.of(versions));
    }

    @Override
    public Object compute(Frame frame) {
        return frame.readsLaterState
                || RowVersions.areCurrent(
                        requireNonNull(operands[0].evaluate(frame)),
                        frame.execution.getTransaction(),
                        frame.execution::getCatalog);
    }

    @Override
    public String toString() {
        return formatNode("ROWS UNCHANGED", false);
    }
}
