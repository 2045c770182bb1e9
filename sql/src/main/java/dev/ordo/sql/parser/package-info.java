/** A lexer and a recursive-descent parser for PostgreSQL's SQL dialect. {@link dev.ordo.sql.parser.Parser} is the entry point. */
@NullMarked
package dev.ordo.sql.parser;

import org.jspecify.annotations.NullMarked;
