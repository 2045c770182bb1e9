package dev.ordo.sql.catalog;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one role may do under one catalog. A superuser may do everything, and an owner has all
 * privileges on the object. The {@code check} methods throw 42501.
 */
public final class AccessControl {

    private final Catalog catalog;
    private final Role role;
    /** The role itself, PUBLIC, and all roles that it is a direct or indirect member of. */
    private final Set<Integer> roleOids = new HashSet<>(Set.of(Role.PUBLIC_OID));

    private final boolean checksObjects;

    /** Null, or the access of a role in whose schemas this one may use each object that {@link #grantsNoAccess}. */
    private @Nullable AccessControl schemaAccess;

    public AccessControl(Catalog catalog, Role role) {
        this(catalog, role, true);
    }

    /** Without checksObjects, {@link #checkPrivilege(SchemaObject, Privilege)} checks only the schema. */
    public AccessControl(Catalog catalog, Role role, boolean checksObjects) {

        this.checksObjects = checksObjects;
        this.catalog = catalog;
        this.role = role;
        Deque<Integer> pendingOids = new ArrayDeque<>(List.of(role.oid()));
        while (!pendingOids.isEmpty()) {
            int oid = pendingOids.remove();
            if (roleOids.add(oid)) {
                pendingOids.addAll(catalog.getRole(oid).memberOf());
            }
        }
    }

    /** Returns this access, which also searches the schemas of the role with schemaRoleOid, unless that is 0. It gains no data from them. */
    public AccessControl withSchemasOf(int schemaRoleOid) {
        if (schemaRoleOid == 0) {
            return this;
        }
        AccessControl extended = new AccessControl(catalog, role, checksObjects);
        extended.schemaAccess = new AccessControl(catalog, catalog.getRole(schemaRoleOid));
        return extended;
    }

    /** Returns whether object, with all that is bound in it, is code that any role could copy from the catalog and run with the same effect. */
    private boolean grantsNoAccess(SchemaObject object) {
        return ReachableRoutines.listFrom(List.of(object), _ -> true, _ -> List.of(), catalog).stream()
                .allMatch(used -> used instanceof EnumDefinition
                        || (used instanceof Routine routine && !routine.isSecurityDefiner()));
    }

    /** Returns the word for the kind of {@code object} in messages. */
    public static String describeKind(SchemaObject object) {
        return switch (object) {
            case Table table when table.materialization() != null -> "materialized view";
            case Table _, SystemRelation _ -> "table";
            case View _ -> "view";
            case Sequence _ -> "sequence";
            case EnumDefinition _ -> "type";
            case Routine routine -> routine.isProcedure() ? "procedure" : "function";
        };
    }

    public Role getRole() {
        return role;
    }

    /** Returns whether the role is {@code roleOid} or a direct or indirect member of it. */
    public boolean isMemberOf(int roleOid) {
        return roleOids.contains(roleOid);
    }

    /** Returns whether the role has the privileges of {@code roleOid}. */
    public boolean canActAs(int roleOid) {
        return role.isSuperuser() || isMemberOf(roleOid);
    }

    public boolean hasPrivilege(SchemaObject object, Privilege privilege) {
        return canActAs(object.header().ownerOid()) || isGranted(object.header().grants(), privilege);
    }

    /** Returns whether the policies of table restrict the role. */
    public boolean isSubjectToPolicies(Table table) {
        RowSecurity security = table.rowSecurity();
        return security != null
                && security.isEnabled()
                && !role.isSuperuser()
                && !role.bypassesRowSecurity()
                && (security.isForced() || !isMemberOf(table.header().ownerOid()));
    }

    /** Returns whether the role may read every row of table, so that a message may show any of them. */
    public boolean canReadAllRows(Table table) {
        return hasPrivilege(table, Privilege.SELECT) && !isSubjectToPolicies(table);
    }

    public boolean hasPrivilege(Schema schema, Privilege privilege) {
        return canActAs(schema.ownerOid()) || isGranted(schema.grants(), privilege);
    }

    /** Throws 42501 unless {@link #canCreateSchemas}. */
    public void checkDatabaseCreatePrivilege() {
        if (!canCreateSchemas()) {
            throw createError("permission denied for database " + Catalog.DATABASE_NAME);
        }
    }

    /** Returns whether the role has the CREATE privilege on the database. */
    public boolean canCreateSchemas() {
        return role.isSuperuser()
                || roleOids.stream()
                        .anyMatch(oid ->
                                oid != Role.PUBLIC_OID && catalog.getRole(oid).canCreateSchemas());
    }

    private boolean isGranted(List<Grant> grants, Privilege privilege) {
        for (Grant grant : grants) {
            if (grant.privilege() == privilege && isMemberOf(grant.granteeOid())) {
                return true;
            }
        }
        return false;
    }

    /** Checks {@code privilege} on {@code object}, and USAGE on its schema. */
    public void checkPrivilege(SchemaObject object, Privilege privilege) {
        checkSchemaUsage(object);
        if (checksObjects && !hasPrivilege(object, privilege)) {
            throw createPermissionError(object);
        }
    }

    public static SqlException createPermissionError(SchemaObject object) {
        return createError("permission denied for " + describeKind(object) + " " + object.name());
    }

    /** Returns whether the role may refer to {@code object} by name. */
    public boolean hasSchemaUsage(SchemaObject object) {
        return hasPrivilege(catalog.getSchema(object.schemaOid()), Privilege.USAGE)
                || (schemaAccess != null && schemaAccess.hasSchemaUsage(object) && grantsNoAccess(object));
    }

    /** Returns false if a schema called name exists, and the role lacks USAGE on it. */
    public boolean maySearchSchema(String name) {
        Schema schema = catalog.findSchema(name);
        return schema == null
                || hasPrivilege(schema, Privilege.USAGE)
                || (schemaAccess != null && schemaAccess.maySearchSchema(name));
    }

    public void checkSchemaUsage(SchemaObject object) {
        if (!hasSchemaUsage(object)) {
            checkPrivilege(catalog.getSchema(object.schemaOid()), Privilege.USAGE);
        }
    }

    public void checkPrivilege(Schema schema, Privilege privilege) {
        if (!hasPrivilege(schema, privilege)) {
            throw createError("permission denied for schema " + schema.name());
        }
    }

    /** As {@link #checkOwnership}, for an object that a statement names. */
    public void checkOwner(SchemaObject object) {
        checkSchemaUsage(object);
        checkOwnership(object);
    }

    /** Checks that the role may alter or drop {@code object}. Nobody may alter a system relation. */
    public void checkOwnership(SchemaObject object) {
        if (object instanceof SystemRelation) {
            throw createError("permission denied: \"" + object.name() + "\" is a system catalog");
        }
        if (!canActAs(object.header().ownerOid())) {
            throw createError("must be owner of " + describeKind(object) + " " + object.name());
        }
    }

    /** Checks that the role may alter or drop {@code schema}. Nobody may alter a system schema. */
    public void checkOwner(Schema schema) {
        if (schema.isSystem()) {
            throw createError("permission denied: \"" + schema.name() + "\" is a system schema");
        }
        if (!canActAs(schema.ownerOid())) {
            throw createError("must be owner of schema " + schema.name());
        }
    }

    /** Checks that the role is an administrator; {@code action} completes "must be superuser to". */
    public void checkSuperuser(String action) {
        if (!role.isSuperuser()) {
            throw createError("must be superuser to " + action);
        }
    }

    private static SqlException createError(String message) {
        return new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, message);
    }
}
