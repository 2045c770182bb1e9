package dev.ordo.sql.function;

import dev.ordo.sql.type.SqlType;
import java.util.List;

/**
 * The overload chosen for a call.
 *
 * @param argumentTypes one concrete type per argument, to which the caller casts it implicitly
 * @param returnType concrete; for a set-returning function, the type of one row
 */
public record ResolvedFunction(
        FunctionDefinition definition, List<SqlType> argumentTypes, SqlType returnType, FunctionBody body) {}
