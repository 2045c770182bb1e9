package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** One GRANT or REVOKE of privileges. */
final class PrivilegeCommands {
    private final DdlContext context;
    private final DdlStatement.ChangePrivileges statement;
    private final List<Integer> granteeOids;

    PrivilegeCommands(DdlContext context, DdlStatement.ChangePrivileges statement) {
        this.context = context;
        this.statement = statement;
        this.granteeOids = statement.grantees().stream()
                .map(name -> name.equals("public")
                        ? Role.PUBLIC_OID
                        : context.getRole(name).oid())
                .toList();
    }

    void changePrivileges() {
        for (ObjectName name : statement.objects()) {
            if (name.kind() == ObjectName.Kind.DATABASE) {
                changeDatabasePrivileges(name.name().name());
            } else if (statement.scope() == DdlStatement.PrivilegeScope.ALL_IN_SCHEMA) {
                int schemaOid =
                        context.getCatalog().getSchema(name.name().name()).oid();
                context.getCatalog().getObjects(SchemaObject.class).stream()
                        .filter(object -> object.schemaOid() == schemaOid && hasRequestedKind(object))
                        .forEach(this::changeObjectPrivileges);
            } else {
                switch (new ObjectResolver(context).findOwnedObject(name, false)) {
                    case SchemaObject object -> changeObjectPrivileges(object);
                    case Schema schema ->
                        context.editor.put(new Schema(
                                schema.oid(),
                                schema.name(),
                                schema.ownerOid(),
                                applyTo(schema.grants(), Privilege.SCHEMA_PRIVILEGES, "schema")));
                    case null, default ->
                        throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" has no privileges");
                }
            }
        }
    }

    private boolean hasRequestedKind(SchemaObject object) {
        return switch (statement.kind()) {
            case TABLE -> object instanceof Table || object instanceof View;
            case SEQUENCE -> object instanceof Sequence;
            case ROUTINE -> object instanceof Routine;
            default ->
                object instanceof Routine routine
                        && routine.isProcedure() == (statement.kind() == ObjectName.Kind.PROCEDURE);
        };
    }

    private void changeObjectPrivileges(SchemaObject object) {
        context.access.checkOwner(object);
        List<Grant> grants =
                applyTo(object.header().grants(), Privilege.getApplicable(object), AccessControl.describeKind(object));
        context.editor.put(object.withHeader(object.header().withGrants(grants)));
    }

    private List<Grant> applyTo(List<Grant> oldGrants, List<Privilege> applicable, String kind) {
        List<Privilege> privileges = statement.privileges().isEmpty()
                ? applicable
                : statement.privileges().stream()
                        // Dumps of PostgreSQL 17 grant MAINTAIN, whose commands have no effect here.
                        .filter(name -> !name.equals("maintain"))
                        .map(name -> getPrivilege(name, applicable, kind))
                        .toList();
        List<Grant> grants = new ArrayList<>(oldGrants);
        for (int granteeOid : granteeOids) {
            for (Privilege privilege : privileges) {
                Grant grant = new Grant(granteeOid, privilege);
                if (!statement.isGrant()) {
                    grants.remove(grant);
                } else if (!grants.contains(grant)) {
                    grants.add(grant);
                }
            }
        }
        return List.copyOf(grants);
    }

    private static Privilege getPrivilege(String name, List<Privilege> applicable, String kind) {
        return applicable.stream()
                .filter(privilege -> privilege.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> createInvalidPrivilegeError(name, kind));
    }

    private static SqlException createInvalidPrivilegeError(String name, String kind) {
        return new SqlException(
                SqlState.INVALID_GRANT_OPERATION,
                "invalid privilege type " + name.toUpperCase(Locale.ROOT) + " for " + kind);
    }

    /** Every role with LOGIN can connect, so of the database's privileges only CREATE is stored. */
    private void changeDatabasePrivileges(String databaseName) {
        if (!databaseName.equals(Catalog.DATABASE_NAME)) {
            throw new SqlException(SqlState.INVALID_CATALOG_NAME, "database \"" + databaseName + "\" does not exist");
        }
        context.access.checkSuperuser("change the privileges of the database");
        List<String> names = statement.privileges().isEmpty() ? List.of("create", "connect") : statement.privileges();
        for (String name : names) {
            if (!List.of("create", "connect", "temp", "temporary").contains(name)) {
                throw createInvalidPrivilegeError(name, "database");
            }
        }
        if (!statement.isGrant() && names.contains("connect")) {
            throw SqlException.unsupported("REVOKE CONNECT").withHint("Use ALTER ROLE ... NOLOGIN.");
        }
        for (int granteeOid : names.contains("create") ? granteeOids : List.<Integer>of()) {
            if (granteeOid != Role.PUBLIC_OID) {
                context.editor.put(context.getCatalog().getRole(granteeOid).withSchemaCreation(statement.isGrant()));
            } else if (statement.isGrant()) {
                throw SqlException.unsupported("GRANT CREATE ON DATABASE to PUBLIC");
            }
        }
    }
}
