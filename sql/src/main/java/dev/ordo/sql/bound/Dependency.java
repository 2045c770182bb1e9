package dev.ordo.sql.bound;

/** A column of a relation, or a whole object, index or constraint if columnId is 0. */
public record Dependency(int oid, int columnId) {}
