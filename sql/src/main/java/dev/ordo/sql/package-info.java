/**
 * The interfaces between SQL processing and its caller. A statement is a deterministic function of its text, its
 * parameters, a {@link dev.ordo.sql.keyspace.KeyValueTransaction} and an {@link dev.ordo.sql.ExecutionContext}.
 */
@NullMarked
package dev.ordo.sql;

import org.jspecify.annotations.NullMarked;
