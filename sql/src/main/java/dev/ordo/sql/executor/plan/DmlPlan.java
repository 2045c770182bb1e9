package dev.ordo.sql.executor.plan;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.CompletedResult;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.IncrementalQuery;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.StatementEvents;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.expression.Subquery;
import dev.ordo.sql.executor.operator.LockRows;
import dev.ordo.sql.executor.operator.Operators;
import dev.ordo.sql.executor.operator.ResultEncoder;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.partition.PartitionScan;
import dev.ordo.sql.executor.snapshot.StatementSnapshot;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.keyspace.RowFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a query, INSERT, UPDATE or DELETE.
 *
 * @param outputs the expressions of a result row
 * @param columns null if the statement has no result set
 * @param tagPrefix the command tag without the row count
 * @param mayRevisitRows whether it may try to change one row twice
 * @param isSingleRow whether it provably has at most one row
 * @param cost the estimate of the planner, in rows of a sequential scan
 * @param depth the nesting of its expressions and operators
 * @param dependencyOids the catalog objects that the statement refers to, also through views and defaults
 * @param operatorBytes an estimate of the heap that its expressions and operators take
 * @param resultEncoder null unless it is a query that only reads
 */
public record DmlPlan(
        Operator root,
        Scalar[] outputs,
        @Nullable List<ResultColumn> columns,
        String tagPrefix,
        Effect effect,
        boolean isModifying,
        boolean mayRevisitRows,
        boolean isSingleRow,
        boolean hasInnerLock,
        double cost,
        boolean mayBeReplanned,
        int slotCount,
        int depth,
        List<Subquery> subqueries,
        List<Integer> dependencyOids,
        ReplayProfile replayProfile,
        long operatorBytes,
        @Nullable ResultEncoder resultEncoder)
        implements StatementPlan {
    private static final long START_COST = 200;
    private static final long OUTPUT_BYTES = 160;

    /** How a statement affects the transaction. */
    public enum Effect {
        /** It only reads. */
        NONE,
        /** It may write, and reads no table afterwards. */
        WRITE,
        /** It may write, and then read a table or revisit a row: it needs a {@link StatementSnapshot}. */
        INTERLEAVED_WRITE
    }

    @Override
    public @Nullable List<ResultColumn> getColumns() {
        return columns;
    }

    @Override
    public boolean isSingleRow() {
        return isSingleRow;
    }

    @Override
    public boolean hasInnerLock() {
        return hasInnerLock;
    }

    @Override
    public boolean mayBeReplanned() {
        return mayBeReplanned;
    }

    @Override
    public boolean isReadOnly() {
        return effect == Effect.NONE;
    }

    @Override
    public int getPlanningStepCount() {
        return replayProfile.planningStepCount();
    }

    @Override
    public long estimateHeapBytes() {
        return operatorBytes + OUTPUT_BYTES * outputs.length;
    }

    private void chargeStart(Execution execution) {
        String deniedConstruct = replayProfile.deniedConstruct();
        if (deniedConstruct != null) {
            execution.denyReplay(deniedConstruct);
        }
        execution.reportObjectUse(dependencyOids);
        execution.chargeCost(START_COST + slotCount);
        execution.chargeDepth(depth);
    }

    /** Returns whether the statement is {@code SELECT expression} and nothing else. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isSimpleExpression() {
        return root == Operators.ValuesScan.SINGLE_ROW && outputs.length == 1 && subqueries.isEmpty() && !isModifying;
    }

    /** Evaluates a plan that {@link #isSimpleExpression}. The result may be traced. */
    public @Nullable Object evaluateExpression(@Nullable Object[] parameters, Execution execution) {
        chargeStart(execution);
        try {
            return outputs[0].evaluateTraced(
                    new Frame(execution, execution.getTransaction(), parameters, new Object[slotCount]));
        } finally {
            execution.releaseDepth(depth);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public StatementResult execute(@Nullable Object[] parameters, Execution execution) {
        if (execution.rootOperator == null) {
            execution.rootOperator = root;
        } else if (execution.rootOperator == root) {
            execution.isOutermostScanTaken = true; // The parameters of this call may stem from rows.
            execution.outermostPartitionScans = null;
        }
        chargeStart(execution);
        if (effect == Effect.NONE) {
            return new QueryResult(
                    new Frame(execution, execution.getTransaction(), parameters, new Object[slotCount]), root::open);
        }
        if (isModifying) {
            execution.checkWriteAllowed("INSERT, UPDATE or DELETE");
            execution.chargeModificationDepth();
            execution.reportModification(execution.rootOperator == root);
        }
        StatementEvents outerEvents = execution.events;
        execution.events = null;
        try {
            List<@Nullable Object[]> rows = columns == null ? List.of() : new ArrayList<>();
            long rowCount = runToCompletion(parameters, execution, columns == null ? null : rows);
            StatementEvents.processAll(execution);
            return new CompletedResult(tagPrefix, rowCount, rows);
        } finally {
            execution.events = outerEvents;
        }
    }

    @Override
    public long writeRows(@Nullable Object[] parameters, Execution execution, RowOutput output) {
        execution.rootOperator = root;
        chargeStart(execution);
        return Objects.requireNonNull(resultEncoder).writeRows(parameters, execution, output);
    }

    @Override
    public StatementResult openCursor(@Nullable Object[] parameters, KeyValueTransaction reader, Execution execution) {
        if (isModifying) {
            throw SqlException.unsupported("a cursor with INSERT, UPDATE or DELETE in WITH");
        }
        execution.rootOperator = root;
        chargeStart(execution);
        return new QueryResult(new Frame(execution, reader, parameters, new Object[slotCount]), LazyCursor::new);
    }

    @Override
    public @Nullable IncrementalQuery openIncrementally(@Nullable Object[] parameters, Execution execution) {
        if ((effect == Effect.NONE && !LockRows.locksResultOf(root)) || isModifying || isSingleRow) {
            return null;
        }
        execution.isOutermostScanTaken = true;
        execution.outermostPartitionScans = null;
        chargeStart(execution);
        execution.releaseDepth(depth); // Each fetch charges it.
        return new SnapshotQuery(this, parameters, execution);
    }

    /** Opens root at the first row. Other statements of the transaction may run between any two rows. */
    private final class LazyCursor implements Cursor {
        private final Frame frame;
        private @Nullable Cursor rows;

        LazyCursor(Frame frame) {
            this.frame = frame;
        }

        @Override
        public boolean next() {
            frame.execution.reloadSession();
            rows = rows != null ? rows : root.open(frame);
            return rows.next();
        }

        @Override
        public void close() {
            if (rows != null) {
                rows.close();
            }
        }
    }

    @Override
    public long countRows(@Nullable Object[] parameters, Execution execution) {
        chargeStart(execution);
        return runToCompletion(parameters, execution, null);
    }

    private long runToCompletion(
            @Nullable Object[] parameters, Execution execution, @Nullable List<@Nullable Object[]> rows) {
        KeyValueTransaction transaction = execution.getTransaction();
        KeyValueTransaction reader = transaction;
        if (effect == Effect.INTERLEAVED_WRITE) {
            StatementSnapshot snapshot = new StatementSnapshot(transaction);
            execution.setTransaction(snapshot.getWriter(execution, mayRevisitRows));
            reader = snapshot;
        }
        KeyValueTransaction outerSnapshot = execution.statementSnapshot;
        execution.statementSnapshot =
                effect == Effect.INTERLEAVED_WRITE && !execution.getCatalog().hasVersion5Semantics() ? reader : null;
        Frame frame = new Frame(execution, reader, parameters, new Object[slotCount]);
        long rowCount = 0;
        try (Cursor cursor = root.open(frame)) {
            while (cursor.next()) {
                rowCount++;
                if (rows != null) {
                    @Nullable Object[] row = frame.evaluateAllTraced(outputs);
                    rows.add(new MemoryAccount(execution).addRow(row));
                }
            }
        } finally {
            execution.setTransaction(transaction);
            execution.statementSnapshot = outerSnapshot;
            frame.closeSpillFiles();
        }
        return rowCount;
    }

    @Override
    public @Nullable RowFilter bindRowFilter(
            @Nullable Object[] parameters, int partitionStorageId, Execution execution) {
        TableScan scan = replayProfile.deniedConstruct() != null
                ? null
                : partitionStorageId < 0
                        ? TableScan.findOutermost(root)
                        : PartitionScan.findOutermostScan(root, partitionStorageId);
        return scan == null
                ? null
                : scan.bindFilter(new Frame(execution, execution.getTransaction(), parameters, new Object[slotCount]));
    }

    /** Returns the lines of EXPLAIN. */
    public List<String> describe() {
        List<String> lines = new ArrayList<>();
        describeOperator(root, "", lines);
        if (!subqueries.isEmpty() && outputs.length > 0) {
            lines.add("  Output: " + Operators.joinAll(outputs, ", "));
        }
        List<Subquery> unlisted = new ArrayList<>(subqueries);
        for (int i = 0; i < unlisted.size(); i++) {
            Subquery subquery = unlisted.get(i);
            // The planner makes both forms of an IN or EXISTS condition, and only the one that it chose is mentioned.
            if (!subquery.isAlternative() || lines.stream().anyMatch(line -> line.contains(subquery.toString()))) {
                lines.add("  " + subquery);
                describeOperator(subquery.getInput(), "    ", lines);
                unlisted.remove(i);
                i = -1;
            }
        }
        return lines;
    }

    private static void describeOperator(Operator operator, String indent, List<String> lines) {
        String description = operator.describe();
        String inputIndent = indent;
        if (!description.isEmpty()) {
            String marker = indent.isEmpty() ? "" : "->  ";
            inputIndent = indent + " ".repeat(marker.length() + 2);
            (indent + marker + description.replace("\n", "\n" + inputIndent))
                    .lines()
                    .forEach(lines::add);
        }
        for (Operator input : operator.getInputs()) {
            describeOperator(input, inputIndent, lines);
        }
    }

    private final class QueryResult implements StatementResult.Traced {
        private final Frame frame;
        private Cursor cursor;
        private long rowCount;

        QueryResult(Frame frame, Function<Frame, Cursor> opener) {
            this.frame = frame;
            try {
                this.cursor = opener.apply(frame);
            } catch (RuntimeException | Error e) {
                frame.closeSpillFiles();
                throw e;
            }
        }

        @Override
        public @Nullable Object @Nullable [] nextTracedRow() {
            try {
                if (!cursor.next()) {
                    close();
                    return null;
                }
                rowCount++;
                return frame.evaluateAllTraced(outputs);
            } catch (RuntimeException | Error e) {
                frame.closeSpillFiles();
                throw e;
            }
        }

        @Override
        public long getRowCount() {
            return rowCount;
        }

        @Override
        public String getCommandTag() {
            return tagPrefix + rowCount;
        }

        @Override
        public void close() {
            frame.closeSpillFiles();
            cursor.close();
            cursor = Cursor.EMPTY;
        }
    }
}
