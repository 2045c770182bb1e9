package dev.ordo.sql.ast;

import java.util.Set;

/**
 * {@code LIKE source [INCLUDING | EXCLUDING property ...]} in CREATE TABLE.
 *
 * @param columnIndex the number of column definitions that precede it
 */
public record LikeClause(QualifiedName source, Set<Property> properties, int columnIndex) {
    /** What the clause can copy besides the names, types and NOT NULL constraints. Ordo's tables have none of the last three. */
    public enum Property {
        COMMENTS,
        CONSTRAINTS,
        DEFAULTS,
        GENERATED,
        IDENTITY,
        INDEXES,
        COMPRESSION,
        STATISTICS,
        STORAGE
    }

    public boolean includes(Property property) {
        return properties.contains(property);
    }
}
