package dev.ordo.sql.ddl;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.Policy;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates and alters roles and their memberships. The catalog receives only the verifier of a password. */
final class RoleCommands {

    private static final int MAX_SETTINGS_LENGTH = 16 << 10;

    private final DdlContext context;

    RoleCommands(DdlContext context) {
        this.context = context;
    }

    /** Checks that the current role may give objects to {@code role}. */
    static void checkMembership(DdlContext context, Role role) {
        if (!context.access.canActAs(role.oid())) {
            throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "must be member of role \"" + role.name() + "\"");
        }
    }

    void createRole(DdlStatement.CreateRole statement) {
        context.access.checkSuperuser("create roles");
        checkRoleName(statement.name());
        List<Integer> memberOf = statement.options().inRoles().stream()
                .map(name -> context.getRole(name).oid())
                .distinct()
                .toList();
        putWithOptions(
                new Role(context.editor.allocateOid(), statement.name(), false, false, false, null, memberOf),
                statement.options());
    }

    private void checkRoleName(String name) {
        if (name.equals("public") || name.equals("none") || name.startsWith("pg_")) {
            throw new SqlException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
        }
        if (context.getCatalog().findRole(name) != null) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
        }
    }

    void alterRole(DdlStatement.AlterRole statement) {
        Role role = context.getRole(statement.name());
        DdlStatement.RoleOptions options = statement.options();
        if (role.oid() != context.access.getRole().oid()
                || options.isSuperuser() != null
                || options.canLogin() != null
                || options.canReplicate() != null
                || options.bypassesRowSecurity() != null
                || options.connectionLimit() != null) {
            context.access.checkSuperuser("alter a role, other than its own password");
        }
        if (!options.inRoles().isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "IN ROLE is valid only in CREATE ROLE; use GRANT");
        }
        putWithOptions(role, options);
    }

    void setSetting(DdlStatement.SetRoleSetting statement) {
        Role role = context.getRole(statement.roleName());
        if (role.oid() != context.access.getRole().oid()) {
            context.access.checkSuperuser("alter the settings of another role");
        }
        String name =
                statement.settingName() == null ? null : statement.settingName().toLowerCase(Locale.ROOT);
        Map<String, String> settings = new HashMap<>(role.settings());
        role.settings().forEach((oldName, oldValue) -> {
            if (name == null || name.equals(oldName)) {
                checkSetting(oldName, oldValue);
                settings.remove(oldName);
            }
        });
        if (name != null && statement.value() != null) {

            checkSetting(name, statement.value());
            settings.put(name, statement.value());
        }
        if (settings.toString().length() > MAX_SETTINGS_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the role's settings exceed maxLength=" + MAX_SETTINGS_LENGTH);
        }
        context.editor.put(role.withSettings(settings));
    }

    private void checkSetting(String name, String value) {
        context.execution.callSiteFunction(SiteObjects.CHECK_ROLE_SETTING, new Object[] {name, value});
    }

    private void putWithOptions(Role role, DdlStatement.RoleOptions options) {
        int connectionLimit = Objects.requireNonNullElse(options.connectionLimit(), role.getMaxSessionCount());

        context.editor.put(new Role(
                role.oid(),
                role.name(),
                Objects.requireNonNullElse(options.isSuperuser(), role.isSuperuser()),
                Objects.requireNonNullElse(options.canLogin(), role.canLogin()),
                role.canCreateSchemas(),
                options.password() == null ? role.passwordVerifier() : createVerifier(options.password()),
                role.memberOf(),
                connectionLimit < 0 ? null : connectionLimit,
                role.settings(),
                Objects.requireNonNullElse(options.canReplicate(), role.canReplicate()),
                Objects.requireNonNullElse(options.bypassesRowSecurity(), role.bypassesRowSecurity())));
        checkAdministratorRemains(Role.PUBLIC_OID);
    }

    /** Checks that an administrator other than {@code excludedOid} can log in. Nothing else could repair that. */
    private void checkAdministratorRemains(int excludedOid) {
        if (context.getCatalog().getObjects(Role.class).stream()
                .noneMatch(role -> role.oid() != excludedOid
                        && role.isSuperuser()
                        && role.canLogin()
                        && role.passwordVerifier() != null)) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "at least one role must keep SUPERUSER, LOGIN and a password");
        }
    }

    @Nullable
    String createVerifier(String password) {
        if (password.isEmpty()) {
            return null;
        }
        if (ScramVerifier.parse(password) != null) {
            return password;
        }
        if (isMd5Hash(password)) {
            throw SqlException.unsupported("an MD5 password hash");
        }
        ByteBuffer salt = ByteBuffer.allocate(ScramVerifier.SALT_BYTES);
        while (salt.hasRemaining()) {
            salt.putLong(context.execution.nextRandomLong());
        }
        return ScramVerifier.create(password, salt.array()).format();
    }

    static boolean isMd5Hash(String password) {
        return password.matches("md5[0-9a-f]{32}");
    }

    void renameRole(Role role, String newName) {
        if (role.oid() == context.access.getRole().oid()) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "current user cannot be renamed");
        }
        if (role.oid() == Role.BOOTSTRAP_OID) {
            throw SqlException.unsupported("renaming the first user");
        }
        checkRoleName(newName);
        context.editor.put(role.withName(newName));
    }

    void changeMembership(DdlStatement.ChangeMembership statement) {
        context.access.checkSuperuser("grant or revoke roles");
        for (String groupName : statement.roles()) {
            for (String memberName : statement.members()) {
                Role group = context.getRole(groupName);
                Role member = context.getRole(memberName);
                if (statement.isGrant() && new AccessControl(context.getCatalog(), group).isMemberOf(member.oid())) {
                    throw new SqlException(
                            SqlState.INVALID_GRANT_OPERATION,
                            "role \"%s\" is a member of role \"%s\"".formatted(group.name(), member.name()));
                }
                putMembership(member, group, statement.isGrant());
            }
        }
    }

    private void putMembership(Role member, Role group, boolean isMember) {
        List<Integer> memberOf = new ArrayList<>(member.memberOf());
        memberOf.removeIf(oid -> oid == group.oid());
        if (isMember) {
            memberOf.add(group.oid());
        }
        context.editor.put(member.withMemberships(List.copyOf(memberOf)));
    }

    /** Checks that nothing depends on {@code role}, and removes its members from it. */
    void prepareDrop(Role role) {
        if (role.oid() == context.access.getRole().oid()) {
            throw new SqlException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
        }
        checkAdministratorRemains(role.oid());
        Catalog catalog = context.getCatalog();
        for (Schema schema : catalog.getObjects(Schema.class)) {
            checkIndependent(role, schema.ownerOid(), schema.grants(), "schema " + schema.name());
        }
        for (SchemaObject object : catalog.getObjects(SchemaObject.class)) {
            checkIndependent(
                    role,
                    object.header().ownerOid(),
                    object.header().grants(),
                    AccessControl.describeKind(object) + " " + object.name());
        }
        for (Table table : catalog.getObjects(Table.class)) {
            for (Policy policy : RowSecurity.of(table).policies()) {
                policy.roleOids()
                        .forEach(oid ->
                                checkIndependent(role, oid, List.of(), PolicyCommands.describe(table, policy.name())));
            }
        }
        for (Publication publication : catalog.getObjects(Publication.class)) {
            checkIndependent(role, publication.ownerOid(), List.of(), "publication " + publication.name());
        }
        for (Role member : catalog.getObjects(Role.class)) {
            if (member.memberOf().contains(role.oid())) {
                putMembership(member, role, false);
            }
        }
    }

    private static void checkIndependent(Role role, int ownerOid, List<Grant> grants, String description) {
        if (ownerOid == role.oid() || grants.stream().anyMatch(grant -> grant.granteeOid() == role.oid())) {
            throw new SqlException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "role \"" + role.name() + "\" cannot be dropped because some objects depend on it")
                    .withDetail((ownerOid == role.oid() ? "owner of " : "privileges for ") + description);
        }
    }
}
