package dev.ordo.sql.plpgsql;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A compiled statement. */
@FunctionalInterface
interface Step {
    long STEP_COST = 40;

    /** Runs the statement, and returns null if control goes on to the next one. */
    @Nullable
    Jump run(Activation activation);

    /** A transfer of control. label is null for the innermost loop. */
    record Jump(Kind kind, @Nullable String label) {
        static final Jump RETURN = new Jump(Kind.RETURN, null);

        enum Kind {
            EXIT,
            CONTINUE,
            RETURN
        }
    }

    /** Returns the step that runs action and goes on. */
    static Step of(Consumer<Activation> action) {
        return activation -> {
            action.accept(activation);
            return null;
        };
    }

    /** Returns the step that runs steps in order until one jumps. */
    static Step ofAll(List<Step> steps) {
        return activation -> {
            activation.execution.chargeCost(STEP_COST * steps.size());
            for (int index = 0; index < steps.size(); index++) {
                try {
                    Jump jump = steps.get(index).run(activation);
                    if (jump != null) {
                        return jump;
                    }
                } catch (TransactionEnd end) {
                    throw end.continueWith(steps.subList(index, steps.size()));
                }
            }
            return null;
        };
    }
}
