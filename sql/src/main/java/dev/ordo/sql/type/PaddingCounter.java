package dev.ordo.sql.type;

import org.jspecify.annotations.Nullable;

/** Reserves an array or a record as it grows, if its type contains {@code char(n)}, whose values can be far larger than their input. */
public final class PaddingCounter {
    private final boolean isPadded;
    private final ValueContext context;
    private long byteCount;

    public PaddingCounter(SqlType type, ValueContext context) {
        this.isPadded = containsPadding(type);
        this.context = context;
    }

    /** Adds the size of member to the reservation, and returns member. */
    public @Nullable Object countMember(@Nullable Object member) {
        if (isPadded) {
            byteCount += Values.estimateSize(member);
            context.reservePadding(byteCount);
        }
        return member;
    }

    private static boolean containsPadding(SqlType type) {
        if (type.isArray()) {
            return containsPadding(type.elementType());
        }
        for (SqlType.Field field : type.fields()) {
            if (containsPadding(field.type())) {
                return true;
            }
        }
        return type.kind() == TypeKind.PADDED_TEXT && type.modifier() >= 0;
    }
}
