package dev.ordo.sql.type;

/** A conversion between two types; {@link Casts} finds it. */
@FunctionalInterface
public interface Cast {
    /** The cast that keeps the Java value, as from integer to bigint or from varchar to text. */
    Cast IDENTITY = (value, context) -> value;

    /** Converts a non-null value. */
    Object apply(Object value, ValueContext context);

    /** Returns whether this is {@link #IDENTITY}, which a planner can omit. */
    @SuppressWarnings("ReferenceEquality")
    default boolean isIdentity() {
        return this == IDENTITY;
    }
}
