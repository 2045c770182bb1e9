package dev.ordo.sql.engine;

import com.google.common.base.Suppliers;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.planner.TableCompiler;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Modifiers;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates the constraints of one version of a table on rows that it does not store. It runs as the table's owner, and cannot write. */
public final class RowConstraints {
    private final Table table;
    private final Execution execution;
    private final DdlServices services;
    private final Supplier<TableWriter> writer;

    /** The catalog of transaction has table. */
    public RowConstraints(SqlEngine engine, Table table, KeyValueTransaction transaction, ExecutionContext context) {
        this.table = table;
        this.execution = engine.createExecution(transaction, context);
        this.services = new DdlServices(engine, execution);
        this.writer = Suppliers.memoize(
                () -> TableCompiler.compileWriter(engine.getPlans().getEnvironment(execution), table, false));
    }

    public Table getTable() {
        return table;
    }

    /** Returns the key values of row in index, or null if its predicate omits row or an expression fails. */
    public @Nullable Object @Nullable [] evaluateKey(Index index, @Nullable Object[] row) {
        return this.<@Nullable Object @Nullable []>tryEvaluate(
                () -> getLayout(index).evaluateKeys(Frame.forRow(execution, row)), null);
    }

    /** Returns value as one of target, or unchanged if no cast can convert it. */
    public @Nullable Object castValue(@Nullable Object value, SqlType source, SqlType target) {
        Cast cast = source.equals(target) ? null : Casts.find(source, target, CastContext.EXPLICIT);
        try {
            return value == null || cast == null ? value : Modifiers.apply(target, cast.apply(value, execution), false);
        } catch (SqlException _) {
            return value;
        }
    }

    /** Returns whether the stored unique index would accept row as a further row. */
    public boolean isKeyFree(Index index, @Nullable Object[] row) {
        return tryEvaluate(
                () -> {
                    byte[] key = getLayout(index).findUniqueKey(Frame.forRow(execution, row));
                    return key == null || !execution.getTransaction().exists(key);
                },
                false);
    }

    /** Computes the generated columns of row. Returns false if that fails. */
    public boolean tryGenerateColumns(@Nullable Object[] row) {
        return tryEvaluate(
                () -> {
                    for (TableWriter.Generation generation : writer.get().getGenerations()) {
                        row[generation.columnIndex()] = generation.expression().evaluate(Frame.forRow(execution, row));
                    }
                    return true;
                },
                false);
    }

    /** Returns whether the changed values fit their columns, and changedRow suits each check and index that row does. */
    public boolean acceptsChange(@Nullable Object[] row, @Nullable Object[] changedRow) {
        for (int index = 0; index < row.length; index++) {
            if (!Objects.deepEquals(row[index], changedRow[index])
                    && !fitsColumn(table.columns().get(index), changedRow[index])) {
                return false;
            }
        }
        return tryEvaluate(
                () -> writer.get().getChecks().stream()
                                .allMatch(check -> satisfiesCheck(check, changedRow) || !satisfiesCheck(check, row))
                        && writer.get().getIndexes().stream()
                                .allMatch(index -> canEvaluateKeys(index, changedRow) || !canEvaluateKeys(index, row)),
                false);
    }

    private boolean canEvaluateKeys(IndexLayout index, @Nullable Object[] row) {
        return tryEvaluate(
                () -> {
                    var _ = index.evaluateKeys(Frame.forRow(execution, row));
                    return true;
                },
                false);
    }

    private boolean satisfiesCheck(TableWriter.Check check, @Nullable Object[] row) {
        return tryEvaluate(
                () -> !Objects.equals(check.condition().evaluate(Frame.forRow(execution, row)), false), false);
    }

    private static boolean fitsColumn(Column column, @Nullable Object value) {
        return value == null ? !column.notNull() : fitsType(column.type(), value);
    }

    private static boolean fitsType(SqlType type, Object value) {
        if (type.isArray()) {
            return Values.asList(value).stream()
                    .allMatch(element -> element == null || fitsType(type.elementType(), element));
        }
        if (type.kind() == TypeKind.ENUM) {
            return type.labels().stream().anyMatch(label -> value.equals(label.sortKey()));
        }
        try {
            Object fittedValue = switch (type.kind()) {
                case INTEGER -> Numerics.checkInteger(type, (Long) value);
                case TEXT -> Modifiers.apply(type, TextFormat.truncateFixedLength(type, (String) value), false);
                case DATE -> DateTimes.checkDate((Long) value);
                case TIMESTAMP, TIMESTAMPTZ -> Modifiers.apply(type, DateTimes.checkTimestamp((Long) value), false);
                default -> Modifiers.apply(type, value, false);
            };
            return fittedValue.equals(value);
        } catch (SqlException _) {
            return false;
        }
    }

    private IndexLayout getLayout(Index index) {
        return writer.get().getIndexes().get(table.indexes().indexOf(index));
    }

    private <T extends @Nullable Object> T tryEvaluate(Supplier<T> action, T failureResult) {
        try {
            return services.<T>runAsTableOwner(
                    execution.getCatalog(), table, () -> execution.<T>runAs(null, null, false, action));
        } catch (SqlException _) {
            return failureResult;
        }
    }
}
