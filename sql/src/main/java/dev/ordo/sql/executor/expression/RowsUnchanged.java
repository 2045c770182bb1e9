package dev.ordo.sql.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.function.BiPredicate;

/** Whether the transaction has left the rows of a {@link RowVersions} as they were when its cursor was opened. */
public final class RowsUnchanged extends Scalar {
    private final BiPredicate<Catalog, byte[]> isRowKey;

    /** isRowKey returns whether a key belongs to a table of a catalog. */
    public RowsUnchanged(RowVersions versions, BiPredicate<Catalog, byte[]> isRowKey) {
        super(Types.BOOL, "ROWS UNCHANGED", false, List.of(versions));
        this.isRowKey = isRowKey;
    }

    @Override
    public Object compute(Frame frame) {
        return frame.readsLaterState
                || RowVersions.areCurrent(
                        requireNonNull(operands[0].evaluate(frame)),
                        frame.execution.getTransaction(),
                        key -> isRowKey.test(frame.execution.getCatalog(), key));
    }

    @Override
    public String toString() {
        return formatNode("ROWS UNCHANGED", false);
    }
}
