package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Comment;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.MemberCopy;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Policy;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.catalog.TableTrigger;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.ddl.DependencyFinder.Dependent;
import dev.ordo.sql.ddl.DependencyFinder.DependentColumn;
import dev.ordo.sql.ddl.DependencyFinder.DependentDefault;
import dev.ordo.sql.ddl.DependencyFinder.DependentMember;
import dev.ordo.sql.ddl.DependencyFinder.DependentObject;
import dev.ordo.sql.ddl.DependencyFinder.DependentTrigger;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Drops objects, columns and constraints. What depends on them is dropped first with CASCADE, and is an error without. */
final class DropCommands {
    private final DdlContext context;
    private final boolean cascade;
    /** The objects that the statement names. They need no CASCADE when they depend on each other. */
    private final Set<Integer> requestedOids = new HashSet<>();
    /** The objects whose drop has begun, which ends the recursion on cyclic dependencies. */
    private final Set<Integer> visitedOids = new HashSet<>();

    DropCommands(DdlContext context, boolean cascade) {
        this.context = context;
        this.cascade = cascade;
    }

    void drop(DdlStatement.Drop statement) {
        List<Object> objects = new ArrayList<>();
        for (ObjectName name : statement.objects()) {
            Object object = new ObjectResolver(context)
                    .findOwnedObject(name, statement.ifExists() || ExportView.isExpressionTrigger(name));
            if (object != null) {
                checkDroppable(name, object);
                objects.add(object);
            }
            if (object instanceof CatalogObject catalogObject) {
                requestedOids.add(catalogObject.oid());
            }
        }
        for (Object object : objects) {
            switch (object) {
                case TableIndex(Table table, Index index) -> dropMember(table.oid(), index);
                case TableTrigger(Table table, Trigger trigger) -> dropTrigger(table.oid(), trigger);
                case Schema schema -> dropSchema(schema);
                case Publication publication -> removeObject(publication.oid());
                case Role role -> {
                    new RoleCommands(context).prepareDrop(role);
                    removeObject(role.oid());
                }
                default -> dropObject((SchemaObject) object);
            }
        }
    }

    private void checkDroppable(ObjectName name, Object object) {
        if (name.kind() == ObjectName.Kind.TABLE
                && (!(object instanceof Table) || Materialization.find(object) != null)) {
            throw ObjectResolver.createWrongKindError(name);
        }
        if (object instanceof TableIndex(Table table, Index index) && index.isConstraint()) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop index %s because constraint %s on table %s requires it"
                            .formatted(index.name(), index.name(), table.name()));
        }
        if (object instanceof Sequence sequence && context.getCatalog().isIdentitySequence(sequence)) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop sequence " + sequence.name() + " because an identity column requires it");
        }
    }

    private void dropSchema(Schema schema) {
        dropDependents(
                "schema " + schema.name(),
                context.getCatalog().getPossibleUsers(SchemaObject.class).stream()
                        .filter(object -> object.schemaOid() == schema.oid()
                                && !(object instanceof Sequence sequence && sequence.ownerTableOid() != 0))
                        .<Dependent>map(DependentObject::new)
                        .toList());
        removeObject(schema.oid());
    }

    void dropObject(SchemaObject object) {
        if (!visitedOids.add(object.oid())) {
            return;
        }
        if (object instanceof Table table) {
            List<Table> partitions = Partitions.listChildren(context.getCatalog(), table);
            if (!partitions.isEmpty()) {
                Partitions.listTree(context.getCatalog(), table).forEach(member -> requestedOids.add(member.oid()));
                partitions.forEach(this::dropObject);
            }
        }
        dropDependents(describe(object), new DependencyFinder(context).findDependents(object));
        if (object instanceof Table) {
            new SchemaChangeCommands(context).cancelChangesOn(object.oid());
            Table table = context.getTable(object.oid());
            new TableStorage(context).deleteStorage(table);
            table.indexes().forEach(index -> dropComment(index.oid(), 0));
            table.indexes().forEach(index -> dropComment(index.oid(), Comment.KEY_CONSTRAINT));
            table.getConstraints().forEach(constraint -> dropComment(constraint.oid(), 0));
            new PublicationCommands(context).removeTable(table.oid());
            table.triggers().forEach(trigger -> dropComment(trigger.oid(), 0));
            removeObject(table.oid());
            table.columns().forEach(column -> dropColumnAttachments(table, column));
        } else {
            if (object instanceof Sequence sequence) {
                SequenceStore.deleteCounter(context.transaction, context.getCatalog(), sequence);
            }
            removeObject(object.oid());
        }
    }

    private void removeObject(int oid) {
        context.editor.remove(oid);
        for (Comment comment : context.getCatalog().getPossibleUsers(Comment.class)) {
            if (comment.objectOid() == oid) {
                context.editor.remove(comment.oid());
            }
        }
    }

    private void dropComment(int objectOid, int columnId) {
        Comment comment = context.getCatalog().findComment(objectOid, columnId);
        if (comment != null) {
            context.editor.remove(comment.oid());
        }
    }

    private void dropColumnAttachments(Table table, Column column) {
        dropComment(table.oid(), column.id());
        context.getCatalog().getOwnedSequences(table.oid(), column.id()).forEach(this::dropObject);
    }

    void dropColumn(Table table, AlterTableAction.DropColumn action) {
        Column column = table.findColumn(action.column());
        if (column == null) {
            context.skipOrThrow(
                    action.ifExists(),
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist".formatted(action.column(), table.name()));
        } else {
            dropColumn(table.oid(), column);
        }
    }

    private void dropColumn(int tableOid, Column column) {
        new SchemaChangeCommands(context).cancelChangesOn(tableOid);
        Table table = context.getTable(tableOid);
        if (table.findColumn(column.name()) == null) {
            return;
        }
        InheritedColumns.checkNotInKey(table, column);
        dropColumnUsers(table, column);
        table = context.getTable(tableOid);
        context.editor.put(table.withColumns(table.columns().stream()
                .filter(other -> other.id() != column.id())
                .toList()));
        dropColumnAttachments(table, column);
    }

    /** Drops what uses {@code column}, but not the column itself. */
    void dropColumnUsers(Table table, Column column) {
        dropDependents(
                describe(new DependentColumn(table, column)),
                new DependencyFinder(context).findDependents(table, column));
        DependencyFinder.findMembersOn(context.getTable(table.oid()), column)
                .forEach(member -> dropMember(table.oid(), member));
    }

    void dropConstraint(Table table, AlterTableAction.DropConstraint action) {
        TableMember constraint = table.findConstraint(action.name());
        if (constraint == null) {
            context.skipOrThrow(
                    action.ifExists(),
                    SqlState.UNDEFINED_OBJECT,
                    ConstraintCommands.describe(table, action.name()) + " does not exist");
        } else {
            dropMember(table.oid(), constraint);
        }
    }

    void dropTrigger(int tableOid, Trigger trigger) {
        context.editor.put(context.getTable(tableOid).withoutTrigger(trigger.oid()));
        dropComment(trigger.oid(), 0);
    }

    void dropMember(int tableOid, TableMember member) {
        new SchemaChangeCommands(context).cancelChangesOn(tableOid);
        Table table = context.getTable(tableOid);
        if (table.findMember(member.oid()) == null) {
            return;
        }
        for (MemberCopy copy : MemberCopy.listAll(context.getCatalog(), table, member.oid())) {
            dropDependents(
                    describe(new DependentMember(copy.partition(), copy.member())),
                    new DependencyFinder(context).findDependents(copy.partition(), copy.member()));
        }
        dropDependents(
                describe(new DependentMember(table, member)),
                new DependencyFinder(context).findDependents(table, member));
        removeMember(context.getTable(tableOid), member.oid());
    }

    /** Removes an index or constraint on which nothing depends. */
    void removeMember(Table table, int memberOid) {
        Table remainder = table.withoutMember(memberOid);
        context.editor.put(remainder);
        if (table.findMember(memberOid) instanceof Index index) {
            if (table.isClustered(index)) {
                new TableStorage(context).rewrite(table, remainder, Map.of(), null);
            } else {
                context.support.deleteStorage(index.storageId());
            }
        }
        dropComment(memberOid, 0);
        dropComment(memberOid, Comment.KEY_CONSTRAINT);
    }

    private void dropDependents(String description, List<Dependent> dependents) {
        List<Dependent> unrequested = dependents.stream()
                .filter(dependent -> !requestedOids.contains(getOwnerOid(dependent)))
                .toList();
        if (!cascade && !unrequested.isEmpty()) {
            throw new SqlException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop " + description + " because other objects depend on it")
                    .withDetail(unrequested.stream()
                            .map(dependent -> describe(dependent) + " depends on " + description)
                            .collect(Collectors.joining("\n")))
                    .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
        }
        for (Dependent dependent : dependents) {
            int ownerOid = getOwnerOid(dependent);
            if (visitedOids.contains(ownerOid)) {
                continue;
            }
            if (!requestedOids.contains(ownerOid)) {
                context.sendNotice("drop cascades to " + describe(dependent));
            }
            switch (dependent) {
                case DependentObject(SchemaObject object) -> dropObject(object);
                case DependentMember member -> dropMember(ownerOid, member.member());
                case DependentTrigger trigger -> dropTrigger(ownerOid, trigger.trigger());
                case DependencyFinder.DependentPolicy part ->
                    new PolicyCommands(context)
                            .replacePolicy(
                                    context.getTable(ownerOid), part.policy().oid(), null);
                case DependentColumn column -> dropColumn(ownerOid, column.column());
                case DependentDefault(Table _, Column column) -> {
                    Table table = context.getTable(ownerOid);
                    if (table.findColumn(column.name()) != null) {
                        context.editor.put(
                                table.withColumn(table.getColumn(column.id()).withDefault(null, Column.Identity.NONE)));
                    }
                }
            }
        }
    }

    /** Returns the oid of the catalog object that {@code dependent} is, or is a part of. */
    private static int getOwnerOid(Dependent dependent) {
        return switch (dependent) {
            case DependentObject(SchemaObject object) -> object.oid();
            case DependentMember part -> part.table().oid();
            case DependentTrigger part -> part.table().oid();
            case DependencyFinder.DependentPolicy part -> part.table().oid();
            case DependentColumn part -> part.table().oid();
            case DependentDefault part -> part.table().oid();
        };
    }

    private static String describe(SchemaObject object) {
        return AccessControl.describeKind(object) + " " + object.name();
    }

    static String describe(Dependent dependent) {
        return switch (dependent) {
            case DependentObject(SchemaObject object) -> describe(object);
            case DependentMember(Table table, TableMember member) ->
                member instanceof Index index && !index.isConstraint()
                        ? "index " + index.name()
                        : "constraint " + member.name() + " on " + describe(table);
            case DependentTrigger(Table table, Trigger trigger) ->
                "trigger " + trigger.name() + " on " + describe(table);
            case DependencyFinder.DependentPolicy(Table table, Policy policy) ->
                "policy " + policy.name() + " on " + describe(table);
            case DependentColumn(Table table, Column column) -> "column " + column.name() + " of " + describe(table);
            case DependentDefault(Table table, Column column) ->
                "default value for column " + column.name() + " of " + describe(table);
        };
    }
}
