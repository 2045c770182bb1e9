/**
 * The entry point of SQL processing. A statement is a deterministic function of its text, its parameters, a {@link
 * dev.ordo.sql.KeyValueTransaction} and an {@link dev.ordo.sql.ExecutionContext}.
 */
@NullMarked
package dev.ordo.sql;

import org.jspecify.annotations.NullMarked;
