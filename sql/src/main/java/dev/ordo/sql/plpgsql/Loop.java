package dev.ordo.sql.plpgsql;

import dev.ordo.sql.plpgsql.Step.Jump;
import org.jspecify.annotations.Nullable;

/** Runs body for each iteration of a loop. */
record Loop(@Nullable String label, Step body, boolean setsFound) {
    /** Prepares the iteration with index, and tells whether there is one. After a COMMIT, it may get an index again. */
    @FunctionalInterface
    interface Iterations {
        boolean prepareIteration(Activation activation, long index);
    }

    /**
     * @param remainder null, or what is left of the iteration with firstIndex
     * @param heldCount {@link Activation#getHeldCount} before the loop
     */
    @Nullable
    Jump runIterations(
            Iterations iterations, long firstIndex, @Nullable Step remainder, int heldCount, Activation activation) {
        long index = firstIndex;
        Jump jump = null;
        try {
            for (Step rest = remainder;
                    jump == null && (rest != null || iterations.prepareIteration(activation, index));
                    rest = null, index++) {
                activation.execution.chargeRows(1);
                jump = (rest != null ? rest : body).run(activation);
                jump = isAddressed(jump, Jump.Kind.CONTINUE) ? null : jump;
            }
        } catch (TransactionEnd end) {
            long currentIndex = index;
            throw end.wrapRemainder(
                    rest -> resumed -> runIterations(iterations, currentIndex, rest, resumed.getHeldCount(), resumed));
        }
        activation.releaseRows(heldCount);
        if (setsFound) {
            activation.setFound(index > 0);
        }
        return isAddressed(jump, Jump.Kind.EXIT) ? null : jump;
    }

    private boolean isAddressed(@Nullable Jump jump, Jump.Kind kind) {
        return jump != null
                && jump.kind() == kind
                && (jump.label() == null || jump.label().equals(label));
    }
}
