package dev.ordo.sql.type;

/**
 * One label of an enum type.
 *
 * @param sortKey the stored value; it orders the labels and never changes, so leave gaps for labels added later
 */
public record EnumLabel(String name, long sortKey) {}
