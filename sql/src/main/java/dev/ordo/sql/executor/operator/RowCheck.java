package dev.ordo.sql.executor.operator;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A condition that a statement raises an error for if a row of its table lacks it. The condition reads the row from firstSlot on. */
public record RowCheck(int firstSlot, Scalar condition, SqlState errorState, String errorMessage) {
    /**
     * The checks of one modification. The first two precede the table's constraints.
     *
     * @param existingRows for a row that ON CONFLICT is about to change
     * @param writtenRows for an inserted or updated row that has passed the constraints
     */
    public record Checks(
            List<RowCheck> insertedRows,
            List<RowCheck> updatedRows,
            List<RowCheck> existingRows,
            List<RowCheck> writtenRows) {
        public static final Checks NONE = new Checks(List.of(), List.of(), List.of(), List.of());
    }

    public static void checkRow(List<RowCheck> checks, @Nullable Object[] row, Frame frame) {
        for (int i = 0; i < checks.size(); i++) {
            RowCheck check = checks.get(i);
            System.arraycopy(row, 0, frame.slots, check.firstSlot, row.length);
            if (!check.condition.isTrue(frame)) {
                throw new SqlException(check.errorState, check.errorMessage);
            }
        }
    }
}
