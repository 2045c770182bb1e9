package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as written in SQL. The parser maps the standard's spellings to the names in pg_type:
 * {@code integer} is {@code int4}, {@code timestamp with time zone} is {@code timestamptz}, {@code
 * character varying} is {@code varchar}, and {@code char} is {@code bpchar} with modifier 1.
 *
 * @param modifiers the parenthesized integers, such as precision and scale
 * @param columnName if not null, the type is {@code name.columnName%TYPE}
 */
public record TypeName(
        QualifiedName name,
        List<Integer> modifiers,
        boolean isArray,
        @Nullable String columnName) {
    public TypeName(QualifiedName name, List<Integer> modifiers, boolean isArray) {
        this(name, modifiers, isArray, null);
    }
}
