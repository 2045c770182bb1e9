package dev.ordo.sql.ast;

import org.jspecify.annotations.Nullable;

/** The name of a schema object. Without {@code schema}, the search path resolves it. {@code isOnly} tells whether ONLY precedes it. */
public record QualifiedName(@Nullable String schema, String name, SourcePosition position, boolean isOnly) {
    public QualifiedName(@Nullable String schema, String name, SourcePosition position) {
        this(schema, name, position, false);
    }

    public QualifiedName(@Nullable String schema, String name) {
        this(schema, name, SourcePosition.NONE);
    }

    public static QualifiedName of(String name) {
        return new QualifiedName(null, name);
    }

    @Override
    public String toString() {
        return schema == null ? name : schema + "." + name;
    }
}
