package dev.ordo.sql.executor;

import dev.ordo.sql.error.SqlException;

/** A run of an operator without side effects, outside the read set, that only tells whether it fits a budget. */
final class Trial implements RowMonitor {
    private long remainingRowCount;

    private Trial(long rowBudget) {
        this.remainingRowCount = rowBudget;
    }

    /** Returns whether operator ends before it has charged more than rowBudget rows. It leaves frame as it is. */
    static boolean fitsBudget(Operator operator, long rowBudget, Frame frame) {
        Execution execution = frame.execution;
        Frame trialFrame = new Frame(
                execution,
                ForwardingTransaction.withUnrecordedReads(frame.reader),
                frame.parameters,
                frame.slots.clone());
        RowMonitor outerMonitor = execution.rowMonitor;
        Trial trial = new Trial(rowBudget);
        execution.rowMonitor = trial;
        try {
            return execution.runNested(0, () -> {
                try (Cursor rows = operator.open(trialFrame)) {
                    boolean hasRow = true;
                    while (hasRow) {
                        hasRow = rows.next();
                    }
                }
                return true;
            });
        } catch (AbandonedException e) {
            e.rethrowUnlessFrom(trial);
            return false;
        } catch (SqlException e) {
            // A data exception may stem from a row that the running plan never evaluates.
            if (!e.code().startsWith("22")) {
                throw e;
            }
            return false;
        } finally {
            execution.rowMonitor = outerMonitor;
        }
    }

    @Override
    public void addRows(int rowCount) {
        remainingRowCount -= rowCount;
        if (remainingRowCount < 0) {
            throw new AbandonedException(this);
        }
    }
}
