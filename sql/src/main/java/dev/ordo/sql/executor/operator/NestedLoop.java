package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import java.util.List;

/**
 * Opens inner for each row of outer, and so keeps the order of outer. It is the only join operator: inner is an index
 * lookup, a {@link HashLookup} or any other operator, and applies the join condition.
 *
 * @param innerSlots the slots that are set to null for an outer row without a match
 */
public record NestedLoop(Kind kind, Operator outer, Operator inner, int[] innerSlots) implements Operator {
    /** Which rows the join returns. */
    public enum Kind {
        /** The matches. */
        INNER,
        /** The matches, and the outer rows without any. */
        LEFT,
        /** The outer rows without a match. */
        ANTI
    }

    @Override
    public Cursor open(Frame frame) {
        return new Cursor.Forwarding(outer.open(frame)) {
            private Cursor matches = Cursor.EMPTY;

            @Override
            public boolean next() {
                if (matches.next()) {
                    return true;
                }
                closeMatches();
                while (source.next()) {
                    matches = inner.open(frame);
                    boolean hasMatch = matches.next();
                    if (hasMatch && kind != Kind.ANTI) {
                        return true;
                    }
                    closeMatches();
                    if (!hasMatch && kind != Kind.INNER) {
                        frame.clearSlots(innerSlots);
                        return true;
                    }
                }
                return false;
            }

            private void closeMatches() {
                matches.close();
                matches = Cursor.EMPTY;
            }

            @Override
            public void close() {
                closeMatches();
                super.close();
            }
        };
    }

    @Override
    public String describe() {
        return switch (kind) {
            case INNER -> "Nested Loop";
            case LEFT -> "Nested Loop Left Join";
            case ANTI -> "Nested Loop Anti Join";
        };
    }

    @Override
    public List<Operator> getInputs() {
        return List.of(outer, inner);
    }
}
