package dev.ordo.sql.system;

import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.NAME;
import static dev.ordo.sql.type.Types.OID;
import static dev.ordo.sql.type.Types.TEXT;

import com.google.common.base.Splitter;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.system.FunctionList.Call;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/** has_table_privilege and its relatives, of the form {@code f([role,] object, privileges)}. */
final class PrivilegeFunctions {
    private PrivilegeFunctions() {}

    static void addAll(FunctionList functions) {
        functions.add(
                "row_security_active",
                List.of(Types.REGCLASS),
                Types.BOOL,
                call -> call.findObject() instanceof Table table
                        && new AccessControl(
                                        call.getCatalog(),
                                        call.getCatalog().getRole(call.context().getRoleName()))
                                .isSubjectToPolicies(table));
        functions.add(
                "acldefault",
                List.of(Types.CHAR, OID),
                Types.ACLITEM.arrayType(),
                call -> AccessLists.formatDefault(call.getCatalog(), call.getText(0), call.getInt(1)));
        for (String name : List.of("has_table_privilege", "has_any_column_privilege", "has_sequence_privilege")) {
            addOverloads(functions, name, (call, text) -> (int) call.getNames().resolveOid(Types.REGCLASS, text));
        }
        addOverloads(functions, "has_function_privilege", (call, text) ->
                (int) call.getNames().resolveOid(Types.REGPROCEDURE, text));
        addOverloads(
                functions,
                "has_schema_privilege",
                (call, text) -> call.getCatalog().getSchema(text).oid());
        addOverloads(
                functions,
                "pg_has_role",
                (call, text) -> call.getCatalog().getRole(text).oid());
        addOverloads(functions, "has_database_privilege", (_, text) -> {
            if (!text.equals(Catalog.DATABASE_NAME)) {
                throw new SqlException(SqlState.INVALID_CATALOG_NAME, "database \"" + text + "\" does not exist");
            }
            return SystemOids.DATABASE;
        });
    }

    private static void addOverloads(FunctionList functions, String name, ToIntBiFunction<Call, String> nameResolver) {
        for (SqlType objectType : List.of(TEXT, OID)) {
            for (List<SqlType> types : List.of(
                    List.of(objectType, TEXT), List.of(NAME, objectType, TEXT), List.of(OID, objectType, TEXT))) {
                functions.add(name, types, BOOL, call -> evaluate(call, nameResolver));
            }
        }
    }

    private static @Nullable Boolean evaluate(Call call, ToIntBiFunction<Call, String> nameResolver) {
        Catalog catalog = call.getCatalog();
        int objectIndex = call.arguments().length - 2;
        Object roleArgument = objectIndex == 0 ? call.context().getRoleName() : call.getValue(0);
        Object user = roleArgument instanceof String roleName ? catalog.getRole(roleName) : call.findObject();
        int oid = call.getValue(objectIndex) instanceof String text
                ? nameResolver.applyAsInt(call, text)
                : call.getInt(objectIndex);
        if (!(user instanceof Role role) || (oid != SystemOids.DATABASE && catalog.findObject(oid) == null)) {
            return null;
        }
        AccessControl access = new AccessControl(catalog, role);
        return Splitter.on(',')
                .trimResults()
                .splitToStream(call.getText(objectIndex + 1).toUpperCase(Locale.ROOT))
                .anyMatch(privilege -> switch (catalog.findObject(oid)) {
                    case SchemaObject object -> access.hasPrivilege(object, parsePrivilege(privilege));
                    case Schema schema -> access.hasPrivilege(schema, parsePrivilege(privilege));
                    case Role group -> access.canActAs(group.oid());
                    case null, default ->
                        privilege.equals("CONNECT") || (privilege.equals("CREATE") && access.canCreateSchemas());
                });
    }

    private static Privilege parsePrivilege(String name) {
        try {
            return Privilege.valueOf(name);
        } catch (IllegalArgumentException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + name + "\"", e);
        }
    }
}
