package dev.ordo.sql.ddl;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates, renames, enables and disables triggers. */
final class TriggerCommands {

    private static final Set<String> POSTGRES_TRIGGER_FUNCTIONS =
            Set.of("suppress_redundant_updates_trigger", "tsvector_update_trigger", "tsvector_update_trigger_column");

    private final DdlContext context;

    TriggerCommands(DdlContext context) {
        this.context = context;
    }

    void createTrigger(DdlStatement.CreateTrigger statement) {

        if (context.getRelation(statement.table()) instanceof View) {
            throw SqlException.unsupported("a trigger on the view \"" + statement.table() + "\"");
        }
        context.access.checkPrivilege(context.getTable(statement.table()), Privilege.TRIGGER);
        Table table = new SchemaChangeCommands(context).requireNoChange(context.getTable(statement.table()));
        if (statement.isForEachRow() && statement.events().contains(TriggerEvent.TRUNCATE)) {
            throw SqlException.unsupported("a TRUNCATE trigger FOR EACH ROW");
        }
        StoredTree condition = prepareCondition(table, statement);
        Routine function = getFunction(statement.function());
        Trigger existing = table.findTrigger(statement.name());
        if (existing != null) {
            if (!statement.orReplace()) {
                throw createDuplicateError(table, statement.name());
            }
            context.access.checkOwner(table);
        }
        List<Integer> columnIds = statement.columns().stream()
                .map(name -> table.getColumn(name).id())
                .toList();
        if (Set.copyOf(columnIds).size() < columnIds.size()) {
            throw new SqlException(
                    SqlState.DUPLICATE_COLUMN, "a column appears twice in UPDATE OF " + statement.columns());
        }
        context.editor.put(table.withTrigger(new Trigger(
                existing != null ? existing.oid() : context.editor.allocateOid(),
                statement.name(),
                statement.timing(),
                statement.events(),
                columnIds,
                statement.isForEachRow(),
                condition,
                function.oid(),
                statement.arguments(),
                true,
                (context.access.canActAs(table.header().ownerOid())
                                || context.getCatalog().hasVersion5Semantics())
                        ? 0
                        : context.access.getRole().oid())));
    }

    private Routine getFunction(QualifiedName name) {
        if (POSTGRES_TRIGGER_FUNCTIONS.contains(name.name())
                && context.getCatalog().getRoutines(name, context.searchPath).isEmpty()) {
            throw SqlException.unsupported("the function " + name.name());
        }
        Routine function = (Routine) requireNonNull(new ObjectResolver(context)
                .findObject(new ObjectName(ObjectName.Kind.ROUTINE, name, null, List.of()), false));
        context.access.checkPrivilege(context.getCatalog().getSchema(function.schemaOid()), Privilege.USAGE);
        context.access.checkPrivilege(function, Privilege.EXECUTE);
        if (!function.isTriggerFunction()) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION, "function " + name + " must return type trigger");
        }
        return function;
    }

    /** Checks the definition of a function that returns {@code trigger}. */
    void checkFunction(Routine function) {

        if (function.language() != Routine.Language.PLPGSQL
                || !function.parameters().isEmpty()
                || function.returnsSet()) {
            throw new SqlException(
                            SqlState.INVALID_FUNCTION_DEFINITION,
                            "a trigger function must be in PL/pgSQL, without parameters or SETOF")
                    .withHint("The arguments of the trigger are in TG_NARGS and TG_ARGV.");
        }
    }

    private @Nullable StoredTree prepareCondition(Table table, DdlStatement.CreateTrigger statement) {
        if (statement.condition() == null) {
            return null;
        }
        BoundExpression condition = context.analyze(
                table, statement.condition().expression(), ExpressionKind.TRIGGER_CONDITION, Types.BOOL);
        BoundTrees.findAll(condition, BoundExpression.Parameter.class)
                .forEach(record -> checkRecordExists(!isNewRecord(record), statement));
        // A dump, which is restored with an empty search path, can have such a trigger from before the column or from
        // release 0.2.0.
        if (!context.isRestore()
                && statement.timing() == TriggerTiming.BEFORE
                && readsNewGeneratedColumn(condition, table)) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "BEFORE trigger's WHEN condition cannot reference NEW generated columns");
        }
        return StoredTree.of(condition);
    }

    private static boolean readsNewGeneratedColumn(BoundExpression condition, Table table) {
        List<Integer> columnIds = BoundTrees.findAll(condition, BoundExpression.FieldSelection.class).stream()
                .filter(field -> isNewRecord(field.operand()))
                .map(BoundExpression.FieldSelection::columnId)
                .toList();
        boolean readsWholeRow = BoundTrees.findAll(condition, BoundExpression.Parameter.class).stream()
                        .filter(TriggerCommands::isNewRecord)
                        .count()
                > columnIds.size();
        return table.columns().stream()
                .anyMatch(column -> column.generation() != null && (readsWholeRow || columnIds.contains(column.id())));
    }

    private static boolean isNewRecord(BoundExpression expression) {
        return expression instanceof BoundExpression.Parameter record && record.index() == 1;
    }

    private static void checkRecordExists(boolean isOld, DdlStatement.CreateTrigger statement) {

        TriggerEvent eventWithoutRecord = isOld ? TriggerEvent.INSERT : TriggerEvent.DELETE;
        if (!statement.isForEachRow() || statement.events().contains(eventWithoutRecord)) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "%s trigger's WHEN condition cannot reference %s values"
                            .formatted(
                                    statement.isForEachRow() ? eventWithoutRecord : "statement",
                                    isOld ? "OLD" : "NEW"));
        }
    }

    void renameTrigger(Table table, Trigger trigger, String newName) {
        if (table.findTrigger(newName) != null && !trigger.name().equals(newName)) {
            throw createDuplicateError(table, newName);
        }
        context.editor.put(table.withTrigger(trigger.withName(newName)));
    }

    void setEnabled(Table table, AlterTableAction.SetTriggersEnabled action) {
        if (action.includesForeignKeys()
                && !action.isEnabled()
                && !(table.foreignKeys().isEmpty()
                        && context.getCatalog().getReferencingKeys(table.oid()).isEmpty())) {
            throw SqlException.unsupported("suspending the foreign keys of table \"" + table.name() + "\"")
                    .withHint("DISABLE TRIGGER USER suspends the triggers alone.");
        }
        if (action.name() != null && table.findTrigger(action.name()) == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, describe(table, action.name()) + " does not exist");
        }
        for (Trigger trigger : table.triggers()) {
            if (action.name() == null || action.name().equals(trigger.name())) {
                context.editor.put(context.getTable(table.oid()).withTrigger(trigger.withEnabled(action.isEnabled())));
            }
        }
    }

    static String describe(Relation table, String triggerName) {
        return "trigger \"%s\" for table \"%s\"".formatted(triggerName, table.name());
    }

    private static SqlException createDuplicateError(Table table, String triggerName) {
        return new SqlException(SqlState.DUPLICATE_OBJECT, describe(table, triggerName) + " already exists");
    }
}
