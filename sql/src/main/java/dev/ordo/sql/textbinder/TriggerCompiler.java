package dev.ordo.sql.textbinder;

import com.google.common.base.Suppliers;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the triggers of a table. */
final class TriggerCompiler {
    private TriggerCompiler() {}

    /** Returns null if table has no enabled trigger. */
    static @Nullable TableTriggers compileTriggers(Environment environment, Table table) {
        Catalog catalog = environment.getCatalog();
        List<TableTriggers.BoundTrigger> triggers = new ArrayList<>();
        for (Trigger trigger : table.triggers()) {
            SourceExpression condition = trigger.condition();
            if (trigger.isEnabled()) {
                // A condition that a later change of the table has broken fails only the statements that evaluate it.
                triggers.add(new TableTriggers.BoundTrigger(
                        trigger,
                        catalog.getObject(trigger.routineOid(), Routine.class),
                        condition == null
                                ? null
                                : Suppliers.memoize(() -> bindCondition(environment, table, condition))));
            }
        }
        return triggers.isEmpty()
                ? null
                : new TableTriggers(table, catalog.getSchema(table.schemaOid()).name(), triggers);
    }

    private static Scalar bindCondition(Environment environment, Table table, SourceExpression condition) {
        Binder binder = TableCompiler.createBinder(environment, table);
        return binder.bindDefinition(table, TableCompiler.getSearchPath(binder.catalog, table), () -> {
            binder.variables = createVariables(table);
            return new ExpressionBinder(binder, Scope.EMPTY, "WHEN").bindCondition(condition.expression(), "WHEN");
        });
    }

    /** Returns OLD and NEW, as parameters 0 and 1. */
    static Variables createVariables(Table table) {
        SqlType rowType = RowTypes.getRowType(table);
        return new Variables() {
            @Override
            public @Nullable Scalar findVariable(@Nullable String qualifier, String name) {
                int index = List.of("old", "new").indexOf(qualifier != null ? qualifier : name);
                if (index < 0) {
                    return null;
                }
                if (Column.SYSTEM_NAMES.contains(name) && table.findColumn(name) == null) {
                    throw SqlException.unsupported("the system column " + name);
                }
                Scalar record = new Scalar.Parameter(rowType, index);
                return qualifier == null
                        ? record
                        : SpecialFormExpression.createFieldSelection(
                                record,
                                table.getColumnIndex(table.getColumn(name).id()));
            }

            @Override
            public Precedence getPrecedence() {
                return Precedence.COLUMN;
            }
        };
    }
}
