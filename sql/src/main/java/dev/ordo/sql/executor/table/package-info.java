/** The stored form of rows and index entries, and the constraints and triggers that a write of a row passes. */
@NullMarked
package dev.ordo.sql.executor.table;

import org.jspecify.annotations.NullMarked;
