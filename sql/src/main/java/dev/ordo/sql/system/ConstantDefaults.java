package dev.ordo.sql.system;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints a constant default in PostgreSQL's form. Debezium parses that text, and substitutes the result for each NULL. */
final class ConstantDefaults {
    private ConstantDefaults() {}

    /** Returns null unless expression is NULL or a quoted literal, or a cast of one. */
    static @Nullable String formatConstant(
            Expression expression, SqlType columnType, Catalog catalog, ObjectNames names) {
        if (expression instanceof Expression.Cast cast) {
            SqlType type = catalog.findRowType(cast.type(), List.of()) == null
                    ? catalog.findType(cast.type(), List.of())
                    : null;
            return type == null
                    ? null
                    : formatLiteral(
                            cast.operand(),
                            type,
                            type.modifier() < 0 ? names.formatUnlimitedType(type) : names.formatType(type));
        }
        return formatLiteral(expression, columnType, names.formatUnlimitedType(columnType));
    }

    private static @Nullable String formatLiteral(Expression expression, SqlType type, String typeName) {
        if (!(expression instanceof Expression.StringLiteral literal)) {
            return expression instanceof Expression.NullLiteral ? "NULL::" + typeName : null;
        }
        try {
            return type.kind() == TypeKind.BOOLEAN
                    ? Boolean.toString(TextFormat.parseBoolean(literal.value()))
                    : Identifiers.quoteLiteral(literal.value()) + "::" + typeName;
        } catch (SqlException _) {
            return null;
        }
    }
}
