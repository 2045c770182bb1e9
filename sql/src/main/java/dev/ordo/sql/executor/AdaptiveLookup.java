package dev.ordo.sql.executor;

import java.util.List;

/**
 * Looks rows up through an index, until those lookups have cost more than the hash table of hashed would. As in {@link
 * Adaptive}, a {@link Trial} decides that.
 */
public record AdaptiveLookup(Operator indexed, HashLookup hashed, int stateIndex) implements Operator {
    private static final int FIRST_TRIAL_OPEN_COUNT = 256;

    /** Bounds the size of the hash table. */
    private static final int MAX_TRIAL_OPEN_COUNT = 32_768;

    private static final class State {
        long openCount;
        boolean usesHashTable;
    }

    @Override
    public Cursor open(Frame frame) {
        State state = frame.getState(stateIndex) instanceof State existing ? existing : new State();
        frame.setState(stateIndex, state);
        long openCount = ++state.openCount;
        if (!state.usesHashTable
                && Long.bitCount(openCount) == 1
                && openCount >= FIRST_TRIAL_OPEN_COUNT
                && openCount <= MAX_TRIAL_OPEN_COUNT) {
            state.usesHashTable = Trial.fitsBudget(hashed.input(), openCount, frame);
        }
        return (state.usesHashTable ? hashed : indexed).open(frame);
    }

    @Override
    public String describe() {
        return "Adaptive";
    }

    @Override
    public List<Operator> getInputs() {
        return List.of(indexed, hashed);
    }
}
