package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;

/** CREATE SCHEMA and CREATE EXTENSION. */
final class SchemaCommands {
    private final DdlContext context;

    SchemaCommands(DdlContext context) {
        this.context = context;
    }

    void createSchema(DdlStatement.CreateSchema statement) {
        Role owner = statement.owner() == null ? context.access.getRole() : context.getRole(statement.owner());
        RoleCommands.checkMembership(context, owner);
        if (checkSchemaName(statement.name(), statement.ifNotExists())) {
            context.editor.put(new Schema(context.editor.allocateOid(), statement.name(), owner.oid(), List.of()));
        }
    }

    /** Returns whether the role can give a schema the name {@code name}; see {@link DdlContext#skipOrThrow}. */
    boolean checkSchemaName(String name, boolean ifNotExists) {
        context.access.checkDatabaseCreatePrivilege();
        if (name.startsWith("pg_")) {
            throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + name + "\"")
                    .withDetail("The prefix \"pg_\" is reserved for system schemas.");
        }
        boolean isInUse = context.getCatalog().findSchema(name) != null;
        if (isInUse) {
            context.skipOrThrow(ifNotExists, SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
        }
        return !isInUse;
    }

    /** Accepts the extensions that applications create for features that are built in. */
    void createExtension(String name) {
        if (name.equals("btree_gist") || name.equals("unaccent")) {
            return; // Any other use of them is refused by name.
        }
        String feature = switch (name) {
            case "plpgsql" -> "PL/pgSQL";
            case "pg_stat_statements" -> "the view with its reset function";

            case "pgcrypto" -> "the group of digest(), hmac(), gen_random_bytes() and gen_random_uuid()";

            case "uuid-ossp" -> "uuid_generate_v4()";
            default -> throw SqlException.unsupported("the extension \"" + name + "\"");
        };
        context.sendNotice(
                "extension \"%s\" is not installed; of its features, only %s is built in".formatted(name, feature));
    }
}
