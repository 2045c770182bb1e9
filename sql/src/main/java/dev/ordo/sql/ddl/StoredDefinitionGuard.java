package dev.ordo.sql.ddl;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Preserves the meaning of the stored definitions across one DDL statement. The catalog stores them as text, so a new or
 * renamed object could capture a name: it would change the rows of a view or the keys of an index, and run with the
 * privileges of whoever uses them. Such a text is rewritten to denote what it did. If that fails, the statement is refused.
 */
final class StoredDefinitionGuard {
    /** Stands for the drop of a routine by ALTER TABLE. */
    private static final DdlStatement ROUTINE_DROP = new DdlStatement.Drop(List.of(), false, true);

    private final DdlContext context;
    private final Catalog oldCatalog;

    /** Creates the guard before the statement changes the catalog. */
    StoredDefinitionGuard(DdlContext context) {
        this.context = context;
        this.oldCatalog = context.getCatalog();
    }

    /** Checks every definition that statement, which has run, may have affected. */
    void preserveDefinitions(DdlStatement statement) {
        if (statement instanceof DdlStatement.Rename || statement instanceof DdlStatement.AlterTable) {
            StandardBodies.applyRenames(oldCatalog, context);
        }
        Set<String> fragments = findAffectedFragments(statement);
        // Only the statement of a body outlasts an object that it names.
        Set<String> statementFragments = new HashSet<>(fragments);
        for (int oid : context.editor.getChangedOids()) {
            if (oldCatalog.findObject(oid) instanceof SchemaObject old
                    && context.getCatalog().findObject(oid) == null) {
                addFragments(old, statementFragments);
            }
        }
        if (statementFragments.isEmpty()) {
            return;
        }
        new UnmarkedBodies(context, oldCatalog).checkCalls(fragments);
        for (SchemaObject old : oldCatalog.getObjects(SchemaObject.class)) {
            StoredDefinition.listDefinitions(old).forEach((key, oldDefinition) -> {
                if (context.getCatalog().findObject(old.oid()) instanceof SchemaObject object
                        && (hasOtherSignature(old, object)
                                || (oldDefinition.isStatement() ? statementFragments : fragments)
                                        .stream().anyMatch(Ascii.toLowerCase(oldDefinition.getText())::contains))) {
                    Catalog catalog = context.support.loadCatalog();
                    StoredDefinition definition = StoredDefinition.listDefinitions(
                                    catalog.getObject(old.oid(), SchemaObject.class))
                            .get(key);
                    if (definition != null && !isRedefined(statement, oldDefinition, definition)) {
                        preserveDefinition(statement, oldDefinition, definition, catalog);
                    }
                }
            });
        }
    }

    /** Returns strings in lower case, one of which each text contains whose meaning may have changed. */
    private Set<String> findAffectedFragments(DdlStatement statement) {
        Catalog catalog = context.getCatalog();
        Set<String> fragments = new HashSet<>();
        for (int oid : context.editor.getChangedOids()) {
            CatalogObject old = oldCatalog.findObject(oid);
            if (statement instanceof DdlStatement.RenameEnumLabel
                    || (statement instanceof DdlStatement.Rename && old instanceof Schema)) {
                fragments.add("");
            } else if (catalog.findObject(oid) instanceof SchemaObject object) {
                if (!(old instanceof SchemaObject oldObject)) {
                    if (mayCaptureName(object)) {
                        addFragments(object, fragments);
                    }
                } else if (hasOtherSignature(oldObject, object)) {
                    addFragments(object, fragments);
                    addFragments(oldObject, fragments);
                    catalog.getObjects(Routine.class).stream()
                            .filter(routine -> routine.usesRowType(oid))
                            .forEach(routine -> addFragments(routine, fragments));
                }
            }
        }
        return fragments;
    }

    /** Returns false for a new relation or type whose name no relation has had. Stored names of enum types have a schema. */
    private boolean mayCaptureName(SchemaObject object) {
        return object instanceof Routine
                || oldCatalog.getObjects(Schema.class).stream()
                        .anyMatch(schema -> oldCatalog.hasRelationName(schema.oid(), object.name()));
    }

    private static void addFragments(SchemaObject object, Set<String> fragments) {
        // Quotes are escaped in a text, and special syntax such as TRIM calls a built-in function without its name.
        boolean isAlwaysSpelled = CharMatcher.anyOf("'\"").matchesNoneOf(object.name())
                && !(object instanceof Routine
                        && !FunctionRegistry.getBuiltin()
                                .getOverloads(object.name())
                                .isEmpty());
        fragments.add(isAlwaysSpelled ? Ascii.toLowerCase(object.name()) : "");
        fragments.add("u&"); // Unicode escapes can spell any name.
    }

    /** Returns whether the versions of an object differ in something that the resolution of names depends on. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean hasOtherSignature(SchemaObject old, SchemaObject object) {
        return old != object && !getSignature(old).equals(getSignature(object));
    }

    private static List<Object> getSignature(SchemaObject object) {
        return List.of(
                object.schemaOid(),
                object.name(),
                switch (object) {
                    case Relation relation ->
                        relation.columns().stream()
                                .map(column -> Column.of(column.id(), column.name(), column.type()))
                                .toList();
                    case Routine routine -> routine.parameters();
                    case EnumDefinition _ -> List.of();
                });
    }

    /** Returns whether it is the purpose of statement to give definition another meaning than old. */
    private boolean isRedefined(DdlStatement statement, StoredDefinition old, StoredDefinition definition) {
        return switch (statement) {
            case DdlStatement.CreateView create -> isNamed(old.owner(), create.name()) && old.owner() instanceof View;
            case DdlStatement.CreateFunction _, DdlStatement.RenameEnumLabel _ ->
                !old.getText().equals(definition.getText());
            case DdlStatement.AlterTable _
            when old.owner() instanceof Table oldTable && definition.owner() instanceof Table table ->
                !old.getText().equals(definition.getText())
                        || table.columns().stream()
                                .anyMatch(column -> oldTable.columns().stream()
                                        .anyMatch(oldColumn -> oldColumn.id() == column.id()
                                                && !oldColumn.type().isSameAs(column.type())));
            default -> false;
        };
    }

    private boolean isNamed(SchemaObject object, QualifiedName createdName) {
        return object.name().equals(createdName.name())
                && object.schemaOid() == context.getCreationSchema(createdName).oid();
    }

    private void preserveDefinition(
            DdlStatement statement, StoredDefinition old, StoredDefinition definition, Catalog catalog) {
        SchemaObject owner = definition.owner();
        List<Object> expected = findTargets(old, old.getText(), oldCatalog);
        List<Object> actual = findTargets(definition, definition.getText(), catalog);
        if (expected == null && definition.isStatement() && mayChangeUnboundStatement(old.getText())) {
            if (((Routine) owner).bodyStatus() != Routine.BodyStatus.CASCADED) {
                throw createRefusal(owner);
            }
            dropOwner(ROUTINE_DROP, owner);
            return;
        }
        // Only its owner may give a meaning to a definition that had none.
        if (Objects.equals(expected, actual)
                || ((expected == null || definesCalledRoutine(statement, old, catalog))
                        && context.access.canActAs(owner.header().ownerOid()))) {
            return;
        }
        String text = expected == null
                ? null
                : new DefinitionRewriter(old, oldCatalog, catalog, context.support).tryRewrite(definition);
        boolean renamesColumn = statement instanceof DdlStatement.AlterTable change
                && change.actions().stream().anyMatch(AlterTableAction.RenameColumn.class::isInstance);
        boolean isCapture = (actual != null || renamesColumn)
                && expected != null
                && !(statement instanceof DdlStatement.AlterTable alter
                        && alter.actions().stream().anyMatch(AlterTableAction.SetType.class::isInstance)
                        && alter.actions().stream()
                                .noneMatch(action -> action instanceof AlterTableAction.AddColumn
                                        || action instanceof AlterTableAction.DropColumn));
        if (text == null && definition.isStatement() && !isCapture) {
            // A body does not keep its objects from being dropped, created or retyped.
            if (expected == null || actual != null) {
                return;
            }
            String explicitText =
                    new DefinitionRewriter(old, oldCatalog, catalog, context.support).tryWriteExplicitly();
            text = explicitText == null
                    ? null
                    : NameRewriter.createForRenames(oldCatalog, catalog).rewriteStatement(explicitText);
        }
        boolean cascades = statement instanceof DdlStatement.Drop drop
                ? drop.cascade()
                : definition.isStatement() && expected != null && cascadesFromColumn(statement, old);
        if (text == null && cascades) {
            dropOwner(statement instanceof DdlStatement.Drop ? statement : ROUTINE_DROP, owner);
            return;
        }
        if (text == null) {
            throw createRefusal(owner);
        }
        SchemaObject rewritten = definition.replaceText(text);
        if (definition.isStatement()
                && actual == null
                && context.execution.getClusterVersion() >= ValueContext.CORRECTED_CLUSTER_VERSION) {

            rewritten = ((Routine) rewritten).withBodyStatus(cascades ? Routine.BodyStatus.CASCADED : null);
        }
        context.editor.put(rewritten);
    }

    /** Returns whether statement creates a routine that old, a statement of a body, has called in advance. */
    private boolean definesCalledRoutine(DdlStatement statement, StoredDefinition old, Catalog catalog) {
        if (!(statement instanceof DdlStatement.CreateFunction create) || !old.isStatement()) {
            return false;
        }
        String createdName = create.name().name();
        // A dump orders routines by name, so the overloads that follow a body are complete only after the last.
        boolean isRestoringOverloads = context.isRestore()
                && (old.owner().name().equals(createdName)
                        || old.resolveNames(oldCatalog, context.support).calls().stream()
                                .anyMatch(call -> call.name().name().equals(createdName)
                                        && call.routineOid() > old.owner().oid()));
        return (isRestoringOverloads
                        || StandardBodies.listCalledNames(old.getText()).stream()
                                .anyMatch(name ->
                                        oldCatalog.getRoutines(name, List.of()).isEmpty()
                                                && !catalog.getRoutines(name, List.of())
                                                        .isEmpty()))
                && !mayHaveStoredResults(old.owner());
    }

    /** Returns whether an index, a generated column or a check of a table with rows may call routine, also indirectly. */
    private boolean mayHaveStoredResults(SchemaObject routine) {
        Set<Integer> callerOids = new HashSet<>(Set.of(routine.oid()));
        Queue<String> calledNames = new ArrayDeque<>(List.of(routine.name()));
        while (!calledNames.isEmpty()) {
            Pattern call = Pattern.compile(
                    "(?<!\\w)" + Pattern.quote(calledNames.remove()) + "(?!\\w)", Pattern.CASE_INSENSITIVE);
            for (Routine caller : oldCatalog.getObjects(Routine.class)) {
                if (call.matcher(caller.body()).find() && callerOids.add(caller.oid())) {
                    calledNames.add(caller.name());
                }
            }
        }
        return oldCatalog.getObjects(Table.class).stream()
                .filter(table -> StoredDefinition.listDefinitions(table).values().stream()
                        .filter(definition -> definition.kind() == DdlSupport.ExpressionKind.CHECK)
                        .flatMap(definition ->
                                NameRewriter.findReferences(oldCatalog, Objects.requireNonNull(definition.expression()))
                                        .stream())
                        .anyMatch(referenced -> callerOids.contains(referenced.oid())))
                .anyMatch(table -> context.support.hasMoreRowsThan(table, 0));
    }

    /** Returns whether statement drops, with CASCADE, a column that old uses. */
    private boolean cascadesFromColumn(DdlStatement statement, StoredDefinition old) {
        if (!(statement instanceof DdlStatement.AlterTable alter)) {
            return false;
        }
        Set<String> names = new HashSet<>();
        for (AlterTableAction action : alter.actions()) {
            if (action instanceof AlterTableAction.DropColumn drop && drop.cascade()) {
                names.add(drop.column());
            }
        }
        return !names.isEmpty()
                && listUsedColumns(old)
                        .anyMatch(used -> oldCatalog.findObject(used.oid()) instanceof Table table
                                && table.columns().stream()
                                        .anyMatch(column ->
                                                column.id() == used.columnId() && names.contains(column.name()))
                                && DefinitionRewriter.getColumns(context.getCatalog(), used.oid()).stream()
                                        .noneMatch(column -> column.id() == used.columnId()));
    }

    /** Returns the objects and columns that old reads, and the columns that it assigns. */
    private Stream<View.Dependency> listUsedColumns(StoredDefinition old) {
        ResolvedNames names = old.resolveNames(oldCatalog, context.support);
        return Stream.concat(
                names.dependencies().stream(),
                names.targets().stream()
                        .filter(View.Dependency.class::isInstance)
                        .map(View.Dependency.class::cast));
    }

    private void dropOwner(DdlStatement statement, SchemaObject owner) {
        StoredDefinitionGuard guard = new StoredDefinitionGuard(context);
        context.sendNotice("drop cascades to " + AccessControl.describeKind(owner) + " " + owner.name());
        // ALTER TABLE must not drop a column or an index that uses the routine.
        new DropCommands(context, !statement.equals(ROUTINE_DROP)).dropObject(owner);
        guard.preserveDefinitions(statement);
    }

    private boolean mayChangeUnboundStatement(String text) {
        return context.editor.getChangedOids().stream()
                .anyMatch(oid -> oldCatalog.findObject(oid) instanceof Relation old
                        && context.getCatalog().findObject(oid) instanceof Relation relation
                        && UnboundStatements.mayChangeMeaning(text, old, relation));
    }

    private static SqlException createRefusal(SchemaObject owner) {
        return SqlException.unsupported("a change after which a name in %s \"%s\" would denote another object"
                        .formatted(AccessControl.describeKind(owner), owner.name()))
                .withHint(
                        "Choose another name, or drop the definition, make the change and create it again, in one transaction.");
    }

    /** Returns null if text cannot be bound. */
    private @Nullable List<Object> findTargets(StoredDefinition definition, String text, Catalog catalog) {
        try {
            return definition.resolveNames(text, catalog, context.support).targets();
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e);
            return null;
        }
    }
}
