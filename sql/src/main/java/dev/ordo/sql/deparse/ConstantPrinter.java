package dev.ordo.sql.deparse;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints constants and the names of types. */
record ConstantPrinter(PrintContext context) {
    /** Prints constant, with a cast unless its literal has its type. */
    String formatConstant(BoundExpression.Constant constant) {
        String literal = formatLiteral(constant);
        SqlType type = constant.type();
        // The context gives these their types again.
        boolean isUnnamed = (type.kind() == TypeKind.PSEUDO && !type.isSameAs(Types.VOID)) || isAnonymousRecord(type);
        return type.isUnknown() || isUnnamed || (constant.value() != null && !literal.endsWith("'"))
                ? literal
                : literal + "::" + formatType(type);
    }

    /** Prints constant without a cast. */
    String formatLiteral(BoundExpression.Constant constant) {
        SqlType type = constant.type();
        return switch (constant.value()) {
            case null -> "NULL";
            case Boolean flag -> flag.toString();
            case Long number when type.isSameAs(Types.INT4) && number >= 0 -> number.toString();
            case BigDecimal number
            when type.kind() == TypeKind.NUMERIC && number.signum() >= 0 && number.scale() > 0 ->
                number.toPlainString();
            case Object value -> Identifiers.quoteLiteral(formatValue(type, value));
        };
    }

    private String formatValue(SqlType type, Object value) {
        if (!TextFormat.isRegType(type.scalarType())) {
            // A session's extra_float_digits could round the value.
            return TextFormat.format(
                    type,
                    value,
                    type.scalarType().kind() == TypeKind.FLOAT ? Deparser.DEFAULT_SESSION : context.session);
        } else if (value instanceof Long oid) {
            return Objects.requireNonNullElse(context.names.findName(type, oid), oid.toString());
        }
        return TextFormat.format(
                Types.TEXT.arrayType(),
                Values.asList(value).stream()
                        .<@Nullable String>map(oid -> oid == null ? null : formatValue(type.elementType(), oid))
                        .toList(),
                context.session);
    }

    /** Prints type as the target of a cast. */
    String formatType(SqlType type) {
        return type.findRelationOid() != 0 || type.modifier() >= 0
                ? context.names.formatType(type, type.findRelationOid())
                : context.names.formatUnlimitedType(type);
    }

    static boolean isAnonymousRecord(SqlType type) {
        return !type.fields().isEmpty() && type.findRelationOid() == 0;
    }
}
