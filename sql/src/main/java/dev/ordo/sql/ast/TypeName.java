package dev.ordo.sql.ast;

import java.util.List;

/**
 * A type as written in SQL. The parser maps the standard's spellings to the names in pg_type:
 * {@code integer} is {@code int4}, {@code timestamp with time zone} is {@code timestamptz}, {@code
 * character varying} is {@code varchar}, and {@code char} is {@code bpchar} with modifier 1.
 *
 * @param modifiers the parenthesized integers, such as precision and scale
 */
public record TypeName(QualifiedName name, List<Integer> modifiers, boolean isArray) {}
