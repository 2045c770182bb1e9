package dev.ordo.sql.ddl;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.Comment;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.catalog.TableTrigger;
import dev.ordo.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;

/** RENAME TO, OWNER TO, SET SCHEMA and COMMENT, for every kind of object. */
final class ObjectCommands {
    private final DdlContext context;
    private final ObjectResolver resolver;

    ObjectCommands(DdlContext context) {
        this.context = context;
        this.resolver = new ObjectResolver(context);
    }

    void rename(DdlStatement.Rename statement) {
        String newName = statement.newName();

        switch (resolver.findOwnedObject(statement.object(), statement.ifExists())) {
            case TableIndex(var table, var index) ->
                new ConstraintCommands(context).renameMember(table, index, newName);
            case Publication publication -> new PublicationCommands(context).renamePublication(publication, newName);
            case TableTrigger(var table, var trigger) ->
                new TriggerCommands(context).renameTrigger(table, trigger, newName);
            case Role role -> new RoleCommands(context).renameRole(role, newName);
            case Schema schema -> {
                new SchemaCommands(context).checkSchemaName(newName, false);
                context.editor.put(new Schema(schema.oid(), newName, schema.ownerOid(), schema.grants()));
            }
            case SchemaObject object -> move(object, context.getCatalog().getSchema(object.schemaOid()), newName);
            case null, default -> {}
        }
    }

    void changeSchema(DdlStatement.ChangeSchema statement) {
        Object found = resolver.findOwnedObject(statement.object(), statement.ifExists());
        if (found == null) {
            return;
        }
        if (!(found instanceof SchemaObject object)
                || (found instanceof Sequence sequence && sequence.ownerTableOid() != 0)) {
            throw SqlException.unsupported(
                    "changing the schema of \"" + statement.object().name() + "\" by itself");
        }

        Schema schema = context.getCreationSchema(new QualifiedName(statement.schema(), object.name()));
        if (schema.oid() == object.schemaOid()) {
            return;
        }
        if (object instanceof Table table) {
            table.indexes().forEach(index -> context.checkRelationName(schema.oid(), index.name(), false));
        }
        getWithOwnedSequences(object).forEach(member -> move(member, schema, member.name()));
    }

    private List<SchemaObject> getWithOwnedSequences(SchemaObject object) {
        List<SchemaObject> objects = new ArrayList<>(List.of(object));
        context.getCatalog().getPossibleUsers(Sequence.class).stream()
                .filter(sequence -> sequence.ownerTableOid() == object.oid())
                .forEach(objects::add);
        return objects;
    }

    private void move(SchemaObject object, Schema schema, String name) {
        switch (object) {
            case Relation _ -> context.checkRelationName(schema.oid(), name, false);
            case EnumDefinition _ -> new EnumCommands(context).checkTypeName(schema, name);
            case Routine routine -> {
                if (new RoutineCommands(context).findOverload(schema, name, routine.getInputTypes()) != null) {
                    throw RoutineCommands.createDuplicateError(name);
                }
            }
        }
        context.editor.put(
                object.withHeader(object.header().withSchema(schema.oid()).withName(name)));
    }

    void changeOwner(DdlStatement.ChangeOwner statement) {
        Object found = resolver.findOwnedObject(statement.object(), statement.ifExists());
        Role owner = context.getRole(statement.owner());
        RoleCommands.checkMembership(context, owner);
        if (found instanceof SchemaObject object && !context.access.getRole().isSuperuser()) {
            new AccessControl(context.getCatalog(), owner)
                    .checkPrivilege(context.getCatalog().getSchema(object.schemaOid()), Privilege.CREATE);
        }
        switch (found) {
            case Publication publication ->
                context.editor.put(publication.withNameAndOwner(publication.name(), owner.oid()));
            case Schema schema -> {
                if (schema.ownerOid() != owner.oid()) {
                    context.access.checkDatabaseCreatePrivilege();
                }
                context.editor.put(new Schema(
                        schema.oid(),
                        schema.name(),
                        owner.oid(),
                        Grant.removeGrantee(schema.grants(), schema.ownerOid())));
            }
            case SchemaObject object ->
                getWithOwnedSequences(object)
                        .forEach(member -> context.editor.put(
                                member.withHeader(member.header().withOwner(owner.oid()))));
            case null -> {}
            default ->
                throw SqlException.unsupported(
                        "changing the owner of \"" + statement.object().name() + "\"");
        }
    }

    void setComment(DdlStatement.Comment statement) {
        ObjectName name = statement.object();
        if (name.kind() == ObjectName.Kind.EXTENSION) {
            new SchemaCommands(context).createExtension(name.name().name());
            return;
        }
        Object object = requireNonNull(resolver.findOwnedObject(name, false));
        int objectOid = switch (object) {
            case TableIndex index -> index.index().oid();
            case TableTrigger trigger -> trigger.trigger().oid();
            default -> ((CatalogObject) object).oid();
        };
        int columnId = 0;
        if (name.memberName() != null && name.kind() != ObjectName.Kind.TRIGGER) {
            if (name.kind() == ObjectName.Kind.COLUMN) {
                columnId = context.getRelation(name.name())
                        .getColumn(name.memberName())
                        .id();
            } else {
                TableMember constraint =
                        ConstraintCommands.getConstraint(context.getTable(name.name()), name.memberName());
                objectOid = constraint.oid();
                columnId = constraint instanceof Index ? Comment.KEY_CONSTRAINT : 0;
            }
        }
        Comment existing = context.getCatalog().findComment(objectOid, columnId);
        if (statement.comment() != null && !statement.comment().isEmpty()) {
            context.editor.put(new Comment(
                    existing != null ? existing.oid() : context.editor.allocateOid(),
                    objectOid,
                    columnId,
                    statement.comment()));
        } else if (existing != null) {
            context.editor.remove(existing.oid());
        }
    }
}
