package dev.ordo.sql.executor;

import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.TracedValue;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The mutable state of one execution of one plan. */
public final class Frame {
    private static final @Nullable Object[] EMPTY = {};

    public final Execution execution;
    final @Nullable Object[] parameters;

    /** Each may hold a {@link TracedValue}, and so may each parameter. */
    public final @Nullable Object[] slots;

    /** The view that the plan's table scans read. */
    public final KeyValueTransaction reader;

    /** Set in the frame of a cost probe. A scan calls it wherever it could be paused and continued. */
    public @Nullable Consumer<Operator> pausePoint;

    /** Whether reader is a later state than that of the transaction. */
    public boolean readsLaterState;

    private @Nullable Object[] states = EMPTY;
    private @Nullable CandidateReads candidateReads;
    private @Nullable Set<SpillSpace.SpillFile> openFiles;

    public Frame(
            Execution execution, KeyValueTransaction reader, @Nullable Object[] parameters, @Nullable Object[] slots) {
        this.execution = execution;
        this.reader = reader;
        this.parameters = parameters;
        this.slots = slots;
    }

    /** Creates a frame for expressions whose slots are the columns of row. */
    public static Frame forRow(Execution execution, @Nullable Object[] row) {
        return new Frame(execution, execution.getTransaction(), EMPTY, row);
    }

    /** Creates a copy whose reads stay out of the read set, and whose temporary files this frame closes. */
    public Frame createProbeFrame() {
        Frame copy = new Frame(execution, ForwardingTransaction.withUnrecordedReads(reader), parameters, slots.clone());
        copy.openFiles = getOpenFiles();
        return copy;
    }

    public Frame createFrameOn(KeyValueTransaction laterState) {
        Frame copy = new Frame(execution, laterState, parameters, slots.clone());
        copy.openFiles = getOpenFiles();
        copy.readsLaterState = true;
        return copy;
    }

    public Set<SpillSpace.SpillFile> getOpenFiles() {
        if (openFiles == null) {
            openFiles = new HashSet<>();
        }
        return openFiles;
    }

    public CandidateReads getCandidateReads() {
        if (candidateReads == null) {
            candidateReads = new CandidateReads();
        }
        return candidateReads;
    }

    /** Deletes the temporary files that are still open, as they are after an error. */
    public void closeSpillFiles() {
        if (openFiles != null) {
            openFiles.forEach(SpillSpace.SpillFile::close);
            openFiles.clear();
        }
    }

    /** Returns what a plan node stored under stateIndex, or null. */
    public @Nullable Object getState(int stateIndex) {
        return stateIndex < states.length ? states[stateIndex] : null;
    }

    public void setState(int stateIndex, @Nullable Object state) {
        if (stateIndex >= states.length) {
            states = Arrays.copyOf(states, stateIndex * 2 + 4);
        }
        states[stateIndex] = state;
    }

    public @Nullable Object[] saveSlots(int[] indexes) {
        return selectValues(slots, indexes);
    }

    /** Returns the slots at indexes, followed by trailing. */
    public @Nullable Object[] saveSlots(int[] indexes, @Nullable Object[] trailing) {
        @Nullable Object[] row = Arrays.copyOf(saveSlots(indexes), indexes.length + trailing.length);
        System.arraycopy(trailing, 0, row, indexes.length, trailing.length);
        return row;
    }

    /** Returns the elements of row at indexes. */
    public static @Nullable Object[] selectValues(@Nullable Object[] row, int[] indexes) {
        @Nullable Object[] values = new Object[indexes.length];
        for (int i = 0; i < indexes.length; i++) {
            values[i] = row[indexes[i]];
        }
        return values;
    }

    /** Sets the slots at indexes to the leading values. */
    public void restoreSlots(int[] indexes, @Nullable Object[] values) {
        for (int i = 0; i < indexes.length; i++) {
            slots[indexes[i]] = values[i];
        }
    }

    public void clearSlots(int[] indexes) {
        for (int index : indexes) {
            slots[index] = null;
        }
    }

    /** Returns whether the slots at indexes still hold values, so that a result computed from them is valid. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasSlotValues(int[] indexes, @Nullable Object[] values) {
        for (int i = 0; i < indexes.length; i++) {
            Object value = slots[indexes[i]];
            if (value != values[i] && !Objects.equals(TracedValue.guard(value), TracedValue.guard(values[i]))) {
                return false;
            }
        }
        return true;
    }

    public @Nullable Object[] evaluateAll(Scalar[] expressions) {
        return TracedValue.guardAll(evaluateAllTraced(expressions));
    }

    public @Nullable Object[] evaluateAllTraced(Scalar[] expressions) {
        @Nullable Object[] values = new Object[expressions.length];
        for (int i = 0; i < expressions.length; i++) {
            values[i] = expressions[i].evaluateTraced(this);
        }
        return values;
    }

    public boolean areAllTrue(Scalar[] conditions) {
        for (Scalar condition : conditions) {
            if (!condition.isTrue(this)) {
                return false;
            }
        }
        return true;
    }
}
