package dev.ordo.sql.ast;

/** One item of ORDER BY. {@code nullsFirst} already reflects the direction's default. */
public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {}
