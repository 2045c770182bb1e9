package dev.ordo.sql.executor;

import java.util.List;

/** An immutable node of a plan that produces rows. */
public interface Operator {
    /** Starts producing rows for the current values of the outer slots. An operator may be opened repeatedly. */
    Cursor open(Frame frame);

    /** Returns the line of EXPLAIN, or the empty string to omit the node. */
    String describe();

    /** Returns the operators whose rows this one consumes. */
    default List<Operator> getInputs() {
        return List.of();
    }

    /** An operator with one input. */
    interface Unary extends Operator {
        Operator input();

        @Override
        default List<Operator> getInputs() {
            return List.of(input());
        }
    }
}
