package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.RowMonitor;
import dev.ordo.sql.trace.TracedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs preferred, and changes to an equivalent alternative that proves cheaper on the actual rows. Each time that the
 * rows charged by preferred have grown by a quarter, the {@link CostProbe} of every alternative gets a budget in proportion to them.
 * The choice depends on row counts alone, so it is the same at every site.
 *
 * @param slots all slots that the consumer reads. After a change, they identify the rows that were already returned
 */
public record AdaptiveOperator(Operator preferred, List<Alternative> alternatives, int[] slots) implements Operator {
    private static final int FIRST_PROBE_ROW_COUNT = 64;

    /** A cursor that has returned more than this stays with its operator. */
    private static final int MAX_RETURNED_BYTES = 1 << 20;

    /**
     * An operator with the same rows as the preferred one, and the same order if the consumer needs it.
     *
     * @param probe an operator whose work is in proportion to that of operator
     * @param budgetRatio how many rows of probe cost as much as one of the preferred operator
     */
    public record Alternative(Operator operator, Operator probe, double budgetRatio) {}

    @Override
    public Cursor open(Frame frame) {
        return new AdaptiveCursor(frame);
    }

    @Override
    public String describe() {
        return "Adaptive";
    }

    @Override
    public List<Operator> getInputs() {
        return Stream.concat(Stream.of(preferred), alternatives.stream().map(Alternative::operator))
                .toList();
    }

    /** Returns value in a form whose equals method compares the content. */
    private static @Nullable Object toComparable(@Nullable Object value) {
        return switch (value) {
            case byte[] bytes -> ByteBuffer.wrap(bytes);
            case List<?> members ->
                members.stream()
                        .<@Nullable Object>map(AdaptiveOperator::toComparable)
                        .toList();
            case TracedValue traced -> toComparable(TracedValue.guard(traced));
            case null, default -> value;
        };
    }

    private final class AdaptiveCursor implements Cursor, RowMonitor {
        private final Frame frame;
        private final MemoryAccount memory;
        private final List<@Nullable Object[]> returnedRows = new ArrayList<>();
        /** How often the alternative's cursor still has to skip each of returnedRows; null before the change. */
        private @Nullable Map<@Nullable Object, Integer> skipCounts;

        private List<CostProbe> probes = List.of();
        private Operator operator = preferred;
        private @Nullable Cursor source;
        private @Nullable RowMonitor outerMonitor;
        private long chargedRowCount;
        private int depth;
        private long nextProbeRowCount = FIRST_PROBE_ROW_COUNT;

        AdaptiveCursor(Frame frame) {
            this.frame = frame;
            this.memory = new MemoryAccount(frame.execution);
        }

        @Override
        public boolean next() {
            if (skipCounts == null) {
                try {
                    return nextPreferred();
                } catch (AbandonedException e) {
                    e.rethrowUnlessFrom(this);
                }
                closeSource();
                skipCounts = new HashMap<>();
                for (@Nullable Object[] row : returnedRows) {
                    skipCounts.merge(toComparable(Arrays.asList(row)), 1, Integer::sum);
                }
            }
            while (advanceSource()) {
                Object row = skipCounts.isEmpty() ? null : toComparable(Arrays.asList(frame.saveSlots(slots)));
                Integer skipCount = skipCounts.remove(row);
                if (skipCount == null) {
                    return true;
                }
                if (skipCount > 1) {
                    skipCounts.put(row, skipCount - 1);
                }
            }
            return false;
        }

        private boolean nextPreferred() {
            if (memory.getByteCount() > MAX_RETURNED_BYTES) {
                return advanceSource();
            }
            outerMonitor = frame.execution.rowMonitor;
            depth = frame.execution.getDepth();
            frame.execution.rowMonitor = this;
            try {
                return advanceSource() && returnedRows.add(memory.addRow(frame.saveSlots(slots)));
            } finally {
                frame.execution.rowMonitor = outerMonitor;
            }
        }

        private boolean advanceSource() {
            if (source == null) {
                source = operator.open(frame);
            }
            return source.next();
        }

        @Override
        public void addRows(int rowCount) {
            if (outerMonitor != null) {
                outerMonitor.addRows(rowCount);
            }
            chargedRowCount += rowCount;
            // Inside a routine, a probe would run with that routine's role and search path.
            if (chargedRowCount < nextProbeRowCount || frame.execution.getDepth() != depth) {
                return;
            }
            nextProbeRowCount = chargedRowCount + Math.max(FIRST_PROBE_ROW_COUNT, chargedRowCount / 4);
            if (probes.isEmpty()) {
                probes = alternatives.stream()
                        .map(alternative -> new CostProbe(alternative.probe, frame))
                        .toList();
            }
            for (int index = 0; index < probes.size(); index++) {
                Alternative alternative = alternatives.get(index);
                if (probes.get(index).fitsBudget((long) (chargedRowCount * alternative.budgetRatio))) {
                    operator = alternative.operator;
                    throw new AbandonedException(this);
                }
            }
        }

        private void closeSource() {
            probes.forEach(CostProbe::close);
            if (source != null) {
                source.close();
                source = null;
            }
        }

        @Override
        public void close() {
            closeSource();
            memory.release();
        }
    }
}
