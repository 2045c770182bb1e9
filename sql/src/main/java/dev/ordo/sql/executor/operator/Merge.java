package dev.ordo.sql.executor.operator;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.snapshot.StatementSnapshot;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the first of clauses that applies to each row of input, in which the target's key is null unless a row has matched. */
public record Merge(Operator input, Modifications.Target target, List<Clause> clauses) implements Operator {
    /** A WHEN clause. action changes at most one row, which must pass checks, and is null for DO NOTHING. */
    public record Clause(
            boolean isMatched,
            @Nullable Scalar condition,
            List<RowCheck> checks,
            @Nullable Operator action) {}

    @Override
    public Cursor open(Frame frame) {
        return new Cursor.Forwarding(input.open(frame)) {
            @Override
            public boolean next() {
                while (source.next()) {
                    if (mergeRow(frame)) {
                        return true;
                    }
                }
                return false;
            }
        };
    }

    /** Returns whether a row has been changed. */
    private boolean mergeRow(Frame frame) {
        byte[] key = (byte[]) frame.slots[target.firstSlot() + target.columnCount()];
        Operator action = findAction(key != null, frame);
        if (action == null) {
            return false;
        }
        if (key != null && ((StatementSnapshot) frame.reader).hasBegunRowChange(key)) {
            throw new SqlException(SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
                    .withHint("Ensure that not more than one source row matches any one target row.");
        }
        @Nullable Object[] oldRow = target.loadRow(frame);
        Cursor change = action.open(frame);
        boolean hasChangedRow = change.next();
        change.close();
        if (key != null) {
            target.storeRow(frame, oldRow, key); // The input expects its slots as it left them.
        }
        return hasChangedRow;
    }

    private @Nullable Operator findAction(boolean isMatched, Frame frame) {
        for (Clause clause : clauses) {
            if (clause.isMatched == isMatched && (clause.condition == null || clause.condition.isTrue(frame))) {
                RowCheck.checkRow(clause.checks, target.loadRow(frame), frame);
                return clause.action;
            }
        }
        return null;
    }

    @Override
    public String describe() {
        return "Merge on " + target.getName();
    }

    @Override
    public List<Operator> getInputs() {
        return Stream.concat(Stream.of(input), clauses.stream().flatMap(clause -> Stream.ofNullable(clause.action)))
                .toList();
    }
}
