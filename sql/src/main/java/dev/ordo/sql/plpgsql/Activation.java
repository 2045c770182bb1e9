package dev.ordo.sql.plpgsql;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one call of a routine. */
final class Activation {
    /** The rows of a cursor, which OPEN has read. */
    static final class OpenCursor {
        final QueryRows rows;
        int nextIndex;
        private final Variable variable;
        private final MemoryAccount memory;

        private OpenCursor(Variable variable, QueryRows rows, MemoryAccount memory) {
            this.variable = variable;
            this.rows = rows;
            this.memory = memory;
        }
    }

    private record HeldRows(QueryRows rows, MemoryAccount memory) {}

    final Execution execution;
    final SqlType resultType;
    final RowVariables rowVariables;

    /** The value of each variable, which the routine's statements read as their parameters. It may be traced. */
    final @Nullable Object[] values;

    /** The values of RETURN, RETURN NEXT and RETURN QUERY. */
    final List<@Nullable Object> results = new ArrayList<>(1);

    /** The current type of each variable. It is replaced, not modified, when a record gets other fields. */
    List<SqlType> types;

    long rowCount;

    /** The error that the innermost running exception handler caught. */
    @Nullable
    SqlException caughtError;

    private final Compilation compilation;
    private final List<Variable> outputs;
    private final Deque<HeldRows> heldRows = new ArrayDeque<>(0);

    /** Replaced, not modified, so that an exception block can keep the list with which it started. */
    private List<OpenCursor> cursors = List.of();

    Activation(Compilation compilation, List<Variable> outputs, SqlType resultType, Execution execution) {
        this.compilation = compilation;
        this.outputs = outputs;
        this.resultType = resultType;
        this.execution = execution;
        this.types = compilation.types;
        this.values = new Object[types.size()];
        this.rowVariables = new RowVariables(this, compilation);
        setFound(false);
        execution.reportObjectUse(compilation.usedObjectOids);
    }

    void setFound(boolean isFound) {
        if (compilation.foundIndex >= 0) {
            values[compilation.foundIndex] = isFound;
        }
    }

    void assign(Variable variable, TypedValue assigned) {
        TypedValue source = variable.isDynamic() ? assigned.resolveShape(execution) : assigned;
        rowVariables.prepareAssignment(variable);
        Object value = variable.isDynamic() && source.type().kind() == TypeKind.RECORD
                ? source.tracedValue()
                : source.convertTraced(variable.isDynamic() ? variable.type() : types.get(variable.index()), execution);
        if (variable.isNotNull() && TracedValue.resolve(value) == null) {
            throw new SqlException(
                    SqlState.NULL_VALUE_NOT_ALLOWED,
                    "null value cannot be assigned to variable \"" + variable.name() + "\" declared NOT NULL");
        }
        if (variable.isDynamic()
                && source.type().kind() == TypeKind.RECORD
                && !source.type().equals(types.get(variable.index()))) {
            setType(variable, source.type());
        }
        setValue(variable, value);
    }

    void setType(Variable variable, SqlType type) {
        types = new ArrayList<>(types);
        types.set(variable.index(), type);
    }

    /** Stores a value of the variable's type, and charges its size to the statement. */
    void setValue(Variable variable, @Nullable Object value) {
        if (variable.type().length() < 0) {
            execution.chargeMemory(Values.estimateSize(value) - Values.estimateSize(values[variable.index()]));
        }
        values[variable.index()] = value;
    }

    /** Returns the output parameter, or the record of them if there are several. */
    @Nullable
    Object collectOutputs() {
        List<@Nullable Object> fields = new ArrayList<>();
        outputs.forEach(output -> fields.add(values[output.index()]));
        return fields.size() == 1 ? fields.getFirst() : TracedValue.createRecord(fields.toArray());
    }

    /** Charges the rows that a loop iterates over, until {@link #releaseRows}. */
    void holdRows(QueryRows rows) {
        heldRows.push(new HeldRows(rows, new MemoryAccount(execution)));
        rows.rows().forEach(heldRows.getFirst().memory::addRow);
    }

    int getHeldCount() {
        return heldRows.size();
    }

    /** Releases all but the first heldCount sets of rows. */
    void releaseRows(int heldCount) {
        while (heldRows.size() > heldCount) {
            HeldRows held = heldRows.pop();
            held.rows.closeQuery();
            held.memory.release();
        }
    }

    /** Runs body, and then closes the queries that its loops and cursors have left open. */
    Step.@Nullable Jump runBody(Step body) {
        try {
            return body.run(this);
        } catch (TransactionEnd end) {
            checkNoOpenQuery(); // The transaction may end in a procedure that a loop has called.
            throw end;
        } finally {
            heldRows.forEach(held -> held.rows.closeQuery());
            cursors.forEach(cursor -> cursor.rows.closeQuery());
        }
    }

    void checkNoOpenQuery() {
        if (heldRows.stream().anyMatch(held -> held.rows.openQuery() != null)) {
            throw SqlException.unsupported(
                    "COMMIT or ROLLBACK in a loop over a query that locks rows or calls a volatile function");
        }
    }

    /** Returns what creates, in a later transaction, a copy that has the present variables and no cursors. It does not retain the execution. */
    Function<Execution, Activation> saveState() {
        Compilation savedCompilation = compilation;
        List<Variable> savedOutputs = outputs;
        SqlType savedResultType = resultType;
        List<SqlType> savedTypes = types;
        @Nullable Object[] savedValues = TracedValue.guardAll(values.clone());
        long savedRowCount = rowCount;
        Consumer<RowVariables> rowTypeRestoration = rowVariables.saveTypes();
        return next -> {
            Activation copy = new Activation(savedCompilation, savedOutputs, savedResultType, next);
            System.arraycopy(savedValues, 0, copy.values, 0, savedValues.length);
            copy.types = savedTypes;
            copy.rowCount = savedRowCount;
            rowTypeRestoration.accept(copy.rowVariables);
            return copy;
        };
    }

    void addResult(@Nullable Object value) {
        execution.chargeMemory(Values.estimateSize(value));
        results.add(value);
    }

    void openCursor(Variable variable, QueryRows rows) {
        OpenCursor cursor = new OpenCursor(variable, rows, new MemoryAccount(execution));
        rows.rows().forEach(cursor.memory::addRow);
        cursors = Stream.concat(cursors.stream(), Stream.of(cursor)).toList();
        setValue(variable, variable.name());
    }

    @Nullable
    OpenCursor findCursor(Variable variable) {
        for (OpenCursor cursor : cursors) {
            if (cursor.variable.index() == variable.index()) {
                return cursor;
            }
        }
        return null;
    }

    List<OpenCursor> getCursors() {
        return cursors;
    }

    /** Closes the cursor of variable if it is open. */
    void discardCursor(Variable variable) {
        retainCursors(cursor -> cursor.variable.index() != variable.index());
    }

    /** Closes the cursors that are not isRetained. */
    void retainCursors(Predicate<OpenCursor> isRetained) {
        cursors.stream().filter(isRetained.negate()).forEach(cursor -> {
            cursor.rows.closeQuery();
            cursor.memory.release();
        });
        cursors = cursors.stream().filter(isRetained).toList();
    }
}
