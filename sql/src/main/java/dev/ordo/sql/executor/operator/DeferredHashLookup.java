package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import java.util.List;

/** Opens indexed for the first lookupCount lookups of a statement, and then hashed, which has the same rows. */
public record DeferredHashLookup(Operator indexed, Operator hashed, long lookupCount, int stateIndex)
        implements Operator {
    @Override
    public Cursor open(Frame frame) {
        long openCount = frame.getState(stateIndex) instanceof Long count ? count : 0;
        if (openCount == lookupCount) {
            return hashed.open(frame);
        }
        frame.setState(stateIndex, openCount + 1);
        return indexed.open(frame);
    }

    @Override
    public String describe() {
        return "Adaptive: hash after " + lookupCount + " lookups";
    }

    @Override
    public List<Operator> getInputs() {
        return List.of(indexed, hashed);
    }
}
