package dev.ordo.sql.type;

/** How input such as {@code 04/03/2024} is read. Ordinals are part of the replicated log's format. */
public enum DateOrder {
    MDY,
    DMY,
    /** As MDY, except that a date which DMY would read differently is refused. */
    UNSPECIFIED
}
