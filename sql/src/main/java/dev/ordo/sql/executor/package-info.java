/**
 * Executable plans. Every column of every relation in a statement has its own slot in a {@link
 * dev.ordo.sql.executor.Frame}. An {@link dev.ordo.sql.executor.Operator} produces a row by setting its slots, and a
 * {@link dev.ordo.sql.executor.Scalar} reads them, so joins and correlated subqueries copy nothing.
 */
@NullMarked
package dev.ordo.sql.executor;

import org.jspecify.annotations.NullMarked;
