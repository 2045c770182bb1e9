package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SequenceOption;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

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
        Map<Integer, StoredTree> conversions = new TreeMap<>();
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
        ColumnCommands.checkColumns(newTable.columns());
        RetypedExpressions expressions = new RetypedExpressions(context, table, newTable);
        newTable = expressions.rebindAll();
        if (changes.stream().anyMatch(ColumnTypeChange::needsRewrite)) {
            ConversionCheck check = new ConversionCheck(context, table, newTable);
            changes.forEach(change -> check.addColumn(change.column, change.action.conversion()));
            new TableStorage(context).rewrite(table, newTable, conversions, check.hasComparedColumns() ? check : null);
        } else {
            context.editor.put(newTable);
            revalidateExpressions(context, newTable, expressions::mayHaveOtherResults);
        }
        changes.forEach(ColumnTypeChange::updateDependents);
    }

    /** Rebuilds the indexes and repeats the checks whose expressions call other functions on the widened columns. */
    private static void revalidateExpressions(DdlContext context, Table newTable, Predicate<StoredTree> hasChanged) {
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

        boolean convertsGeneratedValues =
                column.generation() != null && !column.type().equals(newType);
        return column.withType(newType).withConvertedValues(column.hasConvertedValues() || convertsGeneratedValues);
    }

    private StoredTree bindConversion() {
        Expression source = action.conversion() != null
                ? action.conversion().expression()
                : Expression.ColumnReference.of(column.name());
        return StoredTree.of(context.analyze(table, source, ExpressionKind.CHECK, newType));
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
        for (DependencyFinder.Dependent dependent : new DependencyFinder(context).findDependents(table, column)) {
            String usage = switch (dependent) {
                case DependencyFinder.DependentMember(Table _, ForeignKey _) -> null;
                case DependencyFinder.DependentObject(View _), DependencyFinder.DependentObject(Table _) ->
                    "by a view or rule";
                case DependencyFinder.DependentObject _ -> "by a function or procedure";
                case DependencyFinder.DependentTrigger _ -> "in a trigger definition";
                case DependencyFinder.DependentPolicy _ -> "in a policy definition";
                case DependencyFinder.DependentColumn _ -> "by a generated column";
                default -> "by a row constructor";
            };
            if (usage != null) {
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot alter type of a column used " + usage)
                        .withDetail("%s depends on column \"%s\""
                                .formatted(DropCommands.describe(dependent), column.name()));
            }
        }
        if (column.generation() != null && action.conversion() != null) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_DEFINITION, "cannot specify USING when altering type of generated column");
        }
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
            // The partitions of a referenced table are converted later.
            if (valuesChanged && key.isValidated() && !table.isPartitioned()) {
                context.validateForeignKey(referencing, key);
            }
        }
    }
}
