package dev.ordo.changestream.recording;

import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;

/** Knows the type changes that a subscriber may run late. Until it does, it parses the new values as the old type. */
final class SubscriberTypes {
    private SubscriberTypes() {}

    /**
     * Returns whether a column of oldType stores each value of newType exactly or raises an error, in the text and the binary
     * format. That must also hold across a series of such changes.
     */
    static boolean preservesValues(SqlType oldType, SqlType newType) {
        boolean hasPrecision =
                oldType.precision() < 0 || (newType.precision() >= 0 && newType.precision() <= oldType.precision());
        return switch (oldType.kind()) {
            case ARRAY -> newType.isArray() && preservesValues(oldType.elementType(), newType.elementType());
            // The binary form of a numeric zero is also a valid bigint.
            case INTEGER ->
                newType.kind() == TypeKind.INTEGER
                        || (newType.kind() == TypeKind.NUMERIC && !oldType.isSameAs(Types.INT8));
            case NUMERIC ->
                newType.kind() == TypeKind.NUMERIC
                        && (oldType.precision() < 0
                                || (newType.precision() >= 0 && newType.scale() <= oldType.scale()));
            // A length limit truncates trailing spaces without an error.
            default -> hasPrecision && (oldType.isSameAs(newType) || (isVerbatim(oldType) && isVerbatim(newType)));
        };
    }

    private static boolean isVerbatim(SqlType type) {
        return type.kind() == TypeKind.ENUM || type.isSameAs(Types.TEXT) || type.isSameAs(Types.VARCHAR);
    }
}
