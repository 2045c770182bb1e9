package dev.ordo.sql.system;

import static dev.ordo.sql.system.RelationBuilder.inPgCatalog;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Comment;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SystemRelation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The relations that describe the database, schemas, roles and comments. None shows a password verifier. */
final class ClusterCatalogs {
    private static final String MASKED_PASSWORD = "********";

    private record Membership(int groupOid, int memberOid) {}

    private ClusterCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(
                createDatabase(),
                createNamespace(),
                createRoles(),
                createUser(),
                createRoleSettings(),
                createAuthMembers(),
                createDescription(),
                createAccessMethod(),
                createCollation(),
                createTablespace(),
                createSettings());
    }

    private static SystemRelation createDatabase() {
        return inPgCatalog(1262, "pg_database", _ -> List.of(Catalog.DATABASE_NAME))
                .addConstants("oid oid", SystemOids.DATABASE)
                .add("datname name", name -> name)
                .addConstants("datdba oid", Role.BOOTSTRAP_OID)
                .addConstants("encoding int4", SystemOids.UTF8_ENCODING)
                .addConstants("datlocprovider char", 'c')
                .addConstants("datistemplate bool", false)
                .addConstants("datallowconn bool", true)
                .addConstants("datconnlimit int4", -1)
                .addConstants("datfrozenxid xid, datminmxid xid", 0)
                .addConstants("dattablespace oid", SystemOids.DEFAULT_TABLESPACE)
                .addConstants("datcollate text, datctype text", "C")
                .addConstants("daticulocale text, datcollversion text, datacl _aclitem", null)
                .build();
    }

    private static SystemRelation createNamespace() {
        return inPgCatalog(SystemOids.PG_NAMESPACE, "pg_namespace", catalog -> catalog.getObjects(Schema.class))
                .add("oid oid", Schema::oid)
                .add("nspname name", Schema::name)
                .add("nspowner oid", Schema::ownerOid)
                .add("nspacl _aclitem", AccessLists::format)
                .build();
    }

    private static SystemRelation createRoles() {
        return inPgCatalog(12_005, "pg_roles", catalog -> catalog.getObjects(Role.class))
                .add("rolname name", Role::name)
                .add("rolsuper bool", Role::isSuperuser)
                .addConstants("rolinherit bool", true)
                .addConstants("rolcreaterole bool, rolcreatedb bool", false)
                .add("rolcanlogin bool", Role::canLogin)
                .add("rolreplication bool", role -> role.canReplicate() || role.isSuperuser())
                .add("rolconnlimit int4", Role::getMaxSessionCount)
                .addConstants("rolpassword text", MASKED_PASSWORD)
                .addConstants("rolvaliduntil timestamptz", null)
                .add("rolbypassrls bool", role -> role.bypassesRowSecurity() || role.oid() == Role.BOOTSTRAP_OID)
                .add("rolconfig _text", ClusterCatalogs::formatSettings)
                .add("oid oid", Role::oid)
                .build();
    }

    private static SystemRelation createUser() {
        return inPgCatalog(
                        12_006,
                        "pg_user",
                        catalog -> catalog.getObjects(Role.class).stream()
                                .filter(Role::canLogin)
                                .toList())
                .add("usename name", Role::name)
                .add("usesysid oid", Role::oid)
                .addConstants("usecreatedb bool", false)
                .add("usesuper bool", Role::isSuperuser)
                .add("userepl bool", role -> role.canReplicate() || role.isSuperuser())
                .add("usebypassrls bool", role -> role.bypassesRowSecurity() || role.oid() == Role.BOOTSTRAP_OID)
                .addConstants("passwd text", MASKED_PASSWORD)
                .addConstants("valuntil timestamptz", null)
                .add("useconfig _text", ClusterCatalogs::formatSettings)
                .build();
    }

    private static SystemRelation createRoleSettings() {
        return inPgCatalog(
                        2964,
                        "pg_db_role_setting",
                        catalog -> catalog.getObjects(Role.class).stream()
                                .filter(role -> !role.settings().isEmpty())
                                .toList())
                .addConstants("setdatabase oid", 0)
                .add("setrole oid", Role::oid)
                .add("setconfig _text", ClusterCatalogs::formatSettings)
                .build();
    }

    private static @Nullable List<String> formatSettings(Role role) {
        return role.settings().isEmpty()
                ? null
                : role.settings().entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + entry.getValue())
                        .toList();
    }

    private static SystemRelation createAuthMembers() {
        return inPgCatalog(
                        1261,
                        "pg_auth_members",
                        catalog -> catalog.getObjects(Role.class).stream()
                                .flatMap(role ->
                                        role.memberOf().stream().map(groupOid -> new Membership(groupOid, role.oid())))
                                .toList())
                .add("roleid oid", Membership::groupOid)
                .add("member oid", Membership::memberOid)
                .addConstants("grantor oid", Role.BOOTSTRAP_OID)
                .addConstants("admin_option bool", false)
                .build();
    }

    private static SystemRelation createDescription() {
        return inPgCatalog(2609, "pg_description", catalog -> catalog.getObjects(Comment.class))
                .add("objoid oid", Comment::objectOid)
                .add(
                        "classoid oid",
                        (catalog, comment) -> comment.columnId() == Comment.KEY_CONSTRAINT
                                ? SystemOids.PG_CONSTRAINT
                                : SystemOids.getClassOid(catalog, comment.objectOid()))
                .add("objsubid int4", comment -> Math.max(0, comment.columnId()))
                .add("description text", Comment::text)
                .build();
    }

    private static SystemRelation createAccessMethod() {
        return inPgCatalog(
                        2601, "pg_am", _ -> SystemOids.ACCESS_METHODS.keySet().asList())
                .add("oid oid", name -> SystemOids.ACCESS_METHODS.get(name))
                .add("amname name", name -> name)
                .addConstants("amhandler regproc", 0)
                .add("amtype char", name -> name.equals("heap") ? 't' : 'i')
                .build();
    }

    private static SystemRelation createCollation() {
        return inPgCatalog(
                        3456,
                        "pg_collation",
                        _ -> List.of(
                                Map.entry(SystemOids.DEFAULT_COLLATION, "default"),
                                Map.entry(950, "C"),
                                Map.entry(951, "POSIX")))
                .add("oid oid", Map.Entry::getKey)
                .add("collname name", Map.Entry::getValue)
                .addConstants("collnamespace oid", Schema.PG_CATALOG_OID)
                .addConstants("collowner oid", Role.BOOTSTRAP_OID)
                .addConstants("collprovider char", 'c')
                .addConstants("collisdeterministic bool", true)
                .addConstants("collencoding int4", -1)
                .addConstants("collcollate text, collctype text", "C")
                .addConstants("colliculocale text, collversion text", null)
                .build();
    }

    private static SystemRelation createTablespace() {
        return inPgCatalog(1213, "pg_tablespace", _ -> List.of("pg_default"))
                .addConstants("oid oid", SystemOids.DEFAULT_TABLESPACE)
                .add("spcname name", name -> name)
                .addConstants("spcowner oid", Role.BOOTSTRAP_OID)
                .addConstants("spcacl _aclitem, spcoptions _text", null)
                .build();
    }

    /** Lists the constants that drivers look up. SHOW and current_setting give the session's settings. */
    private static SystemRelation createSettings() {
        return inPgCatalog(
                        12_007,
                        "pg_settings",
                        _ -> List.of(
                                Map.entry("default_transaction_isolation", "serializable"),
                                Map.entry("max_function_args", "100"),
                                Map.entry("max_identifier_length", "63"),
                                Map.entry("max_index_keys", "32"),
                                Map.entry("server_encoding", "UTF8"),
                                Map.entry("wal_level", "logical")))
                .add("name text", Map.Entry::getKey)
                .add("setting text", Map.Entry::getValue)
                .build();
    }
}
