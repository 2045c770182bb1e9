package dev.ordo.sql.executor.operator;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.RowMonitor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run of an operator without side effects, outside the read set, that only tells whether it fits a budget. It pauses between
 * two rows of its outermost scan, and continues when the budget has grown.
 */
public final class CostProbe implements RowMonitor, AutoCloseable {
    private final Operator operator;
    private final Frame outerFrame;
    private final List<TableScan> outermostScans = new ArrayList<>();
    private @Nullable Cursor rows;
    private long chargedRowCount;
    private long rowBudget;

    /** A run that could not pause starts anew, once the budget has reached this. */
    private long minRowBudget;

    private boolean isPaused;

    /** The probe leaves outerFrame as it is. */
    CostProbe(Operator operator, Frame outerFrame) {
        this.operator = operator;
        this.outerFrame = outerFrame;
        collectOutermostScans(operator);
    }

    /** Descends through the operators whose cursors can be advanced again after their first input has thrown. */
    private void collectOutermostScans(Operator node) {
        switch (node) {
            case TableScan scan -> outermostScans.add(scan);
            case AdaptiveOperator _ -> node.getInputs().forEach(this::collectOutermostScans);
            case NestedLoop _, Operators.Filter _, Operators.Project _, Operators.Gate _, Operators.Limit _ ->
                collectOutermostScans(node.getInputs().getFirst());
            default -> {}
        }
    }

    /** Returns whether the operator ends within about newRowBudget rows, counted from its start. */
    boolean fitsBudget(long newRowBudget) {
        if (newRowBudget < minRowBudget || newRowBudget <= chargedRowCount) {
            return false;
        }
        rowBudget = newRowBudget;
        isPaused = false;
        Execution execution = outerFrame.execution;
        RowMonitor outerMonitor = execution.rowMonitor;
        execution.rowMonitor = this;
        try {
            return execution.runNested(0, this::runToEnd);
        } catch (AbandonedException e) {
            e.rethrowUnlessFrom(this);
            if (!isPaused) {
                minRowBudget = 2 * rowBudget;
                close();
            }
            return false;
        } catch (SqlException e) {
            // A data exception may stem from a row that the running plan never evaluates.
            if (!e.code().startsWith("22")) {
                throw e;
            }
            minRowBudget = Long.MAX_VALUE;
            return false;
        } finally {
            execution.rowMonitor = outerMonitor;
        }
    }

    private boolean runToEnd() {
        if (rows == null) {
            Frame frame = outerFrame.createProbeFrame();
            frame.pausePoint = this::pauseIfDue;
            rows = operator.open(frame);
        }
        boolean hasRow = true;
        while (hasRow) {
            hasRow = rows.next();
        }
        return true;
    }

    /** Called before scan advances. */
    private void pauseIfDue(Operator scan) {
        if (chargedRowCount > rowBudget && outermostScans.contains(scan)) {
            isPaused = true;
            throw new AbandonedException(this);
        }
    }

    @Override
    public void addRows(int rowCount) {
        chargedRowCount += rowCount;
        if (chargedRowCount > (outermostScans.isEmpty() ? rowBudget : 2 * rowBudget)) {
            throw new AbandonedException(this);
        }
    }

    @Override
    public void close() {
        Cursor closed = rows;
        rows = null;
        chargedRowCount = 0;
        if (closed != null) {
            // Its memory was released when it paused.
            outerFrame.execution.runNested(0, () -> {
                closed.close();
                return true;
            });
        }
    }
}
