package dev.ordo.sql.ddl;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.ObjectName.Kind;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableTrigger;
import dev.ordo.sql.catalog.Trigger;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds the object that DROP, ALTER, COMMENT or GRANT names. */
final class ObjectResolver {
    private final DdlContext context;

    ObjectResolver(DdlContext context) {
        this.context = context;
    }

    /** As {@link #findObject}, and checks that the role may alter the object. */
    @Nullable
    Object findOwnedObject(ObjectName name, boolean ifExists) {
        Object object = findObject(name, ifExists);
        switch (object) {
            case SchemaObject schemaObject -> context.access.checkOwner(schemaObject);
            case TableIndex index -> context.access.checkOwner(index.table());
            case TableTrigger trigger -> context.access.checkOwner(trigger.table());
            case Schema schema -> context.access.checkOwner(schema);
            case Publication publication -> new PublicationCommands(context).checkOwner(publication);
            case Role _ -> context.access.checkSuperuser("alter or drop roles");
            case null, default -> {}
        }
        return object;
    }

    /**
     * Returns a {@link SchemaObject}, {@link TableIndex}, {@link TableTrigger}, {@link Schema} or {@link Role}. The kind TABLE
     * matches any relation, as in PostgreSQL's ALTER TABLE and GRANT; a column or constraint yields its
     * relation. For a missing object it throws, or with {@code ifExists} sends a notice and returns null.
     */
    @Nullable
    Object findObject(ObjectName name, boolean ifExists) {
        Catalog catalog = context.getCatalog();
        String simpleName = name.name().name();
        Object object = switch (name.kind()) {
            case TABLE, VIEW, MATERIALIZED_VIEW, SEQUENCE, INDEX, COLUMN, CONSTRAINT, TRIGGER -> findRelation(name);
            case SCHEMA -> catalog.findSchema(simpleName);
            case PUBLICATION -> Publication.findByName(catalog, simpleName);
            case ROLE ->
                simpleName.equals(ObjectName.CURRENT_ROLE) ? context.access.getRole() : catalog.findRole(simpleName);
            case TYPE -> catalog.findEnum(name.name(), context.searchPath);
            case FUNCTION, PROCEDURE, ROUTINE -> catalog.findRoutine(name, context.searchPath);
            case DATABASE, EXTENSION ->
                throw SqlException.unsupported("this command on the " + describeKind(name.kind()) + " " + simpleName);
        };
        if (object instanceof Routine routine
                && name.kind() == (routine.isProcedure() ? Kind.FUNCTION : Kind.PROCEDURE)) {
            throw createWrongKindError(name);
        }
        if (object == null) {
            SqlState state = switch (name.kind()) {
                case TABLE, VIEW, MATERIALIZED_VIEW, SEQUENCE, COLUMN, CONSTRAINT, TRIGGER -> SqlState.UNDEFINED_TABLE;
                case SCHEMA -> SqlState.INVALID_SCHEMA_NAME;
                case FUNCTION, PROCEDURE, ROUTINE -> SqlState.UNDEFINED_FUNCTION;
                default -> SqlState.UNDEFINED_OBJECT;
            };
            String kind = name.memberName() != null ? "relation" : describeKind(name.kind());
            context.skipOrThrow(ifExists, state, kind + " \"" + name.name() + "\" does not exist");
        }
        return object != null && name.kind() == Kind.TRIGGER ? findTrigger(name, ifExists) : object;
    }

    private @Nullable TableTrigger findTrigger(ObjectName name, boolean ifExists) {
        Relation relation = context.getRelation(name.name());
        String triggerName = requireNonNull(name.memberName());
        Trigger trigger = relation instanceof Table table ? table.findTrigger(triggerName) : null;
        if (trigger != null) {
            return new TableTrigger((Table) relation, trigger);
        }
        context.skipOrThrow(
                ifExists,
                SqlState.UNDEFINED_OBJECT,
                TriggerCommands.describe(relation, triggerName) + " does not exist");
        return null;
    }

    static String describeKind(Kind kind) {
        return kind.toString().toLowerCase(Locale.ROOT);
    }

    static SqlException createWrongKindError(ObjectName name) {
        return new SqlException(
                SqlState.WRONG_OBJECT_TYPE,
                "\"%s\" is not %s %s"
                        .formatted(
                                name.name().name(), name.kind() == Kind.INDEX ? "an" : "a", describeKind(name.kind())));
    }

    private @Nullable Object findRelation(ObjectName name) {
        Relation relation = context.getCatalog().findRelation(name.name(), context.searchPath);
        TableIndex index = context.getCatalog().findIndex(name.name(), context.searchPath);
        Object object = index != null && (relation == null || name.kind() == Kind.INDEX) ? index : relation;
        boolean hasExpectedKind = switch (name.kind()) {
            case VIEW -> object instanceof View;
            case MATERIALIZED_VIEW -> Materialization.find(object) != null;
            case SEQUENCE -> object instanceof Sequence;
            case INDEX -> object instanceof TableIndex;
            default -> true;
        };
        if (object != null && !hasExpectedKind) {
            throw createWrongKindError(name);
        }
        return object;
    }
}
