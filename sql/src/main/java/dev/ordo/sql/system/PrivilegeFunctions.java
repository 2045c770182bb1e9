package dev.ordo.sql.system;

import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.NAME;
import static dev.ordo.sql.type.Types.OID;
import static dev.ordo.sql.type.Types.TEXT;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogContext;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.system.FunctionList.Call;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Collections;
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
        addColumnOverloads(functions);
        SqlType grant = SqlType.createRecord(List.of(
                new SqlType.Field("grantor", OID),
                new SqlType.Field("grantee", OID),
                new SqlType.Field("privilege_type", TEXT),
                new SqlType.Field("is_grantable", BOOL)));
        functions.addSetReturning("aclexplode", List.of(Types.ACLITEM.arrayType()), grant, (context, arguments) -> {
            Call call = new Call((CatalogContext) context, arguments);
            return AccessLists.explode(call.getCatalog(), Values.asList(call.getValue(0)))
                    .iterator();
        });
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

    /** A role has a privilege on a column if it has it on the table, since there are no column privileges. */
    private static void addColumnOverloads(FunctionList functions) {
        for (List<SqlType> types : Lists.cartesianProduct(
                List.of(NAME, OID), List.of(TEXT, OID), List.of(TEXT, Types.INT2), List.of(TEXT))) {
            functions.add("has_column_privilege", types, BOOL, PrivilegeFunctions::evaluateOnColumn);
            if (types.getFirst().equals(NAME)) {
                functions.add(
                        "has_column_privilege",
                        List.copyOf(types.subList(1, types.size())),
                        BOOL,
                        PrivilegeFunctions::evaluateOnColumn);
            }
        }
    }

    private static @Nullable Boolean evaluateOnColumn(Call call) {
        List<@Nullable Object> arguments = new ArrayList<>();
        Collections.addAll(arguments, call.arguments());
        int columnIndex = arguments.size() - 2;
        int oid = call.getValue(columnIndex - 1) instanceof String text
                ? (int) call.getNames().resolveOid(Types.REGCLASS, text)
                : call.getInt(columnIndex - 1);
        if (!(call.getCatalog().findObject(oid) instanceof Relation relation)) {
            return null;
        }
        int columnId = call.getValue(columnIndex) instanceof String name
                ? relation.getColumn(name).id()
                : call.getInt(columnIndex);
        arguments.remove(columnIndex);
        return relation.columns().stream().anyMatch(column -> column.id() == columnId)
                ? evaluate(new Call(call.context(), arguments.toArray()), (_, _) -> oid)
                : null;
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
