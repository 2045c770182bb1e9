package dev.ordo.sql.type;

/** Where a cast is allowed. Each context allows the casts of those before it. */
public enum CastContext {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
}
