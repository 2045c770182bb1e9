package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.RowMonitor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks rows up through an index, until those lookups have cost more than the hash table of hashed would. As in {@link
 * AdaptiveOperator}, a {@link CostProbe} decides that.
 */
public record AdaptiveLookup(Operator indexed, HashLookup hashed, int stateIndex) implements Operator {
    private static final int FIRST_PROBE_ROW_COUNT = 256;

    /** Bounds the size of the hash table. */
    private static final int MAX_PROBE_ROW_COUNT = 32_768;

    /** Counts the rows that the lookups charge. */
    private static final class State implements RowMonitor {
        long chargedRowCount;
        long nextProbeRowCount = FIRST_PROBE_ROW_COUNT;
        boolean usesHashTable;

        @Nullable
        RowMonitor outerMonitor;

        @Override
        public void addRows(int rowCount) {
            chargedRowCount += rowCount;
            if (outerMonitor != null) {
                outerMonitor.addRows(rowCount);
            }
        }
    }

    @Override
    public Cursor open(Frame frame) {
        State state = frame.getState(stateIndex) instanceof State existing ? existing : new State();
        frame.setState(stateIndex, state);
        if (!state.usesHashTable
                && ++state.chargedRowCount >= state.nextProbeRowCount
                && state.nextProbeRowCount <= MAX_PROBE_ROW_COUNT) {
            try (CostProbe probe = new CostProbe(
                    hashed.input() instanceof TableScan scan ? scan.withEntriesOnly() : hashed.input(), frame)) {
                state.usesHashTable = probe.fitsBudget(state.nextProbeRowCount);
            }
            state.nextProbeRowCount *= 2;
        }
        if (state.usesHashTable) {
            return hashed.open(frame);
        }
        return new Cursor.Forwarding(indexed.open(frame)) {
            @Override
            public boolean next() {
                state.outerMonitor = frame.execution.rowMonitor;
                frame.execution.rowMonitor = state;
                try {
                    return source.next();
                } finally {
                    frame.execution.rowMonitor = state.outerMonitor;
                }
            }
        };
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
