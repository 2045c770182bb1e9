package dev.ordo.statemachine.evaluation;

import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.message.StepTrace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reads of a commit that may give other results than in its first execution, by step. */
public final class ChangedReads {
    private final List<Step> steps;
    private final @Nullable Read[] firstReads;
    private final @Nullable BitSet[] tracedRows;

    public ChangedReads(List<Step> steps) {
        this.steps = steps;
        this.firstReads = new Read[steps.size()];
        this.tracedRows = new BitSet[steps.size()];
    }

    /** Adds a read of a step. Returns whether its trace accounts for all of them so far. If not, its other reads do not matter. */
    public boolean addRead(int stepIndex, Read read) {
        Step step = steps.get(stepIndex);
        StepTrace trace = step.trace();
        int row = trace == null ? -1 : trace.findInput(step, read);
        BitSet rows = row < 0 ? null : firstReads[stepIndex] == null ? new BitSet() : tracedRows[stepIndex];
        if (firstReads[stepIndex] == null) {
            firstReads[stepIndex] = read;
        }
        tracedRows[stepIndex] = rows;
        if (rows != null) {
            rows.set(row);
        }
        return rows != null;
    }

    /** Tests a read. With isCounted, only the row count of a range matters. */
    @FunctionalInterface
    public interface ReadTest {
        boolean hasChanged(Read read, boolean isCounted);
    }

    /** Adds the changed reads of a step, as far as they matter. */
    public void addReads(int stepIndex, ReadTest test) {
        Step step = steps.get(stepIndex);
        StepTrace trace = step.trace();
        for (int i = 0; i < step.reads().size(); i++) {
            Read read = step.reads().get(i);
            if (test.hasChanged(read, trace != null && trace.isCountedRange(i)) && !addRead(stepIndex, read)) {
                return;
            }
        }
    }

    ChangedReads copy() {
        ChangedReads copy = new ChangedReads(steps);
        for (int index = 0; index < firstReads.length; index++) {
            BitSet rows = tracedRows[index];
            copy.firstReads[index] = firstReads[index];
            copy.tracedRows[index] = rows == null ? null : (BitSet) rows.clone();
        }
        return copy;
    }

    boolean hasSameReads(ChangedReads other) {
        return Arrays.equals(firstReads, other.firstReads) && Arrays.equals(tracedRows, other.tracedRows);
    }

    /** Makes a step run in full, because of read. */
    public void requireExecution(int stepIndex, Read read) {
        firstReads[stepIndex] = read;
        tracedRows[stepIndex] = null;
    }

    /** Returns whether a step has a changed read for which its trace does not account. */
    public boolean needsExecution(int stepIndex) {
        return firstReads[stepIndex] != null && tracedRows[stepIndex] == null;
    }

    public @Nullable Read findFirstRead(int stepIndex) {
        return firstReads[stepIndex];
    }

    /** Returns the changed {@link StepTrace#findInput inputs} of a step's trace, or null unless they are all of its changed reads. */
    public @Nullable BitSet findTracedRows(int stepIndex) {
        return tracedRows[stepIndex];
    }

    /** Returns the key of the first changed read, or null if there is none. */
    public byte @Nullable [] findFirstKey() {
        for (Read read : firstReads) {
            if (read != null) {
                return read.key();
            }
        }
        return null;
    }

    /** Returns, by step, the key of its first changed read or null. */
    List<byte @Nullable []> listFirstKeys() {
        List<byte @Nullable []> keys = new ArrayList<>(firstReads.length);
        for (Read read : firstReads) {
            keys.add(read == null ? null : read.key());
        }
        return keys;
    }
}
