package dev.ordo.sql.executor.operator;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A condition that a statement raises an error for if a row of its table lacks it. The condition reads the row from firstSlot on. */
public record RowCheck(int firstSlot, Scalar condition, SqlState errorState, String errorMessage) {
    /** The checks of one modification. existingRows are those of a row that ON CONFLICT or MERGE is about to change. */
    public record Checks(List<RowCheck> insertedRows, List<RowCheck> updatedRows, List<RowCheck> existingRows) {
        public static final Checks NONE = new Checks(List.of(), List.of(), List.of());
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
