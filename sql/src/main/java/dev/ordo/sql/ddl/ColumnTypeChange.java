package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.DdlSupport.RowExpression;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SequenceOption;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** ALTER COLUMN TYPE. It rewrites the table unless the new type stores every old value identically. */
final class ColumnTypeChange {
    private final DdlContext context;
    private final Table table;
    private final Column column;
    private final SqlType newType;
    private final AlterTableAction.SetType action;

    ColumnTypeChange(DdlContext context, Table table, AlterTableAction.SetType action) {
        this.context = context;
        this.table = table;
        this.column = table.getColumn(action.column());
        this.newType = context.getType(action.type());
        this.action = action;
    }

    /** Applies the changes of one statement in one pass, so that every conversion reads the old row. */
    static void applyAll(DdlContext context, Table table, List<ColumnTypeChange> changes) {
        Map<Integer, RowExpression> conversions = new TreeMap<>();
        Table newTable = table;
        for (ColumnTypeChange change : changes) {
            change.checkDependents();
            if (conversions.put(table.getColumnIndex(change.column.id()), change.bindConversion()) != null) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "cannot alter type of column \"" + change.column.name() + "\" twice");
            }
            newTable = newTable.withColumn(change.createNewColumn());
        }
        for (ColumnTypeChange change : changes) {
            if (!isWidening(
                    change.column.type().scalarType().withoutModifier(),
                    change.newType.scalarType().withoutModifier())) {
                newTable = new LiteralTypeKeeper(context, table, change.column).addCasts(newTable);
            }
            change.checkValueSource(newTable);
        }
        newTable = rebindMembers(context, newTable);
        if (changes.stream().anyMatch(ColumnTypeChange::needsRewrite)) {
            ConversionCheck check = new ConversionCheck(context, table, newTable);
            changes.forEach(change -> check.addColumn(change.column, change.action.conversion()));
            new TableStorage(context).rewrite(table, newTable, row -> {
                @Nullable Object[] newRow = row.clone();
                conversions.forEach((columnIndex, conversion) -> newRow[columnIndex] = conversion.evaluate(row));
                check.compareRows(row, newRow);
                return newRow;
            });
        } else {
            context.editor.put(newTable);
            revalidateExpressions(context, table, newTable);
        }
        changes.forEach(ColumnTypeChange::updateDependents);
    }

    /** Rebuilds the indexes and repeats the checks whose expressions call other functions on the widened columns. */
    private static void revalidateExpressions(DdlContext context, Table oldTable, Table newTable) {
        Predicate<SourceExpression> hasChanged = expression -> {
            ResolvedNames oldNames = StoredDefinition.createRowExpression(oldTable, expression)
                    .resolveNames(context.getCatalog(), context.support);
            ResolvedNames newNames = StoredDefinition.createRowExpression(newTable, expression)
                    .resolveNames(context.getCatalog(), context.support);
            return !oldNames.targets().equals(newNames.targets())
                    || !oldNames.operators().equals(newNames.operators());
        };
        RowValidator validator = new RowValidator(context, newTable);
        newTable.checks().stream()
                .filter(check -> check.isValidated() && hasChanged.test(check.condition()))
                .forEach(validator::requireCheck);
        if (validator.hasRequirements()) {
            validator.checkAllRows();
        }
        new TableStorage(context).rebuildIndexes(newTable, hasChanged);
    }

    private Column createNewColumn() {
        // Earlier releases cannot decode the property.
        boolean convertsGeneratedValues = column.generation() != null
                && !column.type().equals(newType)
                && context.execution.getClusterVersion() >= ValueContext.CORRECTED_CLUSTER_VERSION;
        return column.withType(newType).withConvertedValues(column.hasConvertedValues() || convertsGeneratedValues);
    }

    private RowExpression bindConversion() {
        SourceExpression source = action.conversion() != null
                ? new ExpressionQualifier(context, table.schemaOid(), table, ExpressionKind.CHECK, newType)
                        .qualifyNames(action.conversion())
                : Parser.parseExpression(Identifiers.quote(column.name()));
        return context.bind(table, source, ExpressionKind.CHECK, newType);
    }

    private boolean needsRewrite() {
        // The type of a clustered column decides whether the row's value holds the column too.
        Index clustered = table.findClusteredIndex();
        boolean changesLayout = clustered != null
                && clustered.getColumnIds().contains(column.id())
                && KeyCodec.isLossless(column.type()) != KeyCodec.isLossless(newType);
        // USING without a new type is the way to rebuild the indexes.
        boolean isRepair = column.type().equals(newType);
        return (action.conversion() != null
                        && (isRepair || !isPlainConversion(action.conversion().expression())))
                || !isWidening(column.type(), newType)
                || changesLayout;
    }

    /** Returns whether expression is the column, or its cast to the new type, as frameworks write it. */
    private boolean isPlainConversion(Expression expression) {
        return switch (expression) {
            case Expression.ColumnReference reference -> reference.name().equals(column.name());
            case Expression.Cast cast ->
                context.getType(cast.type()).equals(newType) && isPlainConversion(cast.operand());
            default -> false;
        };
    }

    private void updateDependents() {
        checkForeignKeys(needsRewrite());
        if (column.identity() != Column.Identity.NONE) {
            context.getCatalog()
                    .findIdentitySequence(table.oid(), column.id())
                    .ifPresent(sequence -> new SequenceCommands(context)
                            .applyOptions(sequence, List.of(new SequenceOption.DataType(action.type()))));
        }
    }

    private void checkDependents() {
        for (View view : context.getCatalog().getObjects(View.class)) {
            if (view.dependencies().contains(new View.Dependency(table.oid(), column.id()))) {
                throw new SqlException(
                                SqlState.FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by a view or rule")
                        .withDetail("view %s depends on column \"%s\"".formatted(view.name(), column.name()));
            }
        }
        for (Trigger trigger : table.triggers()) {
            if (trigger.usesColumn(column)) {
                throw new SqlException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "cannot alter type of a column used in a trigger definition")
                        .withDetail("trigger %s depends on column \"%s\"".formatted(trigger.name(), column.name()));
            }
        }
        for (Column other : table.columns()) {
            if (other.generation() != null
                    && DdlContext.getColumnNames(other.generation()).contains(column.name())) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by a generated column");
            }
        }
        if (column.generation() != null && action.conversion() != null) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_DEFINITION, "cannot specify USING when altering type of generated column");
        }
    }

    private void checkValueSource(Table newTable) {
        SourceExpression valueSource = column.generation() != null
                ? column.generation()
                : newTable.getColumn(column.id()).defaultValue();
        if (valueSource != null) {
            context.bind(newTable, valueSource, ExpressionKind.CHECK, newType);
        }
    }

    /** Checks the constraints and indexes of newTable against its column types, and gives the index keys those types. */
    private static Table rebindMembers(DdlContext context, Table newTable) {
        ColumnCommands.checkColumns(newTable.columns());
        for (CheckConstraint check : newTable.checks()) {
            context.bind(newTable, check.condition(), ExpressionKind.CHECK, Types.BOOL);
        }
        List<Index> indexes = new ArrayList<>();
        for (Index index : newTable.indexes()) {
            if (index.predicate() != null) {
                context.bind(newTable, index.predicate(), ExpressionKind.IMMUTABLE, Types.BOOL);
            }
            indexes.add(index.withDefinition(
                    index.keys().stream()
                            .map(key -> new IndexCommands(context)
                                    .createKey(
                                            newTable,
                                            key.columnId(),
                                            key.expression(),
                                            key.descending(),
                                            key.nullsFirst()))
                            .toList(),
                    index.predicate()));
        }
        return newTable.withIndexes(List.copyOf(indexes));
    }

    private static boolean isWidening(SqlType oldType, SqlType newType) {
        if (oldType.kind() != newType.kind()) {
            return false;
        }
        boolean hasRoom =
                newType.precision() < 0 || (oldType.precision() >= 0 && oldType.precision() <= newType.precision());
        return oldType.equals(newType)
                || switch (newType.kind()) {
                    case INTEGER -> oldType.length() <= newType.length();
                    case TEXT -> hasRoom && (newType.isSameAs(Types.TEXT) || newType.isSameAs(Types.VARCHAR));
                    case NUMERIC -> hasRoom && (newType.precision() < 0 || oldType.scale() == newType.scale());
                    case TIME, TIMESTAMP, TIMESTAMPTZ -> hasRoom;
                    default -> false;
                };
    }

    private void checkForeignKeys(boolean valuesChanged) {
        List<ForeignKey> keys = new ArrayList<>();
        table.foreignKeys().stream()
                .filter(key -> key.columnIds().contains(column.id()))
                .forEach(keys::add);
        context.getCatalog().getReferencingKeys(table.oid()).stream()
                .filter(key -> key.referencedColumnIds().contains(column.id()))
                .forEach(keys::add);
        for (ForeignKey key : keys) {
            Table referencing = new SchemaChangeCommands(context).requireNoChange(context.getTable(key.tableOid()));
            new ForeignKeyBuilder(context).checkTypes(key);
            if (valuesChanged && key.isValidated()) {
                context.support.validateForeignKey(context.getCatalog(), referencing, key);
            }
        }
    }
}
